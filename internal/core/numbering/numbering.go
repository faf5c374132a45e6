// Package numbering says where a cell's numbers go on after an import, a recovery or an admission, when
// nobody knows which have been drawn: by the rounds that were lost, or by an earlier import.
//
// All clusters share one line, which rises with the date faster than most cells can draw. Its monitors
// keep a cell below it, so the line at this moment is above every number that was drawn before.
//
// Executors must agree on the result, so a change here is a change of the protocol.
package numbering

import (
	"encoding/binary"
	"time"

	"ledgerline/meta"
)

// GlobalsKey is that of the record that begins with the base (spec/SPEC.md §2).
const GlobalsKey = "g"

const (
	// perSecond is over twice what a cell draws if every call of its rated load is a write.
	perSecond = 1 << 18
	// lineBegins is the start of 2025, in seconds since 1970.
	lineBegins = 1_735_689_600
	// lineLastsSeconds ends the line in 2056, with a sixteenth of the numbers left.
	lineLastsSeconds = meta.MaxNumber / 16 * 15 / perSecond
	// clockErrorSeconds is how far a clock that is seen to be wrong is taken to be behind.
	clockErrorSeconds = 24 * 60 * 60
)

// Leap returns the globals with a base that is past every number drawn until now. They are the state's as of then.
func Leap(globals []byte, then, now time.Time) []byte {
	base, length := binary.Uvarint(globals)
	return append(binary.AppendUvarint(nil, leap(base, then, now)), globals[max(length, 0):]...)
}

// MarkLeap returns the globals with their base as the leap, so that no older feed goes on with
// cursors that a reader may have had before (spec/SPEC.md §12).
func MarkLeap(globals []byte) []byte {
	const numbersBeforeLeap = 7
	base, _ := binary.Uvarint(globals)
	end := 0
	for range numbersBeforeLeap {
		_, length := binary.Uvarint(globals[end:])
		end += max(length, 0)
	}
	return binary.AppendUvarint(globals[:end:end], base)
}

func leap(base uint64, then, now time.Time) uint64 {
	line := LineAt(now)
	if line > base && !now.Before(then) {
		return line
	}
	// This clock is wrong, or an earlier one was, so only the state's age is left to go by.
	// However wrong that is, half of the numbers that were left stay.
	seconds := uint64(max(now.Sub(then), 0)/time.Second) + clockErrorSeconds
	left := meta.MaxNumber - min(base, meta.MaxNumber)
	return max(line, base+min(seconds*perSecond, left/2))
}

// LineAt is above every number that was drawn before a time. It is 0 for a time that the line does not reach.
func LineAt(t time.Time) uint64 {
	millis := t.UnixMilli() - 1000*lineBegins
	if millis < 0 || millis > 1000*lineLastsSeconds {
		return 0
	}
	return uint64(millis) * perSecond / 1000
}

// TimeToRise returns how long the line takes to rise by so many numbers.
func TimeToRise(numbers uint64) time.Duration {
	return time.Duration(numbers/perSecond)*time.Second + time.Duration(numbers%perSecond)*time.Second/perSecond
}
