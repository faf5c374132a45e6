package varianttest

import (
	"math/rand/v2"
	"slices"
	"time"

	"ledgerline/internal/core/variant"
	"ledgerline/meta"
)

// generator makes random rounds for a rig. It chooses each write after the model has carried out
// the one before, and favours what the latest writes touched. So a round is full of writes that
// depend on one another, and no plan made beforehand can know where its paths will lead.
// It also repeats old paths and numbers, which may by then lead elsewhere or nowhere.
type generator struct {
	*rand.Rand
	*profile
	rig       *rig
	ops       []meta.Op // each as often as its weight
	deadlines deadlines
	seen      *coverage
	old       oldState // empty unless the run began with it

	// revisits is how many more rounds come back to the deposits, after an outage.
	revisits int

	// audits says that the run keeps an audit log, once its rules have one.
	audits bool

	// These were seen lately, and may be gone.
	clients                    []*client
	inodes, directories, links []uint64
	watched                    []uint64
	paths                      []string    // from the root
	sent                       []meta.Call // in sessions
	deposits                   []uint64
	holders                    []cacheHolder
	// anchors are the directories that the profile made, and keeps coming back to.
	anchors []uint64
}

// client is a session, which may have ended, with what it was granted.
type client struct {
	caller          meta.Caller
	number, lastID  uint64
	handles, leases []uint64
}

func newGenerator(r *rig, random *rand.Rand, p *profile) *generator {
	g := &generator{Rand: random, profile: p, rig: r, deadlines: deadlines{}, seen: newCoverage(), anchors: []uint64{meta.Root}}
	for op, weight := range usualWeights {
		own, isOwn := p.weights[meta.Op(op)]
		if isOwn {
			weight = own
		}
		g.ops = append(g.ops, slices.Repeat([]meta.Op{meta.Op(op)}, weight)...)
	}
	r.next.WallTime = max(r.next.WallTime, 1_800_000_000*int64(time.Second))
	r.checker.TrueAccounts = !slices.Contains(g.ops, meta.OpSetQuota) && !slices.Contains(g.ops, meta.OpSetUsage)
	if p.setUp != nil {
		p.setUp(g)
	}
	return g
}

func (g *generator) oneIn(n int) bool { return g.IntN(n) == 0 }

func pick[T any](g *generator, choices ...T) (choice T) {
	if len(choices) == 0 {
		return choice
	}
	return choices[g.IntN(len(choices))]
}

// pickRecent favours the end of a list.
func pickRecent[T any](g *generator, list []T) T {
	return pick(g, list[max(len(list)-pick(g, 2, 6, 20, len(list)), 0):]...)
}

// remember puts an item at the end of a list of the latest few.
func remember[T comparable](list *[]T, item T, most int) {
	*list = append(slices.DeleteFunc(*list, func(other T) bool { return other == item }), item)
	*list = (*list)[max(len(*list)-most, 0):]
}

// step runs one random round.
func (g *generator) step() *step {
	g.passTime()
	g.decide()
	g.rig.next.Purge = g.oneIn(4)
	g.rig.next.Number += pick[uint64](g, 0, 0, 0, 0, 1, 1000)
	g.rig.begin()
	g.visitOldState()
	g.revisitDeposits()
	for range pick(g, 0, 1, 3, 8, 15, 30, 60, g.longestRound) {
		g.send(g.call())
		g.tendAuditLog()
		if g.oneIn(g.storyEvery) {
			pick(g, g.stories...)(g)
		}
		if g.oneIn(protectionEvery) {
			pick(g, protectionStories...)(g)
		}
	}
	s := g.rig.end()
	g.deadlines.follow(s.results.Changes)
	return s
}

