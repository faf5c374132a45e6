package store

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// maxWorkers leaves a large machine's other cores to the nodes that share it.
const maxWorkers = 8

func workers() int { return min(runtime.GOMAXPROCS(0), maxWorkers) }

// inParallel does some tasks, which it begins in order. It is for opening and loading, when the store serves nobody.
func inParallel(tasks int, do func(task int)) {
	var taken atomic.Int64
	work := func() {
		for next := int(taken.Add(1)); next <= tasks; next = int(taken.Add(1)) {
			do(next - 1)
		}
	}
	var others sync.WaitGroup
	for range min(workers(), tasks) - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
}
