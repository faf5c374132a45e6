package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"ledgerline/api"
	"ledgerline/client"
	"ledgerline/internal/core/backup/format"
	"ledgerline/internal/core/record"
	"ledgerline/internal/tools/backup/spill"
	"ledgerline/meta"
)

const (
	// lanes is how many ranges are under way at once. Each waits about two checkpoints.
	lanes = 8
	// rangesPerSpan is about how much of a long span is handed to an idle lane.
	rangesPerSpan = 4
	// checkpointsAtOnce let a copy follow the rated load over a round trip of a second.
	checkpointsAtOnce = 8
	// maxRangeBytes is more than any range, and so the most that the throttle saves up.
	maxRangeBytes = 4 << 20

	// One piece is tried every retryGap, for patience.
	retryGap = 100 * time.Millisecond
	patience = time.Minute
	// A gateway that has yet to hear of a new leader denies its era. None does so historyTries times.
	historyTries = 30
	// After a range that failed or took slowRange, every variant is asked for waryFor, so that two can do without the third.
	slowRange = 1500 * time.Millisecond
	waryFor   = 30 * time.Second
	// A range that is disputed is asked for disputeTries times, since a copy that could settle that may only have been late.
	disputeTries = 5
)

// Source is a live cell, as client.Source gives it.
type Source interface {
	Draw(context.Context) (uint64, error)
	Standing(ctx context.Context, checkpoint uint64) (rules meta.Rules, leaseMillis uint64, err error)
	Announced(ctx context.Context, checkpoint uint64) (cells int, err error)
	Range(context.Context, *api.CopyRangeRequest) (*api.CopyRangeReply, error)
	Changes(context.Context, *api.CopyChangesRequest) (*api.CopyChangesReply, error)
	CheckHistory(context.Context) error
	PauseWrites(ctx context.Context, limit time.Duration) (checkpoint uint64, err error)
	ResumeWrites(ctx context.Context, checkpoint uint64) error
}

// Live is a cell to copy.
type Live struct {
	Name string
	Source
}

// snapshot is a cell's state at exactly one checkpoint, without leases
// and retry records.
//
// Every range is as of some checkpoint from first to last, and changes holds all
// those after first. So a record that was changed has its last change's value,
// whenever its range was read, and any other is the same at every one of them.
type snapshot struct {
	Live
	job      Job
	throttle *rate.Limiter
	first    uint64
	// changes has those of the checkpoints through followed.
	changes  *spill.Sorter
	followed uint64
	// waryUntil is in Unix nanoseconds.
	waryUntil atomic.Int64

	mu     sync.Mutex
	ranges *spill.Sorter
	// last is the latest checkpoint of any range, and at the end the snapshot's own.
	last uint64
	// spans are those being copied, one a lane.
	spans int
	// disputedBy has the executors that contradicted a range which too few others bore out.
	disputedBy []string
	tally
}

// span is the keys from start, before end.
type span struct{ start, end []byte }

func wholeTable(table byte) span { return span{[]byte{table}, []byte{table + 1}} }

// afterGlobals are the spans that are copied once the globals have been. Small
// tables share one, since every range waits for a checkpoint, even an empty one.
var afterGlobals = []span{
	{[]byte{accountTable}, []byte{directoryTable + 1}},
	{[]byte{entryTable}, []byte{pageTable + 1}},
	{[]byte{handleTable}, []byte{jobTable + 1}},
	{[]byte{sharedTable}, []byte{orphanTable + 1}},
	wholeTable(backlinkTable),
	wholeTable(parentTable),
	{[]byte{sessionTable}, []byte{sharesTable + 1}},
	// Between these lie the arrivals, which no reader trusts after the leap of an import.
	{[]byte{watchTable}, []byte{endedFeedTable + 1}},
}

func isCopied(table byte) bool {
	return table == globalsTable || slices.ContainsFunc(afterGlobals, func(s span) bool { return s.start[0] <= table && table < s.end[0] })
}

// snapshot copies one cell. The result must be closed, unless there is an error.
func (j Job) snapshot(ctx context.Context, cell Live) (*snapshot, error) {
	all, err := j.snapshots(ctx, []Live{cell})
	if err != nil {
		return nil, err
	}
	return all[0], nil
}

// snapshots copies cells as of one moment. The results must be closed, unless there is an error.
func (j Job) snapshots(ctx context.Context, cells []Live) (all []*snapshot, err error) {
	j = j.shared()
	for _, cell := range cells {
		throttle := rate.NewLimiter(rate.Limit(j.BytesPerSecond), maxRangeBytes)
		all = append(all, &snapshot{Live: cell, job: j, throttle: throttle, ranges: j.Scratch.Sorter(), changes: j.Scratch.Sorter()})
	}
	err = take(ctx, all)
	for _, s := range all {
		s.changes.Underlay(s.ranges)
	}
	if err != nil {
		closeAll(all)
		return nil, err
	}
	return all, nil
}

