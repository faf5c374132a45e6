package load

import (
	"errors"
	"fmt"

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
	c.request = meta.Request{Op: meta.OpOpen, Path: p.ns.path(s.place), Access: meta.Read}
	c.check = func(reply *meta.Reply) error { return p.opened(s, handle{id: reply.Handle, session: c.session}, reply) }
	c.excuse = func(code meta.Code) error {
		if code == meta.NoSpace {
			return nil
		}
		return p.ns.checkFailure(s, code)
	}
	return true
}

func (p *pacer) openWrite(c *call) bool {
	l := &lease{mode: meta.Exclusive, releaseAt: never}
	s, ok := p.requestLease(c, meta.OpOpen, l, p.drawTTL())
	if !ok {
		return false
	}
	c.request.Access = meta.Write
	h := handle{session: c.session}
	if !p.drawAbandon() {
		h.lease = l
	}
	checkLease := c.check
	c.check = func(reply *meta.Reply) error {
		h.id = reply.Handle
		return errors.Join(checkLease(reply), p.opened(s, h, reply))
	}
	return true
}

// opened keeps a handle for a later close, and judges the answer that brought it.
func (p *pacer) opened(s subject, h handle, reply *meta.Reply) error {
	if _, taken := p.openHandles.LoadOrStore(h.id, nil); taken || h.id == 0 {
		return fmt.Errorf("gives handle %x, which is 0 or in use", h.id)
	}
	p.handles.push(h)
	return p.ns.checkAttr(s, &reply.Attr)
}

// close closes the handle that has been open longest.
func (p *pacer) close(c *call) bool {
	h, ok := p.handles.pop()
	for ; ok; h, ok = p.handles.pop() {
		if p.openHandles.Delete(h.id); !h.session.gone() {
			break
		}
	}
	if !ok {
		return false
	}
	c.session, c.request = h.session, meta.Request{Op: meta.OpClose, Handle: h.id}
	c.excuse = unexpected
	if h.lease != nil {
		c.request.Lease = h.lease.id
		p.giveUp(h.lease)
	}
	c.settle = func(code meta.Code, _ *meta.Reply) {
		if code.Refused() {
			p.handles.push(h)
		} else if code == meta.OK && h.lease != nil {
			p.vacate(h.lease)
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
