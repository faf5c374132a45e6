package uptime

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Now returns the time since the machine started. All its processes read the same.
func Now() time.Duration {
	var now unix.Timespec
	// A raw call does not wake the runtime's monitor thread, and a monitor makes one for every probe.
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0)
	if errno != 0 {
		panic(errno) // every kernel that Go supports has this clock
	}
	return time.Duration(now.Nano())
}
