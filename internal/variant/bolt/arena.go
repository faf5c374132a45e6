package bolt

import (
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	touchers      = 4
	// routeShare is the part of the arena that holds routes, as a divisor.
	routeShare = 4
	// versionsPerMachine is more than any one machine can use up in one set.
	versionsPerMachine = 1 << 44
)

// An arena is the memory of the machine's caches. It lies outside the Go heap,
// where it costs the collector nothing. The store owns it and touches it ahead
// of time, so that a promoted machine does not begin with a storm of page faults.
type arena struct {
	mapped []byte
	words  []atomic.Uint64
	floor  uint64 // of the latest caches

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
	for part := range slices.Chunk(a.words, len(a.words)/touchers) {
		a.touching.Go(func() { a.touch(part) })
	}
	return a, nil
}

// touch has the kernel provide pages. Each begins with a set's version, to which
// adding 0 is safe even while a machine runs.
func (a *arena) touch(words []atomic.Uint64) {
	for i := 0; i < len(words) && !a.released.Load(); i += os.Getpagesize() / 8 {
		words[i].Add(0)
	}
}

// emptyCaches returns new caches, which take the place of any earlier ones.
func (a *arena) emptyCaches() (routes, records cache) {
	a.floor += versionsPerMachine
	split := len(a.words) / routeShare
	return newCache(a.words[:split], routeSetWords, a.floor), newCache(a.words[split:], recordSetWords, a.floor)
}

func (a *arena) release() error {
	a.released.Store(true)
	a.touching.Wait()
	return unix.Munmap(a.mapped)
}
