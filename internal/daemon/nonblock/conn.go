package nonblock

import (
	"io"
	"sync"
	"syscall"
)

// transfer is one call on a connection's descriptor. A closure and its results would be three allocations each time.
type transfer struct {
	p   []byte
	n   int
	err error
	// These are its methods, bound once.
	read, write func(fd uintptr)
	readOrWait  func(fd uintptr) bool
}

var spareTransfers = sync.Pool{New: func() any {
	t := new(transfer)
	t.read = func(fd uintptr) { t.n, t.err = Read(int(fd), t.p) }
	t.write = func(fd uintptr) { t.n, t.err = Write(int(fd), t.p) }
	t.readOrWait = func(fd uintptr) bool {
		t.read(fd)
		return t.err != syscall.EAGAIN
	}
	return t
}}

func begin(p []byte) *transfer {
	t := spareTransfers.Get().(*transfer)
	t.p = p
	return t
}

// end takes the connection's own error, which says that it is closed or past its deadline.
func (t *transfer) end(closed error) (int, error) {
	n, err := t.n, t.err
	t.p = nil
	spareTransfers.Put(t)
	if closed != nil {
		return 0, closed
	}
	return n, err
}

func (t *transfer) endRead(closed error) (int, error) {
	wanted := len(t.p)
	n, err := t.end(closed)
	if n == 0 && err == nil && wanted > 0 {
		return 0, io.EOF
	}
	return n, err
}

// ReadConn does what the connection's own Read would.
func ReadConn(conn syscall.RawConn, p []byte) (int, error) {
	t := begin(p)
	return t.endRead(conn.Read(t.readOrWait))
}

// ReadAtOnce is ReadConn, but fails with EAGAIN where that would wait.
func ReadAtOnce(conn syscall.RawConn, p []byte) (int, error) {
	t := begin(p)
	return t.endRead(conn.Control(t.read))
}

// WriteAtOnce writes what the kernel takes without a wait.
func WriteAtOnce(conn syscall.RawConn, p []byte) (int, error) {
	t := begin(p)
	return t.end(conn.Control(t.write))
}
