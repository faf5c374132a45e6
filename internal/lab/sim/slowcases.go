package sim

import (
	"slices"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/fault"
)

// slowSpan is how long a machine stays slow.
const slowSpan = 16 * time.Second

// SlowCase is one way in which a cell meets slowness, under a load within its rating.
type SlowCase struct {
	// Name is the machines, who is slow, and how: "three/leaders-machine/cpu7".
	Name string
	// apart gives each node a machine of its own. Otherwise the cell is deployed to three.
	apart bool
	// threeVariants leaves the pool without its fourth.
	threeVariants bool
	// rated, unless 0, replaces slowRating.
	rated int
	// faults is how many the plot has. Each may cost the third vote for restoreLimit.
	faults int
	// plot begins the faults, and returns when they are over.
	plot func(*slowRun)
}

// slownesses are named for what is slow, and by how many times. The seed draws a slice that is not given.
var slownesses = []struct {
	name string
	slowness
}{
	{"cpu3", slowness{processor: 3}},
	{"cpu7", slowness{processor: 7}},
	{"cpu50", slowness{processor: 50}},
	{"stutter11", slowness{processor: 11, slice: 5 * time.Millisecond}},
	{"stutter21", slowness{processor: 21, slice: 10 * time.Millisecond}},
	{"disk7", slowness{disk: 7}},
	{"disk50", slowness{disk: 50}},
	{"link7", slowness{link: 7}},
	{"link50", slowness{link: 50}},
	{"all3", slowness{processor: 3, disk: 3, link: 3}},
}

// SlowCases lists them all.
func SlowCases() []SlowCase {
	cases := []SlowCase{
		{Name: "three/nobody/sound", plot: func(r *slowRun) { r.pass(slowSpan) }},
		{Name: "apart/nobody/sound", apart: true, plot: func(r *slowRun) { r.pass(slowSpan) }},
		{Name: "three/executors/paused-alike", faults: 3 * executorCount, plot: (*slowRun).pauseAlike},
		{Name: "three/seat/mild", rated: slowLoad, faults: 1, plot: mildly(0.78)},
		{Name: "apart/seat/mild", apart: true, rated: slowLoad, faults: 1, plot: mildly(0.78)},
		{Name: "apart/two-seats/mild-and-enough", apart: true, rated: slowLoad, faults: 2, plot: mildly(0.78, 1.1)},
		{Name: "apart/two-seats/mild-and-short", apart: true, rated: slowLoad, faults: 2, plot: mildly(0.78, 0.92)},
	}
	add := func(c SlowCase, plot func(*slowRun, slowness), only ...string) {
		for _, how := range slownesses {
			if len(only) == 0 || slices.Contains(only, how.name) {
				one := c
				one.Name, one.faults = c.Name+"/"+how.name, max(c.faults, 1)
				one.plot = func(r *slowRun) { plot(r, how.slowness) }
				cases = append(cases, one)
			}
		}
	}
	slowing := func(victim func(*slowRun) *site) func(*slowRun, slowness) {
		return func(r *slowRun, how slowness) {
			r.slowDown(how, slowSpan, victim(r).machine.sites()...)
			r.pass(slowSpan)
		}
	}
	add(SlowCase{Name: "three/seats-machine"}, slowing((*slowRun).holderAwayFromLeader))
	add(SlowCase{Name: "three/reserves-machine"}, slowing((*slowRun).reserveAwayFromLeader), "cpu3", "cpu7", "disk50")
	add(SlowCase{Name: "three/leaders-machine"}, slowing((*slowRun).leader))
	add(SlowCase{Name: "apart/seat", apart: true}, slowing((*slowRun).holderAwayFromLeader))
	add(SlowCase{Name: "apart/leader", apart: true}, slowing((*slowRun).leader))
	add(SlowCase{Name: "apart/standby", apart: true}, slowing((*slowRun).standby), "cpu7", "cpu50", "disk50")
	add(SlowCase{Name: "apart/reserve", apart: true}, slowing((*slowRun).reserve), "cpu3", "cpu50")
	add(SlowCase{Name: "apart/standby-above-rating", apart: true, rated: slowLoad * 5 / 7}, slowing((*slowRun).standby), "cpu50")
	add(SlowCase{Name: "three/three-variants", threeVariants: true}, slowing((*slowRun).holderAwayFromLeader), "cpu3", "cpu7", "cpu50")
	add(SlowCase{Name: "three/moving", faults: 3}, (*slowRun).moveAround, "cpu3", "cpu7", "cpu50")
	add(SlowCase{Name: "three/brief", faults: 3}, (*slowRun).comeAndGo, "cpu7", "cpu50")
	add(SlowCase{Name: "apart/leader-and-seat", apart: true, faults: 2}, (*slowRun).slowLeaderThenSeat, "cpu7", "stutter11")
	add(SlowCase{Name: "apart/follower-in-election", apart: true}, (*slowRun).pauseLeaderBesideSlowFollower, "cpu50", "stutter21")
	add(SlowCase{Name: "three/beside-a-kill", faults: 2}, besideSlowMachine((*slowRun).killHolder), "cpu7", "cpu50")
	add(SlowCase{Name: "three/beside-a-liar", faults: 2}, besideSlowMachine(lying(fault.Setting{Kind: fault.LieWrites})), "cpu3", "cpu7", "cpu50")
	laggard := fault.Setting{Kind: fault.Lag, While: fault.Holder, Span: 1700 * time.Millisecond}
	add(SlowCase{Name: "three/beside-a-laggard", faults: 2}, besideSlowMachine(lying(laggard)), "cpu3", "cpu7", "cpu50")
	return cases
}

