package backup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"ledgerline/api"
	"ledgerline/internal/backup/spill"
	"ledgerline/internal/record"
	"ledgerline/meta"
)

const (
	// lanes is how many ranges are under way at once. Each waits about two checkpoints.
	lanes = 8
	// A table is cut into a span for every numbersPerSpan that the cell has drawn, up to maxSpans.
	numbersPerSpan = 100_000
	maxSpans       = 256
	// maxRangeBytes is more than any range, and so the most that the throttle saves up.
	maxRangeBytes = 4 << 20

	// One piece is tried every retryGap, for patience.
	retryGap = 100 * time.Millisecond
	patience = time.Minute
)

// Source is a live cell, as client.Source gives it.
type Source interface {
	Draw(context.Context) (uint64, error)
	Range(context.Context, *api.CopyRangeRequest) (*api.CopyRangeReply, error)
	Changes(context.Context, *api.CopyChangesRequest) (*api.CopyChangesReply, error)
}

// Live is a cell to copy.
type Live struct {
	Name string
	Source
}

// snapshot is a cell's state at exactly one checkpoint, without sessions, leases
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
	changes  *spill.Sorter

	mu     sync.Mutex
	ranges *spill.Sorter
	// last is the latest checkpoint of any range, and at the end the snapshot's own.
	last             uint64
	records          uint64
	spans, spansLeft int
}

type span struct{ start, end []byte }

// snapshot copies a cell. The result must be closed, unless there is an error.
func (j Job) snapshot(ctx context.Context, cell Live) (*snapshot, error) {
	s := &snapshot{
		Live: cell, job: j, throttle: rate.NewLimiter(rate.Limit(j.BytesPerSecond), maxRangeBytes),
		ranges: j.Scratch.Sorter(), changes: j.Scratch.Sorter(),
	}
	err := s.take(ctx)
	s.changes.Underlay(s.ranges)
	if errors.Is(err, meta.CursorExpired) {
		err = errors.New("the copy fell behind the checkpoints that the cell keeps; run it again, on a faster machine or link if this recurs")
	}
	if err != nil {
		s.close()
		return nil, fmt.Errorf("copying %s: %w", cell.Name, err)
	}
	return s, nil
}

func (s *snapshot) close() { s.changes.Close() }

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

func (s *snapshot) take(ctx context.Context) error {
	counter, err := s.begin(ctx)
	if err != nil {
		return err
	}
	spans := spansOf(counter)
	s.spans, s.spansLeft = len(spans), len(spans)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1 + lanes)
	group.Go(func() error { return s.follow(ctx) })
	for _, next := range spans {
		group.Go(func() error { return s.copySpan(ctx, next) })
	}
	return group.Wait()
}

// begin copies the globals, at a checkpoint that holds every write acknowledged so far.
func (s *snapshot) begin(ctx context.Context) (counter uint64, err error) {
	drawn, err := s.Draw(ctx)
	if err != nil {
		return 0, err
	}
	var globals *api.CopyRangeReply
	for counter < drawn {
		if globals, err = s.fetchRange(ctx, span{[]byte{globalsTable}, []byte{globalsTable + 1}}); err != nil {
			return 0, err
		}
		only, _, _ := record.Batch(globals.Records).Next()
		counter, _ = binary.Uvarint(only.Value)
	}
	s.first = globals.Checkpoint
	return counter, s.keepRange(globals, false)
}

func spansOf(counter uint64) []span {
	spans := []span{{[]byte{changeTable}, []byte{changeTable + 1}}, {[]byte{handleTable}, []byte{handleTable + 1}}}
	pieces := min(1+counter/numbersPerSpan, maxSpans)
	for _, table := range []byte{inodeTable, entryTable, xattrTable} {
		start := []byte{table}
		for i := uint64(1); i < pieces; i++ {
			end := numberedKey(table, counter/pieces*i)
			spans, start = append(spans, span{start, end}), end
		}
		spans = append(spans, span{start, []byte{table + 1}})
	}
	return spans
}

func (s *snapshot) copySpan(ctx context.Context, rest span) error {
	for len(rest.start) > 0 {
		reply, err := s.fetchRange(ctx, rest)
		if err != nil {
			return err
		}
		rest.start = reply.Next
		if err := s.keepRange(reply, len(reply.Next) == 0); err != nil {
			return err
		}
		if err := s.throttle.WaitN(ctx, min(len(reply.Records), maxRangeBytes)); err != nil {
			return err
		}
	}
	return nil
}

func (s *snapshot) fetchRange(ctx context.Context, keys span) (reply *api.CopyRangeReply, err error) {
	err = persist(ctx, func(again bool) error {
		reply, err = s.Range(ctx, &api.CopyRangeRequest{Start: keys.start, End: keys.end, EveryVariant: again})
		if err == nil && reply.Checkpoint < s.first {
			return errors.New("a gateway is behind the cell")
		}
		return err
	})
	return reply, err
}

func (s *snapshot) keepRange(reply *api.CopyRangeReply, endsSpan bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last = max(s.last, reply.Checkpoint)
	for c := range record.Batch(reply.Records).All() {
		if err := s.ranges.Add(c); err != nil {
			return err
		}
		s.records++
	}
	if endsSpan {
		s.spansLeft--
	}
	share := float64(s.spans-s.spansLeft) / float64(max(s.spans, 1))
	s.job.Progress(Progress{Cell: s.Name, Stage: "copying", Records: s.records, Share: share})
	return nil
}

// follow keeps the changes of each checkpoint as it comes, since the cell soon
// forgets them, until it has passed every range.
func (s *snapshot) follow(ctx context.Context) error {
	for number := s.first; !s.endsAt(number); number++ {
		changes, err := s.fetchChanges(ctx, number+1)
		if err != nil {
			return err
		}
		for c := range changes.All() {
			switch c.Key[0] {
			case changeTable, entryTable, globalsTable, handleTable, inodeTable, xattrTable:
				if err := s.changes.Add(c); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// endsAt makes a checkpoint the snapshot's own, if no range is or will be later.
func (s *snapshot) endsAt(checkpoint uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.spansLeft > 0 || checkpoint < s.last {
		return false
	}
	s.last = checkpoint
	return true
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
