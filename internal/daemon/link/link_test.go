package link

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/daemon/release"
)

const patience = 30 * time.Second

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// cell is a monitor that listens, and the executors that a test lets dial it.
type cell struct {
	t         testing.TB
	authority *pki.Authority
	nodes     []Address
	monitor   *end
}

func newCell(t testing.TB) *cell {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	c := &cell{t: t, authority: must(pki.NewAuthority()), nodes: []Address{
		{ID: "m1", Kind: node.Monitor, HostPort: listener.Addr().String()}, {ID: "e1", Kind: node.Executor}, {ID: "e2", Kind: node.Executor},
	}}
	c.monitor = c.start(c.issue("m1", node.Monitor, 1), listener, c.nodes)
	return c
}

func (c *cell) issue(id string, kind node.Kind, incarnation uint64) *pki.Credentials {
	return must(c.authority.IssueNode(pki.Node{Cell: "cell-0", ID: id, Kind: string(kind), Incarnation: incarnation}))
}

func (c *cell) start(credentials *pki.Credentials, listener net.Listener, nodes []Address) *end {
	mesh := must(Start(c.t.Context(), credentials, listener, nodes, slog.New(slog.DiscardHandler)))
	c.t.Cleanup(mesh.Wait)
	return &end{t: c.t, Mesh: mesh, up: map[string]*node.Peer{}, conns: map[string]*conn{}, got: map[string][]*wire.Message{}}
}

// executor returns an honest executor whose link is up at both ends.
func (c *cell) executor(id string) *end {
	e := c.start(c.issue(id, node.Executor, 1), nil, c.nodes[:1])
	e.until(func() bool { return e.up["m1"] != nil })
	c.monitor.until(func() bool { return c.monitor.up[id] != nil })
	return e
}

// dial returns a bare connection that has sent its greeting.
func (c *cell) dial(credentials *pki.Credentials, versions release.Range[Version]) *tls.Conn {
	raw := must(tls.Dial("tcp", c.nodes[0].HostPort, credentials.NodeConfig("cell-0", func(pki.Node) error { return nil })))
	c.t.Cleanup(func() { raw.NetConn().Close() })
	raw.SetDeadline(time.Now().Add(patience))
	binary.Write(raw, binary.BigEndian, versions)
	return raw
}

// rogue returns a bare connection that the monitor believes to be an executor's link.
func (c *cell) rogue(id string, incarnation uint64) *tls.Conn {
	raw := c.dial(c.issue(id, node.Executor, incarnation), Versions())
	c.monitor.until(func() bool { return c.monitor.up[id] != nil && c.monitor.up[id].Incarnation == incarnation })
	return raw
}

// end is a mesh and what it has delivered. It checks the order of its events.
type end struct {
	*Mesh
	t     testing.TB
	up    map[string]*node.Peer
	conns map[string]*conn
	got   map[string][]*wire.Message
	downs []error
}

func (e *end) Receive(from *node.Peer, m *wire.Message) {
	if e.up[from.ID] != from {
		e.t.Errorf("a message from %s came on a link that is not up", from.ID)
	}
	e.got[from.ID] = append(e.got[from.ID], m)
}

func (e *end) Link(peer *node.Peer, up bool) {
	if up == (e.up[peer.ID] != nil) {
		e.t.Errorf("told twice that the link to %s is up: %v", peer.ID, up)
	}
	if up {
		e.up[peer.ID], e.conns[peer.ID] = peer, e.peers[peer.ID].announced
	} else {
		delete(e.up, peer.ID)
		e.downs = append(e.downs, context.Cause(e.conns[peer.ID].ctx))
	}
}

func (e *end) until(done func() bool) {
	e.t.Helper()
	for deadline := time.After(patience); !done(); e.Deliver(e) {
		select {
		case <-e.Ready():
		case <-deadline:
			e.t.Fatal("gave up waiting")
		}
	}
}

func (e *end) whyDown() error {
	e.t.Helper()
	e.until(func() bool { return len(e.downs) > 0 })
	return e.downs[0]
}

func replies(serial, size int) *wire.Message {
	return &wire.Message{Body: &wire.Message_Replies{Replies: &wire.Replies{
		Replies: []*wire.Reply{{Bundle: uint64(serial), Replies: slices.Repeat([]byte{byte(serial)}, size)}},
	}}}
}

