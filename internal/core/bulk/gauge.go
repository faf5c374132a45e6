package bulk

import (
	"maps"
	"math/bits"
	"slices"

	"ledgerline/internal/core/node"
)

const (
	// probeTicks is the time between two probes. Its steps fall on every part of a checkpoint's period.
	probeTicks = 8
	// openProbes is how many of the latest may still be answered: those of five seconds.
	openProbes = 128
	// A probe is late if it takes lateTicks more than the usual round trip, and an eighth of that trip.
	lateTicks = 2
	// A link is crowded while lateProbes of the last eight were. Then the median request is about to meet the queue.
	// Whatever the jitter, it is also crowded once standingProbes in a row were longer than usual.
	lateProbes, standingProbes = 2, 16
	// Probes that come back within togetherTicks of each other count as one. A stall releases them so, and no cut would prevent the next.
	togetherTicks = probeTicks / 2
	// The usual round trip is the longest of the calmest among the last keptSeconds. So jitter, the
	// cell's own bursts and any other delay that no cut removes become part of it.
	keptSeconds     = 15
	probesPerSecond = int(node.Second / probeTicks)
	// So do a long resync's bursts, little by little. A trial takes them out again but for burstTicks, without which they use a tenth of a link.
	burstTicks = node.Tenth

	// A trial is due once a queue has been seen for doubtTicks in all, but not within restTicks of one that found nothing new.
	doubtTicks, restTicks = 12 * node.Tenth, 30 * node.Second
	// Its first cuts leave transfers under a tenth of their rates. Then it listens. Afterwards they need regainTicks.
	hushTicks, listenTicks, regainTicks = 5 * cutTicks, 2 * node.Second, 2 * node.Second
	// The jitter is twice the longest delay heard, and grows to at most twice itself and stepTicks at a time.
	// It is forgotten once no delay has come to a third of it for forgetTicks.
	stepTicks, forgetTicks = node.Tenth / 2, 60 * node.Second
)

// Gauge is a leader's measure of the queues between it and the other machines.
//
// A probe goes to all of a machine's monitors and executors, and only the first echo counts. So a process
// that is busy, or a liar that dawdles, shows no queue. A probe's number is random, so no liar can hide one either.
//
// By their trips alone, a host's stalls look like a resync's bursts. So a trial holds the signal on. A delay
// that comes and goes although next to nothing is sent is jitter, which a queue then has to exceed.
type Gauge struct {
	ticks node.Ticks
	// probes are the open ones, oldest first.
	probes []probe
	paths  []*path
	// ends has the nodes that are probed, in the cell's order.
	ends []end
	// doubt is how long a queue has been seen since the latest trial. The jitter was last borne out at shownAt.
	trialEndsAt, restEndsAt, doubt, jitter, shownAt node.Ticks
}

type probe struct {
	number int64
	sentAt node.Ticks
}

type end struct {
	node.Member
	path *path
	// echoedAt is 0 until it has answered a probe.
	echoedAt node.Ticks
}

// path is the way to one machine and back.
type path struct {
	machine string
	// answered is when the latest probe that has come back was sent, and answeredAt when it came.
	answered, answeredAt node.Ticks
	// longest has the longest trip of each second, the present one last. That has had so many trips.
	longest []node.Ticks
	trips   int
	// late has a bit for each of the last probes.
	late uint8
	// The last prompt probe was sent at promptAt. So many have been delayed since, and the worst by spike.
	promptAt, spike node.Ticks
	delayed         int
}

// note takes a round trip, and returns the usual one. The first stands for a second of its own, since transfers may fill all of a leader's first.
func (p *path) note(trip node.Ticks, isHushed bool) node.Ticks {
	if p.trips == 0 {
		p.longest = []node.Ticks{trip}
	} else if isHushed {
		trip += burstTicks
	}
	if p.trips%probesPerSecond == 0 {
		p.longest = append(p.longest[max(len(p.longest)-keptSeconds, 0):], 0)
	}
	p.trips++
	present := len(p.longest) - 1
	p.longest[present] = max(p.longest[present], trip)
	return slices.Min(p.longest[:present])
}

