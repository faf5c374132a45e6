package checkpoint

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// missingFile lists the spans that the store lacks: a digest, and then the start
// and end of each. There is none when the store is whole.
const missingFile = "resync"

// unfinishedMark is a name that stands beside every list of this release. It is that of the list's draft in releases 0.4.0
// and 0.5.0. So a list that is empty beside it was emptied by the disk, and not by one of those as it ended the resync.
const unfinishedMark = missingFile + ".new"

// missingDraft is this release's draft of the list.
const missingDraft = "resync-draft"

// ResyncFormat is the version of that file. A later one keeps the digest, and after it has
// laterFormat, which begins no list, and then its version.
const ResyncFormat = 1

// laterFormat is a length too great for any item.
const laterFormat = "\xff\xff\xff\xff\x7f"

func writeMissing(fs disk.FS, spans []span) error {
	var list []byte
	for _, s := range spans {
		list = wire.AppendItem(wire.AppendItem(list, s.start), s.end)
	}
	digest := wire.Hash(list)
	if err := disk.Touch(fs, unfinishedMark); err != nil {
		return err
	}
	return disk.ReplaceThrough(fs, missingDraft, missingFile, append(digest[:], list...))
}

func removeMissing(fs disk.FS) error {
	return errors.Join(fs.Remove(missingFile), fs.Remove(unfinishedMark))
}

func readMissing(fs disk.FS) (spans []span, err error) {
	data, err := disk.ReadFile(fs, missingFile)
	if err != nil || len(data) == 0 {
		return nil, err
	}
	list := data[min(len(wire.Digest{}), len(data)):]
	keys := slices.Collect(wire.Items(list))
	digest := wire.Hash(list)
	intact := bytes.HasPrefix(data, digest[:])
	if intact && bytes.HasPrefix(list, []byte(laterFormat)) {
		return nil, fmt.Errorf("%w: the progress of its resync is in a later format than %d", node.ErrForeign, ResyncFormat)
	}
	if !intact || len(keys)%2 != 0 || !ascend(keys) {
		return nil, fmt.Errorf("%w: the progress of its resync is unreadable", node.ErrDamaged)
	}
	for pair := range slices.Chunk(keys, 2) {
		spans = append(spans, span{pair[0], pair[1]})
	}
	return spans, nil
}

// ascend reports whether the bounds of spans are in order. Only the last may be no end.
func ascend(bounds [][]byte) bool {
	if n := len(bounds); n > 0 && len(bounds[n-1]) == 0 {
		bounds = bounds[:n-1]
	}
	return slices.IsSortedFunc(bounds, bytes.Compare)
}
