package blob

import (
	"context"
	"strings"
	"time"

	"ledgerline/meta"
)

// An orphan is a file that is open and has no name. A cell says that it is gone as soon as its holders' sessions have
// ended, but only the purge puts the record of its end, which names its last blob. No read tells it from a file that ended long ago.
//
// So a collection takes a file's end for recorded only if it meets that record, or if the file cannot have been an orphan
// lately. The record of its last name would show that, and no collection drops it before that of the end. In a cell whose
// records have lapsed it may be missing. There a blob waits for a period from when its file was first found gone.

// ending is what one reading of the trash has shown of a file that is gone.
type ending struct{ wasOrphan, isRecorded bool }

func makesOrphan(t *meta.Trashed) bool {
	return t.Kind == meta.Unlinked && t.Attr.Nlink == 1 && t.Attr.Type == meta.TypeFile
}

func endsOrphan(t *meta.Trashed) bool { return t.Kind == meta.Destroyed && t.Name == "" }

func (k *collector) learnEnding(t *meta.Trashed) {
	e, isGone := k.gone[t.Attr.Inode]
	if isGone {
		k.gone[t.Attr.Inode] = ending{e.wasOrphan || makesOrphan(t), e.isRecorded || t.Kind == meta.Destroyed}
	}
}

// forgetSpared drops the files that have no blob in the garbage any more.
func (k *collector) forgetSpared() {
	gone := map[uint64]ending{}
	for name := range k.garbage {
		o, _ := parseName(name)
		if e, isGone := k.gone[o.inode]; isGone {
			gone[o.inode] = e
		}
	}
	k.gone = gone
}

// spareUnrecorded takes from the garbage what a record may yet name. It follows a reading of the whole trash.
func (k *collector) spareUnrecorded(ctx context.Context) error {
	gauges, err := trashGauges(ctx, k.admin) // a record may have lapsed ahead of that reading
	if err != nil {
		return err
	}
	for name := range k.garbage {
		o, _ := parseName(name)
		e, isGone := k.gone[o.inode]
		now := gauges[meta.CellOf(o.inode)]
		if !isGone || e.isRecorded {
			continue
		}
		since, isNoted := k.goneSince[name]
		if !isNoted || since > now.LeaseTime {
			since = now.LeaseTime
		}
		switch {
		case e.wasOrphan:
			k.result.Trashed++
		case now.Lapsed != 0 && !k.AcceptLoss && !hasWaited(since, now):
			k.result.Unrecorded++
		default:
			continue
		}
		delete(k.garbage, name)
		k.keep(name, since)
	}
	clear(k.gone)
	return nil
}

// hasWaited takes a period of less than a second for none, which is what `trash period 0` sets.
func hasWaited(since uint64, now *meta.Gauges) bool {
	return since == longAgo || now.Period() < time.Second || now.LeaseTime-since >= uint64(now.Period().Milliseconds())
}

// lastNames holds back the expired records that made orphans, until those of their ends have expired too.
type lastNames struct {
	held  []*meta.Trashed
	ended map[uint64]bool
}

// holdBack is shown every expired record, and reports whether it has taken this one.
func (l *lastNames) holdBack(t *meta.Trashed) bool {
	if endsOrphan(t) {
		l.ended[t.Attr.Inode] = true
	}
	if !makesOrphan(t) {
		return false
	}
	// The record itself would keep its whole page in memory.
	held := &meta.Trashed{TrashKey: t.TrashKey, Attr: meta.Attr{Inode: t.Attr.Inode}}
	held.Name = strings.Clone(t.Name)
	l.held = append(l.held, held)
	return true
}

func (l *lastNames) dropEnded(drop func(*meta.Trashed) error) (err error) {
	for _, t := range l.held {
		if err == nil && l.ended[t.Attr.Inode] {
			err = drop(t)
		}
	}
	return err
}
