package checkpoint

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/wire"
)

const (
	usualRangeBytes = 6 << 20
	// maxLanes also bounds the ranges that are under way or wait for the store, and so their memory.
	maxLanes = 40
	// A lane hands its far part to so many others, each of so many ranges.
	fewestNewLanes, mostNewLanes = 2, 12
	shortestLane, longestLane    = 2, 64
	// leadCheckpoints is how far ahead a range is named, for its sources to hear in time.
	leadCheckpoints = 2
	rangeTicks      = 5 * node.Second
	// strandedTicks is how long an executor looks for a checkpoint before it resyncs instead.
	strandedTicks = 10 * node.Second

	storeDir = "store"
)

// resync rebuilds a store while the cell goes on writing. From the start it
// applies each new checkpoint to the keys that it has; the keys that it lacks
// lie in lanes, each of which shrinks by one range at a time. A range is loaded
// once the store has reached the checkpoint that its sources scanned it at.
// So there is no backlog to outrun, and nothing to heal afterwards.
type resync struct {
	// lanes are in key order.
	lanes []*lane
	// resumed says that an earlier instance may have left records in the lanes.
	resumed bool
	// askedFor is the last checkpoint for which ranges were named.
	askedFor uint64
	askedAt  node.Ticks
	// freed says that a range has since been loaded. Its lane may go on at once.
	freed   bool
	loading int
	windows map[string]*window
	// passed has the changes of the latest checkpoints, for the ranges that come late.
	passed map[uint64]record.Batch
	// copied is set once the store is whole. The resync ends when that is durable.
	copied bool
	// flushed is set once the store has been told to make it so at once.
	flushed    bool
	watermarks []*watermark
	meter      meter
}

type lane struct {
	span
	// request is the range under way, if any.
	request  *wire.RangeRequest
	deadline node.Ticks
	// limitBytes is 0 until its next range has been asked for. One that is asked for again is the same range.
	limitBytes int
	// sources[0] sends the records, and the others only digests.
	sources []*source
	// dropped are the peers that were asked for it, and gave no answer.
	dropped []*source
	// doubt is nil unless the range's last sources disagreed, or were too few.
	doubt *doubt
	// guessedBytes is the size of its last range, or of that which it was split after.
	guessedBytes int
	// askedFor is the checkpoint of that range.
	askedFor uint64
	// beyond is how many guessed lanes it is the last of. If it has more than a range, the guesses fell short.
	beyond int
}

// doubt has a range asked of every copy, since two that agree may be a rotten one and a liar.
type doubt struct {
	// suspect is to send the records again, which shows whether it lied. It is the
	// source that two others outvoted, if outvoted is set, and else the last sender.
	suspect  string
	outvoted bool
	attempts int
	// awaitsFellow is set if the last attempt lacked only an honest witness: a copy of this executor's own variant, or of either of two others.
	awaitsFellow bool
}

// watermark is what was still missing at a checkpoint. It is written down once
// the store's files have passed that checkpoint.
type watermark struct {
	checkpoint uint64
	missing    []span
	// copied is all the rest. It is set once that has been loaded.
	copied tally
}

func newResync(missing []span, now node.Ticks, resumed bool) *resync {
	r := &resync{resumed: resumed, windows: map[string]*window{}, passed: map[uint64]record.Batch{}, meter: newMeter(tally{}, now)}
	for _, s := range missing {
		r.lanes = append(r.lanes, &lane{span: s})
	}
	return r
}

// missing returns the spans that the store lacks. A nil resync lacks none.
func (r *resync) missing() (spans []span) {
	if r != nil {
		for _, l := range r.lanes {
			spans = append(spans, l.span)
		}
	}
	return spans
}

// awaitsFellow reports whether it has stopped for want of an honest witness.
func (r *resync) awaitsFellow(now node.Ticks) bool {
	stopped := now-r.meter.advancedAt > 2*node.Second
	return stopped && slices.ContainsFunc(r.lanes, func(l *lane) bool { return l.doubt != nil && l.doubt.awaitsFellow })
}

