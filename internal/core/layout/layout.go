// Package layout is the rule by which a warden chooses which layout of a cell to run.
// The simulator's wardens use it too (journal/committed-layouts.md).
package layout

import (
	"bytes"
	"slices"
	"time"

	"ledgerline/internal/core/incarnation"
	"ledgerline/internal/core/wire"
)

// Choice is what one warden knows of one cell's layouts.
type Choice struct {
	// Folder is the one in the machine's folder. It has a signature only if that is the authority's.
	Folder *wire.CellLayout
	// Committed is the latest that the warden knows the cell to have, or nil.
	Committed *wire.CellLayout
	// RecoveredAt is the recovery that began the log which Committed is from, and FolderRecoveredAt the last
	// that the folder knows of. A recovery may go back to an earlier layout, so serials count only within one log.
	RecoveredAt, FolderRecoveredAt uint64
	// Unclaimed is what AwaitsClaim says. The folder may then be a rival's, and is neither begun nor offered.
	Unclaimed bool
}

// InForce returns the layout to run.
func (c *Choice) InForce() *wire.CellLayout {
	// `up` and the `deploy` of 0.4.0 sign nothing, so no cell commits their layouts.
	if c.Committed == nil || c.Folder.Signature == nil && c.Folder.Serial >= c.Committed.Serial {
		return c.Folder
	}
	return c.Committed
}

// MayBegin reports whether a node of that layout may be given the first key of its generation. Until
// the warden has heard from the cell, that may commit a layout which gives it to another machine.
func (c *Choice) MayBegin(id string) bool {
	return c.Committed != nil || c.Folder.Signature == nil || !c.Unclaimed && c.Folder.Node(id).GetMoves() == 0
}

// Hear takes the latest report of each of a cell's monitors, just after one has sent a new one.
// It reports whether Committed or RecoveredAt has changed.
func (c *Choice) Hear(reports map[string]*wire.DisposalReport, from string, monitors int) bool {
	next, recoveredAt := reports[from].Layout, reports[from].Reach.GetRecoveredAt()
	if recoveredAt > c.RecoveredAt && next != nil {
		c.Committed, c.RecoveredAt = next, recoveredAt
		return true
	}
	unable, unrecovered := 0, 0
	for _, report := range reports {
		isFresh := time.Duration(reports[from].AskedAt-report.AskedAt).Abs() < time.Second
		if isFresh && !report.KeepsLayouts {
			unable++
		}
		if isFresh && report.Reach.GetRecoveredAt() < c.RecoveredAt {
			unrecovered++
		}
	}
	// That monitor missed a recovery, unless no log of the recovery is left.
	if recoveredAt < c.RecoveredAt && unrecovered < monitors {
		next = nil
	}
	if unable > monitors/2 && c.Folder.Signature != nil && !c.Unclaimed {
		next = c.Folder
	}
	if next == nil || next.Serial < c.Committed.GetSerial() || bytes.Equal(next.Signature, c.Committed.GetSignature()) {
		return false
	}
	c.Committed, c.RecoveredAt = next, min(c.RecoveredAt, recoveredAt)
	return true
}

// HearOfLife takes the layout that another warden has as committed, with its RecoveredAt, and the latest life that has
// committed. A machine that was replaced learns of that in no other way. It reports whether Committed has changed.
func (c *Choice) HearOfLife(life *wire.Life, next *wire.CellLayout, recoveredAt uint64) bool {
	isLater := next.GetSerial() > c.Committed.GetSerial()
	switch {
	case next == nil, life.GetAt() == 0, max(recoveredAt, c.RecoveredAt) > life.At:
		return false // a recovery that has yet to commit may be given up
	case life.At == life.BeganAt && isLater:
		c.Committed = next
	case life.At == recoveredAt && (isLater || recoveredAt > c.RecoveredAt):
		c.Committed, c.RecoveredAt = next, recoveredAt
	default:
		return false
	}
	return true
}

// Tell adds to a warden's report the layouts that a monitor lacks, by that one's last report. Both that and
// proposed, which is from `deploy`, may be nil. The committed one is among them, since a recovered log has none.
// What may be from before that recovery is left out.
func (c *Choice) Tell(p *wire.Processes, last *wire.DisposalReport, proposed *wire.CellLayout) {
	var known []*wire.CellLayout
	recoveredAt := last.GetReach().GetRecoveredAt()
	missedRecovery := c.RecoveredAt < recoveredAt && c.Committed != nil && last.KeepsLayouts
	if c.Folder.Signature != nil && (last == nil || missedRecovery) {
		// A monitor never goes back from a generation that it has been told of.
		p.Processes = slices.DeleteFunc(slices.Clone(p.Processes), func(p *wire.Process) bool { return p.Incarnation > incarnation.Generation })
	}
	if c.RecoveredAt >= recoveredAt {
		p.LayoutSignature = c.Committed.GetSignature()
		known = append(known, c.Committed)
	}
	if c.FolderRecoveredAt >= recoveredAt && !c.Unclaimed {
		known = append(known, c.Folder)
	}
	for _, l := range append(known, proposed) {
		if last.GetKeepsLayouts() && l.GetSignature() != nil && l.Serial > last.LayoutSerial {
			p.Offers = append(p.Offers, l)
		}
	}
}

// HasLeft reports whether a directive leaves an executor no next incarnation in its present generation. It has then been
// moved or removed, by a layout that its warden is about to hear of. That must not rebuild it, and so delete its store.
func HasLeft(present, decommissioned uint64) bool {
	return (decommissioned+1)/incarnation.Generation > present/incarnation.Generation
}
