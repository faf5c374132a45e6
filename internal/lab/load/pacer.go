package load

import (
	"context"
	"iter"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"ledgerline/internal/daemon/nonblock"
	"ledgerline/internal/lab/report"
	"ledgerline/internal/lab/workload"
)

// wakeEvery is the least time between a pacer's bursts. Sending each arrival on
// its own would cost a system call an operation, here and in the gateway. The
// delay counts against the service, as all of the wait does.
const wakeEvery = 500 * time.Microsecond

const (
	// maxInFlight bounds a pacer's memory while the service is silent. Arrivals
	// beyond it are not sent.
	maxInFlight = 300_000
	// Nor are those that still wait for the pacer overdueAfter the end of a peak.
	// They would prolong it, and the service would be blamed for a slow recovery.
	overdueAfter = time.Second
	// maxHandles bounds the open handles of all pacers, well below meta.MaxHandles.
	maxHandles = 200_000

	// A pacer writes its own frames if it has no more than fewConns, since more writes would make it late.
	// One that is behind does so after each longestBurst of requests.
	fewConns     = 4
	longestBurst = 64

	pathBlockBytes = 16 << 10
)

// A pacer sends an equal share of the rate, in sessions of its own. Poisson
// processes add up to one, so pacers share nothing but the namespace.
type pacer struct {
	*Generator
	random   *rand.Rand
	track    *report.Track
	inFlight atomic.Int64

	handles   queue[handle]
	renewable queue[renewal]
	releases  releases
	spare     spareCalls
	// paths is the block that the latest paths were cut from.
	paths strings.Builder
	alarm *nonblock.Timer
	// gathered are the connections that hold some of the burst of requests under way.
	gathered []gatherer
	burst    int

	sessions                     lookahead[*session, *roster]
	hotSpots                     lookahead[uint32, struct{}]
	popularSpots, unpopularSpots lookahead[uint32, offset]
}

func (g *Generator) newPacer(index int) *pacer {
	p := &pacer{
		Generator: g, random: g.newRandom(1 + uint64(index)), track: g.recorder[index],
		handles:   queue[handle]{limit: maxHandles + maxInFlight},
		renewable: queue[renewal]{limit: maxPooled},
	}
	p.sessions.draw = func(r *roster) *session { return r.draw(p.random, index, len(g.pacers)) }
	p.hotSpots.draw = func(struct{}) uint32 { return g.skew.inHotDir(p.random) }
	p.popularSpots.draw = func(o offset) uint32 { return g.skew.popular(p.random, o) }
	p.unpopularSpots.draw = func(o offset) uint32 { return g.skew.unpopular(p.random, o) }
	p.sessions.warm = warmSessions
	p.hotSpots.warm, p.popularSpots.warm, p.unpopularSpots.warm = g.ns.warmSpots, g.ns.warmSpots, g.ns.warmSpots
	return p
}

func (p *pacer) run(ctx context.Context) {
	var woke time.Duration
	for intended := range arrivals(p.workload, 1/float64(len(p.pacers)), p.newRandom(p.random.Uint64())) {
		if intended > woke || p.burst >= longestBurst {
			p.flush()
		}
		if intended > woke {
			if !p.sleepUntil(ctx, max(intended, woke+wakeEvery)) {
				return
			}
			woke = time.Since(p.start)
		}
		p.offer(intended)
	}
	p.flush()
	p.sleepUntil(ctx, p.workload.Total())
}

// gather is called before a request is sent in a session.
func (p *pacer) gather(s *session) {
	p.burst++
	if s.conn != nil && len(p.crowd.conns) <= fewConns*len(p.pacers) && s.conn.Gather() {
		p.gathered = append(p.gathered, s.conn)
	}
}

func (p *pacer) flush() {
	for _, conn := range p.gathered {
		conn.Flush()
	}
	p.gathered, p.burst = p.gathered[:0], 0
}

// sleepUntil reports whether a time came before ctx ended.
func (p *pacer) sleepUntil(ctx context.Context, at time.Duration) bool {
	for ctx.Err() == nil {
		left := at - time.Since(p.start)
		if left <= 0 {
			return true
		}
		p.alarm.Set(min(left, tendEvery))
		p.alarm.Wait()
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
	live := p.crowd.live.Load()
	if len(*live) == 0 {
		return
	}
	op := p.drawOp()
	if now := time.Since(p.start); p.inFlight.Load() >= maxInFlight || p.overdue(intended, now) {
		p.track.Unsent(op.IsRead(), intended, now)
		return
	}
	c := p.newCall(intended, p.sessions.next(live))
	if p.release(c) {
		c.send("lease_release")
		return
	}
	for !operations[op].prepare(p, c) {
		op, c.standsIn = operations[op].standIn, true
	}
	c.send(op.String())
}

// overdue reports whether an arrival belongs to a higher rate than has held for a while.
func (p *pacer) overdue(intended, now time.Duration) bool {
	lately := now - overdueAfter
	return intended < lately && p.workload.RateAt(intended) > p.workload.RateAt(lately)
}

// path spells the full path of a place.
func (p *pacer) path(at place) string {
	var buffer [512]byte
	return p.keep(p.ns.AppendName(append(p.ns.appendDirPath(buffer[:0], at.dir), '/'), at.name))
}

func (p *pacer) dirPath(id dirID) string {
	var buffer [512]byte
	return p.keep(p.ns.appendDirPath(buffer[:0], id))
}

// keep makes a string of a path, with one allocation for a hundred.
func (p *pacer) keep(path []byte) string {
	if p.paths.Cap()-p.paths.Len() < len(path) {
		p.paths.Reset()
		p.paths.Grow(pathBlockBytes)
	}
	p.paths.Write(path)
	return p.paths.String()[p.paths.Len()-len(path):]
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
