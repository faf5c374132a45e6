package bolt

import (
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// An arena is zeroed memory for one machine's caches. It lies outside the Go
// heap, where it costs the collector nothing. The store prepares one ahead of
// time, so that a promoted machine does not begin with a storm of page faults.
type arena struct {
	mapped   []byte
	words    []atomic.Uint64
	released atomic.Bool
	touching sync.WaitGroup
}

func newArena(bytes int) (*arena, error) {
	bytes = max(bytes/hugePageBytes, 1) * hugePageBytes
	mapped, err := unix.Mmap(-1, 0, bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, err
	}
	adviseHugePages(mapped)
	a := &arena{mapped: mapped, words: unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&mapped[0])), bytes/8)}
	a.touching.Go(func() {
		// Each page begins with a set's version, to which adding 0 is always safe.
		for i := 0; i < len(a.words) && !a.released.Load(); i += os.Getpagesize() / 8 {
			a.words[i].Add(0)
		}
	})
	return a, nil
}

// release unmaps the arena, unless that has been done.
func (a *arena) release() {
	if !a.released.Swap(true) {
		a.touching.Wait()
		_ = unix.Munmap(a.mapped) // cannot fail for what Mmap returned
	}
}

// takeArena hands the prepared arena to a new machine.
func (s *store) takeArena() (a *arena, err error) {
	if a = s.spare.Swap(nil); a == nil {
		a, err = newArena(s.memoryBytes / cacheShare)
	}
	return a, err
}

// prepareArena makes an arena ready for the next machine. If it cannot,
// takeArena will try again and report why.
func (s *store) prepareArena() {
	if a, err := newArena(s.memoryBytes / cacheShare); err == nil && !s.spare.CompareAndSwap(nil, a) {
		a.release()
	}
}
