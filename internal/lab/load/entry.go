package load

import (
	"ledgerline/internal/lab/naming"
	"ledgerline/internal/lab/workload"
	"ledgerline/meta"
)

// create makes a file. It takes over the spot of one that was unlinked, if
// there is any, so that hot files and directories stay hot.
func (p *pacer) create(c *call) bool {
	ns := p.ns
	in := p.drawDir(c)
	spot, vacant := p.vacancies.pop()
	if vacant {
		in = ns.homeOf(spot)
	}
	id := fileID(ns.files.extend(1))
	f := ns.lock(id)
	*f = file{dir: in, state: unsure}
	c.subject.id, c.subject.place = id, f.place(id)
	ns.unlock(id)

	ns.beginChange(in)
	c.within(meta.OpCreate, c.path(c.subject.place), in)
	c.request.Mode = naming.FileMode
	c.request.Size, c.request.Digest = ns.Content(id, 0)
	c.check = func(c *call, reply *meta.Reply) error { return c.ns.checkAttr(c.subject, &reply.Attr) }
	c.settle = func(c *call, code meta.Code, reply *meta.Reply) {
		ns.endChange(in, code, +1)
		ns.settleFile(id, code, absent, func(f *file) { f.state, f.inode = present, uint32(reply.Attr.Inode) })
		switch {
		case code == meta.OK:
			p.lastMade.Store(uint32(id))
			if vacant {
				ns.occupy(spot, id)
			}
		case vacant:
			p.vacancies.push(spot)
		}
	}
	return true
}

// settleFile takes the outcome of a write to a file's first name: it is applied
// if it succeeded, and leaves the file in the state before if it surely did not.
func (ns *Namespace) settleFile(id fileID, code meta.Code, before fileState, apply func(*file)) {
	f := ns.lock(id)
	defer ns.unlock(id)
	switch f.settled = ns.now(); code {
	case meta.OK:
		apply(f)
	case meta.OutcomeUnknown:
		f.state = unsure
	default:
		f.state = before
	}
}

// becomes is a filter that puts a file at rest into another state.
func becomes(state fileState) filter {
	return func(_ fileID, f *file) bool {
		if f.state != present {
			return false
		}
		f.state = state
		return true
	}
}

// unlink removes a further name, as often as the mix makes those, or else a
// file. That is one in a hot directory or an unpopular one.
func (p *pacer) unlink(c *call) bool {
	mix := &p.workload.Mix
	if p.random.Float64()*(mix[workload.Link]+mix[workload.Create]) < mix[workload.Link] {
		if l, ok := p.links.pop(); ok {
			p.unlinkLink(c, l)
			return true
		}
	}
	for spot, hot := range p.candidates(c, false) {
		if s, ok := p.claimSpot(c, spot, hot, becomes(unsure)); ok {
			p.unlinkFile(c, s, spot)
			return true
		}
	}
	return false
}

func (p *pacer) unlinkFile(c *call, s subject, spot uint32) {
	p.ns.beginChange(s.dir)
	c.within(meta.OpUnlink, c.path(s.place), s.dir)
	c.settle = func(c *call, code meta.Code, _ *meta.Reply) {
		p.ns.endChange(s.dir, code, -1)
		p.ns.settleFile(s.id, code, present, func(f *file) { f.state = absent })
		if code == meta.OK {
			p.lastLeft.Store(new(s.place))
		}
		if code == meta.OK || code == meta.OutcomeUnknown {
			p.vacancies.push(spot)
		}
	}
}

// A hardLink is a further name of a file.
type hardLink struct {
	file fileID
	place
}

func (p *pacer) link(c *call) bool {
	ns := p.ns
	var turn uint16
	s, ok := p.drawFile(c, func(_ fileID, f *file) bool {
		d := ns.touch(f)
		if d.linked == naming.MaxTurn {
			return false
		}
		d.linked++
		d.writing++
		turn = d.linked
		return true
	})
	if !ok {
		return false
	}
	l := hardLink{s.id, place{p.drawNeighbour(c, s.dir), naming.Make(naming.Link, uint32(s.id), turn)}}
	ns.beginChange(l.dir)
	c.request = meta.Request{Op: meta.OpLink, Path: c.path(s.place), ToPath: c.path(l.place)}
	c.check = func(c *call, reply *meta.Reply) error { return ns.checkWritten(s, &reply.Attr) }
	c.excuse = func(c *call, code meta.Code) error {
		if ns.checkFailure(s, code) == nil {
			return nil
		}
		return ns.checkPathFailure(code, c.sent(), l.dir)
	}
	c.settle = func(c *call, code meta.Code, _ *meta.Reply) {
		ns.endChange(l.dir, code, +1)
		ns.endWrite(s.id, code, func(d *detail) { d.links++ })
		if code == meta.OK {
			p.links.push(l)
		}
	}
	return true
}

func (p *pacer) unlinkLink(c *call, l hardLink) {
	ns := p.ns
	f := ns.lock(l.file)
	ns.touch(f).writing++
	ns.unlock(l.file)
	ns.beginChange(l.dir)
	c.within(meta.OpUnlink, c.path(l.place), l.dir)
	c.settle = func(c *call, code meta.Code, _ *meta.Reply) {
		ns.endChange(l.dir, code, -1)
		ns.endWrite(l.file, code, func(d *detail) { d.links-- })
	}
}

// mkdir makes a directory that stays empty, for rmdir.
func (p *pacer) mkdir(c *call) bool {
	ns := p.ns
	parent := p.drawDir(c)
	id := ns.addDir(parent)
	ns.dir(id).settled.Store(uint32(never))
	ns.beginChange(parent)
	c.within(meta.OpMkdir, c.dirPath(id), parent)
	c.request.Mode = naming.DirMode
	c.check = func(c *call, reply *meta.Reply) error {
		return ns.checkDirEntry(ns.dirPlace(id), &reply.Attr, c.sent())
	}
	c.settle = func(c *call, code meta.Code, reply *meta.Reply) {
		ns.endChange(parent, code, +1)
		if code == meta.OK {
			ns.dir(id).inode.Store(reply.Attr.Inode)
			defer p.emptyDirs.push(id)
		}
		ns.settleDir(id, code)
	}
	return true
}

func (p *pacer) rmdir(c *call) bool {
	ns := p.ns
	id, ok := p.emptyDirs.pop()
	if !ok {
		return false
	}
	parent := ns.dirPlace(id).dir
	ns.dir(id).settled.Store(uint32(never))
	ns.beginChange(parent)
	c.within(meta.OpRmdir, c.dirPath(id), parent)
	c.settle = func(c *call, code meta.Code, _ *meta.Reply) {
		ns.endChange(parent, code, -1)
		if code == meta.OK {
			ns.dir(id).inode.Store(0)
		}
		ns.settleDir(id, code)
	}
	return true
}

func (ns *Namespace) settleDir(id dirID, code meta.Code) {
	if code != meta.OutcomeUnknown {
		ns.dir(id).settled.Store(uint32(ns.now()))
	}
}
