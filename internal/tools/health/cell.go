package health

import (
	"fmt"
	"slices"
	"strings"

	"ledgerline/client"
	"ledgerline/client/archive"
	"ledgerline/internal/daemon/confine"
	"ledgerline/meta"
)

// Verdict is a cell's health in a word or two.
type Verdict string

// The verdicts, from the worst.
const (
	Unreachable  Verdict = "unreachable"
	NoMajority   Verdict = "no majority"
	NotAnswering Verdict = "not answering"
	Degraded     Verdict = "degraded"
	Healthy      Verdict = "healthy"
)

// Cell is a cell's picture with its judgement. Its Alarms include those that the extras raise.
type Cell struct {
	client.CellStatus
	Verdict Verdict `json:"verdict"`
	// Reasons say in short why it is degraded.
	Reasons []string `json:"reasons,omitempty"`
	// Notices are shown like alarms, but a cell that has some can be healthy.
	Notices []string `json:"notices,omitempty"`
	// Overdue has "verify" and "collect" if those should have run by now.
	Overdue []string `json:"overdue,omitempty"`
	// Unhardened are the measures of confinement that some executor lacks, and can do without.
	Unhardened []string `json:"unhardened,omitempty"`
	// AuditLog is nil unless the cell has had one.
	AuditLog *AuditLog `json:"audit_log,omitempty"`
}

// Judge changes neither of its arguments.
func Judge(status *client.Status, extras Extras) []Cell {
	status = &client.Status{Cells: slices.Clone(status.Cells)}
	for i := range status.Cells {
		status.Cells[i].Alarms = append([]string{}, status.Cells[i].Alarms...)
	}
	archive.AddPeriodAlarms(status, extras.Trash)
	cells := make([]Cell, len(status.Cells))
	for i := range cells {
		c := &cells[i]
		c.CellStatus = status.Cells[i]
		c.addNotices()
		c.addBadFiles(i, extras.Contents)
		c.addGaps(extras, Answers(status.Cells[0]))
		c.addOverdue(i, extras)
		if i < len(extras.AuditLogs) {
			c.addAuditLog(extras.AuditLogs[i])
		}
		c.addStore(extras)
		c.conclude()
	}
	return cells
}

func (c *Cell) addNotices() {
	if c.Rules != 0 && c.AttestedRules > c.Rules {
		effect := "finishes the upgrade"
		if c.AttestedRules < meta.NewestRules {
			effect = "is the next step of the upgrade"
		}
		c.notice("the upgrade is unfinished: this cell still follows rules %d, and keeps their bugs; `ledgerline switch-rules %d` %s, and cannot be undone",
			c.Rules, c.AttestedRules, effect)
	}
	if c.Quarantined != "" {
		c.notice("%s is in quarantine; `ledgerline pardon` clears it", c.Quarantined)
	}
	if c.Trusted != "" {
		c.notice("the copy of %s is trusted on its own", c.Trusted)
	}
	var missing []string
	for _, n := range c.Nodes {
		missing = append(missing, n.Unconfined...)
		if n.SetAside != "" {
			c.notice("the old store of %s is kept in %s until enough other copies are durable", n.ID, n.SetAside)
		}
	}
	needed, further := confine.Classify(missing)
	c.Unhardened = further
	if len(needed) > 0 {
		c.notice("confinement that could not be applied: %s", strings.Join(needed, ", "))
	}
}

// addBadFiles counts a file in its own cell, and in every cell if that is not known.
func (c *Cell) addBadFiles(number int, contents []archive.Fixity) {
	var bad uint64
	for _, f := range contents {
		bad += f.Bad
		for other, count := range f.BadByCell {
			if other != number {
				bad -= count
			}
		}
	}
	if bad > 0 {
		c.alarm("files whose contents are damaged or missing: %d; `ledgerline verify --history` names them", bad)
	}
}

// addGaps tells what verify has left open. That is the whole cluster's, since a run goes through every cell.
func (c *Cell) addGaps(extras Extras, firstAnswers bool) {
	switch {
	case extras.Doubt == nil:
	case firstAnswers:
		c.alarm("the findings of verify could not be read: %v", extras.Doubt)
	case Answers(c.CellStatus):
		c.notice("the findings of verify cannot be read while the first cell does not answer")
	}
	v := extras.Verified()
	switch {
	case v == nil:
	case v.Incomplete > 0:
		c.alarm("runs of verify that failed or left paths unchecked: %d; `ledgerline verify --history` shows them", v.Incomplete)
	case v.Unchecked > 0:
		c.notice("paths that verify left unchecked: %d; `ledgerline verify --history` shows the runs", v.Unchecked)
	}
	// Any depositor can leave one, so it makes no cell degraded.
	if v != nil && v.HasParts {
		c.notice("verify found unfinished deposits, which no vault locks; `ledgerline find --part` names them")
	}
}

func (c *Cell) alarm(format string, args ...any) {
	c.Alarms = append(c.Alarms, fmt.Sprintf(format, args...))
}

func (c *Cell) notice(format string, args ...any) {
	c.Notices = append(c.Notices, fmt.Sprintf(format, args...))
}

func (c *Cell) conclude() {
	switch {
	case c.Error != "":
		c.Verdict = Unreachable
	case c.Voting < 2:
		c.Verdict = NoMajority
	case c.NotAnswering:
		c.Verdict = NotAnswering
	default:
		c.Reasons = c.ailments()
		c.Verdict = Healthy
		if len(c.Reasons) > 0 {
			c.Verdict = Degraded
		}
	}
}

func (c *Cell) ailments() (all []string) {
	if c.Voting < 3 {
		all = append(all, "a seat does not vote")
	}
	if len(c.Alarms) > 0 {
		all = append(all, "an alarm is raised")
	}
	for _, n := range c.Nodes {
		switch {
		case n.Role == "down":
			all = append(all, n.ID+" is down")
		case n.Role == "rebuilding":
			all = append(all, n.ID+" is not current")
		case n.Flushing:
			all = append(all, n.ID+" is not yet durable")
		}
	}
	return all
}
