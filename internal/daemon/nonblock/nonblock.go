// Package nonblock makes the system calls that cannot wait, without telling Go's scheduler.
//
// An ordinary call wakes the runtime's monitor thread if that sleeps, and it then looks
// every 20 µs for calls that block. For a node that sleeps between small messages, this
// costs more than the messages. See journal/paying-for-work.md.
//
// Every descriptor that is passed here must be in non-blocking mode.
package nonblock

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Read is unix.Read, but that it returns 0 with an error.
func Read(fd int, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	return result(n, errno)
}

// Write is unix.Write, but that it returns 0 with an error.
func Write(fd int, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	return result(n, errno)
}

// Events returns how many events an epoll instance has ready now.
func Events(fd int, events []unix.EpollEvent) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(events))), uintptr(len(events)), 0, 0, 0)
	return result(n, errno)
}

func result(n uintptr, errno unix.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
