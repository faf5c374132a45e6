package client

import (
	"io"
	"math"
	"syscall"

	"ledgerline/internal/daemon/nonblock"
)

// writeAtOnce returns how much the kernel took without a wait.
func writeAtOnce(fd uintptr, p []byte) int {
	n, _ := nonblock.Write(int(fd), p)
	return n
}

// Read does what its connection's would, without waking the runtime's monitor thread.
func (s *socket) Read(p []byte) (n int, err error) {
	if s.raw == nil {
		return s.Conn.Read(p)
	}
	closed := s.raw.Read(func(fd uintptr) bool {
		n, err = nonblock.Read(int(fd), p)
		return err != syscall.EAGAIN
	})
	switch {
	case closed != nil:
		return 0, closed
	case n == 0 && err == nil && len(p) > 0:
		return 0, io.EOF
	}
	return n, err
}

func mostOpenFiles() uint64 {
	limit := syscall.Rlimit{Cur: math.MaxUint64}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only on a bad argument
	return limit.Cur
}
