package fault

import (
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// A cut holds messages back, as TCP would, until it has lasted patience or
// maxHeld of them wait. Then they are lost.
const (
	patience = time.Second
	maxHeld  = 1 << 14
)

// link keeps the promise of node.Actor.Link through a cut. Once a message is
// lost, no later one passes in that direction, and when the cut heals the real
// link is broken, so that both ends hear of the loss and start afresh.
type link struct {
	id string
	// real is the peer while the real link is up, and told while the actor
	// believes so. stale says that told is from an earlier link than real.
	real, told *node.Peer
	stale      bool

	out, in lane
	// breaking says that the real link has been made to go down.
	breaking bool
	// answeredAt is when a liar that waits to be asked last used it.
	answeredAt time.Duration
}

// lane is one direction of a link.
type lane struct {
	held []held
	lost bool
}

type held struct {
	message *wire.Message
	since   time.Duration
}

func (l *lane) clear() bool { return len(l.held) == 0 && !l.lost }

func (l *lane) hold(m *wire.Message, now time.Duration) {
	if l.lost || len(l.held) == maxHeld {
		*l = lane{lost: true}
		return
	}
	l.held = append(l.held, held{m, now})
}

func (l *lane) expire(now time.Duration) {
	if len(l.held) > 0 && now-l.held[0].since > patience {
		*l = lane{lost: true}
	}
}

// release passes on the messages held since that time or longer.
func (l *lane) release(since time.Duration, pass func(*wire.Message)) {
	for len(l.held) > 0 && l.held[0].since <= since {
		m := l.held[0].message
		l.held = l.held[1:]
		pass(m)
	}
}

func (n *Node) link(id string) *link {
	for _, l := range n.links {
		if l.id == id {
			return l
		}
	}
	l := &link{id: id}
	n.links = append(n.links, l)
	return l
}

func (n *Node) mute(l *link) bool { return n.in.strike(n.in.toward(Mute, l.id)) }
func (n *Node) deaf(l *link) bool { return n.in.strike(n.in.toward(Deaf, l.id)) }

func (n *Node) send(l *link, m *wire.Message) {
	switch {
	case l.real == nil || l.stale:
	case n.mute(l) || n.in.strike(n.in.toward(Dawdle, l.id)) || !l.out.clear():
		l.out.hold(m, n.Env.Now())
	default:
		n.Env.Send(l.id, m)
	}
}

func (n *Node) receive(l *link, from *node.Peer, m *wire.Message) {
	if n.deaf(l) || n.hung() || !l.in.clear() || l.told == nil || l.stale {
		l.in.hold(m, n.Env.Now())
	} else {
		n.deliver(from, m)
	}
}

// replace follows the real link as it comes up or goes down.
func (n *Node) replace(l *link, peer *node.Peer, up bool) {
	*l = link{id: l.id, told: l.told, stale: l.told != nil}
	if up {
		l.real = peer
	}
	if !n.hung() {
		n.tend(l)
	}
}

// tend moves a link on as time passes and settings change.
func (n *Node) tend(l *link) {
	now, mute, deaf := n.Env.Now(), n.mute(l), n.deaf(l)
	if mute {
		l.out.expire(now)
	}
	if deaf {
		l.in.expire(now)
	}
	if mute && deaf && (l.out.lost || l.in.lost) {
		// Cut both ways, a real link would time out.
		l.out, l.in = lane{lost: true}, lane{lost: true}
	}
	n.tell(l, mute && deaf)
	if l.real == nil {
		return
	}
	if l.out.lost && !mute || l.in.lost && !deaf {
		n.sever(l)
	}
	if !mute {
		due := now
		if s := n.in.toward(Dawdle, l.id); s != nil {
			due -= s.Span
		}
		l.out.release(due, func(m *wire.Message) { n.Env.Send(l.id, m) })
	}
	if !deaf && l.told != nil {
		l.in.release(now, func(m *wire.Message) { n.deliver(l.told, m) })
	}
}

// sever has the peer close a link, since node.Admit refuses a vote with no statement.
func (n *Node) sever(l *link) {
	if !l.breaking {
		l.breaking = true
		n.Env.Send(l.id, &wire.Message{Body: &wire.Message_Vote{Vote: new(wire.Vote)}})
	}
}

func (n *Node) breakLinks() {
	s := n.in.find(BreakLinks)
	if s == nil || n.Env.Now()-n.brokenAt < s.Span {
		return
	}
	n.brokenAt = n.Env.Now()
	for _, l := range n.links {
		if l.real != nil && n.in.strike(n.in.toward(BreakLinks, l.id)) {
			n.sever(l)
		}
	}
}

// tell brings the actor's belief about a link up to date. No link comes up
// across a partition.
func (n *Node) tell(l *link, partitioned bool) {
	dead := l.out.lost && l.in.lost
	if peer := l.told; peer != nil && (l.stale || dead) {
		l.told = nil
		n.pace.forget(peer)
		n.actor.Link(peer, false)
		l.stale = false
	}
	if l.told == nil && l.real != nil && !dead && !partitioned {
		l.told = l.real
		n.actor.Link(l.told, true)
	}
}
