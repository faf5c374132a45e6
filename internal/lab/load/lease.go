package load

import (
	"container/heap"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/meta"
)

const (
	// lingerMillis is how long after its TTL a lease is assumed to be in the way.
	lingerMillis = 300
	// One request in contendEvery does not avoid a file that is leased, so that
	// conflicts are tried at all.
	contendEvery = 200
	// renewAheadMillis is the least life that a lease must have left to be renewed.
	renewAheadMillis = 250
	// A lease is renewed more than once only while fewer than this are waiting,
	// or else those that are meant to expire never would.
	fewRenewable = 256
)

// A claim sums up the leases of one mode on one file.
type claim struct {
	// Until sureUntil, the session numbered holder has a lease by its own clock.
	sureUntil tick
	holder    uint32
	// Until likelyUntil, a conflicting request would probably fail. It is 0 if
	// no such lease was ever asked for.
	likelyUntil tick
}

func (d *detail) claim(mode meta.LeaseMode) *claim {
	if mode == meta.Shared {
		return &d.shared
	}
	return &d.exclusive
}

// rivals returns the claims that conflict with a lease of a mode.
func (d *detail) rivals(mode meta.LeaseMode) [2]claim {
	if mode == meta.Shared {
		return [2]claim{d.exclusive}
	}
	return [2]claim{d.exclusive, d.shared}
}

// A lease is one that was asked for.
type lease struct {
	id uint64 // 0 until granted
	// outranks is the highest fencing token that was known when it was asked for.
	outranks uint64
	file     fileID
	mode     meta.LeaseMode
	session  *session
	// releaseAt is when its holder means to release it, if ever.
	releaseAt tick
	// until is the tick at which its TTL runs out by its holder's clock.
	until    atomic.Uint32
	released atomic.Bool
}

// heldAt reports whether the holder may rely on l throughout a tick.
func (l *lease) heldAt(t tick) bool {
	return t+1 < tick(l.until.Load()) && !l.released.Load() && !l.session.gone()
}

func (p *pacer) acquire(c *call) bool {
	ttl := p.drawTTL()
	l := &lease{mode: meta.Shared, releaseAt: never}
	if !p.drawAbandon() {
		l.releaseAt = c.sent() + tick(ttl/4+p.random.Uint32N(ttl/2))
	}
	if !p.requestLease(c, meta.OpAcquire, l, ttl) {
		return false
	}
	c.settle = func(c *call, code meta.Code, _ *meta.Reply) {
		if code == meta.OK {
			c.offerRenewal(c.lease)
			c.releases.add(c.lease)
		}
	}
	return true
}

func (p *pacer) drawAbandon() bool { return p.random.Float64() < p.workload.Leases.AbandonShare }

// drawTTL draws a TTL in milliseconds, and lengthens it to the next aligned deadline.
func (p *pacer) drawTTL() uint32 {
	ttl := between(p.random, p.workload.Leases.TTLMillis)
	if align := p.workload.Leases.AlignMillis; align > 0 {
		deadline := int(time.Since(p.start).Milliseconds()) + ttl
		ttl += (align - deadline%align) % align
	}
	return uint32(min(ttl, meta.MaxTTLMillis))
}

// requestLease makes c ask for l, on a file where it can be granted if there is one.
func (p *pacer) requestLease(c *call, op meta.Op, l *lease, ttl uint32) bool {
	contend := p.random.IntN(contendEvery) == 0
	suits := func(_ fileID, f *file) bool {
		rivals := p.ns.peek(f).rivals(l.mode)
		if max(rivals[0].likelyUntil, rivals[1].likelyUntil) > c.sent() && !contend {
			return false
		}
		own := p.ns.touch(f).claim(l.mode)
		own.likelyUntil = max(own.likelyUntil, c.sent()+lingerMillis)
		return true
	}
	s, ok := p.drawFile(c, suits)
	if !ok {
		contend = true
		if s, ok = p.drawFile(c, suits); !ok {
			return false
		}
	}
	l.file, l.session = s.id, c.session
	l.until.Store(uint32(c.sent()) + ttl)
	l.outranks = p.ns.tokenOf(s.dir).Load()
	c.about(op, s)
	c.lease, c.request.LeaseMode, c.request.TTL = l, l.mode, ttl
	c.check = (*call).checkGrant
	c.excuse = func(c *call, code meta.Code) error { return c.checkLeaseFailure(c.subject, c.lease.mode, code) }
	return true
}

func (c *call) checkGrant(reply *meta.Reply) error {
	l := c.lease
	l.id = reply.Lease.ID
	raise(c.ns.tokenOf(c.subject.dir), l.id)
	if l.id <= l.outranks {
		return fmt.Errorf("has fencing token %d, after %d was granted", l.id, l.outranks)
	}
	return c.hold(l, reply.Lease)
}

