package rules

import (
	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/pagelog/roster"
	"ledgerline/internal/variant/pagelog/text"
	"ledgerline/meta"
)

// Most of what the serial stage reads is not in its processor's cache: a plan was written by another, and the
// tables are large. So before each pass it starts to load that memory for the whole run. This affects only speed.

// prefetchNotes is for some requests that follow each other.
func (r *reader) prefetchNotes(planned []notes) {
	for i := range planned {
		text.PrefetchAt(&planned[i])
	}
	for i := range planned {
		n := &planned[i]
		for j := range n.records {
			text.PrefetchAt(&n.records[j])
		}
		for j := range n.trails {
			if len(n.trails[j].way) > 0 {
				text.PrefetchAt(&n.trails[j].way[0])
				text.PrefetchAt(&n.trails[j].way[len(n.trails[j].way)-1])
				text.Prefetch(n.trails[j].last)
			}
		}
	}
	for i := range planned {
		n := &planned[i]
		for j := range n.records {
			text.Prefetch(n.records[j].key)
			text.Prefetch(n.records[j].value[:min(len(n.records[j].value), maxPrefetchedBytes)])
			text.PrefetchAt(r.history.bucket(n.records[j].hash))
		}
		for j := range n.trails {
			if len(n.trails[j].way) > 0 {
				text.PrefetchAt(n.trails[j].way.last())
			}
		}
	}
}

// prefetchWrites comes before a run is resolved. It takes a whole run's worth at a time, however short the runs are.
func (w *writer) prefetchWrites(writes []meta.Call, position int, p *plan) {
	if p == nil || w.prefetched >= min(position+maxRun, len(writes)) {
		return
	}
	end := min(w.prefetched+maxRun, len(writes))
	for i := w.prefetched; i < end; i++ {
		text.PrefetchAt(&writes[i])
	}
	w.prefetchNotes(p.notes[w.prefetched:end])
	for i := w.prefetched; i < end; i++ {
		text.Prefetch(writes[i].Caller.Name)
	}
	w.prefetched = end
}

// prefetchIndexes comes after a run is resolved.
func (w *writer) prefetchIndexes() {
	r := &w.run
	coming := w.indexes.coming
	for i := range r.calls {
		c := &r.calls[i]
		inode := r.subjects[i].inode
		if r.handles[i] != "" {
			inode = readHandle(r.handles[i]).inode
		}
		if c.Op == meta.OpOpen || c.Op == meta.OpClose || c.Op == meta.OpUnlink {
			w.indexes.handles.Prefetch(inode)
		}
		switch {
		case r.leases[i] != "":
			coming.lease(c.Lease, lease{})
		case c.LeaseMode != 0:
			coming.lease(r.number(i), lease{inode: inode, session: c.Session, deadline: w.deadlineFor(uint64(c.TTL))})
		case c.Op == meta.OpKeepAlive:
			coming.session(c.Session)
		}
	}
	w.indexes.prefetch()
}

// prefetchDecisions is for a run's worth of them.
func (w *writer) prefetchDecisions(decisions []variant.Timer) {
	for _, timer := range decisions {
		w.indexes.coming.lease(timer.ID, lease{})
	}
	w.indexes.prefetch()
	for _, timer := range decisions {
		w.census.bySession.Prefetch(w.indexes.leases.Get(timer.ID).Session)
	}
}

// coming is what is about to change in the indexes.
type coming struct {
	granted []roster.Lease
	// timers has one for each of those.
	timers          []variant.Timer
	ended, sessions []uint64
}

// lease is given zeros for one that ends.
func (c *coming) lease(id uint64, l lease) {
	if l.deadline == 0 {
		c.ended = append(c.ended, id)
		return
	}
	c.granted = append(c.granted, l.asListed(id))
	c.timers = append(c.timers, variant.Timer{ID: id, Deadline: l.deadline})
}

func (c *coming) session(id uint64) { c.sessions = append(c.sessions, id) }

// prefetch is for all that is coming, which it then forgets.
func (x indexes) prefetch() {
	c := x.coming
	for _, id := range c.sessions {
		x.timers.Prefetch(id)
	}
	for _, timer := range c.timers {
		x.timers.PrefetchStart(timer)
	}
	x.leases.PrefetchListed(c.ended)
	for _, id := range c.ended {
		x.timers.PrefetchRow(x.leases.Get(id).Timer)
	}
	x.leases.PrefetchNew(c.granted)
	for _, id := range c.sessions {
		x.timers.PrefetchMore(id)
	}
	for _, timer := range c.timers {
		x.timers.PrefetchStartMore(timer)
	}
	for _, id := range c.ended {
		x.timers.PrefetchNeighbours(x.leases.Get(id).Timer)
	}
	*c = coming{c.granted[:0], c.timers[:0], c.ended[:0], c.sessions[:0]}
}