func TestMessagesArriveWholeAndInOrder(t *testing.T) {
	c := newCell(t)
	e := c.executor("e1")
	sizes := slices.Concat(slices.Repeat([]int{0, 1, 20_000}, 700), []int{wire.MaxMessageBytes - 100, 5})
	for serial, size := range sizes {
		e.Send("m1", replies(serial, size))
	}
	c.monitor.until(func() bool { return len(c.monitor.got["e1"]) == len(sizes) })
	for serial, m := range c.monitor.got["e1"] {
		got, want := m.GetReplies().Replies[0], replies(serial, sizes[serial]).GetReplies().Replies[0]
		if got.Bundle != want.Bundle || string(got.Replies) != string(want.Replies) {
			t.Fatalf("message %d is not the one that was sent", serial)
		}
	}
}

func TestADialerComesBackAfterItsLinkBreaks(t *testing.T) {
	c := newCell(t)
	e := c.executor("e1")
	e.Send("m1", &wire.Message{Body: &wire.Message_Raft{}}) // forbidden
	e.until(func() bool { return len(e.downs) == 1 && e.up["m1"] != nil })
	e.Send("m1", replies(7, 1))
	c.monitor.until(func() bool { return len(c.monitor.got["e1"]) > 0 })
	if got := c.monitor.got["e1"][0]; got.GetReplies() == nil {
		t.Errorf("the monitor received %v", got)
	}
}

func TestAnOlderIncarnationNeverReturns(t *testing.T) {
	c := newCell(t)
	first := c.rogue("e1", 1)
	second := c.rogue("e1", 2)
	io.Copy(io.Discard, first)
	second.Close()
	c.monitor.until(func() bool { return c.monitor.up["e1"] == nil })

	stale := c.dial(c.issue("e1", node.Executor, 1), Versions())
	stale.Write(must(appendFrame(nil, replies(1, 1))))
	io.Copy(io.Discard, stale)
	if c.monitor.Deliver(c.monitor); c.monitor.peers["e1"].newest.peer.Incarnation != 2 || len(c.monitor.got) > 0 {
		t.Error("the old key was accepted")
	}
}

func TestStrangersAreRefused(t *testing.T) {
	c := newCell(t)
	for name, raw := range map[string]*tls.Conn{
		"another version": c.dial(c.issue("e1", node.Executor, 1), release.Range[Version]{Oldest: Versions().Newest + 1, Newest: Versions().Newest + 2}),
		"an unknown ID":   c.dial(c.issue("e9", node.Executor, 1), Versions()),
		"another kind":    c.dial(c.issue("e2", node.Gateway, 1), Versions()),
	} {
		if pings, _ := io.Copy(io.Discard, raw); pings > headerBytes {
			t.Errorf("%s was given a link", name)
		}
	}
}

func field(number protowire.Number, body []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), body)
}

func TestHostileFramesCloseTheLink(t *testing.T) {
	frame := func(m []byte) []byte { return append(binary.BigEndian.AppendUint32(nil, uint32(len(m))), m...) }
	const reports, replies = 33, 35
	for want, sent := range map[string][]byte{
		"too large":        {0xff, 0xff, 0xff, 0xff},
		"without a body":   frame([]byte{0x08, 0x01}),
		"exactly one body": frame(append(field(replies, nil), field(reports, nil)...)),
		"too many":         frame(field(reports, field(1, make([]byte, maxSmallBytes)))),
		"parts":            frame(field(replies, slices.Repeat(field(2, nil), maxParts+1))),
		"may not send":     frame(field(20, nil)),
	} {
		c := newCell(t)
		c.rogue("e1", 1).Write(sent)
		if err := c.monitor.whyDown(); !strings.Contains(err.Error(), want) || len(c.monitor.got) > 0 {
			t.Errorf("expected %q and no message, but got %q and %d", want, err, len(c.monitor.got))
		}
	}
}