// explain names the cell in an error, which may be nil.
func (s *snapshot) explain(err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, meta.CursorExpired) {
		err = errors.New("the copy fell behind the checkpoints that the cell keeps; run it again, on a faster machine or link if this recurs")
	}
	return fmt.Errorf("copying %s: %w", s.Name, err)
}

func closeAll(all []*snapshot) {
	for _, s := range all {
		s.close()
	}
}

func (s *snapshot) close() { s.changes.Close() }

func (s *snapshot) describe(ctx context.Context) (format.Cell, error) {
	rules, leaseMillis, err := s.Standing(ctx, s.last)
	return format.Cell{Name: s.Name, Checkpoint: s.last, Rules: rules, LeaseMillis: leaseMillis, Taken: time.Now().UTC().Truncate(time.Second)}, err
}

// each visits the records in order.
func (s *snapshot) each(ctx context.Context, stage string, visit func(key, value []byte) error) error {
	meter := s.job.meter(s.Name, stage, s.records)
	return s.changes.Each(func(c record.Change) error {
		if c.Deleted || ctx.Err() != nil {
			return ctx.Err()
		}
		meter.count()
		return visit(c.Key, c.Value)
	})
}

// take copies every cell's ranges, and follows every cell's changes until a cut that comes after them all.
func take(whole context.Context, all []*snapshot) error {
	var end cut
	group, ctx := errgroup.WithContext(whole)
	group.Go(func() error {
		copying, copyCtx := errgroup.WithContext(ctx)
		for _, s := range all {
			copying.Go(func() error {
				if err := s.begin(copyCtx); err != nil {
					return s.explain(err)
				}
				group.Go(func() error { return s.explain(s.follow(ctx, &end)) })
				return s.explain(s.copyRanges(copyCtx))
			})
		}
		if err := copying.Wait(); err != nil {
			return err
		}
		return end.choose(ctx, all)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	for _, s := range all {
		// A lone cell's copy may end at any checkpoint after its ranges.
		if s.followed < s.last || len(all) > 1 && s.followed != end.ends[s] {
			return s.explain(errors.New("its checkpoints went back, as after a recovery; run it again"))
		}
		s.last = s.followed
		if err := s.checkHistory(whole); err != nil {
			return s.explain(err)
		}
	}
	return nil
}

// checkHistory makes sure that all pieces so far are of one history. Checkpoints' numbers cannot show that, since a recovery uses them again.
func (s *snapshot) checkHistory(ctx context.Context) error {
	var changed error
	denials := 0
	err := persist(ctx, func(bool) error {
		err := s.CheckHistory(ctx)
		if errors.Is(err, client.ErrHistoryChanged) {
			denials++
		}
		if denials < historyTries {
			return err
		}
		changed = err
		return nil
	})
	return cmp.Or(changed, err)
}

func (s *snapshot) copyRanges(ctx context.Context) error {
	s.spans = len(afterGlobals)
	group, ctx := errgroup.WithContext(ctx)
	for _, keys := range afterGlobals {
		group.Go(func() error { return s.copySpan(ctx, group, keys) })
	}
	return group.Wait()
}

// begin copies the globals, at a checkpoint that holds every write acknowledged so far.
func (s *snapshot) begin(ctx context.Context) error {
	drawn, err := s.Draw(ctx)
	if err == nil {
		err = s.checkHistory(ctx)
	}
	for err == nil {
		var globals *api.CopyRangeReply
		if globals, err = s.fetchRange(ctx, wholeTable(globalsTable)); err != nil {
			break
		}
		only, _, _ := record.Batch(globals.Records).Next()
		if s.base, _ = binary.Uvarint(only.Value); s.base > drawn {
			s.first = globals.Checkpoint
			return s.keepRange(wholeTable(globalsTable), globals)
		}
	}
	return err
}

// copySpan is one lane. Whenever others are idle, it hands them the far part of its span.
func (s *snapshot) copySpan(ctx context.Context, group *errgroup.Group, rest span) error {
	for {
		reply, err := s.fetchRange(ctx, rest)
		if err == nil {
			err = s.keepRange(rest, reply)
		}
		if err == nil {
			err = s.throttle.WaitN(ctx, min(len(reply.Records), maxRangeBytes))
		}
		if err != nil {
			return err
		}
		var parts []span
		if len(reply.Next) > 0 {
			parts = []span{{reply.Next, rest.end}}
		}
		if parts = s.divide(parts, 1+rangesPerSpan*(keyNumber(reply.Next)-keyNumber(rest.start))); parts == nil {
			return nil
		}
		for _, far := range parts[1:] {
			group.Go(func() error { return s.copySpan(ctx, group, far) })
		}
		rest = parts[0]
	}
}

// divide replaces a lane's span by what is left of it, if anything, and cuts
// that at every stride of numbers for as long as there are idle lanes.
func (s *snapshot) divide(left []span, stride uint64) []span {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.spans += len(left) - 1; len(left) > 0 && s.spans < lanes; s.spans++ {
		far := left[len(left)-1]
		cut := numberedKey(far.start[0], keyNumber(far.start)+stride)
		if bytes.Compare(cut, far.start) <= 0 || bytes.Compare(cut, far.end) >= 0 {
			break
		}
		left = append(left[:len(left)-1], span{far.start, cut}, span{cut, far.end})
	}
	return left
}

func (s *snapshot) fetchRange(ctx context.Context, keys span) (*api.CopyRangeReply, error) {
	for tries := 1; ; tries++ {
		reply, err := s.askForRange(ctx, keys, tries > 1)
		if err != nil || len(reply.DisputedBy) == 0 || tries == disputeTries || s.isDisputed() {
			return reply, err
		}
	}
}

func (s *snapshot) isDisputed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.disputedBy) > 0
}