// considerResync acts when the store can no longer catch up by checkpoints. Only
// a store that is no copy of anything, being empty or half built, starts afresh
// in place. Any other is reported, for the monitors to decommission and the warden to set aside.
func (mgr *Manager) considerResync() {
	cutOff := mgr.cannotCatchUp()
	isCopy := mgr.resync == nil && max(mgr.applied, mgr.tornUntil) > 0
	mgr.stranded = cutOff && isCopy && !mgr.offChain
	if cutOff && !isCopy {
		mgr.startResync()
	}
}

// cannotCatchUp holds only while there are peers to rebuild from that are ahead of
// this store. Any others have yet to get the checkpoint that it lacks, and will then serve that.
func (mgr *Manager) cannotCatchUp() bool {
	unsourced := mgr.logged < mgr.view.GetForgotten() || mgr.ticks-mgr.fetcher.sourcedAt > strandedTicks && mgr.holderOf(mgr.logged+1) == ""
	busy := mgr.executing || mgr.heldBack() || mgr.applied != mgr.logged || mgr.resync != nil && mgr.resync.loading > 0
	return unsourced && !busy && mgr.certified > mgr.applied && mgr.pickSources(mgr.wholePeers(mgr.logged+1), 2, "") != nil
}

func (mgr *Manager) startResync() {
	mgr.env.Log().Warn("rebuilding the store", "had", mgr.applied, "from", mgr.certified)
	from, everything := mgr.certified, wholeSpans()
	mgr.ready, mgr.server.ranges, mgr.hasUnread = false, nil, false
	mgr.fetcher.abandon("")
	mgr.onStore(func() (err error) {
		if err = errors.Join(mgr.recordMissing(everything), mgr.env.Disk().Remove(tallyFile), mgr.store.Close()); err == nil {
			err = mgr.env.Disk().Remove(storeDir)
		}
		if err == nil {
			mgr.store, err = mgr.open()
		}
		return err
	}, func() {
		mgr.logged, mgr.queued, mgr.applied, mgr.keptAfter, mgr.oldest, mgr.tornUntil = from, from, from, from, 0, 0
		mgr.held, mgr.fetcher.sourcedAt = map[uint64]*held{}, mgr.ticks
		maps.DeleteFunc(mgr.certificates, func(number uint64, _ *wire.Certificate) bool { return number < from })
		mgr.resync, mgr.ready = newResync(everything, mgr.ticks, false), true
	})
}

// wholeSpans covers every key, with each large table apart, and the globals where they are copied early.
func wholeSpans() (spans []span) {
	var start []byte
	tables := append([]byte{globalsTable}, largeTables...)
	slices.Sort(tables)
	for _, table := range tables {
		spans = append(spans, span{start, []byte{table}})
		start = []byte{table}
	}
	return append(spans, span{start: start})
}

func lacksEverything(missing []span) bool {
	return slices.EqualFunc(missing, wholeSpans(), func(a, b span) bool { return bytes.Equal(a.start, b.start) && bytes.Equal(a.end, b.end) })
}

func (mgr *Manager) stepResync() {
	r := mgr.resync
	if r == nil {
		return
	}
	for _, l := range slices.Clone(r.lanes) {
		switch {
		case l.request == nil:
		case !slices.ContainsFunc(l.sources, func(s *source) bool { return s.answer == nil }):
			if l.request.Checkpoint <= mgr.queued {
				mgr.load(l)
			}
		case mgr.ticks > l.deadline:
			mgr.giveUpOnSilent(l)
		}
	}
	mgr.askForRanges()
	mgr.flushCopy()
	mgr.saveWatermark()
}

// flushCopy spares a finished copy the wait for its store's own schedule. A store
// promises to flush what it has loaded only with a checkpoint that it applied later.
func (mgr *Manager) flushCopy() {
	r := mgr.resync
	if !r.copied || r.flushed || len(r.watermarks) == 0 || mgr.applied <= r.watermarks[len(r.watermarks)-1].checkpoint {
		return
	}
	r.flushed = true
	var oldest uint64
	mgr.onStore(func() error {
		err := mgr.store.Flush()
		oldest, _ = mgr.store.Marks()
		return err
	}, func() { mgr.oldest = oldest })
}

