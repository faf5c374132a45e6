// Package link joins the nodes of a cell: one mutual-TLS connection for each
// pair that talks, carrying length-prefixed wire messages.
//
// Everything that a peer can make expensive happens on its connection's own
// goroutines, and every queue is per peer and bounded in bytes. So a peer that
// floods, dawdles or lies delays nobody else. The loop itself writes only what is small,
// and only what the kernel takes without a wait.
package link

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/pki"
)

// Address says where a node of the cell listens. A warden's is never dialed for a link, and may be empty.
type Address struct {
	ID       string
	Kind     node.Kind
	HostPort string
	// Incarnation is the least that the node can have there. A lower one is a copy that was left behind.
	Incarnation uint64
	// Below is above every incarnation that it can have, unless it is 0.
	Below uint64 `json:",omitempty"`
	// Pass is known to that node and this one, and to no other executor.
	Pass string
}

// Receiver is the part of node.Actor that a mesh feeds.
type Receiver interface {
	Receive(from *node.Peer, m *wire.Message)
	Link(peer *node.Peer, up bool)
}

// Mesh is one node's links. Send, Deliver, Hold and Release belong to the node's
// loop, which calls them one at a time; that is what orders messages against news of their link.
type Mesh struct {
	self        *node.Peer
	cell        string
	credentials *pki.Credentials
	log         *slog.Logger
	ready       chan struct{}
	running     sync.WaitGroup
	// strangers is the ration of handshakes for callers without a pass.
	strangers *rate.Limiter
	// beginDialing keeps a link to a peer for as long as the mesh runs.
	beginDialing func(*peer)
	// deliver is what DeliverBy was given, or nil.
	deliver atomic.Pointer[func()]
	recent  recentReplies

	// holding is set between Hold and Release, and held has the connections that were sent something meanwhile.
	holding bool
	held    []*conn

	// Only the loop changes peers, and it holds mu to do so.
	mu    sync.Mutex
	peers map[string]*peer
}

// peer is another node and at most two connections to it: the newest, and an
// older one whose end the loop has yet to hear of.
type peer struct {
	ID     string
	meters meters
	ration *rate.Limiter // of handshakes

	// announced is the connection that the receiver believes to be up, and the
	// only one that it sends on. It belongs to the loop.
	announced *conn

	mu      sync.Mutex
	address Address
	newest  *conn // kept once closed, to remember the highest incarnation
	// decommissioned is the highest incarnation that a view has called so.
	decommissioned uint64
	// resident is the mark of whoever last answered a knock at the address, or "".
	resident string
}

// Start links a node to those among nodes that it talks to, until ctx ends.
// It takes over the listener, which is nil for a warden.
func Start(ctx context.Context, credentials *pki.Credentials, listener net.Listener, nodes []Address, log *slog.Logger) (*Mesh, error) {
	self, cell, err := identify(credentials.Certificate)
	if err != nil {
		return nil, err
	}
	m := &Mesh{self: self, cell: cell, credentials: credentials, log: log, peers: map[string]*peer{}, ready: make(chan struct{}, 1), strangers: newRation()}
	here := Address{ID: self.ID, Kind: self.Kind}
	for _, there := range nodes {
		if dials(here, there) || dials(there, here) {
			m.peers[there.ID] = newPeer(there)
		}
	}
	m.beginDialing = func(p *peer) { m.running.Go(func() { m.keepDialing(ctx, p) }) }
	for _, p := range m.peers {
		if dials(here, p.address) {
			m.beginDialing(p)
		}
	}
	m.running.Go(func() { m.keepPulsing(ctx) })
	if listener != nil {
		m.running.Go(func() { m.keepAccepting(ctx, listener) })
	}
	return m, nil
}

// dials reports whether two nodes talk, and it is from that opens their connection.
func dials(from, to Address) bool {
	switch {
	case from.Kind == to.Kind:
		return (to.Kind == node.Monitor || to.Kind == node.Executor) && from.ID > to.ID
	case to.Kind == node.Gateway:
		return from.Kind == node.Executor
	default:
		return to.Kind == node.Monitor
	}
}

func identify(certificate *x509.Certificate) (_ *node.Peer, cell string, err error) {
	n, err := pki.NodeOf(certificate)
	if err != nil {
		return nil, "", err
	}
	key, ok := certificate.PublicKey.(ed25519.PublicKey)
	if !ok {
		return nil, "", fmt.Errorf("the key of %s is not an Ed25519 key", n.ID)
	}
	return &node.Peer{
		ID: n.ID, Kind: node.Kind(n.Kind), Variant: n.Variant, Incarnation: n.Incarnation,
		Key: node.Ed25519(key), Certificate: certificate.Raw,
	}, n.Cell, nil
}

// Self is this node, as its certificate states it.
func (m *Mesh) Self() *node.Peer { return m.self }

