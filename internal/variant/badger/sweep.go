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
	next              []byte
	reviewed          int
	heap              heapWatch
	owed              float64 // chapters
	stepped, markedAt time.Time
}

func (s *store) sweepForever() {
	defer close(s.swept)
	// Copies of a store get the same checkpoints, and should not all write at once.
	timer := time.NewTimer(sweepStep + rand.N(sweepStep))
	defer timer.Stop()
	for w := (sweeper{writer: &s.writer, next: []byte{}, stepped: time.Now()}); s.failed() == nil; {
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

// step does what has become due since the last.
func (w *sweeper) step() error {
	now, chapters := time.Now(), len(w.index.contents.Load().chapters)
	w.owed += float64(chapters) * min(now.Sub(w.stepped), 4*sweepStep).Seconds() / sweepPeriod.Seconds()
	limit := int(w.owed)
	if w.stepped, w.owed = now, w.owed-float64(limit); w.isShortOfMemory() {
		limit = max(limit, hurriedChapters)
	}
	w.heap.adjust(&w.index, w.maxResidentBytes)
	for len(w.heavy) > 0 {
		if err := w.foldHeavy(<-w.heavy); err != nil {
			return err
		}
	}
	next, err := w.sweep(w.next, limit, isRipe)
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
