package bolt

import (
	"errors"
	"os"
	"time"
)

// A file system that discards what is freed holds up everybody's syncs meanwhile.
// So a file is not removed at once, but cut down in small steps.
const (
	removalStepBytes = 4 << 20
	removalPause     = 40 * time.Millisecond
	// relaxedRemovals is the number of waiting files up to which there are pauses.
	relaxedRemovals = 128
)

// discard has files removed which the manifest does not name, and nobody has open.
// Those that Close leaves behind are found by the next Open.
func (s *store) discard(numbers []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.garbage = append(s.garbage, numbers...)
	s.changed.Broadcast()
}

func (s *store) nextRemoval() func() error {
	if len(s.garbage) == 0 {
		return nil
	}
	path, pause := filePath(s.dir, s.garbage[0]), removalPause
	if s.garbage = s.garbage[1:]; len(s.garbage) > relaxedRemovals {
		pause = 0
	}
	return func() error { return s.remove(path, pause) }
}

func (s *store) remove(path string, pause time.Duration) (err error) {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	for size := info.Size() - removalStepBytes; size > 0; size -= removalStepBytes {
		// Without the sync, many steps would take effect together.
		if err := errors.Join(f.Truncate(size), f.Sync(), s.sleep(jitter(pause))); err != nil {
			return err
		}
	}
	return os.Remove(path)
}
