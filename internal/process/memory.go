package process

import (
	"runtime/debug"

	"ledgerline/internal/hugepage"
)

// maxHeadroomBytes is the garbage that a node may make between collections, on
// top of as much as is live. A node with a few megabytes live passes a hundred
// a second, and would otherwise collect all the time.
const maxHeadroomBytes = 128 << 20

// ballast buys the headroom: the collector counts it as live, but it holds no
// pointers and is never touched, so it takes neither time nor real memory.
var ballast []byte

// tuneCollector fits the Go heap into memoryBytes, unless that is 0.
func tuneCollector(memoryBytes int64) {
	if memoryBytes == 0 {
		ballast = make([]byte, maxHeadroomBytes)
		return
	}
	ballast = make([]byte, min(maxHeadroomBytes, memoryBytes/8))
	hugepage.Reserve(memoryBytes / 4 * 3)
	// A tenth is left for the program's text and what an engine maps for itself.
	debug.SetMemoryLimit(memoryBytes/10*9 + int64(len(ballast)))
}
