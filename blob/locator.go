package blob

import (
	"crypto/rand"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"ledgerline/meta"
)

// origin is what a locator says of its blob: the one inode that may point at
// it, and the one version of that inode that it may replace.
type origin struct {
	cluster        string
	inode, version uint64
	// reign is that of the cell when the blob was stored. Older programs gave none.
	reign reign
	// name is the blob's in the store. key is the rest of the locator, which only an encrypted blob has.
	name string
	key  key
}

// Any client can set a locator, so nothing else is ever used as a path.
var locatorForm = regexp.MustCompile(`^([0-9a-f]{16})/[0-9a-f]{2}/(\d{1,20})-(\d{1,20})-[A-Z2-7]{16}(?:-` + reignForm + `)?(?:\+([A-Z2-7]{26}))?$`)

// shards is the number of folders over which a byte of chance spreads the blobs.
const shards = 256

// newName never returns the same twice, and nobody can guess it.
func newName(cluster string, file *meta.Attr, r reign) string {
	var shard [1]byte
	rand.Read(shard[:])
	name := fmt.Sprintf("%s/%x/%d-%d-%s", cluster, shard, file.Inode, file.Version, rand.Text()[:16])
	if r == "" {
		return name
	}
	return name + "-" + string(r)
}

func parseLocator(locator string) (o origin, ok bool) {
	parts := locatorForm.FindStringSubmatch(locator)
	if parts == nil {
		return o, false
	}
	inode, inodeErr := strconv.ParseUint(parts[2], 10, 64)
	version, versionErr := strconv.ParseUint(parts[3], 10, 64)
	return origin{parts[1], inode, version, reign(parts[4]), nameOf(locator), key(parts[5])}, inodeErr == nil && versionErr == nil
}

// nameOf leaves out a locator's key, which must reach neither the store nor a log.
func nameOf(locator string) string {
	name, _, _ := strings.Cut(locator, "+")
	return name
}

// parseName is for what a listing of the store yields. Any user may plant a name there with a key in it.
func parseName(name string) (origin, bool) {
	o, ok := parseLocator(name)
	return o, ok && o.name == name
}
