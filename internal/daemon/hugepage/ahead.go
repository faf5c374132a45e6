package hugepage

import (
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

// The first touch of a huge page takes 5 ms in a virtual machine whose host has yet to back it, and
// everybody who allocates meanwhile waits for that same page. So a heap that grows under load, as a
// standby's does when it gets a seat, would stand still for much of the time (journal/what-faults-cost.md).

const (
	pageBytes = 2 << 20
	lookEvery = 100 * time.Millisecond
	// The pages are fetched that would last for looksAhead times the last period's allocations.
	looksAhead = 10
)

// reservation is the part of the heap that has huge pages. The runtime fills it from the start.
type reservation struct {
	start uintptr
	bytes int64
	// otherBytes is the heap that lies outside it.
	otherBytes int64
}

// heap is a reading of the runtime's figures.
type heap struct {
	// heldBytes has been taken from the kernel and not given back. The next collection ends by goalBytes.
	heldBytes, goalBytes int64
	// allocatedBytes counts from the start of the program.
	allocatedBytes int64
}

func readHeap() heap {
	samples := []metrics.Sample{
		{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	metrics.Read(samples)
	h := heap{goalBytes: int64(samples[0].Value.Uint64()), allocatedBytes: int64(samples[1].Value.Uint64())}
	for _, class := range samples[2:] {
		h.heldBytes += int64(class.Value.Uint64())
	}
	return h
}

// keepAhead returns only on a kernel that cannot fetch pages, which is one before Linux 5.14.
func (r *reservation) keepAhead() {
	last := readHeap()
	for range time.Tick(lookEvery) {
		now := readHeap()
		err := r.fetch(r.neededNext(last, now))
		if err == unix.EINVAL {
			return
		}
		last = now
	}
}

// neededNext returns the offsets that the heap is about to grow over. An idle heap needs none, nor does one that has reached its goal.
func (r *reservation) neededNext(last, now heap) (from, to int64) {
	goal := min(now.goalBytes-r.otherBytes, r.bytes)
	// The goal counts only objects, and there are gaps between them.
	most := min(goal+goal/8, r.bytes)
	from = max(now.heldBytes-r.otherBytes, 0)
	to = min(from+looksAhead*(now.allocatedBytes-last.allocatedBytes), most)
	return from - from%pageBytes, to - to%pageBytes
}

// fetch changes no byte, so it does not matter whether the runtime already uses a page.
// It takes one at a time, since the kernel holds up the process's calls of mmap meanwhile.
func (r *reservation) fetch(from, to int64) error {
	for at := from; at < to; at += pageBytes {
		_, _, errno := unix.Syscall(unix.SYS_MADVISE, r.start+uintptr(at), pageBytes, unix.MADV_POPULATE_WRITE)
		if errno != 0 {
			return errno
		}
	}
	return nil
}
