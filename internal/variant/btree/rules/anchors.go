package rules

import (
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

// billAnchors adds to the bill the directories of some ways that an inode's new retention will raise.
func (t *task) billAnchors(i *inode, r retention, ways ...way) {
	if i.isMember || !t.lasts(r) {
		return
	}
	t.bill.anchored = r
	var before way
	for _, w := range ways {
		for depth := range w {
			isBilled := depth < len(before) && before[depth].number == w[depth].number
			if w[depth].number != meta.Root && !isBilled && *t.directoryAt(w[:depth+1]).secondFor(r.mode) < r.firstSecondAfter() {
				t.bill.raised = append(t.bill.raised, w[:depth+1])
			}
		}
		before = w
	}
}

func (t *task) raiseAnchors() {
	r := t.bill.anchored
	for _, w := range t.bill.raised {
		directory := t.directoryAt(w)
		*directory.secondFor(r.mode) = r.firstSecondAfter()
		t.save(directory)
	}
}

// carryAnchor anchors the way of a directory that Override may have moved, for the retentions below it.
func (t *task) carryAnchor(moved *inode) {
	if moved.governanceSecond <= secondOf(t.now) {
		return
	}
	for depth, s := range moved.way {
		directory := t.directoryAt(moved.way[:depth+1])
		if s.number != meta.Root && directory.governanceSecond < moved.governanceSecond {
			directory.governanceSecond = moved.governanceSecond
			t.save(directory)
		}
	}
}
