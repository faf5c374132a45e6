package load

import (
	"context"
	"iter"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/lab/report"
	"ledgerline/internal/lab/workload"
)

// wakeEvery is the least time between a pacer's bursts. Sending each arrival on
// its own would cost a system call an operation, here and in the gateway. The
// delay counts against the service, as all of the wait does.
const wakeEvery = 500 * time.Microsecond

const (
	// maxInFlight bounds a pacer's memory while the service is silent. Operations
	// beyond it count as refused.
	maxInFlight = 300_000
	// maxHandles bounds the open handles of all pacers, well below meta.MaxHandles.
	maxHandles = 200_000
)

// A pacer sends an equal share of the rate, in sessions of its own. Poisson
// processes add up to one, so pacers share nothing but the namespace.
type pacer struct {
	*Generator
	index    int
	random   *rand.Rand
	track    *report.Track
	inFlight atomic.Int64

	handles   queue[handle]
	renewable queue[*lease]
	releases  releases
}

func (g *Generator) newPacer(index int) *pacer {
	return &pacer{
		Generator: g, index: index, random: g.newRandom(1 + uint64(index)), track: g.recorder[index],
		handles:   queue[handle]{limit: maxHandles + maxInFlight},
		renewable: queue[*lease]{limit: maxPooled},
	}
}

func (p *pacer) run(ctx context.Context) {
	var woke time.Duration
	for intended := range arrivals(p.workload, 1/float64(len(p.pacers)), p.random) {
		if intended > woke {
			if !p.sleepUntil(ctx, max(intended, woke+wakeEvery)) {
				return
			}
			woke = time.Since(p.start)
		}
		p.offer(intended)
	}
	p.sleepUntil(ctx, p.workload.Total())
}

// sleepUntil sleeps in the kernel for the last stretch, because the runtime's
// timers can be a millisecond late.
func (p *pacer) sleepUntil(ctx context.Context, at time.Duration) bool {
	const stretch = 2 * time.Millisecond
	for ctx.Err() == nil {
		switch left := at - time.Since(p.start); {
		case left <= 0:
			return true
		case left > 2*stretch:
			sleep(ctx, left-stretch)
		default:
			span := unix.NsecToTimespec(int64(left))
			_ = unix.Nanosleep(&span, nil) // an interruption only means another turn
		}
	}
	return false
}

// arrivals yields the times of a Poisson process at a share of the workload's rate.
func arrivals(w *workload.Workload, share float64, random *rand.Rand) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		for i, step := range w.Rate {
			end := w.Warmup + w.Duration
			if i+1 < len(w.Rate) {
				end = min(end, w.Rate[i+1].At)
			}
			gap := func() workload.Seconds { return workload.Seconds(random.ExpFloat64() / (share * step.OpsPerS)) }
			for at := step.At + gap(); at < end; at += gap() {
				if !yield(at.Duration()) {
					return
				}
			}
		}
	}
}

// An operation prepares a call, or returns false if it finds nothing to work on.
// Then its stand-in runs, which makes such a thing.
type operation struct {
	prepare func(*pacer, *call) bool
	standIn workload.Op
}

var operations = [workload.OpCount]operation{
	workload.Stat:           {(*pacer).stat, workload.Create},
	workload.StatMissing:    {prepare: (*pacer).statMissing},
	workload.List:           {(*pacer).list, workload.Create},
	workload.GetXattr:       {(*pacer).getXattr, workload.SetXattr},
	workload.OpenRead:       {(*pacer).openRead, workload.Create},
	workload.OpenWrite:      {(*pacer).openWrite, workload.Create},
	workload.Close:          {(*pacer).close, workload.OpenRead},
	workload.Create:         {prepare: (*pacer).create},
	workload.Mkdir:          {prepare: (*pacer).mkdir},
	workload.SetAttr:        {(*pacer).setAttr, workload.Create},
	workload.SetXattr:       {(*pacer).setXattr, workload.Create},
	workload.RenameSameDir:  {(*pacer).renameSameDir, workload.Create},
	workload.RenameCrossDir: {(*pacer).renameCrossDir, workload.Create},
	workload.RenameDir:      {(*pacer).renameDir, workload.Mkdir},
	workload.Link:           {(*pacer).link, workload.Create},
	workload.Unlink:         {(*pacer).unlink, workload.Create},
	workload.Rmdir:          {(*pacer).rmdir, workload.Mkdir},
	workload.LeaseAcquire:   {(*pacer).acquire, workload.Create},
	workload.LeaseRenew:     {(*pacer).renew, workload.LeaseAcquire},
}

// offer turns one arrival into a request: a release that is due, or else an
// operation of the mix.
func (p *pacer) offer(intended time.Duration) {
	s := p.crowd.draw(p.random, p.index, len(p.pacers))
	if s == nil {
		return
	}
	op := p.drawOp()
	if p.inFlight.Load() >= maxInFlight {
		p.track.Shed(op.IsRead(), intended)
		return
	}
	c := p.newCall(intended, s)
	if p.release(c) {
		c.send("lease_release")
		return
	}
	for !operations[op].prepare(p, c) {
		op, c.standsIn = operations[op].standIn, true
	}
	c.send(op.String())
}

func (p *pacer) drawOp() workload.Op {
	u := p.random.Float64() * p.cumulative[workload.OpCount-1]
	op := workload.Op(0)
	for op < workload.OpCount-1 && u >= p.cumulative[op] {
		op++
	}
	if (op == workload.OpenRead || op == workload.OpenWrite) && p.handles.len() >= maxHandles/len(p.pacers) {
		return workload.Close
	}
	return op
}
