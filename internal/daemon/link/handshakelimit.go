package link

import (
	"context"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

// A handshake costs its acceptor far more than a replayed hello costs an attacker,
// and says who called only at its end. So handshakes are rationed before they begin.
// One ration for all would let a flood lock honest peers out, and an address tells
// nothing where executors share a machine. Instead each pair of nodes has a pass,
// which the dialer shows as its hello's server name, and each peer has its own ration.
// A pass proves nothing else: the certificate still decides who gets a link.
const (
	// An honest peer that keeps failing dials five times a second.
	handshakesPerSecond = 10
	handshakeBurst      = 20
	maxWait             = time.Second
	// maxHelloBytes is twice an honest hello, and bounds what is parsed for nothing.
	maxHelloBytes = 4 << 10
	// maxCallers bounds the connections that have not yet said hello.
	maxCallers = 1024
)

var errLongHello = errors.New("the hello is too long")

func newRation() *rate.Limiter { return rate.NewLimiter(handshakesPerSecond, handshakeBurst) }

// caller is an accepted connection. It costs no buffer and no cryptography until its turn comes.
type caller struct {
	net.Conn   // raw, and then its socket
	raw        net.Conn
	socket     *socket // nil until its turn
	helloBytes int
	// heard keeps it from being pushed out. From then on its ration bounds its stay.
	heard func() bool
}

func (c *caller) Read(p []byte) (int, error) {
	if c.socket != nil {
		return c.socket.Read(p)
	}
	if c.helloBytes >= maxHelloBytes {
		return 0, errLongHello
	}
	n, err := c.raw.Read(p[:min(len(p), maxHelloBytes-c.helloBytes)])
	c.helloBytes += n
	return n, err
}

// await waits for the caller's turn, unless that is further off than maxWait.
func (c *caller) await(ctx context.Context, ration *rate.Limiter) error {
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	c.heard()
	if err := ration.Wait(ctx); err != nil {
		return err
	}
	handshakesAnswered.Inc()
	c.socket = newSocket(c.raw)
	c.Conn = c.socket
	return nil
}

// reset ends a connection. An orderly close would let a flood on this
// machine keep the ports from which honest peers must dial.
func reset(raw net.Conn) {
	if tcp, ok := raw.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // it may be closed already
	}
	raw.Close()
}

func (m *Mesh) keepAccepting(ctx context.Context, listener net.Listener) {
	m.running.Go(func() {
		<-ctx.Done()
		listener.Close()
	})
	// A new caller pushes out the oldest, so that idle sockets cannot lock a peer out.
	var callers [maxCallers]func()
	for slot := 0; ctx.Err() == nil; slot = (slot + 1) % maxCallers {
		raw, err := listener.Accept()
		if err != nil {
			time.Sleep(firstRedial) // out of descriptors, or stopping
			continue
		}
		if pushOut := callers[slot]; pushOut != nil {
			pushOut()
		}
		c := &caller{Conn: raw, raw: raw}
		var silent context.Context
		silent, callers[slot] = context.WithCancel(context.Background())
		c.heard = context.AfterFunc(silent, func() { reset(raw) })
		m.running.Go(func() { m.answer(ctx, c) })
	}
}

// answer returns when the caller has been refused, or its link has closed.
func (m *Mesh) answer(ctx context.Context, from *caller) {
	greeting, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	keep := context.AfterFunc(greeting, func() { reset(from.raw) })
	knocks := false
	secure := tls.Server(from, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		knocks = slices.Contains(hello.SupportedProtos, knockProtocol)
		here := Address{ID: m.self.ID, Kind: m.self.Kind}
		return m.configFor(func(p *peer) bool { return dials(p.at(), here) }), from.await(greeting, m.rationFor(hello.ServerName))
	}})
	spoken, placed, err := m.welcome(ctx, secure)
	if keep(); from.socket == nil {
		callersTurnedAway.Inc()
		from.heard()
		reset(from.raw)
		return
	}
	var c *conn
	if err == nil {
		c, err = m.establish(ctx, from.socket, secure, spoken, placed)
	}
	if err == nil {
		m.serve(c)
		return
	}
	from.raw.Close()
	if !knocks && !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ECONNRESET) {
		m.log.Warn("refused a link", "from", from.raw.RemoteAddr(), "error", err)
	}
}

// welcome greets a caller only once it is known to be no twin, since the greeting tells it that it has a link.
func (m *Mesh) welcome(ctx context.Context, secure *tls.Conn) (spoken protocol, placed bool, err error) {
	err = secure.Handshake()
	if err == nil {
		placed, err = m.checkResidence(ctx, secure.ConnectionState().PeerCertificates[0])
	}
	if err == nil {
		spoken, err = greet(secure)
	}
	return spoken, placed, err
}

// rationFor returns one ration for all who have no pass, such as an operator's tools.
func (m *Mesh) rationFor(serverName string) *rate.Limiter {
	id, pass, _ := strings.Cut(serverName, ".")
	if p := m.peer(id); p != nil && pass != "" && subtle.ConstantTimeCompare([]byte(pass), []byte(p.at().Pass)) == 1 {
		return p.ration
	}
	return m.strangers
}
