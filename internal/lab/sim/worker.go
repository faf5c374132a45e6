package sim

import (
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/lab/simdisk"
)

// errHalted unwinds a job whose process has died.
var errHalted = errors.New("the process has ended")

// worker runs its jobs in a coroutine, so that a job can wait for its disk while
// the rest of the world goes on, and can die between a write and its sync.
type worker struct {
	p    *process
	name string
	jobs []job
	// resume runs the first job until it has to wait, or for 0 until it is over.
	resume func() (wait time.Duration, ok bool)
	yield  func(wait time.Duration) bool
	stop   func()
	err    error
}

type job struct {
	run  func() error
	done func()
}

// NewWorker implements node.Env.
func (p *process) NewWorker(name string) node.Worker {
	k := &worker{p: p, name: name}
	k.resume, k.stop = iter.Pull(k.work)
	p.workers = append(p.workers, k)
	return k
}

// Do implements node.Worker.
func (k *worker) Do(run func() error, done func()) {
	if k.jobs = append(k.jobs, job{run, done}); len(k.jobs) == 1 {
		k.begin()
	}
}

func (k *worker) begin() { k.p.apart(k.p.w.about(k.p.w.pace.job), k.step) }

func (k *worker) work(yield func(time.Duration) bool) {
	defer k.p.w.blamePanic()
	for k.yield = yield; ; {
		k.err = k.jobs[0].run()
		k.p.w.compute(k.p.w.costs.read * time.Duration(k.p.w.reads.Swap(0)))
		if !yield(0) {
			return
		}
	}
}

func (k *worker) step() {
	k.p.w.working = k
	wait, ok := k.resume()
	k.p.w.working = nil
	switch {
	case !ok:
	case wait > 0:
		k.p.apart(wait, k.step)
	case k.err != nil:
		k.p.Fail(fmt.Errorf("%s: %w", k.name, k.err))
	default:
		done := k.jobs[0].done
		if k.jobs = k.jobs[1:]; len(k.jobs) > 0 {
			k.begin()
		}
		switch {
		case done == nil:
		case k.p.w.hasCosts():
			k.p.handle(done)
		default:
			done()
		}
	}
}

// sleep makes the running job wait. A node that is still starting has no job,
// and takes no time.
func (w *world) sleep(span time.Duration) {
	if k := w.working; k != nil && !k.yield(max(span, 1)) {
		panic(errHalted)
	}
}

// awaitDisk gives time to the operations that wait for a real disk. A store
// writes its files in the background.
func (w *world) awaitDisk(op simdisk.Op, name string) error {
	if op != simdisk.Write && !strings.HasPrefix(name, storeDir+"/") {
		takes := w.about(w.pace.sync)
		if k := w.working; k != nil && takes > w.pace.sync {
			k.p.site.hiccupEnds = max(k.p.site.hiccupEnds, w.now+takes)
		}
		w.sleep(takes)
	}
	if k := w.working; k != nil && op == simdisk.Sync && k.p.site.syncTakes > 0 {
		w.sleep(k.p.site.syncTakes)
	}
	return nil
}