// send adds a call to the round, and learns from a write's reply. It drops a call that the host would not pass on.
func (g *generator) send(call meta.Call) (reply meta.Reply) {
	if call.Check() != nil || call.Needs() > g.rig.next.Rules {
		return meta.Reply{Code: meta.Invalid}
	}
	traits := g.rig.model.Traits(&call)
	encoded := g.rig.add(call)
	if encoded == nil {
		// The read is made after the round, which seldom changes what it meets.
		g.seen.noteTraits(&call, traits, meta.OK, g.rig.next.Rules)
		return reply
	}
	reply = g.rig.decode(encoded)
	g.seen.noteTraits(&call, traits, reply.Code, g.rig.next.Rules)
	g.learn(&call, &reply)
	// A gateway would send it again.
	if reply.Code == meta.NeedsHeavy && g.oneIn(2) {
		call.Flags |= meta.Heavy
		return g.send(call)
	}
	return reply
}

func (g *generator) passTime() {
	g.rig.wait(pick[time.Duration](g, 0, 1, 1, 10, 10, 50, 200) * time.Millisecond)
	switch draw := g.IntN(200); {
	case draw < 2 && !g.keepsRetries:
		g.rig.wait(pick(g, 59*time.Second, meta.RetryKeepMillis*time.Millisecond))
	case draw < 4:
		g.rig.wait(time.Second)
	case draw < 8:
		g.rig.next.WallTime += g.Int64N(int64(2 * time.Second))
	case draw < 12:
		g.outage()
	case draw < 14:
		g.rig.next.LeaseTime += pick[uint64](g, 1, 300) // wall time may stand still too
	}
}

// outage moves wall time alone, by about as much as prolongs a period (§11), or by more than most periods.
func (g *generator) outage() {
	g.rig.next.WallTime += pick[int64](g, meta.EndSlackMillis-1, meta.EndSlackMillis, 1500, 3000, 6000) * int64(time.Millisecond)
	g.revisits = 12
}

// decide ends some of the timers that are due, and adds void decisions.
func (g *generator) decide() {
	var decisions []variant.Timer
	for _, timer := range g.deadlines.timers() {
		switch {
		case timer.Deadline <= g.rig.next.LeaseTime && g.oneIn(4):
			decisions = append(decisions, slices.Repeat([]variant.Timer{timer}, pick(g, 1, 1, 1, 1, 1, 2))...)
		case g.oneIn(300):
			decisions = append(decisions, variant.Timer{ID: timer.ID, Deadline: timer.Deadline - 1})
		}
	}
	if g.oneIn(20) {
		decisions = append(decisions, variant.Timer{ID: pick(g, g.inodes...), Deadline: g.rig.next.LeaseTime})
	}
	slices.SortFunc(decisions, compareTimers)
	g.rig.next.Decisions = decisions
}

func (g *generator) learn(call *meta.Call, reply *meta.Reply) {
	attr := &reply.Attr
	if attr.Inode != 0 {
		remember(&g.inodes, attr.Inode, g.breadth)
	}
	if attr.Type == meta.TypeDirectory {
		remember(&g.directories, attr.Inode, g.breadth/3)
	}
	if attr.Type != meta.TypeDirectory && attr.Nlink > 1 {
		remember(&g.links, attr.Inode, 10)
	}
	if reply.Cache != nil {
		remember(&g.holders, cacheHolder{call.Caller.Name, reply.Cache.ID}, 30)
	}
	if attr.Watched {
		remember(&g.watched, attr.Inode, 12)
	}
	if call.Op == meta.OpOpenSession && reply.Code == meta.OK {
		remember(&g.clients, &client{caller: call.Caller, number: reply.Session}, 10)
		return
	}
	at := slices.IndexFunc(g.clients, func(c *client) bool { return c.number == call.Session })
	if at < 0 {
		return
	}
	c := g.clients[at]
	if call.Op == meta.OpClose && reply.Code == meta.OK && !g.oneIn(10) {
		c.handles = slices.DeleteFunc(c.handles, func(h uint64) bool { return h == call.Handle })
	}
	if reply.Handle != 0 {
		remember(&c.handles, reply.Handle, 30)
	}
	if reply.Lease.ID != 0 {
		remember(&c.leases, reply.Lease.ID, 4)
	}
	if reply.Code == meta.SessionEnded {
		g.clients = slices.Delete(g.clients, at, at+1)
	}
}
