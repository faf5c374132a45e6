package client

import (
	"sync"
	"time"

	"ledgerline/internal/daemon/uptime"
)

const (
	// lookEvery is how long a suspension of the machine can go unnoticed, and
	// leastSuspension how long it must have been.
	lookEvery       = 50 * time.Millisecond
	leastSuspension = time.Millisecond
)

// leaseClock is the clock by which leases and sessions are vouched for.
var leaseClock = uptime.Now

// suspensions wakes the process's leases after a suspension, through which their timers have stood still.
var suspensions suspensionWatch

// suspensionWatch looks at the clocks only while it has a watcher.
type suspensionWatch struct {
	mu       sync.Mutex
	watchers int
	// woken is closed and replaced after a suspension. It is nil while nobody looks.
	woken chan struct{}
}

// suspended is the time in suspension, but for a constant. A delay between the readings only makes it less.
func suspended() time.Duration { return leaseClock() - now() }

func (w *suspensionWatch) join() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.watchers++
	if w.woken == nil {
		w.woken = make(chan struct{})
		go w.keepLooking(suspended())
	}
}

func (w *suspensionWatch) leave() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.watchers--
}

// next returns a channel that is closed after the next suspension. It is for those who have joined.
func (w *suspensionWatch) next() <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.woken
}

func (w *suspensionWatch) keepLooking(known time.Duration) {
	for watched := true; watched; {
		time.Sleep(lookEvery)
		w.mu.Lock()
		if total := suspended(); total > known+leastSuspension {
			known = total
			close(w.woken)
			w.woken = make(chan struct{})
		}
		watched = w.watchers > 0
		if !watched {
			w.woken = nil
		}
		w.mu.Unlock()
	}
}
