package sim

import (
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/fault"
	"ledgerline/meta"
)

// readThrough sends one read to a gateway, and returns its attempt. The oracle judges the answer.
func (c cast) readThrough(gateway *site) *attempt {
	reader := &client{w: c.world, script: []meta.Request{}}
	reader.sendTo(gateway, &request{Request: meta.Request{Op: meta.OpStat, Path: "/"}})
	return reader.waiting
}

// isServed reports whether a read gets a voted answer within some time.
func (c cast) isServed(read *attempt, within time.Duration) bool {
	c.runUntil(c.now + within)
	return read.voted
}

func TestAReadWaitsForNoSync(t *testing.T) {
	t.Parallel()
	for name, hung := range map[string]func(cast) []*site{
		"the monitors' disks": func(c cast) []*site { return c.sitesOf(node.Monitor) },
		"the seats' disks":    func(c cast) []*site { return c.seats },
	} {
		t.Run(name, func(t *testing.T) {
			stage(t, func(c cast) {
				// Only the logs are struck, since a read may need the store's disk.
				c.set(fault.Setting{Kind: fault.SlowSyncs, Span: 600 * time.Millisecond}, 600*time.Millisecond, hung(c)...)
				c.untilAWriteIsInFlight(100 * time.Millisecond)
				if !c.isServed(c.readThrough(c.sitesOf(node.Gateway)[0]), 100*time.Millisecond) {
					c.violate(Serves, "a read waited for %s", name)
				}
			})
		})
	}
}

// Followers answer checks from memory, so a cell in which nothing can be committed would otherwise seem well for ever.
func TestReadsEndWhenNothingHasBeenCommittedForLong(t *testing.T) {
	stage(t, func(c cast) {
		c.set(fault.Setting{Kind: fault.HungDisk}, 4*time.Second, c.forgetful, c.stale)
		c.runUntil(c.now + 2500*time.Millisecond)
		if c.isServed(c.readThrough(c.sitesOf(node.Gateway)[0]), time.Second) {
			c.violate(Serves, "a read was answered at a time that stood still")
		}
	})
}

// The leader, two seats and a gateway sleep through their replacement, and then hear only each other. The oracle judges the read.
func TestALeaderThatHasBeenReplacedUnawaresServesNoRead(t *testing.T) {
	stage(t, func(c cast) {
		const sleep = 12 * time.Second
		gateway := c.sitesOf(node.Gateway)[0]
		island := []*site{c.leader, c.seats[0], c.seats[1], gateway}
		rest := slices.DeleteFunc(slices.Clone(c.sites), func(s *site) bool { return slices.Contains(island, s) })
		c.trouble(sleep+3*time.Second, c.sitesOf(node.Executor)...)
		c.part(sleep+3*time.Second, island, rest)
		c.freeze(sleep, island...)
		asleepAt := uint64(len(c.oracle.rounds))
		c.runUntil(c.now + sleep - 10*time.Millisecond)
		read := c.readThrough(gateway)
		c.runUntil(c.now + 2*time.Second)
		if read.confirmed <= asleepAt || read.bundle == nil {
			c.violate(Serves, "no write was confirmed meanwhile, or the read was never sent, so nothing was tested")
		}
	})
}

func TestASeatThatLiesOnlyOnReadsIsFoundWrong(t *testing.T) {
	t.Parallel()
	for name, besides := range map[string][]fault.Setting{
		"promptly": nil,
		// It is then spared most reads, but cannot tell which.
		"and lags": {{Kind: fault.Lag, Span: 200 * time.Millisecond}},
	} {
		t.Run(name, func(t *testing.T) {
			stage(t, func(c cast) {
				const lasts = 10 * time.Second
				liar := c.seats[0]
				liar.lied = true
				for _, setting := range besides {
					c.set(setting, lasts+time.Second, liar)
				}
				c.runUntil(c.now + time.Second)
				c.set(fault.Setting{Kind: fault.LieReads}, lasts, liar)
				wrong := func() bool { return c.result.Counts["ejections: "+wire.Ejection_WRONG.String()] > 0 }
				for end := c.now + lasts; c.broken == nil && !wrong() && c.now < end; {
					c.isServed(c.readThrough(c.sitesOf(node.Gateway)[0]), 10*time.Millisecond)
				}
				if !wrong() {
					c.violate(Restored, "%v lied on reads for %v, and was not found wrong", liar, lasts)
				}
			})
		})
	}
}
