package load

import (
	"errors"

	"ledgerline/internal/lab/naming"
	"ledgerline/meta"
)

func contentOf(d *detail) *register { return &d.content }
func xattrOf(d *detail) *register   { return &d.xattr }

// setAttr gives a file new contents.
func (p *pacer) setAttr(c *call) bool {
	s, write, ok := p.writeRegister(c, meta.OpSetAttr, contentOf)
	if !ok {
		return false
	}
	c.request.Set = meta.SetContent
	c.request.Size, c.request.Digest = p.ns.Content(s.id, write)
	c.check = func(c *call, reply *meta.Reply) error {
		if reply.Attr.Digest != c.request.Digest {
			return errors.New("does not show its own write")
		}
		return c.ns.checkWritten(c.subject, &reply.Attr)
	}
	return true
}

func (p *pacer) setXattr(c *call) bool {
	s, write, ok := p.writeRegister(c, meta.OpSetXattr, xattrOf)
	if !ok {
		return false
	}
	c.request.Name, c.request.Value = naming.XattrName, p.ns.Xattr(s.id, write)
	c.check = func(c *call, reply *meta.Reply) error { return c.ns.checkWritten(c.subject, &reply.Attr) }
	return true
}

// writeRegister draws a file and begins a write to one of its registers. Writes
// to a hot file overlap freely.
func (p *pacer) writeRegister(c *call, op meta.Op, of func(*detail) *register) (subject, uint32, bool) {
	var d *detail
	var write uint32
	s, ok := p.drawFile(c, func(_ fileID, f *file) bool {
		d = p.ns.touch(f)
		d.writing++
		of(d).sent++
		write = of(d).sent
		return true
	})
	if !ok {
		return s, 0, false
	}
	c.about(op, s)
	c.settle = func(c *call, code meta.Code, reply *meta.Reply) {
		c.ns.endWrite(c.subject.id, code, func(d *detail) { of(d).acknowledge(write, reply.Attr.Version) })
	}
	return s, write, true
}

// endWrite takes the outcome of a write to a file's detail, and applies it if it succeeded.
func (ns *Namespace) endWrite(id fileID, code meta.Code, apply func(*detail)) {
	if code == meta.OutcomeUnknown {
		return
	}
	d := ns.touch(ns.lock(id))
	defer ns.unlock(id)
	if code == meta.OK {
		apply(d)
	}
	d.endWrite(ns.now())
}

// checkWritten judges the attributes in the answer to a write, which must have stamped the file.
func (ns *Namespace) checkWritten(s subject, attr *meta.Attr) error {
	s.version++
	return ns.checkAttr(s, attr)
}
