package rules

import (
	"slices"
	"time"

	"ledgerline/meta"
)

// This file keeps the directories above a retention from moving (§11).

func secondOf(wallTime int64) uint64 { return uint64(wallTime) / uint64(time.Second) }

// secondFor returns the field that retentions of a mode other than 0 raise.
func (a *anchor) secondFor(mode meta.RetainMode) *uint64 {
	if mode == meta.Governance {
		return &a.governanceSecond
	}
	return &a.complianceSecond
}

// firstSecondAfter returns the second at which a retention stops holding the directories above it.
func (r retention) firstSecondAfter() uint64 { return secondOf(r.until) + 1 }

func (t *task) isAnchored(directory *inode) bool {
	now := secondOf(t.now)
	return directory.complianceSecond > now || directory.governanceSecond > now && !t.overridesGovernance()
}

// A raise is the last directory of a way, with the seconds that it will have.
type raise struct {
	way way
	anchor
}

// billAnchors adds to the bill the directories of some ways that an inode's new retention will raise.
func (t *task) billAnchors(i *inode, r retention, ways ...way) {
	if i.isMember || !t.lasts(r) {
		return
	}
	for _, w := range ways {
		t.billRaise(w, r.mode, r.firstSecondAfter())
	}
}

// billCarried adds what an inode raises on a way: for the retention that it will have, and for those below it.
func (t *task) billCarried(i *inode, r retention, w way) {
	t.billAnchors(i, r, w)
	if i.governanceSecond > secondOf(t.now) {
		t.billRaise(w, meta.Governance, i.governanceSecond)
	}
}

func (t *task) billRaise(w way, mode meta.RetainMode, second uint64) {
	b := &t.bill
	for depth, s := range w {
		if s.number == meta.Root {
			continue
		}
		position := slices.IndexFunc(b.raised, func(r raise) bool { return r.way.last().number == s.number })
		if position < 0 {
			directory := t.directoryAt(w[:depth+1])
			if *directory.secondFor(mode) >= second {
				continue
			}
			position = len(b.raised)
			b.raised = append(b.raised, raise{w[:depth+1], directory.anchor})
		}
		field := b.raised[position].secondFor(mode)
		*field = max(*field, second)
	}
}

func (t *task) raiseAnchors() {
	for _, r := range t.bill.raised {
		directory := t.directoryAt(r.way)
		directory.governanceSecond = r.governanceSecond
		directory.complianceSecond = r.complianceSecond
		t.save(directory)
	}
}