// hold notes a lease that was granted or renewed, and judges whether it should have been.
func (g *Generator) hold(l *lease, granted meta.Lease) error {
	f := g.ns.lock(l.file)
	defer g.ns.unlock(l.file)
	if granted.ID != l.id || granted.Mode != l.mode || uint32(granted.Inode) != f.inode {
		return fmt.Errorf("gives %+v, for mode %d on inode %d", granted, l.mode, f.inode)
	}
	d, now := g.ns.touch(f), g.ns.now()
	own, until := d.claim(l.mode), min(tick(l.until.Load()), l.releaseAt)
	own.likelyUntil = max(own.likelyUntil, until+lingerMillis)
	if !l.heldAt(now) {
		return nil
	}
	for _, rival := range d.rivals(l.mode) {
		if now+1 < rival.sureUntil && !g.crowd.byNumber(rival.holder).gone() {
			return fmt.Errorf("grants lease %d, while a conflicting one has %d ms left", l.id, rival.sureUntil-now)
		}
	}
	if until > own.sureUntil {
		own.sureUntil, own.holder = until, l.session.number
	}
	return nil
}

func (g *Generator) checkLeaseFailure(s subject, mode meta.LeaseMode, code meta.Code) error {
	switch code {
	case meta.NoSpace:
		return nil
	case meta.Conflict:
		d := g.ns.peek(g.ns.lock(s.id))
		defer g.ns.unlock(s.id)
		if d.rivals(mode) == [2]claim{} {
			return errors.New("conflicts with a lease that nobody asked for")
		}
		return nil
	}
	return g.ns.checkFailure(s, code)
}

// A renewal is a lease that may be renewed before some time. With the time at
// hand, a pacer passes quickly over a hundred thousand that ended together.
type renewal struct {
	lease  *lease
	before tick
}

func (p *pacer) offerRenewal(l *lease) {
	p.renewable.push(renewal{l, min(tick(l.until.Load()), l.releaseAt)})
}

// renew renews the oldest shared lease that has some life left, which is also
// where an early expiry would show.
func (p *pacer) renew(c *call) bool {
	ahead := tick(min(renewAheadMillis, p.workload.Leases.TTLMillis.Min()/2))
	by := c.sent() + ahead
	r, ok := p.renewable.popFirst(func(r renewal) bool { return by < r.before && r.lease.heldAt(by) })
	if !ok {
		return false
	}
	p.onLease(c, meta.OpRenew, r.lease)
	c.request.TTL = p.drawTTL()
	c.check = func(c *call, reply *meta.Reply) error {
		l := c.lease
		l.until.Store(max(l.until.Load(), uint32(c.sent())+c.request.TTL))
		if c.renewable.len() < fewRenewable {
			defer c.offerRenewal(l)
		}
		return c.hold(l, reply.Lease)
	}
	return true
}

// release makes c the release that is most overdue, if any is due.
func (p *pacer) release(c *call) bool {
	l := p.releases.due(c.sent())
	for l != nil && !l.heldAt(c.sent()) {
		l = p.releases.due(c.sent())
	}
	if l == nil {
		return false
	}
	l.released.Store(true)
	p.onLease(c, meta.OpRelease, l)
	return true
}

// onLease makes c a request of a lease's holder, which may find it lost only
// once its time is up.
func (p *pacer) onLease(c *call, op meta.Op, l *lease) {
	c.session, c.lease, c.request = l.session, l, meta.Request{Op: op, Lease: l.id}
	until := tick(l.until.Load())
	c.excuse = func(c *call, code meta.Code) error {
		if code != meta.LeaseLost {
			return unexpected(code)
		}
		racedRelease := op == meta.OpRenew && l.released.Load()
		if now := p.ns.now(); now+1 < until && !racedRelease {
			return fmt.Errorf("lease %d ended at least %d ms early", l.id, until-now-1)
		}
		return nil
	}
}

// releases holds leases until it is time to release them. The service's limit
// on leases bounds it.
type releases struct {
	mu     sync.Mutex
	leases leaseHeap
}

func (r *releases) add(l *lease) {
	if l.releaseAt != never {
		r.mu.Lock()
		defer r.mu.Unlock()
		heap.Push(&r.leases, l)
	}
}

func (r *releases) due(now tick) *lease {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.leases) == 0 || r.leases[0].releaseAt > now {
		return nil
	}
	return heap.Pop(&r.leases).(*lease)
}

type leaseHeap []*lease

func (h leaseHeap) Len() int           { return len(h) }
func (h leaseHeap) Less(i, j int) bool { return h[i].releaseAt < h[j].releaseAt }
func (h leaseHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *leaseHeap) Push(l any)        { *h = append(*h, l.(*lease)) }

func (h *leaseHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
