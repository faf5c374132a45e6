package bolt

import (
	"math"
	"os"
	"runtime/debug"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	arenaStepBytes = 2 << 20
	// arenaGrowth is the factor by which the arena's ready part grows, and the
	// least by which it exceeds the namespace until it is full.
	arenaGrowth = 2
	// routeShare is the part of the arena that holds routes, as a divisor.
	routeShare = 4
	// versionsPerCache is more than any one cache can use up in one set.
	versionsPerCache = 1 << 44
)

// An arena is the memory of the machine's caches. It lies outside the Go heap,
// where it costs the collector nothing.
//
// Caches use only its ready part, which the store touches ahead of time and in
// step with the namespace. So no round waits for a huge page, and a small store
// stays small.
type arena struct {
	mapped          []byte
	routes, records []atomic.Uint64 // its two parts, of which the same fraction is ready
	readyBytes      atomic.Int64
	floor           uint64 // of the latest caches
}

func newArena(bytes int) (*arena, error) {
	bytes = max(bytes/arenaStepBytes, 1) * arenaStepBytes
	mapped, err := unix.Mmap(-1, 0, bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, err
	}
	words := unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&mapped[0])), bytes/8)
	a := &arena{mapped: mapped, routes: words[:len(words)/routeShare], records: words[len(words)/routeShare:]}
	// The first step is on small pages, which are quick to get when first used.
	a.readyBytes.Store(arenaStepBytes)
	for _, part := range a.between(arenaStepBytes, bytes) {
		adviseHugePages(asBytes(part))
	}
	return a, nil
}

// between returns the words of routes and of records that become ready as the
// arena grows from one size to another.
func (a *arena) between(fromBytes, toBytes int) [2][]atomic.Uint64 {
	from, to := fromBytes/8, toBytes/8
	return [2][]atomic.Uint64{a.routes[from/routeShare : to/routeShare], a.records[from-from/routeShare : to-to/routeShare]}
}

func (a *arena) ready() int { return int(a.readyBytes.Load()) }

// nextGrowth chooses the job of making more of the arena ready, if that is due.
func (s *store) nextGrowth() func() error {
	wanted, namespace := s.arena.ready(), measure(s.view.Load().namespace).bytes
	for wanted < arenaGrowth*namespace {
		wanted *= arenaGrowth
	}
	if wanted = min(wanted, len(s.arena.mapped)); wanted == s.arena.ready() {
		return nil
	}
	return func() error { return s.arena.grow(wanted, s.stopping) }
}

// grow has the kernel provide pages, using half a core at most.
func (a *arena) grow(bytes int, stopping <-chan struct{}) error {
	for from := a.ready(); from < bytes; from += arenaStepBytes {
		began := time.Now()
		for _, part := range a.between(from, from+arenaStepBytes) {
			for i := 0; i < len(part); i += os.Getpagesize() / 8 {
				part[i].Store(0)
			}
		}
		select {
		case <-time.After(min(time.Since(began), maxRest)):
		case <-stopping:
			return errClosed
		}
	}
	takeFromHeap(bytes - a.ready())
	a.readyBytes.Store(int64(bytes))
	return nil
}

// takeFromHeap lowers the collector's limit, if the process has one, by memory
// that the collector cannot see.
func takeFromHeap(bytes int) {
	if limit := debug.SetMemoryLimit(-1); limit != math.MaxInt64 {
		debug.SetMemoryLimit(limit - int64(bytes))
	}
}

// emptyCaches returns new caches, which take the place of any earlier ones.
func (a *arena) emptyCaches() (routes, records cache) {
	a.floor += versionsPerCache
	parts := a.between(0, a.ready())
	return newCache(parts[0], routeSetWords, a.floor), newCache(parts[1], recordSetWords, a.floor)
}

func (a *arena) release() error {
	takeFromHeap(arenaStepBytes - a.ready())
	return unix.Munmap(a.mapped)
}
