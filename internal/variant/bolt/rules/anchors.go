package rules

import (
	"time"

	"ledgerline/meta"
)

// This file protects the path by which a retention or a hold was made (§19.2).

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
	if i.isMember || r.mode == 0 || r.until <= t.now {
		return
	}
	t.bill.anchored = r
	var before way
	for _, w := range ways {
		for depth := 1; depth < len(w); depth++ {
			isBilled := depth < len(before) && before[depth].number == w[depth].number
			if !isBilled && *t.directoryAt(w[:depth+1]).secondFor(r.mode) < r.firstSecondAfter() {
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

// pin keeps the way of an inode that gets a hold from moving. The caller saves the inode.
func (t *task) pin(i *inode) {
	if i.isMember || i.directory == 0 || i.pinnedDirectory != 0 {
		return
	}
	i.pinnedDirectory = i.directory
	t.alterWay(i.way, 0, func(directory *inode) { directory.pins++ })
}

// unpin undoes pin, if that did anything. A shared file may have come by another way this time.
func (t *task) unpin(i *inode) {
	if i.pinnedDirectory == 0 {
		return
	}
	w := t.wayInto(i.pinnedDirectory, meta.MaxSteps)
	if w == nil {
		panic(inconsistent("the pinned directory of inode %d cannot be found", i.number))
	}
	i.pinnedDirectory = 0
	t.alterWay(w, 0, func(directory *inode) { directory.pins-- })
}
