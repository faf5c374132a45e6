package main

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"ledgerline/internal/lab/lane"
)

// computingThreads bounds a test that computes. Its collector stops all its threads, and so waits for the busiest core.
const computingThreads = 16

// prepare runs the jobs that build programs, all at once and on every core.
func (r *runner) prepare(ctx context.Context, jobs []job) {
	var building sync.WaitGroup
	for j := range queue(jobs, builds) {
		building.Go(func() { r.execute(ctx, j, r.cores) })
	}
	building.Wait()
}

func (r *runner) runOnce(ctx context.Context, jobs []job) {
	schedule(jobs, r.cores, cmp.Or(r.width, lane.Width), 1, func(j job, cores lane.Lane) {
		if ctx.Err() == nil {
			r.execute(ctx, j, cores)
		}
	})
}

// schedule calls execute once for each job, with the cores that its class is due. A lane has crowd timed tests for each core.
func schedule(jobs []job, cores lane.Lane, width, crowd int, execute func(job, lane.Lane)) {
	// drain runs a queue's jobs on some cores, so many at a time, until it is empty.
	drain := func(waiting <-chan job, on lane.Lane, atOnce int) {
		var workers sync.WaitGroup
		for range atOnce {
			workers.Go(func() {
				for j := range waiting {
					execute(j, on)
				}
			})
		}
		workers.Wait()
	}
	floods, cells, timedTests, computations := queue(jobs, flood), queue(jobs, cell), queue(jobs, timed), queue(jobs, computes)
	var inLanes, computing sync.WaitGroup
	computing.Go(func() { drain(computations, cores, len(cores.Split(width))) })
	work := func(own lane.Lane, timedFirst bool) {
		if timedFirst {
			drain(timedTests, own, crowd*len(own))
		}
		drain(cells, own, 1)
		drain(timedTests, own, crowd*len(own))
		computing.Go(func() { drain(computations, cores, len(own)-1) })
	}
	for i, pair := range cores.Split(2 * width) {
		inLanes.Go(func() {
			drain(floods, pair, 1)
			for k, own := range pair.Split(width) {
				// One lane begins with the timed tests, so that the longest of those are not left to the end.
				inLanes.Go(func() { work(own, i == 0 && k == 0) })
			}
		})
	}
	inLanes.Wait()
	drain(queue(jobs, hostile), cores, 1)
	computing.Wait()
	clockedCells := queue(jobs, clocked)
	for _, own := range cores.Split(width) {
		inLanes.Go(func() { drain(clockedCells, own, 1) })
	}
	inLanes.Wait()
}

// queue returns the jobs of a class, longest first, in a closed channel.
func queue(jobs []job, c class) <-chan job {
	longestFirst := func(a, b job) int {
		return cmp.Or(cmp.Compare(b.expected, a.expected), cmp.Compare(a.String(), b.String()))
	}
	waiting := make(chan job, len(jobs))
	for _, j := range slices.SortedFunc(slices.Values(jobs), longestFirst) {
		if j.class == c {
			waiting <- j
		}
	}
	close(waiting)
	return waiting
}
