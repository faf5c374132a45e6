package gateway

import (
	"container/list"
	"errors"
	"io"
	"net"
	"sync"
)

const (
	// maxHandshakeBytes is several times what an honest client sends. Parsing a
	// certificate can take 150 times its size, and comes before any signature is checked.
	maxHandshakeBytes = 16 << 10
	// maxIssuerBytes bounds each certificate after the client's own. One that is not
	// needed is not verified, and yet is kept for as long as its connection.
	maxIssuerBytes = 2 << 10
	// maxHandshakes bounds those that have yet to say hello, and again those that have been answered.
	maxHandshakes = 4096
)

var errLongHandshake = errors.New("the handshake is too long")

// handshakes are those under way, oldest first. A new one pushes out the oldest of
// its own kind, so callers who stall lock nobody out, and silent ones disturb nobody who has spoken.
type handshakes struct {
	mu               sync.Mutex
	silent, answered list.List
}

// handshake is one of them. It belongs to its connection's goroutine.
type handshake struct {
	all       *handshakes
	conn      io.Closer
	queue     *list.List
	place     *list.Element
	bytesLeft int
}

func (all *handshakes) begin(conn io.Closer) *handshake {
	h := &handshake{all: all, conn: conn, bytesLeft: maxHandshakeBytes}
	h.join(&all.silent)
	return h
}

// answer notes that the gateway is writing to the caller.
func (h *handshake) answer() {
	if h.queue == &h.all.silent {
		h.end()
		h.join(&h.all.answered)
	}
}

func (h *handshake) join(queue *list.List) {
	var oldest io.Closer
	h.all.mu.Lock()
	if queue.Len() >= maxHandshakes {
		oldest = queue.Remove(queue.Front()).(io.Closer)
	}
	h.queue = queue
	h.place = queue.PushBack(h.conn)
	h.all.mu.Unlock()
	if oldest != nil {
		_ = oldest.Close()
	}
}

func (h *handshake) end() {
	h.all.mu.Lock()
	defer h.all.mu.Unlock()
	h.queue.Remove(h.place)
}

func (h *handshake) read(from net.Conn, p []byte) (int, error) {
	if h.bytesLeft == 0 {
		return 0, errLongHandshake
	}
	n, err := from.Read(p[:min(len(p), h.bytesLeft)])
	h.bytesLeft -= n
	return n, err
}
