package main

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"ledgerline/internal/lab/load"
	"ledgerline/internal/lab/workload"
)

const (
	// The heap has room for about eight seconds' garbage, within these bounds.
	roomBytesPerOp = 8 << 10
	minRoomBytes   = 64 << 20
	maxRoomBytes   = 1 << 30
	// It has more if a collection is dear, as with thousands of connections.
	roomPerScannedByte = 4

	// A pacer and the connections that it feeds keep less than one thread busy. The runtime wakes
	// every other that it is given, at each hand-off and each collection.
	spareThreads = 1
	minThreads   = 4
	// Requests on very many connections share no packets, and so cost more.
	connectionsPerThread = 1000
)

// steady readies this process to send a workload on time, until the function
// that it returns is called.
func steady(w *workload.Workload, connections int) (undo func()) {
	threads := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(min(threads, max(minThreads, load.Pacers(w)+spareThreads)+connections/connectionsPerThread))
	ctx, stop := context.WithCancel(context.Background())
	var holding sync.WaitGroup
	if os.Getenv("GOGC") == "" {
		h := newHeap(min(max(int(w.PeakRate()*roomBytesPerOp), minRoomBytes), maxRoomBytes))
		holding.Go(func() { h.hold(ctx) })
	}
	return func() {
		stop()
		holding.Wait()
		runtime.GOMAXPROCS(threads)
	}
}

// A heap keeps the Go heap within pages that were touched before the load began.
// In a virtual machine, the first touch of a huge page takes milliseconds.
// Left to itself the heap would grow into new ones until the first collection,
// and again by several times any backlog.
type heap struct {
	// goalBytes is where collections end. It rises only to leave half of the room.
	goalBytes, roomBytes int
	percent              int
}

func newHeap(roomBytes int) *heap {
	runtime.GC()
	roomBytes = max(roomBytes, roomPerScannedByte*metric("/gc/scan/total:bytes"))
	h := &heap{goalBytes: liveBytes() + roomBytes, roomBytes: roomBytes}
	debug.SetGCPercent(-1)
	// In pieces, to reach the gaps between what is live.
	const pieceBytes = 64 << 10
	pieces := make([][]byte, roomBytes/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		clear(pieces[i])
	}
	h.aim()
	runtime.GC()
	h.aim()
	return h
}

func (h *heap) hold(ctx context.Context) {
	defer debug.SetGCPercent(gcPercent)
	for sleepUntil(ctx, time.Now().Add(250*time.Millisecond)) {
		h.aim()
	}
}

// aim corrects the collector for what its last cycle found live.
func (h *heap) aim() {
	live := liveBytes()
	goal := max(h.goalBytes, live+h.roomBytes/2)
	if percent := max(1, 100*(goal-live)/live); percent != h.percent {
		h.percent = percent
		debug.SetGCPercent(percent)
	}
}

func liveBytes() int { return metric("/gc/heap/live:bytes") }

func metric(name string) int {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64())
}
