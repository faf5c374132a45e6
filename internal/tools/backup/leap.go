package backup

import (
	"bytes"
	"slices"
	"time"

	"ledgerline/internal/core/numbering"
	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

// leaper takes an imported cell's numbers past all that may have been drawn since its backup (spec/SPEC.md §16).
//
// The first round would then end every feed of an older backup, as one that is below the leap (§3).
// So each gets its slot here, and its readers can finish what the backup has.
type leaper struct {
	to destination
	// former is the backup's own leap, and leap the import's.
	former, leap uint64
	slots        uint64
	// ended are yet to be put, in order, for the feeds that had missed events before the backup.
	ended []record.Change
}

func leapBefore(to destination, taken, imported time.Time) destination {
	l := &leaper{to: to}
	put := func(key, value []byte) error {
		switch key[0] {
		case globalsTable:
			l.former = leapIn(value)
			value = numbering.MarkLeap(numbering.Leap(value, taken, imported))
			l.leap = leapIn(value)
		case watchTable:
			return l.putWatch(key, value)
		case endedFeedTable:
			err := l.putEndedBefore(key)
			if err != nil {
				return err
			}
		}
		return to.put(key, value)
	}
	end := func() error {
		err := l.putEndedBefore([]byte{endedFeedTable + 1})
		if err != nil {
			return err
		}
		return to.end()
	}
	return destination{report: to.report, put: put, end: end}
}

func leapIn(globals []byte) uint64 {
	d := &decoder{left: globals}
	skipNumbers(d, 7)
	return d.uint()
}

func (l *leaper) putWatch(key, value []byte) error {
	d := &decoder{left: value}
	w := d.watch()
	switch {
	case len(d.left) > 0:
		return l.to.put(key, value)
	case w.feed >= l.former:
		l.slots++
		shift := l.slots*meta.SlotCursors + 4*l.leap - w.next
		return l.to.put(key, encoder(slices.Clip(value)).uint(l.slots, 0, 0, w.next, shift))
	case w.first < w.next:
		ended := record.Change{Key: numberedKey(endedFeedTable, w.feed), Value: encoder{}.uint(w.first, w.next).rest(w.name)}
		at, _ := slices.BinarySearchFunc(l.ended, ended, func(a, b record.Change) int { return bytes.Compare(a.Key, b.Key) })
		l.ended = slices.Insert(l.ended, at, ended)
	}
	return nil
}

func (l *leaper) putEndedBefore(key []byte) error {
	for len(l.ended) > 0 && bytes.Compare(l.ended[0].Key, key) < 0 {
		err := l.to.put(l.ended[0].Key, l.ended[0].Value)
		if err != nil {
			return err
		}
		l.ended = l.ended[1:]
	}
	return nil
}

// watch is a watch record up to its slot.
type watch struct {
	feed, first, next uint64
	name              string
	uid               uint64
}

func (d *decoder) watch() watch {
	w := watch{d.uint(), d.uint(), d.uint(), d.bytes(), d.uint()}
	d.uint()
	skipNumbers(d, int(min(d.uint(), meta.MaxGroups)))
	return w
}
