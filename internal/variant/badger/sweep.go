package badger

import (
	"bytes"
	"math/rand/v2"
	"time"

	"ledgerline/internal/record"
)

const (
	// sweepPeriod is the time that a sweep is spread over. The oldest mark lags
	// by at most two of them.
	sweepPeriod = 12 * time.Second
	// sweepStepPages is about how many patches a sweep takes at a time.
	sweepStepPages = 1024
	// A sweep folds a patch of ripePatchBytes, and one in foldOdds of the others,
	// so that none is spilled for ever.
	ripePatchBytes = 512
	foldOdds       = 16
	// heavyPatchBytes is the size at which a patch is folded out of turn.
	heavyPatchBytes = 16 << 10

	// pageBytes is the size to which pages are cut. They grow by half before that.
	pageBytes = 2 << 10
	// These two keep a commit within Badger's limit for a transaction. A fold
	// that would make more pieces makes larger ones.
	maxFoldPieces = 2048
	commitPages   = 1024

	collectEvery = 250 * time.Millisecond
)

// fold is a page's successors. There are none if it has become empty, and
// otherwise the first keeps its fence.
type fold struct {
	fence  []byte
	patch  run // the one that was folded
	pieces []piece
}

type piece struct {
	fence   []byte
	records run
	address address // once committed
}

func foldPage(p *page, b *runBuilder) fold {
	f := fold{fence: bytes.Clone(p.fence), patch: p.patch}
	liveBytes := 0
	for c, encoded := range overlaid(p.records.tail(0), p.patch.tail(0)) {
		if !c.Deleted {
			liveBytes += len(encoded)
		}
	}
	if liveBytes == 0 && !isPermanent(p.fence) {
		return f
	}
	pieces := min(max((liveBytes+pageBytes/2)/pageBytes, 1), maxFoldPieces)
	fence, last := f.fence, []byte(nil)
	for c, encoded := range overlaid(p.records.tail(0), p.patch.tail(0)) {
		if c.Deleted {
			continue
		}
		if len(b.changes) > liveBytes/pieces {
			f.pieces = append(f.pieces, piece{fence: fence, records: b.finish()})
			fence = separator(last, c.Key)
		}
		b.add(encoded)
		last = c.Key
	}
	f.pieces = append(f.pieces, piece{fence: fence, records: b.finish()})
	return f
}

// separator returns the shortest prefix of upper that is above lower.
func separator(lower, upper []byte) []byte {
	n := 0
	for n < len(lower) && lower[n] == upper[n] {
		n++
	}
	return bytes.Clone(upper[:n+1])
}

// fold writes the patches of the pages that span the ascending keys to the engine.
func (s *store) fold(keys []string) error {
	s.folding.Lock()
	defer s.folding.Unlock()
	return s.foldLocked(keys, nil)
}

// foldLocked also writes a spill, unless that is empty.
func (s *store) foldLocked(keys []string, spill record.Batch) error {
	var p page
	var builder runBuilder
	for ; len(keys) > 0 || len(spill) > 0; spill = nil {
		var folds []fold
		for pages := 0; len(keys) > 0 && pages < commitPages; keys = keys[1:] {
			if pages > 0 && p.spans([]byte(keys[0])) {
				continue
			}
			if err := s.read(&p, []byte(keys[0])); err != nil {
				return err
			}
			f := foldPage(&p, &builder)
			folds, pages = append(folds, f), pages+max(len(f.pieces), 1)
		}
		if err := s.commit(folds, spill, *s.engine.marks.Load()); err != nil {
			return err
		}
	}
	return nil
}

// commit makes folds and a spill durable, with the newest mark brought up to date.
func (s *store) commit(folds []fold, spill record.Batch, m marks) error {
	m.newest = s.begun.Load()
	if err := s.engine.commit(folds, spill, m); err != nil {
		return err
	}
	s.index.install(folds, s.engine.version)
	return nil
}

// sweep folds or spills every change that has been applied so far, and then says
// so in the oldest mark. It calls pause between steps, with the share that is done.
func (s *store) sweep(folds func(patch run) bool, pause func(progress float64) error) error {
	s.folding.Lock()
	checkpoint, first := s.applied.Load(), s.engine.version+1
	s.folding.Unlock()
	for next := []byte{}; next != nil; {
		var progress float64
		var err error
		if next, progress, err = s.sweepStep(next, folds); err == nil && next != nil {
			err = pause(progress)
		}
		if err != nil {
			return err
		}
	}
	s.folding.Lock()
	defer s.folding.Unlock()
	if oldest, _ := s.Marks(); oldest >= checkpoint {
		return nil
	}
	return s.commit(nil, nil, marks{oldest: checkpoint, spilled: versions{first, s.engine.version + 1}})
}

// sweepStep holds folding from the choice of pages on. Otherwise a fold of an
// older patch could split a chosen page, and carry newer changes out of it.
func (s *store) sweepStep(start []byte, folds func(run) bool) (next []byte, progress float64, err error) {
	s.folding.Lock()
	defer s.folding.Unlock()
	var fences []string
	var spill record.Batch
	next, progress = s.index.patched(start, sweepStepPages, func(fence []byte, patch run) {
		if folds(patch) {
			fences = append(fences, string(fence))
		} else {
			spill = append(spill, patch.tail(0)...)
		}
	})
	return next, progress, s.foldLocked(fences, spill)
}

// isRipe reports whether a patch is worth its page's rewriting, or its memory is needed.
func (s *store) isRipe(patch run) bool {
	return len(patch) >= ripePatchBytes || rand.N(foldOdds) == 0 || s.index.patchBytes.Load() > s.maxPatchBytes*5/8
}

func (s *store) sweepForever() error {
	for {
		began := time.Now()
		pause := func(progress float64) error {
			return s.rest(began.Add(time.Duration(progress * float64(sweepPeriod))))
		}
		if err := s.sweep(s.isRipe, pause); err != nil {
			return err
		}
		if err := pause(1); err != nil {
			return err
		}
	}
}

// rest folds heavy patches until a time, or until patches fill most of their memory.
func (s *store) rest(until time.Time) error {
	for {
		wait := time.Until(until)
		if s.index.patchBytes.Load() > s.maxPatchBytes*3/4 {
			wait = 0
		}
		select {
		case <-s.closing:
			return errClosing
		case fences := <-s.heavy:
			if err := s.fold(fences); err != nil {
				return err
			}
		case <-time.After(wait):
		}
		if wait <= 0 {
			return nil
		}
	}
}

// awaitSweep wakes the sweep, which hurries when memory is short, and gives it a moment.
func (s *store) awaitSweep() {
	select {
	case s.heavy <- nil:
	default:
	}
	time.Sleep(time.Millisecond)
}

func (s *store) collectForever() error {
	for {
		select {
		case <-s.closing:
			return errClosing
		case <-time.After(collectEvery):
		}
		if err := s.engine.collect(); err != nil {
			return err
		}
		s.folding.Lock()
		s.engine.releaseMappings()
		s.folding.Unlock()
	}
}
