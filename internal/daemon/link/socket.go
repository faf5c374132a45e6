package link

import (
	"bufio"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"ledgerline/internal/daemon/nonblock"
)

const (
	readBytes = 64 << 10
	// maxGreetingBytes is several times an honest handshake. Parsing a certificate can
	// take 150 times its size, and comes before any signature is checked.
	maxGreetingBytes = 16 << 10
	// maxUnsentBytes is far above what a writer seals between flushes. Only a peer that
	// asks TLS for new keys without end, and never reads, can reach it.
	maxUnsentBytes = 4 * writeBytes
)

var (
	errLongGreeting = errors.New("the handshake is too long")
	errNotReading   = errors.New("the peer does not read")
)

// socket lies under TLS, which would otherwise make a system call for every record of 16 KiB.
// After the greeting, a write never blocks: its bytes are kept for whoever flushes.
type socket struct {
	net.Conn
	// raw is nil until the greeting is over.
	raw syscall.RawConn
	// heard is set by any byte, so that a large frame on a slow path is not silence. spoke is set by any write.
	heard, spoke atomic.Bool

	// These belong to the reader.
	in *bufio.Reader
	// greetingBytes counts what TLS has read during the greeting.
	greetingBytes int
	// beforeRead is called before each read from the kernel after the greeting, with whether the last one left bytes there.
	beforeRead func(more bool)
	more       bool

	mu sync.Mutex // TLS writes its alerts from the reader's goroutine
	// The kernel has taken the first taken bytes of unsent.
	unsent []byte
	taken  int
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func newSocket(raw net.Conn) *socket {
	hasten(raw)
	s := &socket{Conn: raw}
	s.in = bufio.NewReaderSize(readerFunc(s.readKernel), readBytes)
	return s
}

func (s *socket) finishGreeting() (err error) {
	system, ok := s.Conn.(syscall.Conn)
	if !ok {
		return errors.New("the connection is not a socket")
	}
	s.raw, err = system.SyscallConn()
	return err
}

func (s *socket) Read(p []byte) (int, error) {
	if s.raw == nil {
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

func (s *socket) readKernel(p []byte) (n int, err error) {
	if s.raw == nil {
		return s.Conn.Read(p)
	}
	s.beforeRead(s.more)
	n, err = nonblock.ReadConn(s.raw, p)
	s.more = n == len(p)
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	if s.raw == nil {
		return s.Conn.Write(p)
	}
	s.spoke.Store(true)
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unsent) > maxUnsentBytes {
		return 0, errNotReading
	}
	s.unsent = append(s.unsent, p...)
	return len(p), nil
}

// offer gives the kernel as much as it takes, and fails with EAGAIN if that is not all.
func (s *socket) offer(write func([]byte) (int, error)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.taken < len(s.unsent) {
		n, err := write(s.unsent[s.taken:])
		if err != nil {
			return err
		}
		s.taken += n
	}
	s.unsent = s.unsent[:0]
	s.taken = 0
	return nil
}

// flushAtOnce reports whether the kernel took everything without a wait. After an error, flush meets one too.
func (s *socket) flushAtOnce() bool {
	return s.offer(func(p []byte) (int, error) { return nonblock.WriteAtOnce(s.raw, p) }) == nil
}

// flush waits until the kernel has taken everything.
func (s *socket) flush() (err error) {
	closed := s.raw.Write(func(fd uintptr) bool {
		err = s.offer(func(p []byte) (int, error) { return nonblock.Write(int(fd), p) })
		return err != syscall.EAGAIN
	})
	if closed != nil {
		return closed
	}
	return err
}
