package process

import (
	"context"
	"fmt"
	"runtime/pprof"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// maxWorkers is far above the dozen that an executor has.
const maxWorkers = 256

// worker is a queue of jobs, which run in order. The actor bounds its length.
//
// A node has a goroutine for each worker, so that one which hangs holds up no other, but any of them runs
// any worker's jobs. One that has emptied a queue runs the burst that follows, and then the first idle worker
// that this gives a job to. So a round passes from stage to stage without waking a thread.
type worker struct {
	name    string
	loop    *loop
	labels  context.Context
	seconds prometheus.Observer
	// stalls belongs to the goroutine that runs the jobs.
	stalls stalls

	mu   sync.Mutex
	jobs []job
	// busy is set from when a job finds it idle until the last has ended. Meanwhile it is with one goroutine, or in loop.workers.
	busy bool
}

type job struct {
	run  func() error
	done func()
}

// runner is one of those goroutines.
type runner struct {
	// next is the worker that it takes on after its burst, or nil.
	next *worker
}

func newWorker(l *loop, name string) *worker {
	go l.runWorkers()
	return &worker{
		name: name, loop: l, labels: pprof.WithLabels(context.Background(), pprof.Labels("worker", name)),
		seconds: jobSeconds.WithLabelValues(name), stalls: stalls{stage: name},
	}
}

// Do implements node.Worker.
func (w *worker) Do(run func() error, done func()) {
	w.mu.Lock()
	w.jobs = append(w.jobs, job{run, done})
	wasBusy := w.busy
	w.busy = true
	w.mu.Unlock()
	switch r := w.loop.runner; {
	case wasBusy:
	case r != nil && r.next == nil:
		r.next = w
	default:
		w.loop.workers <- w
	}
}

func (l *loop) runWorkers() {
	var r runner
	for l.alive() {
		w := r.next
		r.next = nil
		if w == nil {
			select {
			case w = <-l.workers:
			case <-l.ctx.Done():
				return
			}
		}
		pprof.SetGoroutineLabels(w.labels)
		owesBurst, err := w.drain()
		pprof.SetGoroutineLabels(context.Background())
		if err != nil {
			l.fail(fmt.Errorf("%s: %w", w.name, err))
		} else if owesBurst {
			l.serveFor(borrowTime, &r)
		}
	}
}

// drain runs jobs until none is left, and reports whether the end of the last has yet to be served.
func (w *worker) drain() (owesBurst bool, err error) {
	for next, ok := w.take(); ok && w.loop.alive(); next, ok = w.take() {
		if owesBurst {
			nudge(w.loop.called)
		}
		w.loop.keepPunctual()
		began := time.Now()
		if err := next.run(); err != nil {
			return false, err
		}
		took := time.Since(began)
		w.seconds.Observe(took.Seconds())
		w.stalls.observe(took)
		owesBurst = next.done != nil
		if owesBurst {
			w.loop.Queue(next.done)
		}
	}
	return owesBurst, nil
}

// take returns the next job, or leaves the worker idle.
func (w *worker) take() (next job, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.jobs) == 0 {
		w.busy = false
		return job{}, false
	}
	next, w.jobs[0] = w.jobs[0], job{}
	w.jobs = w.jobs[1:]
	return next, true
}
