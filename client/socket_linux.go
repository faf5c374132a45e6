package client

import (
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
func (s *socket) Read(p []byte) (int, error) {
	if s.raw == nil {
		return s.Conn.Read(p)
	}
	return nonblock.ReadConn(s.raw, p)
}

func mostOpenFiles() uint64 {
	limit := syscall.Rlimit{Cur: math.MaxUint64}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only on a bad argument
	return limit.Cur
}
