package sqlite

import (
	"runtime/debug"
	"sync"
)

// leastHeapShare divides the limit into what the heap keeps whatever is mapped. One
// store maps about half of the limit, so only a process with several comes to it.
const leastHeapShare = 4

// allowance shares the process's memory between the regions and the Go heap. The
// host gives all of it to the collector as its limit, but the collector cannot see
// regions, and would let garbage fill their part a second time.
type allowance struct {
	lock        sync.Mutex
	limitBytes  int64 // the collector's, as it was when nothing was mapped
	mappedBytes int64
}

// processAllowance is shared by all stores, as the collector is.
var processAllowance allowance

// charge takes bytes from the collector's limit, or returns them if negative.
func (a *allowance) charge(bytes int) {
	a.lock.Lock()
	defer a.lock.Unlock()
	if a.mappedBytes == 0 {
		a.limitBytes = debug.SetMemoryLimit(-1) // only reads it
	}
	a.mappedBytes += int64(bytes)
	debug.SetMemoryLimit(max(a.limitBytes-a.mappedBytes, a.limitBytes/leastHeapShare))
}
