package load

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An alarm wakes one goroutine on time. The runtime's timers can be a millisecond
// late, and a sleep in the kernel strands the goroutines that the sleeper has just
// woken. A timer that the runtime polls like a socket does neither.
type alarm struct {
	fd    uintptr
	file  *os.File
	rings [8]byte
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &alarm{fd: uintptr(fd), file: os.NewFile(uintptr(fd), "alarm")}, nil
}

// sleep waits for a positive span.
func (a *alarm) sleep(span time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(span))}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, a.fd, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0); errno == 0 {
		_, _ = a.file.Read(a.rings[:]) // the caller looks at the clock
	}
}

func (a *alarm) close() { _ = a.file.Close() }
