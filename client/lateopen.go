package client

import (
	"cmp"

	"ledgerline/meta"
)

// OnLateOpen has the session find out what became of each Open or Create with write access that ends in meta.OutcomeUnknown.
// If one took effect, found gets its reply on a goroutine of its own, and must close the handle.
// Otherwise such a handle lasts as long as the session, and a vault does not lock its file until then.
func (s *Session) OnLateOpen(found func(meta.Op, *meta.Reply)) { s.lateOpen.Store(&found) }

// IsInquiring reports whether a change that ended in meta.OutcomeUnknown could still take effect in the cell of an index.
// Only a session for which OnLateOpen has been called finds that out.
func (s *Session) IsInquiring(index int) bool {
	inCell := s.sessionAt(index)
	if inCell == nil {
		return false
	}
	inCell.cell.mu.Lock()
	defer inCell.cell.mu.Unlock()
	for _, k := range inCell.cell.calls {
		if k.session == inCell && k.inquiresAbout != nil {
			return true
		}
	}
	return false
}

func opensHandle(r *meta.Request) bool {
	return r.Op == meta.OpOpen || r.Op == meta.OpCreate && r.Flags&meta.AndOpen != 0
}

// inquire comes before a call ends with an unknown outcome. If that may have opened a writer's handle or made a change, a probe takes over its
// slot, so that no other write replaces the retry record. Once the probe is answered, the call has run or never will.
// A probe that runs out of patience is followed by another.
func (c *cell) inquire(k *call) {
	s := k.session
	if k.slot == noSlot || c.closed || s.isLost() || s.session.abandoned.Load() {
		return
	}
	found := s.session.lateOpen.Load()
	if found == nil {
		return
	}
	r := cmp.Or(k.inquiresAbout, k.withdrawn, k.decoded())
	opensWriter := opensHandle(r) && r.Access&meta.Write != 0
	if !opensWriter && !r.TakesCached() {
		return
	}
	c.newest++
	probe := &call{
		tag: c.newest, op: meta.OpUnlink, session: s, slot: k.slot,
		repeatable: true, unresolved: true, inquiresAbout: r, startedAt: now(),
	}
	probe.done = func(reply *meta.Reply, err error) {
		if err != nil || !opensWriter {
			return
		}
		if len(c.client.cells()) > 1 {
			s.session.noteHandle(r, s, reply, nil)
		}
		go (*found)(r.Op, new(*reply))
	}
	k.slot = noSlot
	c.calls[probe.tag] = probe
	c.probe(probe, r)
	c.keepSweeping()
}
