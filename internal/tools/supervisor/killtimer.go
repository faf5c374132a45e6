package supervisor

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// killTimer has the kernel kill this process at a deadline, and so all that it traces. That works even if it is stopped.
type killTimer int32

func newKillTimer() (timer killTimer, err error) {
	// This is struct sigevent, in which a kind of 0 asks for a signal.
	event := struct {
		_      uintptr
		signal int32
		_      [14]int32
	}{signal: int32(unix.SIGKILL)}
	_, _, errno := unix.Syscall(unix.SYS_TIMER_CREATE, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&timer)))
	if errno != 0 {
		return 0, os.NewSyscallError("timer_create", errno)
	}
	return timer, nil
}

// set takes a reading of uptime.Now. It cannot fail, since the timer exists and the time is above zero.
func (t killTimer) set(deadline time.Duration) {
	at := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(deadline, 1)))}
	_, _, _ = unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(t), unix.TIMER_ABSTIME, uintptr(unsafe.Pointer(&at)), 0, 0, 0)
}
