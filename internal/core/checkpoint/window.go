package checkpoint

import (
	"bytes"
	"cmp"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// A resync goes as fast as its sources, its wire and the seats allow (journal/resync.md).
const (
	// A window holds from one part in leastWindowParts of the largest range, up to windowRanges of them.
	// That and the parts of fetchAhead checkpoints fit in what a link queues before it breaks.
	leastWindowParts  = 8
	firstWindowRanges = 2
	windowRanges      = 7
	// However large a range may be, a slow wire must carry all sources' first and least windows before their lanes give up.
	firstWindowBytes = 256 << 10
	leastWindowBytes = 32 << 10
	// Until records first queue, each range that arrives lets the next be startGrowth times as large, up to a window of firstWindowRanges.
	startGrowth = 4
	// A window is spread over the checkpoints that pass until a range arrives, or the wire would idle between bursts.
	spreadCheckpoints = leadCheckpoints + 2
	// A window grows while records arrive within queueTicks of their source's reaching the checkpoint, and shrinks when they are later.
	queueTicks = node.Second / 2
	// A source that has lost a request, as in a resync of its own, never answers it.
	forgiveTicks = 2 * rangeTicks
)

// window bounds the records that one source has been asked for, and has yet to deliver.
type window struct {
	bytes int
	// hasQueued says that some of its records have been slow to come.
	hasQueued bool
	// debts outlast the lanes' interest in them, since the source sends the records all the same. The oldest is first.
	debts []*debt
	// heardAt is when the source last answered, or was asked while it owed nothing.
	heardAt node.Ticks
}

type debt struct {
	*wire.RangeRequest
	// dueAt is when the source was seen to have reached the checkpoint, or 0.
	dueAt node.Ticks
}

func (mgr *Manager) windowOf(peer string) *window {
	if mgr.resync.windows[peer] == nil {
		mgr.resync.windows[peer] = &window{bytes: min(firstWindowRanges*mgr.rangeBytes, firstWindowBytes)}
	}
	return mgr.resync.windows[peer]
}

func (mgr *Manager) leastWindow() int { return min(mgr.rangeBytes/leastWindowParts, leastWindowBytes) }

// hasRoom gives one checkpoint less than half of the window, and a source that owes nothing any range.
func (w *window) hasRoom(checkpoint uint64, bytes int) bool {
	var owed, owedThen int
	for _, d := range w.debts {
		// A cell that has stopped may never reach the later ones.
		if d.Checkpoint <= checkpoint {
			owed += int(d.LimitBytes)
		}
		if d.Checkpoint == checkpoint {
			owedThen += int(d.LimitBytes)
		}
	}
	return owed == 0 || owed+bytes <= w.bytes && (owedThen == 0 || owedThen+bytes < w.bytes*9/20)
}

func (w *window) charge(request *wire.RangeRequest, now node.Ticks) {
	if len(w.debts) == 0 {
		w.heardAt = now
	}
	w.debts = append(w.debts, &debt{RangeRequest: request})
}

// credit takes an answer or a refusal off its source's debts. A liar can thus move no window but its own.
func (mgr *Manager) credit(peer string, answer *wire.Range) {
	w := mgr.windowOf(peer)
	i := slices.IndexFunc(w.debts, func(d *debt) bool {
		return d.Checkpoint == answer.Request.GetCheckpoint() && bytes.Equal(d.Start, answer.Request.GetStart())
	})
	if i < 0 || answer.Request.GetDigestOnly() {
		return
	}
	var late node.Ticks
	if w.debts[i].dueAt != 0 {
		late = min(mgr.ticks-w.debts[i].dueAt, queueTicks*7/4)
	}
	if answer.Statement != nil {
		w.hasQueued = w.hasQueued || late > queueTicks/4
		if !w.hasQueued {
			w.bytes = max(w.bytes, min(startGrowth*spreadCheckpoints*int(w.debts[i].LimitBytes), firstWindowRanges*mgr.rangeBytes))
		}
		w.bytes += int(w.debts[i].LimitBytes) * int(queueTicks-late) / int(queueTicks)
		w.bytes = min(max(w.bytes, mgr.leastWindow()), windowRanges*mgr.rangeBytes)
	}
	paid := w.debts[i]
	w.heardAt = mgr.ticks
	// Records come in the order of their checkpoints, so the requests for earlier ones were lost.
	w.debts = slices.DeleteFunc(w.debts, func(d *debt) bool { return d == paid || answer.Statement != nil && d.Checkpoint < paid.Checkpoint })
}

func (mgr *Manager) tickWindows() {
	if mgr.resync == nil {
		return
	}
	for _, m := range mgr.view.Members {
		w := mgr.resync.windows[m.Id]
		if w == nil {
			continue
		}
		if len(w.debts) > 0 && mgr.ticks-w.heardAt > forgiveTicks {
			w.debts, w.bytes, w.hasQueued = nil, min(w.bytes, firstWindowBytes), true // they may still be on their way
		}
		for _, d := range w.debts {
			if d.dueAt == 0 && m.Status.GetApplied() >= d.Checkpoint {
				d.dueAt = mgr.ticks
			}
		}
	}
}

// chooseSender puts first the one of a lane's sources that is to send the records, and sizes the range by its window and the budget.
// It reports whether any has room.
func (mgr *Manager) chooseSender(l *lane, checkpoint uint64) bool {
	for i, s := range l.sources {
		// A doubt has chosen its sender, and those that come after one that is avoided are avoided too.
		if i > 0 && (l.doubt != nil || mgr.avoided(s.id) > 0) {
			break
		}
		w := mgr.windowOf(s.id)
		limit := cmp.Or(l.limitBytes, min(max(w.bytes/spreadCheckpoints, 1), mgr.rangeBytes))
		isPaced := mgr.isPaced(s.id)
		if isPaced && l.limitBytes == 0 {
			limit = min(limit, mgr.budget.Over(checkpointTicks/2))
		}
		if w.hasRoom(checkpoint, limit) && (!isPaced || mgr.budget.Allows(checkpointTicks/2)) {
			l.sources[0], l.sources[i] = s, l.sources[0]
			l.limitBytes = limit
			return true
		}
	}
	return false
}

// freeSources is pickSources among those that would not refuse one more range at a checkpoint, or nil if they
// would vouch for it less well than all could. After a refusal the range would be in doubt, and every copy would have to scan it.
func (mgr *Manager) freeSources(checkpoint uint64) []*source {
	peers := mgr.wholePeers(0)
	isBooked := func(m *wire.Member) bool { return mgr.resync.booked(m.Id, checkpoint) >= mgr.rangesServed(m) }
	best := mgr.pickSources(peers, wire.SeatCount, "")
	if !slices.ContainsFunc(peers, func(m *wire.Member) bool { return includes(best, m.Id) && isBooked(m) }) {
		return best
	}
	peers = slices.DeleteFunc(peers, func(m *wire.Member) bool {
		return isBooked(m) || !includes(best, m.Id) && (mgr.keepsWaiting(m) || mgr.avoided(m.Id) > 0)
	})
	free := mgr.pickSources(peers, wire.SeatCount, "")
	switch {
	case len(free) == len(best):
		return free
	case len(best) == wire.SeatCount:
		return mgr.withSecondCopies(free, peers)
	}
	return nil
}

// withSecondCopies adds some of the peers to two sources, until they would corroborate a range; or returns nil.
// The third variant may be a liar that only claims to be busy.
func (mgr *Manager) withSecondCopies(sources []*source, peers []*wire.Member) []*source {
	l := &lane{sources: sources}
	for _, first := range sources {
		i := slices.IndexFunc(peers, func(m *wire.Member) bool { return m.Variant == first.variant && m.Id != first.id })
		if i < 0 {
			continue
		}
		l.sources = append(l.sources, &source{id: peers[i].Id, variant: first.variant})
		if mgr.corroborated(l) {
			return l.sources
		}
	}
	return nil
}

func (r *resync) booked(peer string, checkpoint uint64) (ranges int) {
	for _, l := range r.lanes {
		if l.request != nil && l.request.Checkpoint == checkpoint && includes(l.sources, peer) {
			ranges++
		}
	}
	return ranges
}
