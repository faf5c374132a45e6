package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/monitor/timeout"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// spread puts each machine in a place, which is so far from the middle.
func (c cast) spread(placeOf map[*machine]int, away []time.Duration) {
	for _, from := range c.sites {
		for _, to := range c.sites {
			if here, there := placeOf[from.machine], placeOf[to.machine]; here != there {
				c.network.path(from, to).lag += away[here] + away[there]
			}
		}
	}
}

// Five monitors are in three places, 30 to 80 ms apart. The three that outlive the leader's place each need all their votes.
func TestTheLossOfTheLeadersSiteTakesOneElection(t *testing.T) {
	t.Parallel()
	away := []time.Duration{5 * time.Millisecond, 10 * time.Millisecond, 30 * time.Millisecond}
	for seed := range 2 * *plotSeeds {
		w := newWorld(seed, plotTrace(t))
		w.monitors = 5
		_, err := w.simulate(staged(func(c cast) {
			others := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return m == c.leader.machine })
			c.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
			c.spread(map[*machine]int{others[1]: 1, others[2]: 1, others[3]: 2}, away)
			c.runUntil(c.now + timeout.Probation.Duration() + c.between(0, time.Second))

			lost := slices.Concat(c.leader.machine.sites(), others[0].sites())
			term, began := c.oracle.view.Term, c.now
			c.part(3*time.Second, lost, without(c.sites, lost...))
			for c.broken == nil && c.oracle.view.Term == term && c.now < began+3*time.Second {
				c.runUntil(c.now + time.Millisecond)
			}
			took, terms := c.now-began, c.oracle.view.Term-term
			if terms != 1 || took > 800*time.Millisecond {
				c.violate(Serves, "the next leader took %d terms and %v", terms, took)
			}
			c.runUntil(began + 3*time.Second)
		}))
		if err != nil {
			t.Error(err)
		}
	}
}

// medianWait lets time pass, and returns the median of the attempts that were sent in it. A long
// one also counts for those that its client would have sent meanwhile, if it did not wait for each answer.
func (c cast) medianWait(span time.Duration) time.Duration {
	const meanPause = 75 * time.Millisecond
	var waits []time.Duration
	last := make([]*attempt, len(c.clients))
	for began := c.now; c.broken == nil && c.now < began+span; {
		c.runUntil(c.now + 200*time.Microsecond)
		for i, client := range c.clients {
			if a := last[i]; a != nil && a != client.waiting && a.sentAt >= began {
				wait := c.now - a.sentAt
				waits = append(waits, slices.Repeat([]time.Duration{wait}, 1+int(wait/meanPause))...)
			}
			last[i] = client.waiting
		}
	}
	if len(waits) == 0 {
		return span
	}
	slices.Sort(waits)
	return waits[len(waits)/2]
}

// writeLargeValues sends so many bytes through the gateway of the leader's machine, evenly over a span.
func (c cast) writeLargeValues(bytes int, span time.Duration) {
	const valueBytes, perFile = 20_000, 10
	s, gateway := &stream{w: c.world}, c.leader.machine.nodesOf(node.Gateway)[0].running
	for i := range bytes / valueBytes {
		r := meta.Request{Op: meta.OpSetXattr, Path: fmt.Sprint("/large", i/perFile), Name: fmt.Sprint("user.", i), Value: strings.Repeat("v", valueBytes)}
		if i%perFile == 0 {
			r = meta.Request{Op: meta.OpCreate, Path: r.Path, Mode: 0o666}
		}
		r.Cursor = c.oracle.sent(&request{Request: r}).serial
		gateway.after(0, func() { gateway.voter.submit(meta.Caller{Name: "ada", Admin: true}, r, s) })
		c.runUntil(c.now + span*valueBytes/time.Duration(bytes))
	}
	if s.refused > 0 {
		c.violate(Serves, "%d large values were refused", s.refused)
	}
}

func (c cast) limitUplinks(bytesPerSecond int) {
	for _, m := range c.machines {
		m.uplink.bytesPerSecond = bytesPerSecond
	}
}

// anyLags reports whether a monitor or an executor has yet to catch up.
func (c cast) anyLags() bool {
	view := c.oracle.view
	return slices.ContainsFunc(view.Members, func(m *wire.Member) bool {
		return m.Role == wire.Member_REBUILDING || m.Variant != "" && m.Status.GetApplied()+2 < view.Certified
	})
}

// A follower's machine misses 5 MB of writes, and every machine's link then carries 20 Mbit/s.
// The run ends without the usual calm, whose bounds on files are for small values.
func TestAMachineThatReturnsOverASlowLinkAtMostDoublesTheMedianWait(t *testing.T) {
	t.Parallel()
	const slow = 2_500_000
	const absence, writing, watched, catchingUp = 8 * time.Second, 3 * time.Second, 4 * time.Second, time.Minute
	for seed := range *plotSeeds {
		w := newWorld(seed, plotTrace(t))
		w.deployed = true
		_, err := w.simulate(func(w *world) {
			c := calmCast(w)
			c.limitUplinks(slow)
			before := c.medianWait(2 * time.Second)
			c.limitUplinks(0)
			returns := c.now + absence
			c.cutOff(c.stale.machine, absence)
			c.runUntil(c.now + silenceLimit)
			c.writeLargeValues(5<<20, writing)
			c.runUntil(returns)
			c.limitUplinks(slow)
			c.runUntil(returns + time.Second) // the clients here go on trying the gateway that was cut off
			failed := c.gatewayErrors()
			after := c.medianWait(watched)
			for c.broken == nil && c.anyLags() && c.now < returns+catchingUp {
				c.runUntil(c.now + lookEvery)
			}
			t.Logf("seed %d: the median wait went from %v to %v, and all had caught up after %v", seed, before, after, c.now-returns)
			if after > 2*before || c.gatewayErrors() > failed || c.anyLags() {
				c.violate(Serves, "the median wait rose from %v to %v, and %d requests failed\nThe last view: %v", before, after, c.gatewayErrors()-failed, c.oracle.view)
			}
		})
		if err != nil {
			t.Error(err)
		}
	}
}

// The oracle sees to it that none is short.
func TestLeasesEndWithMonitorsOverHalfASecondApart(t *testing.T) {
	stage(t, func(c cast) {
		const span, settling, late = 16 * time.Second, 4 * time.Second, 2500 * time.Millisecond
		c.trouble(span, c.sites...)
		for step := range time.Duration(6) {
			c.separate(span-step*settling/8, 50*time.Millisecond)
			c.runUntil(c.now + settling/8)
		}
		c.runUntil(c.now + settling/4)
		since, expiries := c.now, c.result.Counts["expiries"]
		c.abandonLease() // the other clients are so slow here that they may leave none to expire
		var worst time.Duration
		for end := c.now + span - settling; c.broken == nil && c.now < end; {
			c.runUntil(c.now + lookEvery)
			for lease := range c.oracle.deadlines {
				if term := c.oracle.terms[lease]; term > since {
					worst = max(worst, c.now-term)
				}
			}
		}
		if worst > late || c.result.Counts["expiries"] == expiries {
			c.violate(Timely, "%d leases expired, and one outlived its term by %v", c.result.Counts["expiries"]-expiries, worst)
		}
	})
}
