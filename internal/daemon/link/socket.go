package link

import (
	"bufio"
	"errors"
	"net"
	"sync"
	"sync/atomic"
)

const (
	readBytes = 64 << 10
	// maxGreetingBytes is several times an honest handshake. Parsing a certificate can
	// take 150 times its size, and comes before any signature is checked.
	maxGreetingBytes = 16 << 10
)

var errLongGreeting = errors.New("the handshake is too long")

// socket lies under TLS, which would otherwise make a system call for every
// record of 16 KiB.
type socket struct {
	net.Conn
	in *bufio.Reader
	// heard is set by any byte, so that a large frame on a slow path is not silence.
	heard atomic.Bool
	// greetingBytes counts what TLS has read until greeted is set. Both belong to the reader.
	greetingBytes int
	greeted       bool

	mu  sync.Mutex // TLS writes its alerts from the reader's goroutine
	out *bufio.Writer
	// corked holds writes back, as far as the buffer allows.
	corked bool
}

func newSocket(raw net.Conn) *socket {
	hasten(raw)
	return &socket{Conn: raw, in: bufio.NewReaderSize(raw, readBytes), out: bufio.NewWriterSize(raw, writeBytes)}
}

func (s *socket) Read(p []byte) (int, error) {
	if !s.greeted {
		return s.readGreeting(p)
	}
	n, err := s.in.Read(p)
	s.heard.Store(true)
	return n, err
}

func (s *socket) readGreeting(p []byte) (int, error) {
	if s.greetingBytes == maxGreetingBytes {
		return 0, errLongGreeting
	}
	n, err := s.in.Read(p[:min(len(p), maxGreetingBytes-s.greetingBytes)])
	s.greetingBytes += n
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.corked {
		return s.out.Write(p)
	}
	return s.Conn.Write(p)
}

func (s *socket) cork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.corked = true
}

func (s *socket) uncork() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.corked = false
	return s.out.Flush()
}
