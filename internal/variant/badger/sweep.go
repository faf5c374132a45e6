package badger

import (
	"math/rand/v2"
	"time"
)

const (
	// sweepPeriod is how long the sweep takes to come back to a chapter, and so
	// about how far the oldest mark lags. Until then the host's checkpoints are the log.
	sweepPeriod = 24 * time.Second
	sweepStep   = 200 * time.Millisecond
	longestStep = 5 * sweepStep // bounds the burst after a pause
	markEvery   = time.Second
	// hurriedChapters is the size of a step, which then follows the last at once,
	// while patches fill most of their memory.
	hurriedChapters = 64
)

// isRipe chooses between folding a chapter and amending it. It folds with odds
// of the delta's size to the base's, so that about as much is written either way,
// which is when the sum is least, and so that chapters do not all ripen together.
func isRipe(c *chapter) bool {
	return rand.N(c.base.bytes+1) <= c.delta.bytes+c.fresh.bytes
}

// sweep writes the patches of up to limit chapters, from the one that spans
// start. It returns where to go on, which is nil after the last chapter.
func (w *writer) sweep(start []byte, limit int, folds func(*chapter) bool) (next []byte, err error) {
	for next = start; limit > 0 && next != nil && err == nil; limit-- {
		c := w.index.find(next)
		switch patched := c.fresh.changes > 0; {
		case c.isTooSmall(c.base.bytes) || patched && (c.isRiddled() || c.isHeavy() || folds(c)):
			next, err = w.fold(c.fence)
		case patched:
			next, err = c.end, w.amend(c.fence)
		default:
			next = c.end
		}
	}
	if err != nil {
		return nil, err
	}
	return next, w.commit()
}

// foldHeavy folds the chapters that span the ascending keys, if they are still heavy.
func (w *writer) foldHeavy(keys [][]byte) (err error) {
	done := []byte{}
	for _, key := range keys {
		if c := w.index.find(key); !isBelow(key, done) && c.isHeavy() {
			if done, err = w.fold(c.fence); err != nil {
				return err
			}
		}
	}
	return w.commit()
}

// sweeper is the background's progress round the chapters.
type sweeper struct {
	*writer
	next     []byte  // where the sweep goes on
	owed     float64 // how many chapters it is behind
	chapters int     // how many there were at the last step
	reviewed int     // where the review goes on
	heap     heapWatch

	steppedAt, markedAt time.Time
}

func (s *store) sweepForever() {
	defer close(s.swept)
	// Copies of a store get the same checkpoints, and should not all write at once.
	timer := time.NewTimer(sweepStep + rand.N(sweepStep))
	defer timer.Stop()
	w := sweeper{writer: &s.writer, next: []byte{}, chapters: s.index.count(), steppedAt: time.Now()}
	for s.failed() == nil {
		select {
		case <-s.closing:
			return
		case <-s.urgent:
		case <-timer.C:
			timer.Reset(sweepStep)
		}
		if s.write(w.step) == nil && s.isShortOfMemory() {
			s.hurry()
		}
	}
}

func (s *store) isShortOfMemory() bool { return s.index.patchBytes.Load() > s.maxPatchBytes*3/4 }

func (s *store) hurry() {
	select {
	case s.urgent <- struct{}{}:
	default:
	}
}

// dueChapters returns how many to sweep now. Those that have been added count
// as well, or a table that grows fast could keep the sweep from ever passing its end.
func (w *sweeper) dueChapters(now time.Time) int {
	chapters, elapsed := w.index.count(), min(now.Sub(w.steppedAt), longestStep)
	w.owed += float64(chapters)*elapsed.Seconds()/sweepPeriod.Seconds() + float64(max(chapters-w.chapters, 0))
	due := int(w.owed)
	w.owed, w.chapters, w.steppedAt = w.owed-float64(due), chapters, now
	if w.isShortOfMemory() {
		return max(due, hurriedChapters)
	}
	return due
}

// step does what has become due since the last.
func (w *sweeper) step() error {
	now := time.Now()
	w.heap.adjust(&w.index, w.maxResidentBytes)
	for len(w.heavy) > 0 {
		if err := w.foldHeavy(<-w.heavy); err != nil {
			return err
		}
	}
	next, err := w.sweep(w.next, w.dueChapters(now), isRipe)
	if err == nil {
		w.reviewed, err = w.review(w.reviewed)
	}
	if w.next = append([]byte{}, next...); err == nil && now.Sub(w.markedAt) >= markEvery {
		w.markedAt, err = now, w.raiseOldestMark()
	}
	if err == nil {
		err = w.collect()
	}
	return err
}
