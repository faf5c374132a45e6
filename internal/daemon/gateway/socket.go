package gateway

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/api"
	"ledgerline/internal/daemon/nonblock"
)

const (
	// turnBytes is how much one connection may read before the others of its lane have a turn.
	turnBytes = 64 << 10
	// shortTurnBytes is the turn of a user who has company.
	shortTurnBytes = 4 << 10
	// maxHeldBytes is far above the one frame that a sender leaves. Only a client
	// that asks TLS for new keys without end, and never reads, can reach it.
	maxHeldBytes = 2 * api.MaxReplyFrameBytes
)

// socket lies under a client's TLS. Once it is polled, TLS never blocks on it: a
// read that would fails with os.ErrDeadlineExceeded, which TLS survives, and
// writes are held for whoever flushes.
type socket struct {
	net.Conn
	raw    syscall.RawConn
	polled bool
	// handshake is nil once TLS is established.
	handshake *handshake
	// account pays for what gRPC reads.
	account *account
	// restUntil is when the calls that gRPC has begun are paid for. It belongs to the reader.
	restUntil time.Time
	// readable is what is left of this turn's bytes, and taken what it has read. They belong to the reader.
	readable, taken int

	// clogged is held while a write waits for the client to read, unless the socket is polled.
	clogged sync.Mutex

	mu sync.Mutex
	// held is nil unless there is something to flush.
	held *[]byte
}

func newSocket(conn net.Conn) (*socket, error) {
	system, ok := conn.(syscall.Conn)
	if !ok {
		return nil, errors.New("the connection is not a socket")
	}
	raw, err := system.SyscallConn()
	return &socket{Conn: conn, raw: raw}, err
}

// control calls the system with the descriptor, unless that has been closed.
func (s *socket) control(call func(fd int) error) (err error) {
	if closed := s.raw.Control(func(fd uintptr) { err = call(int(fd)) }); closed != nil {
		return closed
	}
	return err
}

func (s *socket) Read(p []byte) (n int, err error) {
	if s.handshake != nil {
		return s.handshake.read(s.Conn, p)
	}
	if !s.polled {
		time.Sleep(time.Until(s.restUntil))
		s.awaitWriter()
		n, err = s.Conn.Read(p)
		if s.account != nil {
			s.account.payForReading(n)
		}
		return n, err
	} else if s.readable <= 0 {
		return 0, os.ErrDeadlineExceeded
	}
	n, err = nonblock.ReadAtOnce(s.raw, p)
	s.taken += n
	if s.readable -= n; n < len(p) {
		s.readable = 0 // asking again would only cost a system call
	}
	if err == unix.EAGAIN || err == unix.EINTR {
		return 0, os.ErrDeadlineExceeded
	}
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	if s.handshake != nil {
		s.handshake.answer()
	}
	if !s.polled {
		return s.writeThrough(p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		s.held = spareFrames.Get().(*[]byte)
	} else if len(*s.held) > maxHeldBytes {
		s.sever()
		return 0, errors.New("the client does not read")
	}
	*s.held = append(*s.held, p...)
	return len(p), nil
}

// writeThrough stops the reading for as long as the client does not read. gRPC
// would go on taking calls, and queue their headers and refusals, which no account sees.
func (s *socket) writeThrough(p []byte) (int, error) {
	written, _ := nonblock.WriteAtOnce(s.raw, p) // the write below will meet the error again
	if written == len(p) {
		return written, nil
	}
	s.clogged.Lock()
	defer s.clogged.Unlock()
	n, err := s.Conn.Write(p[written:])
	return written + n, err
}

func (s *socket) awaitWriter() {
	s.clogged.Lock()
	defer s.clogged.Unlock()
}

// flushAtOnce writes what the kernel takes without a wait, and reports whether that was all.
func (s *socket) flushAtOnce() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		return true
	}
	n, _ := nonblock.WriteAtOnce(s.raw, *s.held) // flush will meet the error again
	if rest := (*s.held)[n:]; len(rest) > 0 {
		*s.held = (*s.held)[:copy(*s.held, rest)]
		return false
	}
	recycle(s.held)
	s.held = nil
	return true
}

// flush waits until the kernel has taken everything. Only one caller may be flushing, in either way.
func (s *socket) flush() error {
	s.mu.Lock()
	held := s.held
	s.held = nil
	s.mu.Unlock()
	if held == nil {
		return nil
	}
	defer recycle(held)
	_, err := s.Conn.Write(*held)
	return err
}

// sever ends the connection, and leaves the closing to its reader, whom that wakes.
func (s *socket) sever() {
	_ = s.control(func(fd int) error { return unix.Shutdown(fd, unix.SHUT_RDWR) })
}
