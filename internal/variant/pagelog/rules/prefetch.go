package rules

import (
	"ledgerline/internal/variant"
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
	w.prefetched = end
}

// prefetchIndexes comes after a run is resolved.
func (w *writer) prefetchIndexes() {
	r := &w.run
	var room [maxRun]roster.Lease
	leases := room[:0]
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
			leases = append(leases, readLease(r.leases[i]).asListed(c.Lease))
		case c.LeaseMode != 0:
			leases = append(leases, roster.Lease{ID: r.number(i), Session: c.Session, Inode: inode})
		case c.Op == meta.OpKeepAlive:
			leases = append(leases, roster.Lease{ID: c.Session})
		}
	}
	w.indexes.prefetchLeases(leases)
}

// prefetchDecisions is for a run's worth of them, from one on.
func (w *writer) prefetchDecisions(round *variant.Round, p *plan, first int) {
	if p == nil {
		return
	}
	decisions := round.Decisions[first:min(first+maxRun, len(round.Decisions))]
	planned := p.notes[len(round.Writes)+first:][:len(decisions)]
	w.prefetchNotes(planned)
	var leases [maxRun]roster.Lease
	for i, timer := range decisions {
		leases[i] = readLease(planned[i].records[0].value).asListed(timer.ID)
	}
	w.indexes.prefetchLeases(leases[:len(decisions)])
}

func (x indexes) prefetchLeases(leases []roster.Lease) {
	for _, l := range leases {
		x.leases.Prefetch(l)
		x.timers.Prefetch(l.ID)
	}
	for _, l := range leases {
		x.leases.PrefetchMore(l)
		x.timers.PrefetchMore(l.ID)
	}
}
