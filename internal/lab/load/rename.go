package load

import (
	"ledgerline/internal/lab/naming"
	"ledgerline/meta"
)

func (p *pacer) renameSameDir(c *call) bool {
	return p.renameFile(c, func(from dirID) dirID { return from })
}

func (p *pacer) renameCrossDir(c *call) bool {
	return p.renameFile(c, func(from dirID) dirID { return p.drawNeighbour(c, from) })
}

// renameFile gives a drawn file a new name. It keeps its spot, and so its heat.
func (p *pacer) renameFile(c *call, destination func(from dirID) dirID) bool {
	ns := p.ns
	var to place
	s, ok := p.drawFile(c, func(id fileID, f *file) bool {
		if f.state != present {
			return false
		}
		to = place{destination(f.dir), f.place(id).name.Next()}
		f.state, f.dir, f.turn = moving, to.dir, to.name.Turn()
		return true
	})
	if !ok {
		return false
	}
	p.rename(c, s.place, to, func(code meta.Code) {
		if code != meta.OK {
			f := ns.lock(s.id)
			f.dir, f.turn = s.dir, s.name.Turn()
			ns.unlock(s.id)
		}
		ns.settleFile(s.id, code, present, func(f *file) { f.state = present })
	})
	return true
}

// renameDir moves a drawn directory, or one above it, to another parent of the
// same depth and volume, with all that it holds.
func (p *pacer) renameDir(c *call) bool {
	ns := p.ns
	for range maxTries {
		id := p.drawDir(c)
		for ns.dir(id).depth > minDepth && p.random.IntN(2) == 0 {
			id = ns.dirPlace(id).dir
		}
		d := ns.dir(id)
		if tick(d.settled.Swap(uint32(never))) == never {
			continue
		}
		from, volume, above := ns.dirPlace(id), int(d.volume), int(d.depth)-1
		to := place{ns.dirAt(volume, above, p.random.IntN(ns.width(volume, above))), from.name.Next()}
		d.moveTo(to)
		p.rename(c, from, to, func(code meta.Code) {
			if code != meta.OK && code != meta.OutcomeUnknown {
				d.moveTo(from)
			}
			ns.settleDir(id, code)
		})
		return true
	}
	return false
}

func (p *pacer) rename(c *call, from, to place, settle func(meta.Code)) {
	ns := p.ns
	ns.beginChange(from.dir)
	ns.beginChange(to.dir)
	c.request = meta.Request{Op: meta.OpRename, Path: c.path(from), ToPath: c.path(to)}
	c.excuse = func(c *call, code meta.Code) error { return ns.checkPathFailure(code, c.sent(), from.dir, to.dir) }
	c.settle = func(c *call, code meta.Code, _ *meta.Reply) {
		ns.endChange(from.dir, code, -1)
		ns.endChange(to.dir, code, +1)
		settle(code)
		// A name comes round again after naming.MaxTurn renames, so only one in that
		// many is safe to look for later.
		if code == meta.OK && from.name.Turn() == 0 && from.name.Kind() == naming.File {
			p.lastLeft.Store(new(from))
		}
	}
}
