package numbering

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"ledgerline/meta"
)

const (
	ratedLoad = 120_000
	day       = 24 * time.Hour
)

var monday = time.Date(2030, time.January, 7, 0, 0, 0, 0, time.UTC)

func drawnIn(span time.Duration) uint64 { return ratedLoad * uint64(span/time.Second) }

func TestALeapPassesWhatCanHaveBeenDrawn(t *testing.T) {
	for _, age := range []time.Duration{0, time.Minute, 30 * day, 3650 * day} {
		if leap(100, monday, monday.Add(age-day/2)) <= 100+drawnIn(age) {
			t.Errorf("after %v, with a slow clock, a number of the old cell is drawn again", age)
		}
		if leap(100, monday, monday.Add(day+age)) < leap(100, monday, monday.Add(day))+drawnIn(age) {
			t.Errorf("after %v, a number of an earlier import is drawn again", age)
		}
	}
}

func TestALeapPassesTheImportsOfOtherBackups(t *testing.T) {
	friday := monday.Add(4 * day)
	first := leap(100, monday, friday)
	ofFirst := leap(first+drawnIn(time.Hour), friday.Add(time.Hour), friday.Add(2*time.Hour))
	ofThursday := leap(200, monday.Add(3*day), friday.Add(3*time.Hour))
	if ofFirst < first+drawnIn(2*time.Hour) || ofThursday < ofFirst+drawnIn(time.Hour) {
		t.Errorf("three imports in turn began at %d, %d and %d", first, ofFirst, ofThursday)
	}
}

func TestAWrongClockNeitherLowersTheBaseNorUsesUpTheNumbers(t *testing.T) {
	base := leap(100, monday, monday)
	for _, now := range []time.Time{time.Unix(0, 0), monday.Add(-day / 2), monday, monday.Add(200 * 365 * day)} {
		next := leap(base, monday, now)
		if next < base+drawnIn(day) || next > base+meta.MaxNumber/2 {
			t.Errorf("at %v the base went from %d to %d", now, base, next)
		}
	}
}

func TestTheOtherGlobalsAreKept(t *testing.T) {
	want := append(binary.AppendUvarint(nil, LineAt(monday)), 7, 0)
	if got := Leap([]byte{100, 7, 0}, monday, monday); !bytes.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