func (s *snapshot) askForRange(ctx context.Context, keys span, ofEveryCopy bool) (reply *api.CopyRangeReply, err error) {
	err = persist(ctx, func(again bool) error {
		began := time.Now()
		everyVariant := ofEveryCopy || again || began.UnixNano() < s.waryUntil.Load()
		reply, err = s.Range(ctx, &api.CopyRangeRequest{Start: keys.start, End: keys.end, EveryVariant: everyVariant, NewestRules: uint32(meta.NewestRules)})
		if !everyVariant && (err != nil || time.Since(began) >= slowRange) {
			s.waryUntil.Store(time.Now().Add(waryFor).UnixNano())
		}
		if err == nil && reply.Checkpoint < s.first {
			return errors.New("a gateway is behind the cell")
		}
		return err
	})
	return reply, err
}

func (s *snapshot) keepRange(asked span, reply *api.CopyRangeReply) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last = max(s.last, reply.Checkpoint)
	s.disputedBy = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.disputedBy, reply.DisputedBy))))
	for c := range record.Batch(reply.Records).All() {
		if err := s.ranges.Add(c); err != nil {
			return err
		}
	}
	s.count(asked, reply)
	s.job.Progress(Progress{Cell: s.Name, Stage: "copying", Records: s.records, Share: s.share()})
	return nil
}

// follow keeps the changes of each checkpoint as it comes, since the cell soon
// forgets them, until it has reached the cut. When it is behind the ranges, it asks for several at once.
func (s *snapshot) follow(ctx context.Context, end *cut) error {
	ctx, cancel := context.WithCancel(ctx)
	var fetches sync.WaitGroup
	defer fetches.Wait()
	defer cancel()
	type fetched struct {
		changes record.Batch
		err     error
	}
	var asked []chan fetched
	for s.followed = s.first; !end.endsBy(s, s.followed); s.followed++ {
		s.mu.Lock()
		through := min(max(s.last, s.followed+1), s.followed+checkpointsAtOnce)
		s.mu.Unlock()
		for next := s.followed + 1 + uint64(len(asked)); next <= through; next++ {
			answer := make(chan fetched, 1)
			asked = append(asked, answer)
			fetches.Go(func() {
				changes, err := s.fetchChanges(ctx, next)
				answer <- fetched{changes, err}
			})
		}
		first := <-asked[0]
		asked = asked[1:]
		if end.endsBy(s, s.followed) {
			return nil // it was chosen meanwhile
		}
		if first.err != nil {
			return first.err
		}
		for c := range first.changes.All() {
			if isCopied(c.Key[0]) {
				if err := s.changes.Add(c); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (s *snapshot) fetchChanges(ctx context.Context, checkpoint uint64) (changes record.Batch, err error) {
	for whole := false; !whole; {
		err = persist(ctx, func(bool) error {
			reply, err := s.Changes(ctx, &api.CopyChangesRequest{Checkpoint: checkpoint, Offset: uint64(len(changes))})
			changes = append(changes, reply.GetPiece()...)
			whole = uint64(len(changes)) >= reply.GetSize()
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return changes, changes.Check()
}

// persist repeats an attempt for as long as another could succeed.
func persist(ctx context.Context, attempt func(again bool) error) error {
	began := time.Now()
	for again := false; ; again = true {
		err := attempt(again)
		if err == nil || errors.Is(err, meta.NotPermitted) || errors.Is(err, meta.CursorExpired) || time.Since(began) > patience {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(retryGap):
		}
	}
}
