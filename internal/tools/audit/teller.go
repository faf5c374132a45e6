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
	// beginnings are the gaps before the first event. If that is a creation, the only gap is the time before the log,
	// and nothing that has had the path is older than the log, the history is whole.
	beginnings           []*Record
	hasEarlyGap, hasTold bool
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
		t.beginnings = append(t.beginnings, r)
		t.hasEarlyGap = t.hasEarlyGap || t.hasInodeBefore(r.number)
		t.recordedFrom[meta.CellOf(r.number)] = r.number
		return nil
	case r.Op == OpGap:
		t.isInGap = true
		clear(t.recordedFrom)
		if !t.hasTold {
			t.beginnings = append(t.beginnings, r)
			t.hasEarlyGap = true
			return nil
		}
		return t.visit(r)
	case r.kind == page.Listed && (isKnown && !t.isInGap || t.isMadeOnRecord(r.Inode)):
		return nil
	}
	var err error
	isMade := r.kind == meta.EventCreated && r.formerVersion == 0 && r.Op != "link"
	if !t.hasTold && (!isMade || t.hasEarlyGap) {
		err = t.tellBeginnings()
	}
	if err == nil && r.formerVersion != 0 && last.version != 0 && last.version != r.formerVersion {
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

// hasInodeBefore reports whether any of the search's was made before a write. An inode's number is that of the write which made it.
func (s *search) hasInodeBefore(number uint64) bool {
	for inode := range s.inodes {
		if inode == meta.Root || meta.CellOf(inode) == meta.CellOf(number) && inode < number {
			return true
		}
	}
	return false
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

func (t *teller) tellBeginnings() (err error) {
	for ; len(t.beginnings) > 0 && err == nil; t.beginnings = t.beginnings[1:] {
		err = t.visit(t.beginnings[0])
	}
	return err
}

func (t *teller) tellUnrecorded(before time.Time) error {
	if t.isInGap {
		return nil
	}
	return t.visit(&Record{Time: before, Op: OpGap, Path: t.Path, Detail: "the file was changed before this, and no event of that was found"})
}

// end compares the history with what has the path now.
func (t *teller) end() (err error) {
	if !t.hasTold {
		err = t.tellBeginnings()
	}
	switch {
	case err != nil:
		return err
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
