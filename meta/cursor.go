package meta

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"
)

// cellCursors keeps the cursors of different cells apart, as slots do those of one cell's feeds (spec/SPEC.md §17).
// It lies below the slot, so that the first slots of a cell stay below 2^53.
const cellCursors = SlotCursors / MaxCells

// CursorInCell turns a cell's own cursor into the one that clients see. One of rules 5 has no slot, and stays as it is.
func CursorInCell(cell int, cursor uint64) uint64 {
	if cursor < SlotCursors {
		return cursor
	}
	return cursor + uint64(cell)*cellCursors
}

// LocalCursor undoes CursorInCell. For a number which that cannot give, it returns one that no feed has.
func LocalCursor(cell int, cursor uint64) uint64 {
	switch {
	case cursor < SlotCursors:
		return cursor
	case cursor < CursorInCell(cell, SlotCursors):
		return math.MaxUint64
	}
	return cursor - uint64(cell)*cellCursors
}

// WithCursorsInCell returns a copy of the reply to Watch or Changes, with CursorInCell applied throughout.
func WithCursorsInCell(cell int, reply []byte) []byte {
	src := string(reply)
	r := reader{rest: src}
	var out []byte
	replaceCursor := func() {
		out = append(out, src[:len(src)-len(r.rest)]...)
		out = binary.AppendUvarint(out, CursorInCell(cell, r.u64()))
		src = r.rest
	}
	r.byte()
	r.skipAttr()
	for r.skipTag(tagEvent) {
		replaceCursor()
		r.event(0)
	}
	r.skipTag(tagMore)
	if r.skipTag(tagCursor) {
		replaceCursor()
	}
	return append(out, src...)
}

// HasAmbiguousCursor reports whether a request pairs a path with a cursor of rules 5. Several feeds can have given out
// such a cursor, and another directory can have taken the path since, so nothing says which feed is meant.
func (r *Request) HasAmbiguousCursor() bool {
	return r.HasCursorOfRules5() && strings.Trim(r.Path, "/") != ""
}

// HasCursorOfRules5 reports whether a request reads a feed from a cursor that has no slot.
func (r *Request) HasCursorOfRules5() bool {
	return r.Op == OpChanges && r.Cursor != 0 && r.Cursor < SlotCursors
}

// FeedEnded explains the NotFound or Invalid of a read from a cursor. The directory or its feed is gone,
// and with it the events that had not been read. The result is also CursorExpired.
func FeedEnded(cause error, cursor uint64) error {
	return fmt.Errorf("%w (%w: any changes from cursor %d on were missed)", cause, CursorExpired, cursor)
}