// askForRanges names ranges for a checkpoint still to come or, in a cell that
// has stopped, for the one that everybody is at.
func (mgr *Manager) askForRanges() {
	r := mgr.resync
	checkpoint := mgr.certified + leadCheckpoints
	if mgr.cellHasStopped() && mgr.logged == mgr.certified && mgr.ticks-r.askedAt > node.Tenth {
		checkpoint = mgr.certified
	} else if checkpoint < r.askedFor || checkpoint == r.askedFor && !r.freed {
		return
	}
	if mgr.applied < mgr.tornUntil || mgr.applied+rangeLag < mgr.certified || mgr.certified < mgr.logged || mgr.view.SuccessorFirst {
		return
	}
	r.askedFor, r.askedAt, r.freed = max(r.askedFor, checkpoint), mgr.ticks, false
	underWay, asked := r.underWay(checkpoint)
	most := min(mgr.rangesWanted(), asked+maxLanes-underWay)
	// Lanes take turns, or the last tables would be found to need more lanes only once all others were done.
	lanes := slices.SortedStableFunc(slices.Values(r.lanes), func(a, b *lane) int { return cmp.Compare(a.askedFor, b.askedFor) })
	// A range in doubt has no choice of sender, so it goes before others fill that one's window.
	// There are no more of them than any source serves, or the one honest witness might refuse.
	for _, inDoubt := range []bool{true, false} {
		for _, l := range lanes {
			if l.request != nil || (l.doubt != nil) != inDoubt || asked >= most || inDoubt && asked >= rangesWhenPressed {
				continue
			}
			mgr.askForRange(l, checkpoint)
			if l.request != nil {
				asked++
			}
		}
	}
}

// underWay counts all ranges that are, and those of one checkpoint.
func (r *resync) underWay(checkpoint uint64) (all, then int) {
	all = r.loading
	for _, l := range r.lanes {
		if l.request == nil {
			continue
		}
		all++
		if l.request.Checkpoint == checkpoint {
			then++
		}
	}
	return all, then
}

func (mgr *Manager) cellHasStopped() bool { return mgr.ticks-mgr.certifiedAt > node.Second }

func (mgr *Manager) askForRange(l *lane, checkpoint uint64) {
	if l.doubt == nil {
		l.sources = mgr.freeSources(checkpoint)
	} else {
		l.doubt.attempts++
		l.sources = mgr.everySource(l.doubt)
	}
	hasRoom := mgr.chooseSender(l, checkpoint)
	if !hasRoom {
		if l.doubt != nil && l.sources != nil {
			l.doubt.attempts-- // waiting for the suspect's window must not let it off
		}
		l.sources = nil
		return
	}
	l.deadline = mgr.ticks + rangeTicks
	l.dropped = nil
	l.askedFor = checkpoint
	for i, s := range l.sources {
		request := &wire.RangeRequest{Checkpoint: checkpoint, Start: l.start, End: l.end, LimitBytes: uint32(l.limitBytes), DigestOnly: i > 0}
		mgr.env.Send(s.id, &wire.Message{Body: &wire.Message_RangeRequest{RangeRequest: request}})
		l.request = request
	}
	mgr.windowOf(l.sources[0].id).charge(l.request, mgr.ticks)
	mgr.pay(l.sources[0].id, l.limitBytes)
	mgr.addWitnesses(l)
}