func (r *slowRun) holders() (holders []*site) {
	for _, seat := range r.oracle.view.Seats[:wire.SeatCount] {
		if !seat.Empty() {
			holders = append(holders, r.byID[seat.Executor])
		}
	}
	return holders
}

// prefer draws one of the sites that suit, or any if none does.
func (r *slowRun) prefer(sites []*site, suits func(*site) bool) *site {
	if suited := slices.DeleteFunc(slices.Clone(sites), func(s *site) bool { return !suits(s) }); len(suited) > 0 {
		sites = suited
	}
	return pick(r.world, sites...)
}

func (r *slowRun) holderAwayFromLeader() *site {
	return r.prefer(r.holders(), func(s *site) bool { return s.machine != r.leader().machine })
}

func (r *slowRun) isNamed(s *site) bool {
	return slices.ContainsFunc(r.oracle.view.Seats, func(seat *wire.Seat) bool { return seat.GetExecutor() == s.ID })
}

func (r *slowRun) standby() *site {
	return r.prefer(r.sitesOf(node.Executor), func(s *site) bool { return !r.isNamed(s) })
}

// unseated returns the copies of the variant that has no seat.
func (r *slowRun) unseated() []*site {
	return slices.DeleteFunc(r.sitesOf(node.Executor), func(s *site) bool {
		return slices.ContainsFunc(r.holders(), func(holder *site) bool { return holder.Variant == s.Variant })
	})
}

// reserve is one that is a challenger, if any is.
func (r *slowRun) reserve() *site { return r.prefer(r.unseated(), r.isNamed) }

func (r *slowRun) reserveAwayFromLeader() *site {
	return r.prefer(r.unseated(), func(s *site) bool { return s.machine != r.leader().machine })
}

// mildly leaves each of some holders' machines the speed for about a part of the load, as a virtual machine's host does.
func mildly(parts ...float64) func(*slowRun) {
	return func(r *slowRun) {
		for _, part := range parts {
			holder := r.prefer(r.holders(), func(s *site) bool { return !s.isSlowAt(r.now, 0) })
			part += 0.15 * (r.random.Float64() - 0.5)
			r.slowDown(slowness{processor: 1 / (part * r.busy), slice: 3 * r.slice}, slowSpan, holder.machine.sites()...)
		}
		r.pass(slowSpan)
	}
}

// pauseAlike pauses each executor for 0.9 s in every 6.3, at a time of its own.
func (r *slowRun) pauseAlike() {
	for range 4 {
		for _, e := range r.sitesOf(node.Executor) {
			r.freeze(900*time.Millisecond, e)
			r.pass(700 * time.Millisecond)
		}
	}
}

// moveAround slows each machine in turn.
func (r *slowRun) moveAround(how slowness) {
	const span = 8 * time.Second
	first := r.random.IntN(len(r.machines))
	for i := range r.machines {
		r.slowDown(how, span, r.machines[(first+i)%len(r.machines)].sites()...)
		r.pass(span)
	}
}

// comeAndGo ends each slowness while the cell may still be dealing with it.
func (r *slowRun) comeAndGo(how slowness) {
	m := pick(r.world, r.machines...)
	r.onset = 0
	for range 3 {
		span := r.between(300*time.Millisecond, 3*time.Second)
		r.slowDown(how, span, m.sites()...)
		r.pass(span + r.between(time.Second, 4*time.Second))
	}
}

func (r *slowRun) slowLeaderThenSeat(how slowness) {
	const later = 5 * time.Second
	r.slowDown(how, slowSpan, r.leader().machine.sites()...)
	r.pass(later)
	r.slowDown(slowness{processor: 14}, slowSpan-later, r.holderAwayFromLeader().machine.sites()...)
	r.pass(slowSpan - later)
}

func (r *slowRun) pauseLeaderBesideSlowFollower(how slowness) {
	const later, pause = 5 * time.Second, 4 * time.Second
	follower := r.prefer(r.sitesOf(node.Monitor), func(s *site) bool { return s != r.leader() })
	r.slowDown(how, slowSpan, follower.machine.sites()...)
	r.pass(later)
	r.freeze(pause, r.leader())
	r.pass(slowSpan - later)
}

// besideSlowMachine has a holder on a sound machine fail, once the cell has had time to deal with the slow one.
func besideSlowMachine(fail func(r *slowRun, holder *site, span time.Duration)) func(*slowRun, slowness) {
	return func(r *slowRun, how slowness) {
		later := r.onset + restoreLimit
		slow := pick(r.world, r.machines...)
		r.slowDown(how, later+10*time.Second, slow.sites()...)
		r.pass(later)
		fail(r, r.prefer(r.holders(), func(s *site) bool { return s.machine != slow }), 10*time.Second)
		r.pass(10 * time.Second)
	}
}

func (r *slowRun) killHolder(holder *site, _ time.Duration) {
	r.announce(0, "kill %v", holder)
	r.stop(holder)
}

func lying(setting fault.Setting) func(*slowRun, *site, time.Duration) {
	return func(r *slowRun, holder *site, span time.Duration) {
		r.liars = slices.DeleteFunc(r.sitesOf(node.Executor), func(e *site) bool { return e.Variant != holder.Variant })
		r.set(setting, span, r.everyLiar()...)
	}
}
