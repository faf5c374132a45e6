package rules

import (
	"time"

	"ledgerline/meta"
)

// How a retention or a hold protects its path (§19.2).

func secondOf(wallTime int64) uint64 { return uint64(wallTime) / uint64(time.Second) }

func (a *anchor) second(mode meta.RetainMode) *uint64 {
	if mode == meta.Governance {
		return &a.governanceSecond
	}
	return &a.complianceSecond
}

func isAnchored(r *request, f *found) bool {
	now := secondOf(r.now)
	return f.anchor.complianceSecond > now || f.anchor.governanceSecond > now && !overrides(r, f)
}

func anchorWay(r *request) { r.anchorBelow(r.subject.way, nil) }

// anchorBelow drafts the anchoring of a way for the subject, and leaves out what it shares with a way that is done.
// It cannot stop at a directory that is high enough, since those above that one need not be.
func (r *request) anchorBelow(way, done *directory) {
	term := r.subject.retention
	if r.subject.isMember || term.mode == 0 || term.until <= r.now {
		return
	}
	for d := way; d != nil && d.up != nil && !done.passes(d.inode); d = d.up {
		r.readDirectory(&r.spare, d)
		if *r.spare.anchor.second(term.mode) <= secondOf(term.until) {
			r.draft.raised = append(r.draft.raised, d)
		}
	}
}

func raiseAnchors(r *request) {
	term := r.subject.retention
	for _, d := range r.draft.raised {
		r.readDirectory(&r.spare, d)
		*r.spare.anchor.second(term.mode) = secondOf(term.until) + 1
		r.save(&r.spare)
	}
}

func needsPin(r *request, f *found) bool {
	return underRules5(r, f) && !f.isMember && f.parent != 0 && f.anchor.pinnedDirectory == 0
}

func draftPin(r *request) {
	r.subject.anchor.pinnedDirectory = r.subject.parent
	r.draft.pinWay = r.subject.way
	r.draft.pinChange = +1
}

func draftUnpin(r *request) {
	r.draft.pinWay = r.pinnedWay()
	r.draft.pinChange = -1
	r.subject.anchor.pinnedDirectory = 0
}

// pinnedWay returns nil if the subject pins nothing. A shared file may have come by another way.
func (r *request) pinnedWay() *directory {
	if r.subject.anchor.pinnedDirectory == 0 {
		return nil
	}
	way, _ := r.directoryByNumber(r.subject.anchor.pinnedDirectory)
	return way
}

func changePins(r *request)     { r.pin(r.draft.pinWay, r.draft.pinChange) }
func fetchPinnedWay(r *request) { r.fetchDirectories(r.pinnedWay()) }
