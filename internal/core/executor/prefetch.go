package executor

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/variant"
	"ledgerline/meta"
)

const (
	// A chunk of calls is sized to take about chunkTime. From memory that is many
	// calls on few goroutines; from the disk, few calls on many, to fill its queue.
	chunkTime          = time.Millisecond
	minChunk, maxChunk = 4, 64
	maxPrefetchThreads = 48
	// maxFetchedXattrs bounds the reads of xattrs that are fetched ahead for one round.
	// Their values can be large, and most of a flood of those is refused unread.
	maxFetchedXattrs = 96
	// prepareLanes is how many batches may be prepared at once.
	prepareLanes = 3
)

// lane has the machine fetch a batch's records before they are needed.
type lane struct {
	busy bool
	// perCall is what a call has lately taken on one goroutine.
	perCall time.Duration
}

func (l *lane) prefetch(machine variant.Machine, batch []*step, now func() time.Duration) {
	size := min(max(int(chunkTime/(l.perCall+1)), minChunk), maxChunk)
	var chunks [][]meta.Call
	calls := 0
	for _, s := range batch {
		wanted := worthFetching(*s.calls)
		chunks = slices.AppendSeq(chunks, slices.Chunk(wanted, size))
		calls += len(wanted)
	}
	if calls == 0 {
		return
	}
	var took atomic.Int64
	inParallel(len(chunks), min(1+calls/size, maxPrefetchThreads), func(i int) {
		began := now()
		machine.Prefetch(chunks[i])
		took.Add(int64(max(now()-began, 0)))
	})
	l.perCall += (time.Duration(took.Load())/time.Duration(calls) - l.perCall) / 16
}

// worthFetching returns a round's calls up to its last read of xattrs that is
// within the bound. The writes come first, so it holds them all.
func worthFetching(calls []meta.Call) []meta.Call {
	xattrs := 0
	for i := range calls {
		if op := calls[i].Op; op == meta.OpGetXattr || op == meta.OpListXattr {
			if xattrs++; xattrs > maxFetchedXattrs {
				return calls[:i]
			}
		}
	}
	return calls
}

// inParallel calls do for each index below n, on this goroutine and up to
// threads-1 others. It waits for the calls and not for the goroutines, since one
// that has yet to be scheduled has nothing left to do.
func inParallel(n, threads int, do func(i int)) {
	var next atomic.Int64
	var calls sync.WaitGroup
	calls.Add(n)
	work := func() {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			do(i)
			calls.Done()
		}
	}
	for range min(threads, n) - 1 {
		go work()
	}
	work()
	calls.Wait()
}
