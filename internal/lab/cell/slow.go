package cell

import (
	"context"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

// findEvery is how soon a slowness reaches a process that has been restarted.
const findEvery = 200 * time.Millisecond

// slowDown stops and continues a fault's victims by turns, until it is healed or the cell stops.
func (c *Cell) slowDown(in *Incident) {
	ctx, cancel := context.WithCancel(c.ctx)
	var victims atomic.Pointer[[]int]
	victims.Store(new(c.processesOf(ctx, in)))
	c.tookEffect(in)
	// A search takes milliseconds, which would count as the victims' turn.
	c.background.Go(func() {
		for sleep(ctx, findEvery) {
			victims.Store(new(c.processesOf(ctx, in)))
		}
	})
	c.background.Go(func() {
		defer cancel()
		t := turns{share: in.Share, slice: in.Span}
		for ranFrom := time.Now(); sleep(ctx, in.Span) && !c.hasEnded(in); ranFrom = time.Now() {
			t.ran(time.Since(ranFrom))
			if t.owed > 0 {
				t.owed -= c.stopFor(ctx, t.owed, *victims.Load())
			}
		}
	})
}

// turns keeps the share true although sleeps overrun.
type turns struct {
	share float64
	slice time.Duration
	// owed is the time for which the victims have yet to be stopped.
	owed time.Duration
}

// ran forgets most of a stall of the lab's own, which would otherwise end in one long pause, or one long run.
func (t *turns) ran(took time.Duration) {
	const overrun = 5 * time.Millisecond
	stop := time.Duration(float64(min(took, t.slice+overrun)) * (1/t.share - 1))
	t.owed = max(t.owed, -overrun) + stop
}

func (c *Cell) hasEnded(in *Incident) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !in.Ended.IsZero()
}

// processesOf returns those that a fault's victims have now.
func (c *Cell) processesOf(ctx context.Context, in *Incident) (pids []int) {
	if in.wholeMachine() {
		for _, m := range c.machinesOf(in.Fault) {
			pids = append(pids, c.wardenOf(m).family()...)
		}
		return pids
	}
	ours := func(s Status) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		pid := s.Node(in.Node).PID
		if c.owns(pid) {
			pids = []int{pid}
		}
		return pids != nil
	}
	if !ours(c.Status()) {
		ctx, cancel := context.WithTimeout(ctx, findEvery)
		defer cancel()
		_, _ = c.Await(ctx, ours) // a node that is down has no process
	}
	return pids
}

// stopFor returns how long that took. It continues no process that another fault needs stopped.
func (c *Cell) stopFor(ctx context.Context, span time.Duration, pids []int) time.Duration {
	c.hardware.RLock()
	defer c.hardware.RUnlock()
	began := time.Now()
	signal(syscall.SIGSTOP, pids...)
	sleep(ctx, span)
	c.mu.Lock()
	defer c.mu.Unlock()
	signal(syscall.SIGCONT, slices.DeleteFunc(slices.Clone(pids), c.isPaused)...)
	return time.Since(began)
}

// isPaused reports whether a Pause holds a process. Its caller holds c.mu.
func (c *Cell) isPaused(pid int) bool {
	return slices.ContainsFunc(c.book.incidents, func(in *Incident) bool {
		if in.Kind != Pause || !in.Ended.IsZero() {
			return false
		}
		return in.Victim.PID == pid || in.wholeMachine() && runsOn(pid, c.machinesOf(in.Fault))
	})
}
