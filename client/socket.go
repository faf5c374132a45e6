package client

import (
	"net"
	"sync"
	"syscall"
)

// socket lies beneath a link's TLS. Once the link has been greeted, writes gather in it, so that
// a sender can choose whether to wait for the network. TLS itself cannot resume a write.
type socket struct {
	net.Conn
	// raw is nil for a connection that has no descriptor.
	raw syscall.RawConn

	mu        sync.Mutex
	gathering bool
	unsent    []byte
}

func newSocket(conn net.Conn) *socket {
	s := &socket{Conn: conn}
	if c, ok := conn.(syscall.Conn); ok {
		s.raw, _ = c.SyscallConn() // without it, only flush writes
	}
	return s
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.gathering {
		return s.Conn.Write(p)
	}
	s.unsent = append(s.unsent, p...)
	return len(p), nil
}

// offer reports whether the kernel has taken everything without a wait. After an error, flush meets one too.
func (s *socket) offer() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.raw != nil {
		_ = s.raw.Write(func(fd uintptr) bool {
			n := writeAtOnce(fd, s.unsent)
			s.unsent = s.unsent[:copy(s.unsent, s.unsent[n:])]
			return true
		})
	}
	return len(s.unsent) == 0
}

// flush waits until the kernel has taken everything.
func (s *socket) flush() (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unsent) > 0 {
		_, err = s.Conn.Write(s.unsent)
		s.unsent = s.unsent[:0]
	}
	return err
}
