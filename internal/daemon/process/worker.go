package process

import (
	"ledgerline/internal/core/knob"
	"sync"
	"time"
)

// worker has a goroutine for as long as the node lives. The actor bounds its queue.
type worker struct {
	name   string
	loop   *loop
	queued chan struct{}

	mu   sync.Mutex
	jobs []job
}

type job struct {
	run  func() error
	done func()
}

// Do implements node.Worker.
func (w *worker) Do(run func() error, done func()) {
	w.mu.Lock()
	w.jobs = append(w.jobs, job{run, done})
	w.mu.Unlock()
	nudge(w.queued)
}

func (w *worker) work() error {
	seconds, stalls := jobSeconds.WithLabelValues(w.name), stalls{stage: w.name}
	for {
		select {
		case <-w.queued:
		case <-w.loop.ctx.Done():
			return w.loop.ctx.Err()
		}
		for next, ok := w.take(); ok && w.loop.alive(); next, ok = w.take() {
			w.loop.keepPunctual()
			began := time.Now()
			if err := next.run(); err != nil {
				return err
			}
			took := time.Since(began)
			seconds.Observe(took.Seconds())
			stalls.observe(took)
			knob.Note(w.name, took)
			if next.done != nil {
				w.finish(next.done)
			}
		}
	}
}

// finish tells the actor of a job's end. A worker with nothing left to do runs that burst itself.
func (w *worker) finish(done func()) {
	w.mu.Lock()
	idle := len(w.jobs) == 0
	w.mu.Unlock()
	if !idle {
		w.loop.post(done)
		return
	}
	w.loop.Queue(done)
	w.loop.Serve()
}

func (w *worker) take() (next job, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.jobs) == 0 {
		return job{}, false
	}
	next, w.jobs[0] = w.jobs[0], job{}
	w.jobs = w.jobs[1:]
	return next, true
}
