package nonblock

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Timer is a kernel's timer, for which Go's poller waits as for a socket. One of Go's own
// wakes three threads when it fires, and in an idle process is up to a millisecond late.
type Timer struct {
	file *os.File
	raw  syscall.RawConn
}

// NewTimer returns a timer that is not set.
func NewTimer() (*Timer, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(fd), "timer")
	raw, err := file.SyscallConn()
	return &Timer{file: file, raw: raw}, err
}

// Set has the timer fire once, after a time. It replaces the last setting.
func (t *Timer) Set(after time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(after, 1)))} // 0 would stop it
	// This fails only once the timer is closed.
	_ = t.raw.Control(func(fd uintptr) {
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
}

// Run calls fired each time that the timer fires, until Close.
func (t *Timer) Run(fired func()) {
	for t.Wait() {
		fired()
	}
}

// Wait reports whether the timer fired before Close.
func (t *Timer) Wait() bool { return t.raw.Read(hasFired) == nil }

func hasFired(fd uintptr) bool {
	var count [8]byte
	_, err := Read(int(fd), count[:])
	return err == nil
}

// Close ends Run.
func (t *Timer) Close() { _ = t.file.Close() }
