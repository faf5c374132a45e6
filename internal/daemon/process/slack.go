package process

import (
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// During every sync the runtime's monitor thread wakes each 20 µs, to give the processor of a
// thread that blocks to another. That was half of a monitor's wake-ups, and it has one to spare
// anyway. Linux lets a thread's sleeps end late by its timer slack, so that thread gets a long one.
//
// No call reaches it alone. All threads get the long slack, and each that runs a burst or a job takes it back.
const (
	longSlack = 2 * time.Millisecond
	// shortSlack is below Linux's usual 50 µs, which a thread waits out before it takes a goroutine from a busy one.
	shortSlack = 5 * time.Microsecond
)

// slowMonitorThread reports whether it did so. It cannot in a program that links C, as the race detector's do.
// It is not for an executor, whose reads of a cold store rely on that thread to overlap.
func slowMonitorThread() bool {
	if runtime.GOMAXPROCS(0) < minThreads {
		return false
	}
	_, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(longSlack), 0)
	return errno == 0
}

// keepPunctual takes the long slack from the calling thread, which may be new and have inherited it.
func (l *loop) keepPunctual() {
	if l.slack {
		_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(shortSlack), 0)
	}
}
