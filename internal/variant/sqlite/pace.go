package sqlite

import (
	"errors"
	"os"
	"time"
)

const (
	// stepBytes is the most that a flush syncs or frees at once. The journals of
	// other nodes share the disk, and their syncs wait behind either.
	stepBytes = 1 << 20
	// A flush spreads its steps over about pacedTime, unless it is so small that they
	// would be more than longestRest apart.
	pacedTime   = flushInterval / 3
	longestRest = 40 * time.Millisecond
	// freeingRest follows each step of removing a file.
	freeingRest = 8 * time.Millisecond
)

// restBetween returns how long each goroutine of a flush rests after a step.
func restBetween(steps int) time.Duration {
	return min(pacedTime*flushGoroutines/time.Duration(max(steps, 1)), longestRest)
}

// rest pauses a flush, unless somebody waits for it, the next one is due, or a resync
// soon will make it so.
func (s *store) rest(d time.Duration) {
	loadedAt := s.loadedAt.Load()
	loading := loadedAt != nil && time.Since(*loadedAt) < time.Second
	if s.waiters.Load() == 0 && len(s.flushWanted) == 0 && !loading {
		select {
		case <-s.closing:
		case <-time.After(d):
		}
	}
}

// awaitFlush is called with intake held.
func (s *store) awaitFlush() {
	s.waiters.Add(1)
	defer s.waiters.Add(-1)
	s.requestFlush()
	s.flushEnded.Wait()
}

// remove frees the file of a run that is closed, a step at a time.
func (s *store) remove(r *run) (err error) {
	for size := r.weight - stepBytes; size > 0 && err == nil; size -= stepBytes {
		err = os.Truncate(r.path, int64(size))
		s.rest(freeingRest)
	}
	return errors.Join(err, os.Remove(r.path))
}
