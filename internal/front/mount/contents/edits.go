package contents

import (
	"errors"
	"slices"

	"ledgerline/blob"
	"ledgerline/client"
)

// maxExtents bounds the separate ranges that a draft keeps track of.
const maxExtents = 1 << 16

// ErrConflict says that saving a draft would undo a write that this mount had not seen.
var ErrConflict = errors.New("another client changed the same part of the file meanwhile")

// Edits records how a draft differs from the contents that it began with, so
// that it can be laid over contents that another client has saved since.
//
// Unless whole is set, the draft is base, grown with zeros to at least reach,
// with the written extents replaced, and followed by the appended bytes.
type Edits struct {
	base client.Content
	// written ends at or before reach.
	written Extents
	// before holds what base has in the written extents. It is nil until one lies within base.
	before   *Copy
	reach    int64
	appended int64
	// whole says that the draft can replace base, and no other contents.
	whole bool
	// untracked says that written is no longer kept, since the draft was emptied or has too many ranges. It implies whole.
	untracked bool
	// shortened says that it has been truncated.
	shortened bool
	mayAppend bool
	// doubted are earlier states of this draft that may or may not have been saved.
	doubted []client.Content
}

// NewEdits returns the record of a draft that is still the same as base.
func NewEdits(base client.Content) *Edits { return &Edits{base: base} }

// Base returns the contents that the draft may replace.
func (e *Edits) Base() client.Content { return e.base }

// IsWhole reports whether the draft can be laid over no other contents.
func (e *Edits) IsWhole() bool { return e.whole }

// Overwrites reports whether the draft has bytes that were written at some offset, and not appended.
func (e *Edits) Overwrites() bool { return len(e.written) > 0 }

// EndsWithBase reports whether the end of a draft of some size would move with that of its base.
func (e *Edits) EndsWithBase(size int64) bool {
	return !e.whole && size == int64(e.base.Size)+e.appended
}

// Appended returns where a draft of some size has the bytes that belong at the end of any contents.
func (e *Edits) Appended(size int64) Extent { return Extent{size - e.appended, size} }

// MayAppend notes that a write at the end of the base may have been meant for the end, wherever that is.
func (e *Edits) MayAppend() { e.mayAppend = true }

// Append is called once bytes that belong at the end of any contents have been added to the draft.
func (e *Edits) Append(count int64) { e.appended += count }

// Doubt takes note that a draft may have been saved. Laying it over contents
// that were made from it would append its bytes a second time.
func (e *Edits) Doubt(content client.Content) {
	e.whole = true
	e.doubted = append(e.doubted, content)
}

// IsInDoubt reports whether some of the draft's changes may be in the file, though no save has succeeded.
func (e *Edits) IsInDoubt() bool { return len(e.doubted) > 0 }

// Recognize takes the file's present contents as the base if they are an earlier state of this draft.
func (e *Edits) Recognize(present client.Content) {
	if slices.Contains(e.doubted, present) {
		e.base = present
	}
}

// Prepare is called before a range of a draft may be changed.
func (e *Edits) Prepare(draft *Copy, changed Extent) error {
	if e.whole {
		return nil
	}
	return e.keepBefore(draft, Extent{changed.Start, min(changed.End, int64(e.base.Size))})
}

// Overwrite is called once a prepared range of a draft, which had some size, has been changed.
func (e *Edits) Overwrite(size int64, changed Extent) {
	if e.untracked || changed.Start >= changed.End {
		return
	}
	e.cover(size, changed.End)
	e.add(changed)
}

// Resize is called when a draft's size is set. What is cut off takes with it
// whatever another client may have written there.
func (e *Edits) Resize(size, newSize int64) {
	if newSize < size {
		e.whole = true
		e.shortened = true
		e.untracked = e.untracked || newSize == 0
		e.cover(size, size)
		e.written.Remove(Extent{newSize, size})
	} else {
		e.cover(size, newSize)
	}
}

// cover notes that a change relies on offsets up to end. Appended bytes that
// it reaches can no longer move to the end of other contents.
func (e *Edits) cover(size, end int64) {
	if e.appended > 0 && end > size-e.appended {
		e.add(Extent{size - e.appended, size})
		e.appended = 0
		end = max(end, size)
	}
	e.reach = max(e.reach, end)
}

func (e *Edits) add(added Extent) {
	e.written.Add(added)
	e.untracked = e.untracked || len(e.written) > maxExtents
	e.whole = e.whole || e.untracked
}

// keepBefore copies those parts of a range that have not been written yet.
func (e *Edits) keepBefore(draft *Copy, wanted Extent) (err error) {
	if wanted.Start >= wanted.End {
		return nil
	}
	if e.before == nil {
		e.before, err = Empty()
		if err != nil {
			return err
		}
	}
	for _, written := range e.written[e.written.from(wanted.Start):] {
		if written.Start >= wanted.End {
			break
		}
		err = copyExtent(e.before.WriteOnce, wanted.Start, draft, Extent{wanted.Start, written.Start})
		if err != nil {
			return err
		}
		wanted.Start = written.End
	}
	return copyExtent(e.before.WriteOnce, wanted.Start, draft, wanted)
}

// Newer is what another client has saved since a draft was begun.
type Newer struct {
	*Copy
	Content client.Content
	History History
	// BeginStream is as for Copy.Write.
	BeginStream func() (*blob.Stream, error)
}

func (n Newer) append(data []byte, offset int64) (int, error) {
	return n.Write(data, offset, n.BeginStream)
}

// LayOver makes the same edits in the copy of newer contents, and returns the size that it then has.
func (e *Edits) LayOver(newer Newer, draft *Copy, size int64) (int64, error) {
	err := e.checkAgainst(newer, draft)
	for _, written := range e.written {
		if err == nil {
			err = copyExtent(newer.WriteOnce, written.Start, draft, written)
		}
	}
	if err == nil && newer.size < e.reach {
		err = newer.Truncate(e.reach)
	}
	if err == nil {
		err = copyExtent(newer.append, newer.size, draft, e.Appended(size))
	}
	if err != nil {
		return 0, err
	}
	e.base = newer.Content
	return newer.size, nil
}

// checkAgainst fails with ErrConflict if newer contents differ from base anywhere that the draft was written,
// or from the draft anywhere that both were written. Bytes beyond the end of any count as zeros.
func (e *Edits) checkAgainst(newer Newer, draft *Copy) error {
	if e.whole || e.mayAppend && newer.Content.Size < e.base.Size {
		return ErrConflict
	}
	for _, both := range e.written.Within(newer.History.WrittenSince(e.base, newer.Content)) {
		err := CheckSame(draft, newer.Copy, both)
		if err != nil {
			return err
		}
	}
	for _, written := range e.written {
		err := CheckSame(e.before, newer.Copy, written)
		if err != nil {
			return err
		}
	}
	return nil
}

// Close frees what the record keeps of the base.
func (e *Edits) Close() { e.before.Close() }
