package process

import (
	"errors"
	"io"
	"net"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// exhaustWatches has the kernel tell this thread, which must end with its goroutine, that there are no more epoll watches.
func exhaustWatches() error {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_EPOLL_CTL, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSPC)},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
	if err != nil {
		return err
	}
	_, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return errno
	}
	return nil
}

func TestAShortageOfEpollWatchesEndsNoServer(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	bound, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(err)
	defer bound.Close()
	file, err := bound.File()
	check(err)
	defer file.Close()
	copied, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	check(err)
	listener, err := inherit(uintptr(copied))
	check(err)
	exhausted, ended := make(chan error), make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		exhausted <- exhaustWatches()
		ended <- serveHTTP(listener, nil)
	}()
	err = <-exhausted
	if err != nil {
		listener.Close()
		t.Skip("this test needs seccomp: ", err)
	}
	caller, err := net.Dial("tcp", bound.Addr().String())
	check(err)
	defer caller.Close()
	_, _ = io.ReadAll(caller) // it is hung up on, one way or the other
	listener.Close()
	err = <-ended
	if !errors.Is(err, net.ErrClosed) {
		t.Fatalf("the server ended with: %v", err)
	}
}
