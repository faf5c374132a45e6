package fault

import (
	"sync/atomic"
	"time"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// Node stands between an actor and its world. It is the Env to build the actor
// on, and Wrap returns the Actor to deliver events to.
type Node struct {
	node.Env
	in    *Injector
	actor node.Actor

	links  []*link // a slice, so that they are visited in one order
	parked []func()
	skew   atomic.Pointer[skew]
	flood  uint64 // the last timer invented
	// certified is the newest certificate that the node has been sent.
	certified *wire.Certificate
	pace      pace
	// withheld is the share of a message of replies that is still to be kept back.
	withheld float64
	// claimed is the checkpoint that the store had when it began to claim that it lags.
	claimed  uint64
	brokenAt time.Duration
}

// Node decorates env, for an instance that is about to begin.
func (in *Injector) Node(env node.Env) *Node {
	n := &Node{Env: env, in: in}
	n.sabotage()
	return n
}

// Wrap decorates the actor that was built on n.
func (n *Node) Wrap(actor node.Actor) node.Actor {
	n.actor = actor
	return events{n}
}

// Disk implements node.Env.
func (n *Node) Disk() disk.FS { return n.in.Disk(n.Env.Disk()) }

// Send implements node.Env.
func (n *Node) Send(to string, m *wire.Message) {
	if m = n.tamper(to, m); m != nil {
		n.send(n.link(to), m)
	}
}

// NewWorker implements node.Env.
func (n *Node) NewWorker(name string) node.Worker { return worker{n.Env.NewWorker(name), n} }

// worker keeps the ends of jobs from a hung actor.
type worker struct {
	node.Worker
	n *Node
}

func (w worker) Do(job func() error, done func()) {
	if done == nil {
		w.Worker.Do(job, nil)
		return
	}
	w.Worker.Do(job, func() {
		if w.n.hung() || len(w.n.parked) > 0 {
			w.n.parked = append(w.n.parked, done)
		} else {
			done()
		}
	})
}

func (n *Node) hung() bool { return n.in.strikes(Hang) }

// events is the decorated actor.
type events struct{ *Node }

func (e events) Receive(from *node.Peer, m *wire.Message) {
	for _, c := range m.GetCertificates().GetCertificates() {
		if c.Number >= e.certified.GetNumber() {
			e.certified = c
		}
	}
	e.forge(m.GetView())
	e.receive(e.link(from.ID), from, m)
}

func (e events) Link(peer *node.Peer, up bool) { e.replace(e.link(peer.ID), peer, up) }

func (e events) Tick() {
	if e.sabotage() {
		e.Env.Fail(errSabotage)
		return
	}
	e.adjustClock()
	if e.hung() {
		return
	}
	for len(e.parked) > 0 {
		done := e.parked[0]
		e.parked = e.parked[1:]
		done()
	}
	for _, l := range e.links {
		e.tend(l)
	}
	e.takeRounds()
	e.breakLinks()
	e.floodReports()
	e.actor.Tick()
}

func (e events) Flush() {
	if !e.hung() {
		e.actor.Flush()
	}
}

// skew maps true readings to wrong ones, from the last change of settings on.
type skew struct {
	since time.Duration // the true monotonic reading at that change
	rate  float64
	step  time.Duration
	// kept is what the monotonic clock gained before that change. It cannot
	// give that back, as the time of day does.
	kept time.Duration
}

func (s *skew) driftAt(now time.Duration) time.Duration {
	return time.Duration(float64(now-s.since) * (s.rate - 1))
}

// Now implements node.Env.
func (n *Node) Now() time.Duration {
	s, now := n.skew.Load(), n.Env.Now()
	if s == nil {
		return now
	}
	return now + s.driftAt(now) + s.kept
}

// Wall implements node.Env.
func (n *Node) Wall() time.Time {
	s := n.skew.Load()
	if s == nil {
		return n.Env.Wall()
	}
	return n.Env.Wall().Add(s.driftAt(n.Env.Now()) + s.step)
}

func (n *Node) adjustClock() {
	next := skew{rate: 1}
	if s := n.in.find(ClockRate); n.in.strike(s) {
		next.rate = s.Rate
	}
	if s := n.in.find(ClockStep); n.in.strike(s) {
		next.step = s.Span
	}
	old := n.skew.Load()
	if old == nil {
		old = &skew{rate: 1}
	}
	if next.rate == old.rate && next.step == old.step {
		return
	}
	next.since = n.Env.Now()
	next.kept = old.kept + old.driftAt(next.since)
	if next.step != old.step {
		next.kept += max(next.step, 0)
	}
	changed := next
	n.skew.Store(&changed)
}
