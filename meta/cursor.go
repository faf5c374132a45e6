package meta

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"
)

// No executor knows which cell it is in, so gateways keep the cursors of different cells apart, as slots do those of one
// cell's feeds (spec/SPEC.md §17). A cursor that clients see is of one of three kinds, in rising order:
//
//   - A near one has its cell's index below the slot, so that the first slots stay below 2^53. That leaves 40 bits for the position.
//   - A far one is for a higher position. It has a slot that no feed has, which stands for one slot of one cell.
//   - A crowded one is for the cells and slots for which 64 bits have no such room. It does not tell its cell.
const (
	cellCursors = SlotCursors / MaxCells

	farCells = 32
	farSlots = 255
	// A near cursor of release 0.6.0 may reach into the slot after the last.
	farCursors     = (MaxWatches + 2) * SlotCursors
	crowdedCursors = farCursors + farCells*farSlots*SlotCursors

	// NoCursor names no event of any feed.
	NoCursor = math.MaxUint64
)

// CursorInCell turns the own cursor of one of several cells into the one that clients see. One of rules 5 has no slot, and stays as it is.
func CursorInCell(cell int, cursor uint64) uint64 {
	slot, position := cursor/SlotCursors, cursor%SlotCursors
	switch {
	case slot == 0 || position < cellCursors:
		return NearCursor(cell, cursor)
	case cell < farCells && slot <= farSlots:
		return farCursors + ((slot-1)*farCells+uint64(cell))*SlotCursors + position
	}
	return crowdedCursors + NearCursor(cell, cursor) - SlotCursors
}

// NearCursor is CursorInCell as release 0.6.0 had it, in which a high position runs into the cell's index. Readers may still hold such cursors.
func NearCursor(cell int, cursor uint64) uint64 {
	if cursor < SlotCursors {
		return cursor
	}
	return cursor + uint64(cell)*cellCursors
}

// LocalCursor undoes CursorInCell and NearCursor. For a number which neither can give in that cell, it returns NoCursor.
func LocalCursor(cell int, cursor uint64) uint64 {
	switch {
	case cursor < SlotCursors:
		return cursor
	case cursor >= crowdedCursors:
		cursor = cursor - crowdedCursors + SlotCursors
	case cursor >= farCursors:
		pair := (cursor - farCursors) / SlotCursors
		if pair%farCells != uint64(cell) {
			return NoCursor
		}
		return (pair/farCells+1)*SlotCursors + cursor%SlotCursors
	}
	if cursor < NearCursor(cell, SlotCursors) {
		return NoCursor
	}
	return cursor - uint64(cell)*cellCursors
}

// MayBeOfAnotherCell reports whether one of several cells may take a cursor that another has given out.
func MayBeOfAnotherCell(cell int, cursor uint64) bool {
	if cursor >= farCursors {
		return cursor >= crowdedCursors
	}
	return cursor >= SlotCursors && cursor%SlotCursors/cellCursors != uint64(cell)
}

// WithCursors returns a copy of the reply to Watch or Changes, with each cursor converted.
func WithCursors(reply []byte, convert func(cursor uint64) uint64) []byte {
	src := string(reply)
	r := reader{rest: src}
	var out []byte
	replaceCursor := func() {
		out = append(out, src[:len(src)-len(r.rest)]...)
		out = binary.AppendUvarint(out, convert(r.u64()))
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
