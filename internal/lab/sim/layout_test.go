package sim

import (
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/incarnation"
	"ledgerline/internal/core/layout"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// layoutOf returns a signed layout of some sites. Its parent is nil if it is the first.
func (w *world) layoutOf(parent *wire.CellLayout, sites []*site) *wire.CellLayout {
	l := &wire.CellLayout{Cell: w.cell.Name, Serial: 1}
	for _, s := range sites {
		if s.Kind != node.Warden {
			at := s.machine.warden.ID
			l.Nodes = append(l.Nodes, &wire.CellLayout_Node{Id: s.ID, Kind: string(s.Kind), Variant: s.Variant, Machine: at, Links: at, Moves: s.generation()})
		}
	}
	if parent != nil {
		l = parent.Child(0, l.Nodes)
	}
	l.Signature = authority.sign(l.Signed())
	return l
}

func (w *world) giveFirstLayout(sites []*site) *wire.CellLayout {
	first := w.layoutOf(nil, sites)
	for _, m := range w.machines {
		m.warden.choice = &layout.Choice{Folder: first}
	}
	return first
}

func allBut(sites []*site, gone ...*site) []*site {
	return slices.DeleteFunc(slices.Clone(sites), func(s *site) bool { return slices.Contains(gone, s) })
}

func TestTwoCopiesOfTheFolderMakeNoTwins(t *testing.T) {
	t.Parallel()
	for seed := range *plotSeeds {
		w := newWorld(seed, plotTrace(t))
		w.monitors = 3 + int(seed%3)
		w.hasLayouts = true
		w.hasRivals = true
		_, err := w.simulate(staged(cast.moveByTwoFolders))
		if err != nil {
			t.Error(err)
		}
	}
}

// Each copy moves the first monitor to another machine, at about the same time, and the leader may die just then.
func (c cast) moveByTwoFolders() {
	const span = 4 * time.Second
	monitors := c.sitesOf(node.Monitor)
	old, rivals := monitors[0], monitors[c.monitors:]
	first := c.giveFirstLayout(allBut(c.sites, rivals...))
	c.runUntil(c.now + pick(c.world, 0, time.Second))
	c.trouble(span, c.sites...)
	for i, rival := range rivals {
		rival.outages--
		c.after(c.between(0, reportEvery), func() { rival.machine.warden.choice.Folder = c.layoutOf(first, allBut(c.sites, old, rivals[1-i])) })
	}
	if c.seed%2 == 0 {
		c.after(c.between(0, 2*reportEvery), func() { c.stop(c.storm.leader()) })
	}
	hasRun := func(s *site) bool { return s.instance > 0 }
	for end := c.now + span; c.now < end && !slices.ContainsFunc(rivals, hasRun); {
		c.runUntil(c.now + time.Millisecond/10)
	}
	winner := slices.IndexFunc(rivals, hasRun)
	if winner < 0 {
		c.violate(Recovers, "neither layout was committed")
		return
	}
	old.successor = rivals[winner]
	// The copy that lost goes on, and so gets a higher serial than the cell's.
	loser := rivals[1-winner]
	choice := loser.machine.warden.choice
	c.runUntil(c.now + reportEvery)
	choice.Folder = c.layoutOf(choice.Folder, allBut(c.sites, old, rivals[winner]))
	c.runUntil(c.now + span/2)
	if old.running != nil {
		c.violate(Recovers, "the warden of the old copy has not stopped it")
	}
	loser.outages++
	c.endMove()
}

func TestAGatewayAndASeatedExecutorAreRemovedAndAddedAgain(t *testing.T) {
	t.Parallel()
	for seed := range *plotSeeds {
		w := newWorld(seed, plotTrace(t))
		w.hasLayouts = true
		_, err := w.simulate(staged(cast.shrinkAndGrow))
		if err != nil {
			t.Error(err)
		}
	}
}

func (c cast) shrinkAndGrow() {
	const span = 3 * time.Second
	gone := []*site{c.byID[c.cell.Gateways[1]], c.byID[c.oracle.view.Seats[c.seed%wire.SeatCount].Executor]}
	choice := func() *layout.Choice { return pick(c.world, c.machines...).warden.choice }
	fewer := c.layoutOf(c.giveFirstLayout(c.sites), allBut(c.sites, gone...))
	c.trouble(time.Second+3*span, gone...)
	// For a while the wardens hear that the executor's key is barred, but not that it was removed.
	c.intercept = func(_ *process, m *wire.Message) *wire.Message {
		if m.GetDisposalReport().GetLayout().GetSerial() == fewer.Serial {
			m.GetDisposalReport().Layout = nil
		}
		return m
	}
	c.after(time.Second, func() { c.intercept = nil })
	c.runUntil(c.now + 3*reportEvery)
	choice().Folder = fewer
	c.runUntil(c.now + span)
	view := c.oracle.view
	if len(view.Members) != len(fewer.Nodes) || view.Voting != wire.SeatCount {
		c.violate(Restored, "without two of its nodes, the cell has %d members and %d votes", len(view.Members), view.Voting)
	}
	// Simulated clients do not notice a gateway's end, so all may have waited attemptLimit for the one that went.
	c.expectService(time.Second)

	// These instances have never heard of the nodes that are to be added.
	for _, s := range append(c.sitesOf(node.Executor), c.storm.leader()) {
		c.trouble(span, s)
		c.stop(s)
	}
	c.runUntil(c.now + span/2)
	for _, s := range gone {
		s.disk = newDisk()
		s.diskHarmed = true
		s.refilling = true
		s.rekey(2*incarnation.Generation + 1)
	}
	answered := false
	c.intercept = func(_ *process, m *wire.Message) *wire.Message {
		answered = answered || m.GetReplies().GetGateway() == gone[0].ID
		return m
	}
	choice().Folder = c.layoutOf(fewer, c.sites)
	c.runUntil(c.now + time.Second)
	c.keepDown(time.Second, c.byID[c.cell.Gateways[0]])
	c.expectService(span)
	if !answered {
		c.violate(Serves, "no executor answers the gateway that was added")
	}
}
