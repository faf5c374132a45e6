package process

import (
	"ledgerline/internal/core/knob"
	"math"
	"runtime"
	"slices"
	"syscall"
	"time"

	"ledgerline/internal/core/node"
)

const (
	// maxThreads bounds the processors that one node uses. None has work for more,
	// but its collector would take every idle one, and with them its neighbours' time.
	maxThreads = 8
	// minThreads keeps a sync from holding up all else.
	minThreads = 2
	// A gateway never waits for a disk. With a thread to spare, its goroutines pass to one that has yet
	// to get a processor, which takes longer than their turn would have. See journal/where-a-request-waits.md.
	minGatewayThreads = 1

	// Threads are added within a fitEvery of being needed, and given up after spareFor.
	fitEvery = 100 * time.Millisecond
	spareFor = 5 * time.Second
	// headroom is how many threads a node has for each that it keeps busy.
	headroom = 1.5
)

func limitThreads() { runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxThreads)) }

// fitThreads keeps a node's threads few while it has little to do. The runtime wakes
// an idle one at every hand-off between goroutines, and for a node that passes small
// messages all day, that costs more than it gains. Executors keep theirs, since their
// threads also wait for the disk.
func fitThreads(kind node.Kind) {
	fit := newThreadFit(kind, runtime.GOMAXPROCS(0))
	at, used := time.Now(), processorTime()
	for range time.Tick(fitEvery) {
		before, usedBefore := at, used
		at, used = time.Now(), processorTime()
		runtime.GOMAXPROCS(knob.Get(map[bool]string{true: "gthreads", false: "mthreads"}[kind == node.Gateway], fit.next(float64(used-usedBefore)/float64(at.Sub(before)))))
	}
}

// threadFit gives the most threads that any of the last few periods needed.
type threadFit struct {
	least, most int
	needed      [spareFor / fitEvery]int
	periods     int
}

func newThreadFit(kind node.Kind, most int) *threadFit {
	if kind == node.Gateway {
		return &threadFit{least: minGatewayThreads, most: most}
	}
	return &threadFit{least: minThreads, most: most}
}

func (f *threadFit) next(busyCores float64) (threads int) {
	f.needed[f.periods%len(f.needed)] = int(math.Ceil(busyCores * headroom))
	f.periods++
	return min(max(slices.Max(f.needed[:]), f.least), f.most)
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
