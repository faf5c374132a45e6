package gateway

import (
	"container/list"
	"errors"
	"io"
	"net"
	"sync"

	"ledgerline/api"
)

const (
	// maxHandshakeBytes is several times what an honest client sends. Parsing a
	// certificate can take 150 times its size, and comes before any signature is checked.
	maxHandshakeBytes = 16 << 10
	// maxIssuerBytes bounds each certificate after the client's own. One that is not
	// needed is not verified, and yet is kept for as long as its connection.
	maxIssuerBytes = 2 << 10
	// shortProofBytes is about twice what an ordinary client sends once it has been answered.
	shortProofBytes = 2 << 10
	// maxHandshakes bounds those that have yet to say hello, and again those that have been answered, with the pass and without.
	maxHandshakes = 4096
)

var errLongHandshake = errors.New("the handshake is too long")

// handshakes are those under way, oldest first. A new one pushes out the oldest of
// its own kind, so callers who stall lock nobody out, and silent ones disturb nobody who has spoken.
type handshakes struct {
	mu                                 sync.Mutex
	silent, answered, answeredWithPass list.List
	// turn is held while TLS works on a long proof. Thousands that were parsed
	// at once would take a gigabyte, and every core.
	turn chan struct{}
}

// handshake is one of them. It belongs to its connection's goroutine.
type handshake struct {
	all       *handshakes
	queue     *list.List
	place     *list.Element
	bytesLeft int
	// proofBytes have come since it was answered.
	proofBytes int
	hasTurn    bool
	hasPass    bool
	// opensFiles says that the hello had api.OpensMark.
	opensFiles bool
	// receipt is what the hello showed, if anything.
	receipt *api.Receipt
	// pushedOut is closed when a newer one takes its place.
	pushedOut chan struct{}
	pushOut   func()
}

func (all *handshakes) begin(conn io.Closer) *handshake {
	h := &handshake{all: all, bytesLeft: maxHandshakeBytes, pushedOut: make(chan struct{})}
	h.pushOut = sync.OnceFunc(func() {
		close(h.pushedOut)
		_ = conn.Close()
	})
	h.join(&all.silent)
	return h
}

// answer notes that the gateway is writing to the caller.
func (h *handshake) answer() {
	h.yield()
	if h.queue != &h.all.silent {
		return
	}
	h.end()
	if h.hasPass {
		h.join(&h.all.answeredWithPass)
	} else {
		h.join(&h.all.answered)
	}
}

func (h *handshake) join(queue *list.List) {
	var oldest *handshake
	h.all.mu.Lock()
	if queue.Len() >= maxHandshakes {
		oldest = queue.Remove(queue.Front()).(*handshake)
	}
	h.queue = queue
	h.place = queue.PushBack(h)
	h.all.mu.Unlock()
	if oldest != nil {
		oldest.pushOut()
	}
}

func (h *handshake) end() {
	h.yield()
	h.all.mu.Lock()
	defer h.all.mu.Unlock()
	h.queue.Remove(h.place)
}

func (h *handshake) read(from net.Conn, p []byte) (int, error) {
	h.yield()
	if h.bytesLeft == 0 {
		return 0, errLongHandshake
	}
	n, err := from.Read(p[:min(len(p), h.bytesLeft)])
	h.bytesLeft -= n
	if h.queue != &h.all.silent {
		h.proofBytes += n
	}
	if n == 0 || h.proofBytes <= shortProofBytes {
		return n, err
	}
	select {
	case h.all.turn <- struct{}{}:
		h.hasTurn = true
		return n, err
	case <-h.pushedOut:
		return 0, net.ErrClosed
	}
}

// yield gives up the turn, which is never held through a wait for the caller.
func (h *handshake) yield() {
	if h.hasTurn {
		h.hasTurn = false
		<-h.all.turn
	}
}
