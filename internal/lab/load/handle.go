package load

import (
	"errors"
	"fmt"
	"sync"

	"ledgerline/meta"
)

// A handle is an open file. Its lease, if any, is released when it is closed.
type handle struct {
	id      uint64
	session *session
	lease   *lease
}

func (p *pacer) openRead(c *call) bool {
	s, ok := p.drawFile(c, anyFile)
	if !ok {
		return false
	}
	c.about(meta.OpOpen, s)
	c.request.Access = meta.Read
	c.check = func(c *call, reply *meta.Reply) error { return c.opened(reply, nil) }
	c.excuse = func(c *call, code meta.Code) error {
		if code == meta.NoSpace {
			return nil
		}
		return c.ns.checkFailure(c.subject, code)
	}
	return true
}

func (p *pacer) openWrite(c *call) bool {
	if !p.requestLease(c, meta.OpOpen, &lease{mode: meta.Exclusive, releaseAt: never}, p.drawTTL()) {
		return false
	}
	c.request.Access = meta.Write
	if p.drawAbandon() {
		c.check = func(c *call, reply *meta.Reply) error { return errors.Join(c.checkGrant(reply), c.opened(reply, nil)) }
	} else {
		c.check = func(c *call, reply *meta.Reply) error {
			return errors.Join(c.checkGrant(reply), c.opened(reply, c.lease))
		}
	}
	return true
}

// opened keeps a handle for a later close, which will release a lease unless that
// is nil, and judges the answer that brought it.
func (c *call) opened(reply *meta.Reply, l *lease) error {
	if !c.openHandles.add(reply.Handle) || reply.Handle == 0 {
		return fmt.Errorf("gives handle %x, which is 0 or in use", reply.Handle)
	}
	c.handles.push(handle{reply.Handle, c.session, l})
	return c.ns.checkAttr(c.subject, &reply.Attr)
}

// A handleSet is a set of handles that is safe for concurrent use.
type handleSet [16]struct {
	sync.Mutex
	ids map[uint64]struct{}
}

// add reports whether a handle is new to the set.
func (s *handleSet) add(id uint64) bool {
	shard := &s[id%uint64(len(s))]
	shard.Lock()
	defer shard.Unlock()
	if shard.ids == nil {
		shard.ids = map[uint64]struct{}{}
	}
	before := len(shard.ids)
	shard.ids[id] = struct{}{}
	return len(shard.ids) > before
}

func (s *handleSet) remove(id uint64) {
	shard := &s[id%uint64(len(s))]
	shard.Lock()
	defer shard.Unlock()
	delete(shard.ids, id)
}

// close closes the handle that has been open longest.
func (p *pacer) close(c *call) bool {
	h, ok := p.handles.pop()
	for ; ok; h, ok = p.handles.pop() {
		if p.openHandles.remove(h.id); !h.session.gone() {
			break
		}
	}
	if !ok {
		return false
	}
	c.session, c.lease, c.request = h.session, h.lease, meta.Request{Op: meta.OpClose, Handle: h.id}
	c.excuse = func(_ *call, code meta.Code) error { return unexpected(code) }
	if h.lease != nil {
		c.request.Lease = h.lease.id
		p.giveUp(h.lease)
	}
	c.settle = func(c *call, code meta.Code, _ *meta.Reply) {
		if code.Refused() {
			c.handles.push(handle{c.request.Handle, c.session, c.lease})
		} else if code == meta.OK && c.lease != nil {
			c.vacate(c.lease)
		}
	}
	return true
}

// giveUp notes that the holder of an exclusive lease no longer relies on it.
func (g *Generator) giveUp(l *lease) {
	g.withOwnClaim(l, func(own *claim) { own.sureUntil = 0 })
}

// vacate notes that an exclusive lease is out of the way.
func (g *Generator) vacate(l *lease) {
	g.withOwnClaim(l, func(own *claim) {
		if own.sureUntil == 0 {
			own.likelyUntil = g.ns.now()
		}
	})
}

// withOwnClaim changes the claim of l, unless another session's has replaced it.
func (g *Generator) withOwnClaim(l *lease, change func(*claim)) {
	own := g.ns.touch(g.ns.lock(l.file)).claim(l.mode)
	defer g.ns.unlock(l.file)
	if own.holder == l.session.number {
		change(own)
	}
}