func TestAFloodIsBoundedAndTakesOnlyItsTurn(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	honest, flooder := c.executor("e1"), c.executor("e2")
	for serial := range 4 * maxInboxMessages {
		flooder.Send("m1", replies(serial, 10))
	}
	honest.Send("m1", replies(0, 10))
	// The loop stalls for longer than a peer may be silent, which is not the peers' fault.
	time.Sleep(silenceLimit + 2*pulse)
	flood, word := c.monitor.peers["e2"].announced.inbox, c.monitor.peers["e1"].announced.inbox
	for deadline := time.Now().Add(patience); len(flood) < maxInboxMessages || len(word) == 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the inboxes never filled")
		}
	}
	c.monitor.Deliver(c.monitor)
	// On a busy machine the turn's time may be up before its messages are.
	if got := c.monitor.got; len(got["e1"]) != 1 || len(got["e2"]) == 0 || len(got["e2"]) > turnMessages {
		t.Errorf("one burst brought %d honest messages and %d of the flood", len(got["e1"]), len(got["e2"]))
	}
	c.monitor.until(func() bool { return len(c.monitor.got["e2"]) == 4*maxInboxMessages || len(c.monitor.downs) > 0 })
	if len(c.monitor.downs) > 0 {
		t.Errorf("a link went down: %v", c.monitor.downs)
	}
}

func TestAPeerThatDoesNotReadLosesItsLink(t *testing.T) {
	c := newCell(t)
	c.rogue("e1", 1)
	m := &wire.Message{Body: &wire.Message_Deliveries{Deliveries: &wire.Deliveries{Deliveries: []*wire.Delivery{{Round: make([]byte, 1<<20)}}}}}
	for range 2 * maxOutboxBytes >> 20 {
		c.monitor.Send("e1", m)
	}
	if err := c.monitor.whyDown(); err != errOutboxFull {
		t.Errorf("the link went down because %v", err)
	}
}

// An orderly close would leave them in the kernel, where they count against an executor's memory.
func TestALinkThatGoesDownDropsItsUnsentBytes(t *testing.T) {
	c := newCell(t)
	peer := c.rogue("e1", 1)
	m := &wire.Message{Body: &wire.Message_Deliveries{Deliveries: &wire.Deliveries{Deliveries: []*wire.Delivery{{Round: make([]byte, 1<<20)}}}}}
	for range 2 * maxOutboxBytes >> 20 {
		c.monitor.Send("e1", m)
	}
	_, err := io.Copy(io.Discard, peer.NetConn())
	if !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the peer reads on to %v", err)
	}
}