// load puts a lane's range in the store, which has reached the range's checkpoint.
func (mgr *Manager) load(l *lane) {
	r, answer, ok := mgr.resync, l.sources[0].answer, mgr.attested(l)
	later := r.between(l.request.Checkpoint, mgr.queued)
	l.request, l.sources = nil, nil
	if !ok {
		return
	}
	loaded := l.span
	if len(answer.Next) > 0 {
		loaded.end = answer.Next
	}
	r.advance(l, answer.Records, answer.Next)
	if n := len(r.watermarks); n > 0 && r.watermarks[n-1].checkpoint == mgr.queued {
		r.watermarks = r.watermarks[:n-1]
	}
	mark := &watermark{checkpoint: mgr.queued, missing: r.missing()}
	r.watermarks = append(r.watermarks, mark)
	r.loading++
	r.freed = true
	// The storing worker bounds a resync's pace, so it is left only what needs the store.
	records := updated(answer.Records, loaded, later)
	counted := count(records)
	var took time.Duration
	mgr.onStore(func() (err error) {
		if r.resumed {
			records, err = mgr.overLeftovers(loaded, records)
		}
		if err != nil || len(records) == 0 {
			return err
		}
		began := mgr.env.Now()
		err = mgr.store.Load(records)
		took = mgr.env.Now() - began
		return err
	}, func() {
		r.meter.advance(counted, mgr.ticks)
		r.meter.inLoad += took
		mark.copied = r.meter.tally
		if r.loading--; r.loading == 0 && len(r.lanes) == 0 {
			r.copied, mgr.auditAfter = true, mgr.certified
			mgr.env.Log().Info("store rebuilt", "records", r.meter.All.Records, "bytes", r.meter.All.Bytes, "took", (mgr.ticks - r.meter.startedAt).Duration(),
				"loading", r.meter.inLoad)
		}
	})
}

// overLeftovers adds deletions for whatever an interrupted resync left in a span.
func (mgr *Manager) overLeftovers(s span, records record.Batch) (record.Batch, error) {
	var deletions record.Batch
	if len(s.end) == 0 {
		s.end = nil
	}
	err := mgr.store.Scan(s.start, s.end, func(key, _ []byte) bool {
		deletions.Delete(key)
		return true
	})
	return record.Merge(deletions, records), err
}

// advance moves a lane past a range. If there is more, it hands the far part of
// the lane to new ones, guessing from this range how densely its keys lie.
func (r *resync) advance(l *lane, records record.Batch, next []byte) {
	if len(next) == 0 {
		i := slices.Index(r.lanes, l)
		r.lanes = slices.Delete(r.lanes, i, i+1)
		return
	}
	l.start, l.guessedBytes, l.limitBytes = next, len(records), 0
	// A lane's last range is half empty, and takes as long as a full one. So lanes are long, until there is too little left for all of them.
	ranges := min(max(r.bytesLeft()/float64(maxLanes*max(len(records), 1)), shortestLane), longestLane)
	// A lane past the last key takes as long as a full one too. So guesses begin few, and double while they fall short.
	count := min(2*l.beyond+fewestNewLanes, mostNewLanes)
	l.beyond = 0
	guesses, ends := splitsAfter(records, next, uint64(ranges), count)
	for _, guess := range guesses {
		l = r.split(l, guess)
	}
	l.beyond = count
	for _, end := range ends {
		l = r.split(l, end)
	}
}

// split returns the new lane that begins at a key, or the old one if that cannot be split there.
func (r *resync) split(l *lane, at []byte) *lane {
	if len(r.lanes) >= maxLanes || bytes.Compare(at, l.start) <= 0 || !l.endsAfter(at) {
		return l
	}
	far := &lane{span: span{at, l.end}, guessedBytes: l.guessedBytes, askedFor: l.askedFor}
	l.end = at
	r.lanes = slices.Insert(r.lanes, slices.Index(r.lanes, l)+1, far)
	return far
}

// saveWatermark writes down the progress that a crash can no longer undo.
func (mgr *Manager) saveWatermark() {
	r := mgr.resync
	durable := -1
	for i, w := range r.watermarks {
		if w.checkpoint < mgr.oldest {
			durable = i
		}
	}
	if durable < 0 {
		return
	}
	missing, copied := r.watermarks[durable].missing, r.watermarks[durable].copied
	r.watermarks = r.watermarks[durable+1:]
	mgr.onStore(func() error {
		return errors.Join(mgr.recordMissing(missing), writeTally(mgr.env.Disk(), copied))
	}, func() {
		if len(missing) == 0 && mgr.resync == r {
			mgr.resync = nil
		}
	})
}
