package archive

import (
	"errors"
	"time"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/internal/core/locator"
	"ledgerline/meta"
)

// This file finds the files that were overwritten since the given time, although the caller is shown no record of that.
// It may have expired, been dropped or be hidden from her, or rules 6 put none. See journal/undelete-and-missing-records.md.

// writersLead is how far the mtime of a save, which is by its writer's clock, may be ahead of the cell's. A later one was chosen.
const writersLead = time.Hour

var (
	errUnrecorded      = errors.New("it seems to have been written since that time, and the trash does not show what it held then; it may have been empty, or the record may be gone or another user's")
	errMayHaveReplaced = errors.New("it is new since that time, and may have replaced a file whose record has expired or was dropped from the trash")
	errMayBeUnrecorded = errors.New("it has changed since that time, and the trash cannot show whether its contents have")
)

// lack says whether a record is missing. A higher one is worse.
type lack int

const (
	lacksNothing lack = iota
	// mayLack is for what only a coincidence could have hidden. It gets a warning.
	mayLack
	seemsToLack
)

// overwrite is the deadline of a record, and the version that its write found.
type overwrite struct{ deadline, version uint64 }

// isOutdatedBy reports whether a file's blob was stored for a later write. Its name has the version that it replaced.
func (o overwrite) isOutdatedBy(a *meta.Attr) bool {
	stored, isBlob := locator.Parse(a.Locator)
	return isBlob && stored.Inode == a.Inode && stored.Version > o.version
}

// noteOverwrite learns from a record that was put before the given time.
func (n *inodes) noteOverwrite(t *meta.Trashed) {
	c := n.cells[meta.CellOf(t.Attr.Inode)]
	if c == nil || t.Kind < meta.Overwritten || n.since.IsZero() || n.isRecent(t.Time) {
		return
	}
	last := n.lastOverwrites[t.Attr.Inode]
	n.lastOverwrites[t.Attr.Inode] = overwrite{max(last.deadline, t.Deadline), max(last.version, t.Attr.Version)}
	// Rules 6 kept nothing of a blank file, and gave another kind to a second overwrite within one span.
	if t.Kind == meta.Overwritten && (isBlankFile(&t.Attr) || t.Overwritten == t.Deadline) {
		c.hadRules7 = true
	}
}

func isBlankFile(a *meta.Attr) bool { return a.Digest == meta.Digest{} && a.Locator == "" }

// examineUnrecorded is for the second walk. It decides whether a live file without any record should have had one.
func (u *undeleter) examineUnrecorded(e *walk.Entry) error {
	p := pastOf(e)
	if u.mayHaveChanged(e) && !u.inodes.existed(p.live) {
		return u.examineNew(e)
	}
	if !u.mayHaveChanged(e) || u.inodes.earliestOf(p.live.Inode) != nil {
		return nil
	}
	history, err := u.historyOf(liveEntry(e))
	if client.IsOutage(err) {
		return err
	}
	if errors.Is(err, meta.NotFound) {
		return nil
	}
	if err != nil {
		p.passedOver = err
		return nil
	}
	p.isUnrecorded, err = u.lacksARecord(e, &meta.Trashed{Attr: *p.live, Overwritten: history.Overwritten})
	return err
}

// examineNew warns of a new file if the record of one that it replaced could be gone.
func (u *undeleter) examineNew(e *walk.Entry) error {
	p := pastOf(e)
	facts, err := u.factsOf(meta.CellOf(p.live.Inode))
	if err != nil {
		return err
	}
	mayHaveExpired := !u.inodes.since.IsZero() && facts.readAt.Sub(u.inodes.since) > facts.gauges.Period()
	if mayHaveExpired || u.inodes.isRecent(u.dropped().latestIn(p.liveIn.query.Directory)) {
		u.warn(e.About(errMayHaveReplaced))
	}
	return nil
}