func TestASilentPeerLosesItsLink(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	began := time.Now()
	c.rogue("e1", 1)
	if err := c.monitor.whyDown(); err != errSilent || time.Since(began) < silenceLimit {
		t.Errorf("the link went down after %v because %v", time.Since(began), err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(must(appendFrame(nil, replies(1, 10)))[headerBytes:])
	f.Add(field(31, field(1, field(6, make([]byte, 32)))))
	f.Fuzz(func(t *testing.T, frame []byte) {
		got, err := decode(frame, &node.Peer{ID: "e1", Kind: node.Executor}, node.Monitor, nil)
		if err == nil && (got.message.Body == nil || got.bytes < int64(len(frame))) {
			t.Errorf("admitted %v at a charge of %d", got.message, got.bytes)
		}
	})
}

// BenchmarkReplies sends one executor's replies at the rated load, 100 kB a
// round, with 16 rounds in flight. BenchmarkLoneMessage is the wait for one.
func BenchmarkReplies(b *testing.B)     { benchmark(b, 100_000, 16) }
func BenchmarkLoneMessage(b *testing.B) { benchmark(b, 200, 1) }

func benchmark(b *testing.B, size, inFlight int) {
	c := newCell(b)
	e, m := c.executor("e1"), replies(1, size)
	b.SetBytes(int64(size * inFlight))
	for b.Loop() {
		for range inFlight {
			e.Send("m1", m)
		}
		c.monitor.until(func() bool { return len(c.monitor.got["e1"]) == inFlight })
		clear(c.monitor.got)
	}
}

func decommissioning(id string, incarnation uint64) *wire.Message {
	return &wire.Message{Body: &wire.Message_View{View: &wire.View{Members: []*wire.Member{{Id: id, Decommissioned: incarnation}}}}}
}

// The key is dead before any successor has shown itself, both to the monitor
// that sends the view and to a node that receives it.
func TestADecommissionedKeyIsDeadAtOnce(t *testing.T) {
	c := newCell(t)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	c.nodes[1].HostPort = listener.Addr().String()
	e1 := c.start(c.issue("e1", node.Executor, 1), listener, c.nodes)
	e2 := c.start(c.issue("e2", node.Executor, 1), nil, c.nodes)
	e1.until(func() bool { return e1.up["m1"] != nil && e1.up["e2"] != nil })
	c.monitor.until(func() bool { return len(c.monitor.up) == 2 })

	c.monitor.Send("e1", decommissioning("e2", 1))
	for _, judge := range []*end{c.monitor, e1} {
		if why := judge.whyDown(); why != errDecommissioned {
			t.Errorf("%s lost a link because %v", judge.Self().ID, why)
		}
	}
	for _, target := range c.nodes[:2] {
		again := must(tls.Dial("tcp", target.HostPort, e2.credentials.NodeConfig("cell-0", func(pki.Node) error { return nil })))
		defer again.Close()
		again.SetDeadline(time.Now().Add(patience))
		binary.Write(again, binary.BigEndian, Versions())
		if pings, _ := io.Copy(io.Discard, again); pings > headerBytes {
			t.Errorf("%s gave the key a new link", target.ID)
		}
	}
	// The true holder redials, and would displace an accepted thief before its first ping.
	for _, judge := range []*end{c.monitor, e1} {
		p := judge.peer("e2")
		if p.mu.Lock(); p.newest != judge.conns["e2"] {
			t.Errorf("%s adopted the key again", judge.Self().ID)
		}
		p.mu.Unlock()
	}
	c.rogue("e2", 2)
}

func TestAnExecutorSpeaksOnlyAsItself(t *testing.T) {
	c := newCell(t)
	own := c.issue("e1", node.Executor, 1)
	vote := func(name string) *wire.Message {
		s := &wire.Statement{Executor: name, Incarnation: 1, Digests: make([]byte, 32)}
		s.Signature = ed25519.Sign(own.Key, s.Signed())
		return &wire.Message{Body: &wire.Message_Vote{Vote: &wire.Vote{Statement: s}}}
	}
	for role, m := range map[string]*wire.Message{
		"itself":               vote("e1"),
		"another executor":     vote("e2"),
		"a monitor":            {Body: &wire.Message_Raft{Raft: []byte{1}}},
		"the monitor's leader": decommissioning("e2", 1),
		"a gateway":            {Body: &wire.Message_Dispute{Dispute: new(wire.Dispute)}},
		"a client's gateway":   {Body: &wire.Message_Submission{Submission: new(wire.Submission)}},
		"an administrator":     {Body: &wire.Message_Command{Command: new(wire.Command)}},
		"a warden":             {Body: &wire.Message_Processes{Processes: new(wire.Processes)}},
	} {
		clear(c.monitor.got)
		raw := c.dial(own, Versions())
		c.monitor.until(func() bool { return c.monitor.up["e1"] != nil })
		raw.Write(must(appendFrame(nil, m)))
		c.monitor.until(func() bool { return c.monitor.up["e1"] == nil || len(c.monitor.got) > 0 })
		if heard := len(c.monitor.got) > 0; heard != (role == "itself") {
			t.Errorf("speaking as %s, it was heard: %v", role, heard)
		}
		raw.Close()
		c.monitor.until(func() bool { return c.monitor.up["e1"] == nil })
	}
}

// laborious is a receiver that takes a whole turn's time over each message.
type laborious struct{ *end }

func (l laborious) Receive(from *node.Peer, m *wire.Message) {
	time.Sleep(turnTime)
	l.end.Receive(from, m)
}

func TestATurnEndsWhenItsTimeIsUp(t *testing.T) {
	c := newCell(t)
	e := c.executor("e1")
	for serial := range turnMessages {
		e.Send("m1", replies(serial, 1))
	}
	for len(c.monitor.conns["e1"].inbox) < turnMessages {
		time.Sleep(time.Millisecond)
	}
	if c.monitor.Deliver(laborious{c.monitor}); len(c.monitor.got["e1"]) != 1 {
		t.Errorf("one peer had %d costly messages handled before the others had a turn", len(c.monitor.got["e1"]))
	}
	c.monitor.until(func() bool { return len(c.monitor.got["e1"]) == turnMessages })
}
