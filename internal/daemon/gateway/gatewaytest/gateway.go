package gatewaytest

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/gateway"
	"ledgerline/internal/daemon/pki"
)

// Gateway is a real gateway that a test can harm.
type Gateway struct {
	Address string
	// Actor is that of its latest instance.
	Actor node.Actor
	// Hung stops its actor, and Deaf keeps the monitor's views from it.
	Hung, Deaf atomic.Bool
	// Leaderless has the monitor tell it only that it waits.
	Leaderless atomic.Bool
	// Directories tells its latest instance where the gateways now are.
	Directories chan []string
	// MostConnections, unless 0, bounds those of its next instance.
	MostConnections int

	cell  *Cell
	index int
	kill  func()
	post  func(func())
	// held belongs to the actor.
	held []*wire.Reply
}

// Release delivers the replies that were held.
func (g *Gateway) Release() {
	g.post(func() {
		g.answer(g.held...)
		g.held = nil
	})
}

func (g *Gateway) answer(replies ...*wire.Reply) {
	g.hearSeats(&wire.Message{Body: &wire.Message_Replies{Replies: &wire.Replies{Replies: replies}}})
}

func (g *Gateway) hearSeats(m *wire.Message) {
	for _, seat := range seats {
		g.Actor.Receive(&node.Peer{ID: seat.Executor, Kind: node.Executor, Variant: seat.Variant, Incarnation: seat.Incarnation}, m)
	}
}

// Start starts a gateway that was killed, at the same address.
func (g *Gateway) Start() {
	listener := Must(net.Listen("tcp", g.Address))
	g.Address = listener.Addr().String()
	ctx, cancel := context.WithCancel(context.Background())
	l := &instance{Gateway: g, ctx: ctx, posts: make(chan func(), 4096)}
	identity := Must(g.cell.authority.IssueNode(pki.Node{Cell: g.cell.name, ID: l.Self().ID, Kind: string(node.Gateway), Incarnation: 1}, "127.0.0.1"))
	g.Directories = make(chan []string)
	l.actor = Must(gateway.New(l, l.post, listener, &gateway.Setting{Credentials: identity, Cell: g.cell.name, Cells: g.cell.directory, Directories: g.Directories, MostConnections: g.MostConnections}))
	g.Actor = l.actor
	g.post = l.post
	l.hearMonitor()
	var running sync.WaitGroup
	running.Go(l.run)
	g.kill = func() {
		cancel()
		_ = listener.Close()
		running.Wait()
	}
}

// Kill ends the gateway and breaks its connections.
func (g *Gateway) Kill() { g.kill() }

// instance is one run of a gateway: its loop, and as much of an Env as it uses.
type instance struct {
	node.Env
	*Gateway
	ctx   context.Context
	actor node.Actor
	posts chan func()
	sent  []*wire.Message
	// recalls counts those that it has heard.
	recalls int
}

var leader = &node.Peer{ID: "m1", Kind: node.Monitor}

func (l *instance) Self() *node.Peer {
	return &node.Peer{ID: fmt.Sprint("g", l.index+1), Kind: node.Gateway}
}

func (l *instance) Now() time.Duration { return time.Since(l.cell.began) }

func (l *instance) Wall() time.Time { return time.Now() }

func (l *instance) Random(p []byte) { _, _ = rand.Read(p) }

func (l *instance) Send(_ string, m *wire.Message) { l.sent = append(l.sent, m) }

func (l *instance) Fail(err error) { l.cell.t.Error(err) }

func (l *instance) post(event func()) {
	select {
	case l.posts <- event:
	case <-l.ctx.Done():
	}
}

// mostInARow lets a gateway answer pings during a long chain of follow-ups, as a real one does.
const mostInARow = 16

func (l *instance) run() {
	ticks := time.NewTicker(node.Tick)
	defer ticks.Stop()
	for l.ctx.Err() == nil {
		event := func() { l.actor.Tick(); l.hearMonitor() }
		select {
		case <-ticks.C:
		case event = <-l.posts:
		}
		for l.Hung.Load() && l.ctx.Err() == nil { // after the wait, so that nothing posted once it is hung slips through
			<-ticks.C
		}
		if l.ctx.Err() != nil {
			return // or one that was killed while it hung would pass on what it had taken
		}
		event()
		for range len(l.posts) {
			(<-l.posts)()
		}
		handled := 0
		for l.flush(); len(l.sent) > 0 && handled < mostInARow; l.flush() {
			handled++
			m := l.sent[0]
			l.sent = l.sent[1:]
			l.handle(m)
		}
	}
}

// flush first passes on the recalls that are new.
func (l *instance) flush() {
	for _, recalls := range l.cell.recallsAfter(l.recalls) {
		l.recalls++
		l.hearSeats(&wire.Message{Body: &wire.Message_Recalls{Recalls: recalls}})
	}
	l.actor.Flush()
}

func (l *instance) hearMonitor() {
	if l.Leaderless.Load() {
		l.actor.Receive(leader, &wire.Message{Body: &wire.Message_Alarm{Alarm: "m1 waits"}})
		return
	}
	if !l.Deaf.Load() {
		view, history := l.cell.view()
		l.actor.Receive(leader, &wire.Message{Body: &wire.Message_View{View: view}})
		l.actor.Receive(leader, &wire.Message{Body: &wire.Message_History{History: history}})
	}
}

// serveRange answers for every seat. The gateway takes only the answers that echo its question to that seat.
func (l *instance) serveRange(request *wire.RangeRequest) {
	for i, seat := range seats {
		r := &wire.Range{Request: request, Records: []byte(l.cell.Ranges.Load()[i])}
		r.Statement = &wire.Statement{Digests: r.Digest()}
		l.actor.Receive(&node.Peer{ID: seat.Executor, Kind: node.Executor, Variant: seat.Variant, Incarnation: seat.Incarnation}, &wire.Message{Body: &wire.Message_Range{Range: r}})
	}
}

func (l *instance) handle(m *wire.Message) {
	if request := m.GetRangeRequest(); request != nil {
		l.serveRange(request)
	}
	if command := m.GetCommand(); command != nil {
		l.actor.Receive(leader, &wire.Message{Body: &wire.Message_Outcome{Outcome: l.cell.obey(command)}})
	}
	for _, bundle := range m.GetSubmission().GetBundles() {
		if m.GetSubmission().Cells < l.cell.cells.Load() {
			l.refuse(bundle, wire.Refusal_NO_MAJORITY)
			continue
		}
		switch fate, reply := l.cell.execute(l.index, bundle); fate {
		case Overloaded:
			l.refuse(bundle, wire.Refusal_OVERLOADED)
		case NoMajority:
			l.refuse(bundle, wire.Refusal_NO_MAJORITY)
		case Answered:
			l.answer(reply)
		case Held:
			l.held = append(l.held, reply)
		}
	}
}

func (l *instance) refuse(bundle *wire.Bundle, reason wire.Refusal_Reason) {
	refusal := &wire.Refusal{Reason: reason, Bundles: []uint64{bundle.Id}}
	l.actor.Receive(leader, &wire.Message{Body: &wire.Message_Refusal{Refusal: refusal}})
}
