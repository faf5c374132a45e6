package contents

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/core/locator"
	"ledgerline/meta"
)

// maxWrites bounds the ranges of a history. It leaves room for all of any one save's.
const maxWrites = 2 * maxExtents

// History says where a file has been written. A comparison of two versions cannot, since a write may give a
// byte the value that it had. Each save stores it with its blob, and takes over that of the one before, which may be collected.
//
// A save is known by the version of the inode that it replaced, which its locator shows. One that stores no history has written the whole file.
type History struct {
	// began is the last save that replaced or shortened the file, or that gave it its first blob since.
	began uint64
	// forgotten is the last save whose writes may be missing.
	forgotten uint64
	// filled is a size up to which each byte was written when the file first reached it.
	filled int64
	// writes are sorted, and do not overlap.
	writes []savedWrite
	// Dates are those of the last save.
	Dates Dates
}

// savedWrite is some bytes, and the last save that wrote them.
type savedWrite struct {
	Extent
	save uint64
}

// saveOf returns 0 for contents that have no blob.
func saveOf(blobLocator string) uint64 {
	parts, _ := locator.Parse(blobLocator)
	return parts.Version
}

func isBlank(file *meta.Attr) bool { return file.Size == 0 || file.Digest == meta.Digest{} }

// HistoryOf returns that of what a file points at. If that is lost, all of it counts as forgotten.
func HistoryOf(store *blob.Store, file *meta.Attr) (History, error) {
	if isBlank(file) {
		return History{}, nil
	}
	save := saveOf(file.Locator)
	stored, err := store.Writes(context.Background(), file)
	if err == nil && stored == nil {
		return wholeHistory(save, int64(file.Size)), nil
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, blob.ErrCorrupt) {
		return History{forgotten: save}, err
	}
	h, ok := decodeHistory(stored)
	if !ok {
		return History{forgotten: save}, nil
	}
	return h, nil
}

// wholeHistory is that of a save which has written all of a file.
func wholeHistory(save uint64, size int64) History {
	return History{began: save, filled: size, writes: []savedWrite{{Extent{0, size}, save}}}
}

// IsLost reports whether it says nothing even of the save that a file points at.
func (h History) IsLost(file *meta.Attr) bool {
	return h.forgotten != 0 && h.forgotten == saveOf(file.Locator)
}

// ReachesBackTo reports whether every save since some contents has changed the file in place, or added to it.
func (h History) ReachesBackTo(older *meta.Attr) bool {
	if isBlank(older) { // no save made those, but any that replaced them has filled the file
		return len(h.writes) > 0 && h.forgotten == 0 && h.filled == 0
	}
	return len(h.writes) > 0 && max(h.began, h.forgotten) <= saveOf(older.Locator)
}

// Replaces reports whether the newer contents whose history this is were written anew, and keep nothing of older ones.
func (h History) Replaces(older, newer *meta.Attr) bool {
	return !h.ReachesBackTo(older) && (isBlank(newer) || h.Rewrites(older, newer))
}

// Rewrites reports whether each of their bytes has been written since older ones were saved, in place or not.
func (h History) Rewrites(older, newer *meta.Attr) bool {
	kept := Extents{{0, int64(newer.Size)}}
	for _, written := range h.writtenBetween(older, newer) {
		kept.Remove(written)
	}
	return len(kept) == 0
}

func (h History) writtenBetween(older, newer *meta.Attr) Extents {
	return h.WrittenSince(client.Content{Size: older.Size, Locator: older.Locator}, client.Content{Size: newer.Size})
}

// Changes covers what was written, zeroed or cut off between older contents and the newer ones whose history this is. In doubt that is all.
func (h History) Changes(store *blob.Store, older, newer *meta.Attr) Extents {
	written := h.writtenBetween(older, newer)
	if isBlank(older) || h.ReachesBackTo(older) && saveOf(older.Locator) < saveOf(newer.Locator) {
		return written
	}
	all := Extents{{0, int64(max(older.Size, newer.Size))}}
	if h.Replaces(older, newer) {
		return all
	}
	var copies [2]*Copy
	for i, file := range []*meta.Attr{older, newer} {
		c, err := Open(store, file)
		if err != nil {
			return all
		}
		defer c.Close()
		copies[i] = c
	}
	for _, changed := range Differences(copies[0], copies[1]) {
		written.Add(changed)
	}
	return written
}

