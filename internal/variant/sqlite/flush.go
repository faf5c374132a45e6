package sqlite

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/core/record"
)

const (
	// flushInterval is how long a checkpoint waits for a flush to begin. The
	// longer, the more changes to one record are written as one.
	flushInterval   = 15 * time.Second
	flushGoroutines = 2
)

var errClosed = errors.New("sqlite: the store is closed")

// snapshot is what one flush makes durable.
type snapshot struct {
	view
	applied          uint64
	intakes          uint64
	residents        record.Batch
	residentsChanged bool
}

// flushInBackground runs until the store is closed or a flush fails.
func (s *store) flushInBackground() {
	// The first wait is random so that the stores on a disk do not flush together.
	timer := time.NewTimer(randomDuration(flushInterval))
	defer timer.Stop()
	var err error
	for err == nil {
		select {
		case <-s.closing:
			err = errClosed
			continue
		case <-s.flushWanted:
		case <-timer.C:
		}
		timer.Reset(flushInterval)
		if snap, ok := s.freeze(); ok {
			err = s.flush(snap)
		}
	}
	s.intake.Lock()
	defer s.intake.Unlock()
	s.failure = err
	s.flushEnded.Broadcast()
}

func (s *store) requestFlush() {
	select {
	case s.flushWanted <- struct{}{}:
	default:
	}
}

// freeze takes a snapshot, unless nothing has come since the last.
func (s *store) freeze() (snapshot, bool) {
	s.intake.Lock()
	defer s.intake.Unlock()
	if s.flushedIntakes == s.intakes {
		return snapshot{}, false
	}
	select {
	case <-s.flushWanted: // this flush answers it
	default:
	}
	snap := snapshot{view: s.current, applied: s.applied, intakes: s.intakes, residentsChanged: s.residents.changed}
	if snap.residentsChanged {
		snap.residents = s.residents.take()
	}
	s.frozenDrafts = len(snap.drafts)
	s.publish(view{snap.drafts, []filter{s.newSieve(), snap.sieves[0]}, snap.layout})
	return snap, true
}

func (s *store) flush(snap snapshot) error {
	next, err := s.writeLayout(snap)
	if err == nil {
		err = s.catalog.commit(next)
	}
	if err != nil {
		return err
	}
	s.intake.Lock()
	s.publish(view{slices.Clone(s.freshDrafts()), []filter{s.current.sieves[0]}, next})
	s.frozenDrafts = 0
	s.flushEnded.Broadcast() // there is room for drafts again
	s.intake.Unlock()

	err = s.retire(snap.layout, next)
	s.intake.Lock()
	defer s.intake.Unlock()
	s.flushedIntakes = snap.intakes
	s.flushEnded.Broadcast()
	return err
}

// retire removes the runs that only the old layout has, once nobody reads them.
func (s *store) retire(old, next *layout) (err error) {
	old.users.Wait()
	kept := next.runs()
	gone := old.runs()
	maps.DeleteFunc(gone, func(id uint64, _ *run) bool { return kept[id] != nil })
	for _, r := range gone {
		r.close()
	}
	for _, r := range gone {
		err = errors.Join(err, s.remove(r))
	}
	return err
}

// writeLayout writes the runs that a snapshot calls for.
func (s *store) writeLayout(snap snapshot) (*layout, error) {
	next := &layout{checkpoint: snap.applied, residents: snap.layout.residents}
	jobs := planFlush(snap.view, s.shelfBytes)
	steps := len(snap.residents) / stepBytes
	for _, j := range jobs {
		steps += j.steps()
	}
	s.stepRest = restBetween(steps)
	var writing errgroup.Group
	writing.SetLimit(flushGoroutines)
	if snap.residentsChanged {
		writing.Go(func() (err error) {
			next.residents, err = s.writeResidents(snap.residents)
			return err
		})
	}
	outcomes := make([][]shelf, len(jobs))
	for i, j := range jobs {
		writing.Go(func() (err error) {
			outcomes[i], err = s.rewrite(j)
			return err
		})
	}
	err := writing.Wait()
	next.setShelves(slices.Concat(outcomes...))
	return next, err
}

func (s *store) writeResidents(all record.Batch) (*run, error) {
	var m merger
	m.addBatch(all)
	written, err := s.writeRuns(&m, true, math.MaxInt)
	if len(written) == 0 {
		return nil, err
	}
	return written[0].runs[0], err
}

// rewrite returns the shelves that take the place of the job's: none if it has
// become empty, and several if it has grown too large.
func (s *store) rewrite(j *job) ([]shelf, error) {
	if j.steps() == 0 {
		return []shelf{j.shelf}, nil
	}
	var m merger
	for _, part := range j.incoming {
		m.addBatch(part)
	}
	for _, r := range j.runs[:j.depth] {
		m.addRun(r, nil)
	}
	limit := math.MaxInt
	if total := j.bytes(); j.rebases() && total > s.shelfBytes {
		limit = total / (total/s.shelfBytes + 1)
	}
	written, err := s.writeRuns(&m, j.rebases(), limit)
	if len(written) > 0 {
		written[0] = shelf{j.start, append(written[0].runs, j.runs[j.depth:]...)}
	}
	return written, err
}

// writeRuns drains m into runs of about limit bytes, each on a shelf of its own.
func (s *store) writeRuns(m *merger, asBase bool, limit int) (written []shelf, err error) {
	next := func() (c *record.Change, err error) {
		for c, err = m.next(); c != nil && c.Deleted && asBase; {
			c, err = m.next()
		}
		return c, err
	}
	c, err := next()
	for c != nil && err == nil {
		var w *runWriter
		if w, err = s.beginRun(!asBase); err != nil {
			break
		}
		start := bytes.Clone(c.Key)
		for c != nil && err == nil && w.weight < limit {
			if err = w.add(c); err == nil {
				c, err = next()
			}
		}
		if err == nil {
			var r *run
			r, err = w.finish()
			written = append(written, shelf{start, []*run{r}})
		}
		w.close()
	}
	return written, err
}

func (s *store) beginRun(filtered bool) (*runWriter, error) {
	select {
	case <-s.closing:
		return nil, errClosed
	default:
		return createRun(s.catalog.dir, s.lastRun.Add(1), filtered, s.catalog.cache, func() { s.rest(s.stepRest) })
	}
}
