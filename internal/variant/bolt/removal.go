package bolt

import (
	"errors"
	"os"
	"time"
)

// A file system that discards what is freed holds up everybody's syncs meanwhile.
// So a file is not removed at once, but cut down in small steps.
const (
	// removalPause follows each full step, on average.
	removalPause = 20 * time.Millisecond
	// relaxedRemovals is the number of waiting files beyond which the pauses shrink in proportion.
	relaxedRemovals = 48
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
	path := filePath(s.dir, s.garbage[0])
	pause := removalPause * relaxedRemovals / time.Duration(max(len(s.garbage), relaxedRemovals))
	s.garbage = s.garbage[1:]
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
	for size := info.Size(); size > 0; size -= stepBytes {
		freed := min(size, stepBytes)
		rest := pause * time.Duration(freed) / stepBytes
		// Without the sync, many steps would take effect together.
		if err := errors.Join(f.Truncate(size-freed), f.Sync(), s.sleep(jitter(rest))); err != nil {
			return err
		}
	}
	return os.Remove(path)
}
