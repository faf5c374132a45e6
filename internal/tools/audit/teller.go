package audit

import (
	"fmt"
	"time"

	"ledgerline/client/archive"
	"ledgerline/internal/tools/audit/page"
	"ledgerline/meta"
)

// teller takes a search's records, oldest first. It checks that each file's versions join up, and applies the filters.
type teller struct {
	*search
	visit func(*Record) error
	// known has the last that was heard of each inode which has had the path.
	known map[uint64]sighting
	// hasTold says that there has been an event.
	hasTold bool
	// isInGap says that a gap has been shown since the last event, which explains any versions that do not join.
	isInGap bool
	// recordedFrom has, for each cell, the write since which it has recorded everything. It is emptied by a gap.
	recordedFrom map[int]uint64
}

type sighting struct {
	path string
	// version is 0 if it is not known.
	version uint64
}

func newTeller(s *search, visit func(*Record) error) *teller {
	return &teller{search: s, visit: visit, known: map[uint64]sighting{}, recordedFrom: map[int]uint64{}}
}

func (t *teller) take(r *Record) error {
	last, isKnown := t.known[r.Inode]
	switch {
	case r.isBeginning:
		t.recordedFrom[meta.CellOf(r.number)] = r.number
		return t.visit(r) // whatever had the path and was gone by then has left no trace
	case r.Op == OpGap:
		t.isInGap = true
		clear(t.recordedFrom)
		return t.visit(r)
	case r.kind == page.Listed && (isKnown && !t.isInGap || t.isMadeOnRecord(r.Inode)):
		return nil
	}
	var err error
	if r.formerVersion != 0 && last.version != 0 && last.version != r.formerVersion {
		err = t.tellUnrecorded(r.Time)
	}
	if r.Path == "" {
		r.Path = last.path
	}
	if t.inodes[r.Inode] {
		t.known[r.Inode] = sighting{r.Path, versionAfter(r, last.version)}
		t.isInGap = false
	}
	t.hasTold = true
	if err != nil || !t.passes(r) {
		return err
	}
	return t.visit(r)
}

// isMadeOnRecord reports whether an inode's making has an event. An inventory's times are rough, so it may seem to come before that.
func (t *teller) isMadeOnRecord(inode uint64) bool {
	from, isRecorded := t.recordedFrom[meta.CellOf(inode)]
	return isRecorded && inode > from
}

func versionAfter(r *Record, before uint64) uint64 {
	switch {
	case r.Attributes != nil && r.Type == archive.TypeNames[meta.TypeDirectory] || r.kind == page.Listed:
		return 0
	case r.kind == meta.EventOpened:
		return r.formerVersion
	case r.kind >= meta.EventOrdered:
		return before
	}
	return r.number
}

func (t *teller) passes(r *Record) bool {
	return (t.User == "" || r.User == t.User) && !r.Time.Before(t.Since) && (t.Until.IsZero() || r.Time.Before(t.Until))
}

func (t *teller) tellUnrecorded(before time.Time) error {
	if t.isInGap {
		return nil
	}
	return t.visit(&Record{Time: before, Op: OpGap, Path: t.Path, Detail: "the file was changed before this, and no event of that was found"})
}

// end compares the history with what has the path now.
func (t *teller) end() error {
	switch {
	case t.live == nil && !t.hasTold && t.Path != "/":
		return fmt.Errorf("%w: nothing has that path, and the log shows nothing that had it", meta.NotFound)
	case t.live == nil:
		return nil
	}
	last := t.known[t.live.Inode]
	if last.version != 0 && last.version < t.live.Version {
		return t.tellUnrecorded(time.Unix(0, t.live.Ctime).UTC())
	}
	return nil
}