// judge takes a probe that has just come back.
func (g *Gauge) judge(p *path, sentAt node.Ticks) {
	usual := p.note(g.ticks-sentAt, g.trialEndsAt > 0 && g.ticks < g.trialEndsAt+regainTicks)
	delay := g.ticks - sentAt - usual - usual/8
	if p.late <<= 1; delay >= lateTicks+g.jitter {
		p.late |= 1
	}
	if delay >= lateTicks {
		p.spike, p.delayed = max(p.spike, delay), p.delayed+1
		return
	}
	// A long pause by itself shows no queue, and as jitter it would only hide one.
	isPause := p.spike > stepTicks && bits.OnesCount8(p.late) < lateProbes
	wasHeard := p.promptAt >= g.trialEndsAt-listenTicks && p.promptAt < g.trialEndsAt
	if wasHeard && !isPause && 2*p.spike > g.jitter && g.hearsHonest(p) {
		g.jitter, g.restEndsAt = min(2*p.spike, 2*g.jitter+stepTicks), 0
	}
	if 3*p.spike >= g.jitter && g.hearsHonest(p) {
		g.shownAt = g.ticks
	}
	p.promptAt, p.spike, p.delayed = sentAt, 0, 0
}

// NewGauge returns the gauge of a monitor that has begun to lead.
func NewGauge(cell *node.Cell, self string) *Gauge {
	g := new(Gauge)
	members := slices.Clone(cell.Executors)
	for _, id := range cell.Monitors {
		members = append(members, node.Member{ID: id, Machine: cell.MonitorMachines[id]})
	}
	for _, m := range members {
		if m.Machine == cell.MonitorMachines[self] {
			continue
		}
		i := slices.IndexFunc(g.paths, func(p *path) bool { return p.machine == m.Machine })
		if i < 0 {
			i = len(g.paths)
			g.paths = append(g.paths, &path{machine: m.Machine})
		}
		g.ends = append(g.ends, end{Member: m, path: g.paths[i]})
	}
	return g
}

// Tick returns the nodes that are due a probe, and its number. That is negative, as no other ping's is.
func (g *Gauge) Tick(draw func() uint64) (due []string, number int64) {
	if g.ticks++; g.ticks-g.shownAt > forgetTicks {
		g.jitter = 0
	}
	if g.ticks >= g.trialEndsAt && g.Crowded() {
		if g.doubt++; g.doubt >= doubtTicks && g.ticks >= g.restEndsAt {
			g.trialEndsAt = g.ticks + hushTicks + listenTicks
			g.doubt, g.restEndsAt = 0, g.trialEndsAt+restTicks
		}
	}
	if g.ticks%probeTicks != 0 || len(g.ends) == 0 {
		return nil, 0
	}
	number = ^int64(draw() >> 1)
	g.probes = append(g.probes[max(len(g.probes)+1-openProbes, 0):], probe{number, g.ticks})
	for _, e := range g.ends {
		due = append(due, e.ID)
	}
	return due, number
}

// Echoed takes a node's answer to any ping.
func (g *Gauge) Echoed(from string, number int64) {
	i := slices.IndexFunc(g.probes, func(p probe) bool { return p.number == number })
	j := slices.IndexFunc(g.ends, func(e end) bool { return e.ID == from })
	if i < 0 || j < 0 {
		return
	}
	g.ends[j].echoedAt = g.ticks
	p, sentAt := g.ends[j].path, g.probes[i].sentAt
	if sentAt <= p.answered {
		return
	}
	if g.ticks-p.answeredAt >= togetherTicks {
		g.judge(p, sentAt)
	}
	p.answered, p.answeredAt = sentAt, g.ticks
}

// Crowded reports whether messages queue on the way to some machine, or a trial is on.
func (g *Gauge) Crowded() bool {
	return g.ticks < g.trialEndsAt || slices.ContainsFunc(g.paths, func(p *path) bool {
		return (bits.OnesCount8(p.late) >= lateProbes || p.delayed >= standingProbes) && g.hearsHonest(p)
	})
}

// hearsHonest reports whether a monitor, or two variants, have lately answered from a machine.
func (g *Gauge) hearsHonest(p *path) bool {
	var variant string
	for _, e := range g.ends {
		if e.path != p || e.echoedAt == 0 || g.ticks-e.echoedAt > node.Second {
			continue
		}
		if e.Variant == "" || variant != "" && variant != e.Variant {
			return true
		}
		variant = e.Variant
	}
	return false
}

// Unprobed returns the executors whose machines have neither a monitor nor two variants, so that no gauge ever goes by their links.
func Unprobed(cell *node.Cell) (executors []string) {
	monitors := slices.Collect(maps.Values(cell.MonitorMachines))
	for _, m := range cell.Executors {
		isOther := func(other node.Member) bool { return other.Machine == m.Machine && other.Variant != m.Variant }
		if !slices.Contains(monitors, m.Machine) && !slices.ContainsFunc(cell.Executors, isOther) {
			executors = append(executors, m.ID)
		}
	}
	return executors
}