// WrittenSince covers what was written between some base and the newer contents whose history this is.
func (h History) WrittenSince(base, newer client.Content) (written Extents) {
	since := saveOf(base.Locator)
	if h.forgotten > since {
		return Extents{{0, int64(newer.Size)}}
	}
	for _, w := range h.writes {
		if w.save > since {
			written.Add(w.Extent)
		}
	}
	written.Add(Extent{int64(base.Size), h.filled})
	return written
}

// HistoryAfter returns what to store with a draft of some size and dates that is to replace what a file points at.
func (e *Edits) HistoryAfter(store *blob.Store, file *meta.Attr, size int64, dates Dates) []byte {
	if e.untracked {
		h := wholeHistory(file.Version, size)
		h.Dates = dates
		return h.encode()
	}
	h, _ := HistoryOf(store, file) // what is forgotten can only cause a conflict, which is no reason to fail this save
	if e.whole || isBlank(file) {
		h.began = file.Version
	}
	written := slices.Clone(e.written)
	written.Add(e.Appended(size))
	grown := Extent{min(int64(file.Size), size), size}
	if e.whole || h.filled == grown.Start && slices.Equal(written.Within(Extents{grown}), Extents{grown}) {
		h.filled = size
		// Whoever has seen a save since began finds these bytes by the size. To all others they are new, however long the file was.
		h.add(written.Within(Extents{grown}), h.began)
		written.Remove(grown)
	}
	written.Add(Extent{size, int64(file.Size)}) // whatever fills that again is new
	h.add(written, file.Version)
	h.Dates = dates
	return h.encode()
}

func (h *History) add(written Extents, save uint64) {
	var writes []savedWrite
	for _, w := range h.writes {
		left := Extents{w.Extent}
		for _, again := range left.Within(written) {
			left.Remove(again)
		}
		for _, e := range left {
			writes = append(writes, savedWrite{e, w.save})
		}
	}
	for _, e := range written {
		writes = append(writes, savedWrite{e, save})
	}
	if excess := len(writes) - maxWrites; excess > 0 {
		slices.SortFunc(writes, func(a, b savedWrite) int { return cmp.Compare(a.save, b.save) })
		h.forgotten = max(h.forgotten, writes[excess-1].save)
		writes = writes[excess:]
	}
	slices.SortFunc(writes, func(a, b savedWrite) int { return cmp.Compare(a.Start, b.Start) })
	h.writes = joined(writes)
}

// joined makes one of the neighbours that belong to the same save.
func joined(writes []savedWrite) (fewer []savedWrite) {
	for _, w := range writes {
		if last := len(fewer) - 1; last >= 0 && fewer[last].End == w.Start && fewer[last].save == w.save {
			fewer[last].End = w.End
		} else {
			fewer = append(fewer, w)
		}
	}
	return fewer
}

// encode gives triples of varints: began, forgotten and filled, and then each write's distance from the one before, its length and its save.
// The two dates follow, though a stored list may lack them.
func (h History) encode() (stored []byte) {
	numbers := []uint64{h.began, h.forgotten, uint64(h.filled)}
	var end int64
	for _, w := range h.writes {
		numbers = append(numbers, uint64(w.Start-end), uint64(w.End-w.Start), w.save)
		end = w.End
	}
	numbers = append(numbers, h.Dates.encode()...)
	for _, number := range numbers {
		stored = binary.AppendUvarint(stored, number)
	}
	return stored
}

func decodeHistory(stored []byte) (h History, ok bool) {
	var numbers []uint64
	for len(stored) > 0 {
		number, length := binary.Uvarint(stored)
		if length <= 0 {
			return h, false
		}
		numbers = append(numbers, number)
		stored = stored[length:]
	}
	if len(numbers) < 3 {
		return h, false
	}
	h = History{began: numbers[0], forgotten: numbers[1], filled: int64(numbers[2])}
	var dates [2]uint64
	inTriples := len(numbers) - len(numbers)%3
	copy(dates[:], numbers[inTriples:])
	h.Dates = decodeDates(dates)
	var end int64
	for triple := range slices.Chunk(numbers[3:inTriples], 3) {
		start := end + int64(triple[0])
		w := savedWrite{Extent{start, start + int64(triple[1])}, triple[2]}
		if w.Start < end || w.End <= w.Start {
			return h, false
		}
		h.writes = append(h.writes, w)
		end = w.End
	}
	return h, true
}
