// Package nosyscall stands in for a kernel that lacks a system call.
package nosyscall

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Run does some work on a thread of its own, on which the call of a number fails.
func Run(number uint32, with unix.Errno, work func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the filter ends with this goroutine
		steps := []unix.SockFilter{
			{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
			{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, Jf: 1, K: number},
			{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(with)},
			{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		}
		filter := &unix.SockFprog{Len: uint16(len(steps)), Filter: &steps[0]}
		err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
		if err != nil {
			done <- err
			return
		}
		_, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(filter)))
		if errno != 0 {
			done <- errno
			return
		}
		done <- work()
	}()
	return <-done
}
