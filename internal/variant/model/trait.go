package model

import "ledgerline/meta"

// Traits names what is unusual about the inode that a call is aimed at, so that a test can tell what its calls have met.
func (m *Machine) Traits(call *meta.Call) (traits []string) {
	r := &request{state: m.state, Call: *call}
	i, code := r.subject()
	if code != meta.OK {
		return nil
	}
	add := func(trait string, has bool) {
		if has {
			traits = append(traits, trait)
		}
	}
	outside := i.directory != nil && !i.member
	figures, _ := r.account(r.accountOfInode(i))
	add("a draft", i.isDraft)
	add("an open draft", i.isDraft && r.hasWriter(i.number))
	add("a default", i.hasDefault())
	add("a hold that pins nothing", outside && i.hasHold() && i.firstPinned == 0)
	add("a retention that anchors nothing", outside && r.lasts(i.retention) && i.parent() != meta.Root && *i.directory.second(i.retention.mode) == 0)
	add("a figure below 0", figures.bytes < 0)
	add("a job, though it is not wide", i.links == 2 && i.depth() < meta.LightSteps && r.has(key(jobTable, i.number)))
	return traits
}
