package bolt

import (
	"math"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// limitMu orders changes to the collector's limit, which is the whole process's.
var limitMu sync.Mutex

// takeFromHeap lowers the collector's limit, if the process has one, by memory
// that the collector cannot see.
func takeFromHeap(bytes int) {
	limitMu.Lock()
	defer limitMu.Unlock()
	if limit := debug.SetMemoryLimit(-1); limit != math.MaxInt64 {
		debug.SetMemoryLimit(limit - int64(bytes))
	}
}

// heapCanSpare returns how much more can be taken, which may be less than nothing.
// The collector needs room for half as much garbage as is live, or it hardly rests.
func heapCanSpare() int {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	return int(min(debug.SetMemoryLimit(-1), math.MaxInt/2) - int64(live[0].Value.Uint64()/2*3))
}
