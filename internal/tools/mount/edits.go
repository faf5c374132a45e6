package mount

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"sort"

	"ledgerline/client"
)

const (
	// maxExtents bounds the separate ranges that a draft keeps track of.
	maxExtents = 1 << 16
	chunkBytes = 64 << 10
)

// errConflict says that saving a draft would undo a write that this mount had not seen.
var errConflict = errors.New("another client changed the same part of the file meanwhile")

// extent is the bytes of a file from start up to, but not including, end.
type extent struct{ start, end int64 }

func (e extent) overlaps(other extent) bool { return e.start < other.end && other.start < e.end }

// edits records how a draft differs from the contents that it began with, so
// that it can be laid over contents that another client has saved since.
//
// Unless whole is set, the draft is base, grown with zeros to at least reach,
// with the written extents replaced, and followed by the appended bytes.
type edits struct {
	base client.Content
	// written is sorted, and its extents neither overlap nor touch. They end at or before reach.
	written []extent
	// before holds what base has in the written extents. It is nil until one lies within base.
	before   *os.File
	reach    int64
	appended int64
	// whole says that the draft can replace base, and no other contents.
	whole bool
	// mayAppend says that a write at the end of base may have been meant for the end, wherever that is.
	mayAppend bool
	// doubted are earlier states of this draft that may or may not have been saved.
	doubted []client.Content
	// changes counts the calls that have changed the draft.
	changes int
	// writers have written to the draft, and must be told if it is lost.
	writers []*handle
}

func (e *edits) addWriters(handles ...*handle) {
	for _, h := range handles {
		if !slices.Contains(e.writers, h) {
			e.writers = append(e.writers, h)
		}
	}
}

// prepare is called before a range of a draft may be changed.
func (e *edits) prepare(draft *os.File, changed extent) error {
	if e.whole {
		return nil
	}
	return e.keepBefore(draft, extent{changed.start, min(changed.end, int64(e.base.Size))})
}

// overwrite is called once a prepared range of a draft, which had some size, has been changed.
func (e *edits) overwrite(size int64, changed extent) {
	if e.whole || changed.start >= changed.end {
		return
	}
	e.cover(size, changed.end)
	e.add(changed)
}

// resize is called when a draft's size is set. What is cut off takes with it
// whatever another client may have written there.
func (e *edits) resize(size, newSize int64) {
	if newSize < size {
		e.whole = true
	} else {
		e.cover(size, newSize)
	}
}

// cover notes that a change relies on offsets up to end. Appended bytes that
// it reaches can no longer move to the end of other contents.
func (e *edits) cover(size, end int64) {
	if e.appended > 0 && end > size-e.appended {
		e.add(extent{size - e.appended, size})
		e.appended = 0
		end = max(end, size)
	}
	e.reach = max(e.reach, end)
}

// from returns the index of the first written extent that ends at or after an offset.
func (e *edits) from(offset int64) int {
	return sort.Search(len(e.written), func(i int) bool { return e.written[i].end >= offset })
}

func (e *edits) add(added extent) {
	first := e.from(added.start)
	next := first
	for ; next < len(e.written) && e.written[next].start <= added.end; next++ {
		added.start = min(added.start, e.written[next].start)
		added.end = max(added.end, e.written[next].end)
	}
	e.written = slices.Replace(e.written, first, next, added)
	e.whole = e.whole || len(e.written) > maxExtents
}

// keepBefore copies those parts of a range that have not been written yet.
func (e *edits) keepBefore(draft *os.File, wanted extent) (err error) {
	if wanted.start >= wanted.end {
		return nil
	}
	if e.before == nil {
		e.before, err = namelessFile()
		if err != nil {
			return err
		}
	}
	for _, written := range e.written[e.from(wanted.start):] {
		if written.start >= wanted.end {
			break
		}
		err = copyExtent(e.before, wanted.start, draft, extent{wanted.start, written.start})
		if err != nil {
			return err
		}
		wanted.start = written.end
	}
	return copyExtent(e.before, wanted.start, draft, wanted)
}

// layOver makes the same edits in a copy of newer contents, and returns the size
// that it then has. It fails with errConflict if they differ from base anywhere
// that the draft was written. Bytes beyond the end of either count as zeros.
func (e *edits) layOver(newer *os.File, content client.Content, draft *os.File, size int64) (int64, error) {
	if e.whole || e.mayAppend && content.Size < e.base.Size {
		return 0, errConflict
	}
	for _, written := range e.written {
		err := checkSame(e.before, newer, written)
		if err == nil {
			err = copyExtent(newer, written.start, draft, written)
		}
		if err != nil {
			return 0, err
		}
	}
	end := max(int64(content.Size), e.reach)
	err := errors.Join(newer.Truncate(end), copyExtent(newer, end, draft, extent{size - e.appended, size}))
	if err != nil {
		return 0, err
	}
	e.base = content
	return end + e.appended, nil
}

func (e *edits) close() {
	if e.before != nil {
		e.before.Close()
	}
}

func namelessFile() (*os.File, error) {
	file, err := os.CreateTemp("", "ledgerline-")
	if err != nil {
		return nil, err
	}
	err = os.Remove(file.Name())
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func copyExtent(to *os.File, offset int64, from *os.File, copied extent) error {
	if copied.start >= copied.end {
		return nil
	}
	_, err := io.Copy(io.NewOffsetWriter(to, offset), io.NewSectionReader(from, copied.start, copied.end-copied.start))
	return err
}

func checkSame(a, b *os.File, compared extent) error {
	for offset := compared.start; offset < compared.end; offset += chunkBytes {
		length := min(chunkBytes, compared.end-offset)
		inA, errA := readPadded(a, offset, length)
		inB, errB := readPadded(b, offset, length)
		if errA != nil || errB != nil {
			return errors.Join(errA, errB)
		}
		if !bytes.Equal(inA, inB) {
			return errConflict
		}
	}
	return nil
}

// readPadded reads zeros beyond the end of a file, and from one that is nil.
func readPadded(file *os.File, offset, length int64) ([]byte, error) {
	data := make([]byte, length)
	if file == nil {
		return data, nil
	}
	_, err := file.ReadAt(data, offset)
	if err == io.EOF {
		return data, nil
	}
	return data, err
}
