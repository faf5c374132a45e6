package blob

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"ledgerline/internal/core/locator"
	"ledgerline/meta"
)

// origin is what a locator says of its blob: the one inode that may point at
// it, and the one version of that inode that it may replace.
type origin struct {
	cluster        string
	inode, version uint64
	// era is that of the cell when the blob was stored. Older programs gave none.
	era era
	// name is the blob's in the store. The rest of the locator is the key of an encrypted blob, and the root of any piece hashes.
	name string
	key  key
	root string
	// edition is that of the store when a new blob was begun. No locator has it.
	edition string
	// writes is the list to store beside a new blob, or nil.
	writes []byte
}

// largeSuffix ends the name of a blob that has piece hashes, so that removing any other costs no request for them.
const largeSuffix = ".large"

func isLarge(name string) bool { return strings.HasSuffix(name, largeSuffix) }

// newOrigin is for a blob that may replace a file's present version.
func (s *Store) newOrigin(ctx context.Context, file *meta.Attr, withPieces bool, writes []byte) (origin, error) {
	err := s.tryOwnKeys(ctx)
	if err != nil {
		return origin{}, err
	}
	r, err := s.presentEra(ctx, meta.CellOf(file.Inode))
	if err != nil {
		return origin{}, err
	}
	o := origin{cluster: s.cluster, inode: file.Inode, version: file.Version, era: r, edition: s.editionFor(file.Inode), writes: writes}
	o.name = newName(s.cluster, file, o.era, writes != nil)
	if withPieces {
		o.name += largeSuffix
	}
	if !s.hidesNames() {
		o.key = newKey()
	}
	return o, nil
}

func (o origin) locator() string {
	parts := slices.DeleteFunc([]string{o.name, string(o.key), o.root}, func(part string) bool { return part == "" })
	return strings.Join(parts, "+")
}

// shards is the number of folders over which a byte of chance spreads the blobs.
const shards = 256

// newName never returns the same twice, and nobody can guess it.
func newName(cluster string, file *meta.Attr, r era, withWrites bool) string {
	var shard [1]byte
	rand.Read(shard[:])
	name := fmt.Sprintf("%s/%x/%d-%d-%s", cluster, shard, file.Inode, file.Version, newRandomPart(withWrites))
	if r == "" {
		return name
	}
	return name + "-" + string(r)
}

func parseLocator(text string) (origin, bool) {
	p, ok := locator.Parse(text)
	return origin{cluster: p.Cluster, inode: p.Inode, version: p.Version, era: era(p.Era), name: nameOf(text), key: key(p.Key), root: p.Root}, ok
}

// nameOf leaves out a locator's key, which must reach neither the store nor a log.
func nameOf(text string) string {
	name, _, _ := strings.Cut(text, "+")
	return name
}

// parseName is for what a listing of the store yields. Any user may plant a name there with a key in it.
func parseName(name string) (origin, bool) {
	o, ok := parseLocator(name)
	return o, ok && o.name == name
}
