package audit

import (
	"encoding/binary"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"ledgerline/internal/tools/audit/page"
	"ledgerline/meta"
)

// key is what the index finds segments by: the top 40 bits of a hash. One that two things share only costs a search a segment.
type key uint64

// offsetMask covers the rest of an entry of the index, which is a segment's place in its run.
const offsetMask = 1<<24 - 1

// gapKey marks the segments in which the log begins, breaks or changes its mode, and those that could not be read.
const gapKey key = 0

// unreadKey marks the segments that could not be read when they were indexed. They may have any key, and be repaired since.
const unreadKey key = offsetMask + 1

// placeKey takes a number of the cluster. With the empty name it stands for that inode itself.
func placeKey(p meta.Place) key {
	var number [8]byte
	binary.BigEndian.PutUint64(number[:], p.Directory)
	return key(xxh3.HashStringSeed(p.Name, xxh3.Hash(number[:])) &^ offsetMask)
}

func inodeKey(inode uint64) key { return placeKey(meta.Place{Directory: inode}) }

// globalize gives an event the cluster's numbers.
func globalize(e *page.Event, cell int) {
	e.Inode, e.Directory = meta.InCell(cell, e.Inode), meta.InCell(cell, e.Directory)
	e.Number, e.FormerVersion = meta.InCell(cell, e.Number), meta.InCell(cell, e.FormerVersion)
}

// placeOf returns an event's. The name in that of one which was barred may be empty, or have several components.
func placeOf(e *page.Event) meta.Place {
	if e.Kind == meta.EventBarred {
		return meta.Place{Directory: max(e.Directory, meta.Root), Name: path.Clean("/" + e.Path)[1:]}
	}
	return meta.Place{Directory: e.Directory, Name: e.Path[strings.LastIndexByte(e.Path, '/')+1:]}
}

// changesEntries reports whether an event belongs to the history of its directory too.
func changesEntries(e *page.Event) bool {
	isRefusedName := e.Kind == meta.EventRefused && e.Op >= meta.OpCreate && e.Op <= meta.OpRename && e.Op != meta.OpLink
	return e.Kind >= meta.EventCreated && e.Kind <= meta.EventMovedTo || isRefusedName
}

// isFoundByPlace leaves out the events that only their inode need find, since it came to its place or left it by another.
func isFoundByPlace(e *page.Event) bool {
	return changesEntries(e) || e.Kind == page.Listed || e.Kind == meta.EventBarred
}

// isOfLog reports whether an event is about the log itself.
func isOfLog(e *page.Event) bool { return e.Op == meta.OpSetAudit || e.Op == meta.OpTrimAudit }

// keysOf returns a segment's, ascending.
func keysOf(s *segment, cell int) (keys []key, err error) {
	if s.Break != "" {
		keys = append(keys, gapKey)
	}
	err = s.eachEvent(func(_ page.Page, e *page.Event) {
		globalize(e, cell)
		if e.Inode != 0 {
			keys = append(keys, inodeKey(e.Inode))
		}
		if isFoundByPlace(e) {
			keys = append(keys, placeKey(placeOf(e)))
		}
		if changesEntries(e) {
			keys = append(keys, inodeKey(e.Directory))
		}
		if isOfLog(e) {
			keys = append(keys, gapKey)
		} else if e.Kind == meta.EventOrdered && e.Inode == 0 {
			keys = append(keys, inodeKey(meta.Root))
		}
	})
	slices.Sort(keys)
	return slices.Compact(keys), err
}