// Wait returns once the context has ended and every socket is closed.
func (m *Mesh) Wait() { m.running.Wait() }

// Send is node.Env's.
func (m *Mesh) Send(to string, message *wire.Message) {
	m.heed(message.GetView())
	if p := m.peers[to]; p != nil && p.announced != nil {
		p.announced.send(message)
	}
}

// releaseTime is how long Release may write. The links' own goroutines do the rest.
const releaseTime = 500 * time.Microsecond

// Hold keeps back what is sent until Release, so that each peer's messages share one write.
func (m *Mesh) Hold() { m.holding = true }

// Release sends what has been held. It never blocks.
func (m *Mesh) Release() {
	began := time.Now()
	// Monitors come first, since every round waits for their disks.
	for _, toMonitors := range []bool{true, false} {
		for _, c := range m.held {
			if (c.peer.Kind == node.Monitor) != toMonitors {
				continue
			}
			if time.Since(began) > releaseTime || !c.writeAtOnce() {
				signal(c.writable)
			}
		}
	}
	clear(m.held)
	m.held = m.held[:0]
	m.holding = false
}

// DeliverBy has a link's reader, when it has read all there is, call deliver and not signal
// Ready. That must see to it that Deliver is called, and may do so itself, which saves waking a thread.
func (m *Mesh) DeliverBy(deliver func()) { m.deliver.Store(&deliver) }

// Ready yields a value when Deliver has work to do.
func (m *Mesh) Ready() <-chan struct{} { return m.ready }

func (m *Mesh) wake() { signal(m.ready) }

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// A turn is how much of one peer's backlog is delivered before the others'.
const (
	turnMessages = 32
	turnBytes    = 1 << 20
	turnTime     = 500 * time.Microsecond
)

// Deliver gives every peer one turn. It never blocks.
func (m *Mesh) Deliver(to Receiver) {
	for _, p := range m.peers {
		if p.announced == nil {
			p.announce(to)
		}
		if p.announced != nil && p.takeTurn(to) {
			m.wake()
		}
	}
}

func (p *peer) announce(to Receiver) {
	p.mu.Lock()
	c := p.newest
	p.mu.Unlock()
	if c != nil && c.ctx.Err() == nil {
		p.announced = c
		p.meters.up.Set(1)
		to.Link(c.peer, true)
	}
}

// takeTurn reports whether the peer needs another.
func (p *peer) takeTurn(to Receiver) (more bool) {
	c := p.announced
	closed := c.ctx.Err() != nil // before the inbox, so that the peer's last words are heard
	var began time.Time
	for messages, bytes := 0, int64(0); len(c.inbox) > 0; messages++ {
		if messages == 0 {
			began = time.Now()
		} else if messages == turnMessages || bytes >= turnBytes || time.Since(began) >= turnTime {
			return true
		}
		next := <-c.inbox
		bytes += next.bytes
		c.room.Release(next.bytes)
		c.mesh.heed(next.message.GetView())
		to.Receive(c.peer, next.message)
	}
	if closed {
		p.announced = nil
		p.meters.up.Set(0)
		to.Link(c.peer, false)
	}
	return closed
}

// heed bars the keys that a view, sent or received, says are decommissioned. Until
// the rebuilt executor links with its new key, nothing else would.
func (m *Mesh) heed(view *wire.View) {
	for _, member := range view.GetMembers() {
		if p := m.peers[member.Id]; p != nil && member.Decommissioned > 0 {
			p.decommission(member.Decommissioned)
		}
	}
}

var errDecommissioned = errors.New("its key is decommissioned")

func (p *peer) decommission(incarnation uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.decommissioned = max(p.decommissioned, incarnation)
	if c := p.newest; c != nil && c.peer.Incarnation <= p.decommissioned && c.ctx.Err() == nil {
		c.close(errDecommissioned)
	}
}

// adopt makes c the peer's connection, unless its key is decommissioned or a later one has been seen.
func (p *peer) adopt(c *conn) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if c.peer.Incarnation < p.address.Incarnation {
		return fmt.Errorf("%s has moved to %s", p.ID, p.address.HostPort)
	}
	if p.address.Below != 0 && c.peer.Incarnation >= p.address.Below {
		return fmt.Errorf("incarnation %d of %s is from a layout that the cell is not known to have committed since its recovery", c.peer.Incarnation, p.ID)
	}
	if c.peer.Incarnation <= p.decommissioned {
		return fmt.Errorf("%s: %w", p.ID, errDecommissioned)
	}
	if old := p.newest; old != nil {
		if c.peer.Incarnation < old.peer.Incarnation {
			return fmt.Errorf("incarnation %d of %s has been superseded by %d", c.peer.Incarnation, p.ID, old.peer.Incarnation)
		}
		old.close(errReplaced)
	}
	p.newest = c
	return nil
}