// lacksARecord takes the earliest that is known of a file, and reports whether that seems to have been written after the given time.
// If it only may have been, it warns.
func (u *undeleter) lacksARecord(e *walk.Entry, t *meta.Trashed) (bool, error) {
	n, a := &u.inodes, &t.Attr
	if a.Type != meta.TypeFile || !n.existed(a) || !n.isRecent(a.Ctime) {
		return false, nil
	}
	facts, err := u.factsOf(meta.CellOf(a.Inode))
	if err != nil {
		return false, err
	}
	worst := max(u.lackOfAPutRecord(t, facts), n.lackUnderRules6(t, facts))
	if worst == mayLack {
		u.warn(e.About(errMayBeUnrecorded))
	}
	return worst == seemsToLack, nil
}

// looksWritten goes by a file's times. Setting its mtime alone to the present looks the same.
func (n *inodes) looksWritten(a *meta.Attr) bool {
	return n.isRecent(a.Mtime) && a.Mtime <= a.Ctime+int64(writersLead) && !n.isRecent(a.Atime)
}

// isShownEachOverwrite is true of a user for her own file, under the names in the tree.
func (u *undeleter) isShownEachOverwrite(a *meta.Attr) bool {
	b := u.inodes.files[a.Inode]
	return u.bulk.Client().SeesAllTrash() || u.owns(a) && (b == nil || b.hasAllNamesInTree(a))
}

// lackOfAPutRecord goes by the deadline of the record of a file's last overwrite.
func (u *undeleter) lackOfAPutRecord(t *meta.Trashed, facts *cellFacts) lack {
	n, a, deadline := &u.inodes, &t.Attr, t.Overwritten
	looksWritten, isShown, period := n.looksWritten(a), u.isShownEachOverwrite(a), facts.gauges.Period()
	last := n.lastOverwrites[a.Inode]
	mayBeLast := last.deadline == deadline && !last.isOutdatedBy(a) // all the overwrites of one span have one deadline
	switch {
	case deadline == 0, facts.wallTime(deadline).Before(n.since):
		return lacksNothing
	case mayBeLast && isShown && looksWritten && isEmptyFile(a):
		return mayLack // no blob tells a later truncation from a touch
	case mayBeLast && (isShown || !looksWritten):
		return lacksNothing
	case looksWritten:
		return seemsToLack
	}
	// Its times may have been set, as by cp -p. The deadline tells in which span it was overwritten, if the period is the same.
	span := period / meta.PeriodSpans
	ended := facts.wallTime(deadline).Add(-period)
	began := ended.Add(-span)
	switch {
	case deadline%uint64(span.Milliseconds()) != 0, began.After(facts.readAt):
		return mayLack
	case ended.Before(n.since):
		return lacksNothing
	case began.After(n.since), time.Unix(0, a.Mtime).Before(began):
		return seemsToLack
	}
	return mayLack
}

// lackUnderRules6 is for an overwrite that left no trace but its mtime. No cell knows when it left those rules, only by when it had.
func (n *inodes) lackUnderRules6(t *meta.Trashed, facts *cellFacts) lack {
	a := &t.Attr
	c, switched := n.cells[meta.CellOf(a.Inode)], facts.history
	// The first round makes the root, whose atime no read changes.
	born := facts.root.Atime
	switch {
	case !n.looksWritten(a), c.hadRules7:
		return lacksNothing
	case t.Kind == meta.Overwritten && isBlankFile(a) && t.Overwritten == 0:
		return lacksNothing // this is the record of its first filling, and its mtime is from the truncation of a shell's >
	case !time.Unix(0, switched.Switched).After(n.since), switched.Switched == born:
		return lacksNothing
	case switched.Switched <= min(a.Mtime, a.Ctime):
		return mayLack // this mtime is from no such overwrite
	case n.isAgeless(a) && a.Atime < max(c.lastBeforeTime, born):
		return mayLack // its atime is older than it can be, as a new copy's is
	}
	return seemsToLack
}
