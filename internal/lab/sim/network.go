package sim

import (
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// As in package link.
const (
	silenceLimit = 3 * time.Second
	redialEvery  = 60 * time.Millisecond
)

// network is the connections between sites. Like TCP it holds messages back
// through a cut, and loses them only with their connection.
type network struct {
	// pairs are the sites that talk, the dialer first.
	pairs [][2]*site
	// paths is indexed by the sending site and then the receiving one.
	paths [][]path
}

type path struct {
	cuts int
	lag  time.Duration
	// share is what its connection gets of the wires.
	share uplink
}

// uplink is a machine's way out. All that its nodes send to other machines waits in one queue.
type uplink struct {
	// bytesPerSecond is 0 if it has no limit.
	bytesPerSecond int
	freeAt         time.Duration
}

// carry returns how long a message takes to leave.
func (u *uplink) carry(now time.Duration, m *wire.Message) time.Duration {
	if u.bytesPerSecond == 0 {
		return 0
	}
	u.freeAt = max(u.freeAt, now) + time.Duration(proto.Size(m))*time.Second/time.Duration(u.bytesPerSecond)
	return u.freeAt - now
}

func (n *network) path(from, to *site) *path { return &n.paths[from.index][to.index] }

// end is one process's end of a connection.
type end struct {
	owner *process
	far   *end
	// announced is set while the owner's actor believes that the link is up.
	announced bool
	closed    bool
	heardAt   time.Duration
	// arriving is on its way to the owner, in order.
	arriving []frame
}

// frame is a message, or else the opening or the closing of the connection.
type frame struct {
	at      time.Duration
	message *wire.Message
	opens   bool
}

func (w *world) startNetwork() {
	for _, from := range w.sites {
		w.network.paths = append(w.network.paths, make([]path, len(w.sites)))
		for _, to := range w.sites {
			if dials(from, to) {
				w.network.pairs = append(w.network.pairs, [2]*site{from, to})
			}
		}
	}
	w.tendNetwork()
}

func dials(from, to *site) bool {
	switch {
	case from.ID == to.ID:
		return false
	case from.Kind == to.Kind:
		return (to.Kind == node.Monitor || to.Kind == node.Executor) && from.index > to.index
	case to.Kind == node.Gateway:
		return from.Kind == node.Executor
	}
	return to.Kind == node.Monitor
}

// tendNetwork does what pulses and redialing do.
func (w *world) tendNetwork() {
	for _, pair := range w.network.pairs {
		for i, s := range pair {
			if s.running != nil {
				s.running.ends[pair[1-i].index].tend()
			}
		}
		w.dial(pair[0], pair[1])
	}
	w.after(w.between(redialEvery/6, redialEvery), w.tendNetwork)
}

func (s *site) awake() bool { return s.running != nil && s.running.pauses == 0 }

func (w *world) dial(from, to *site) {
	if !from.awake() || !to.awake() || w.network.path(from, to).cuts+w.network.path(to, from).cuts > 0 {
		return
	}
	if old := from.running.ends[to.index]; old != nil && !old.closed || w.oneIn(3) {
		return
	}
	if from.running.copyOf(to) != to || to.running.copyOf(from) != from {
		return
	}
	near, far := &end{owner: from.running, heardAt: w.now}, &end{owner: to.running, heardAt: w.now}
	near.far, far.far = far, near
	for _, e := range []*end{near, far} {
		for _, old := range e.owner.ends {
			if old != nil && old.far.owner.self.ID == e.far.owner.self.ID {
				e.owner.handle(old.close)
			}
		}
		e.owner.ends[e.far.owner.site.index] = e
		e.expect(frame{opens: true})
	}
}

// copyOf returns a node's successor once this instance has linked with it. No layout bars the old copy before that.
func (p *process) copyOf(s *site) *site {
	if s.successor != nil && p.ends[s.successor.index] != nil {
		return s.successor
	}
	return s
}

func (e *end) inward() *path { return e.owner.w.network.path(e.far.owner.site, e.owner.site) }

// tend delivers what a cut held back, and closes a connection that has been
// silent, or whose far machine no longer knows of it.
func (e *end) tend() {
	if e == nil || e.closed {
		return
	}
	now, far, open := e.owner.w.now, e.far.owner, e.inward().cuts == 0
	switch gone := far.dead || e.far.closed; {
	case e.owner.pauses > 0, open && !gone && far.pauses == 0:
		e.heardAt = now
	case now-e.heardAt > silenceLimit, open && gone && len(e.arriving) == 0 && far.site.machine.warden.running != nil:
		e.owner.handle(e.close)
	}
	if open && e.due() && e.owner.pauses == 0 {
		e.owner.handle(e.deliver)
	}
}

func (e *end) send(m *wire.Message) {
	switch m.Body.(type) {
	case *wire.Message_Submission, *wire.Message_CheckpointPart, *wire.Message_Range:
		// The receiver owns a message, and builds on these.
		m = proto.CloneOf(m)
	}
	e.far.expect(frame{message: m})
}

func (e *end) expect(f frame) {
	w := e.owner.w
	if e.closed || e.owner.dead {
		return
	}
	f.at = w.now + w.about(w.pace.message) + e.inward().lag + e.inward().share.carry(w.now, f.message)
	if from := e.far.owner.site.machine; from != e.owner.site.machine {
		f.at += from.uplink.carry(w.now, f.message) + e.far.owner.site.linkTakes + e.owner.site.linkTakes
	}
	if n := len(e.arriving); n > 0 {
		f.at = max(f.at, e.arriving[n-1].at)
	}
	e.arriving = append(e.arriving, f)
	e.owner.after(f.at-w.now, e.deliver)
}

func (e *end) due() bool { return len(e.arriving) > 0 && e.arriving[0].at <= e.owner.w.now }

func (e *end) deliver() {
	for e.due() && e.inward().cuts == 0 && !e.owner.dead {
		f := e.arriving[0]
		e.arriving = e.arriving[1:]
		switch {
		case f.opens:
			e.announced = true
			e.owner.actor.Link(e.far.owner.self, true)
		case f.message == nil:
			e.close()
		default:
			e.receive(f.message)
		}
	}
}

func (e *end) receive(m *wire.Message) {
	from := e.far.owner
	e.owner.spent += messageCost
	if err := node.Admit(from.self, e.owner.self.Kind, m); err != nil {
		if !from.site.lied {
			e.owner.w.violate(WellMannered, "%s sent %s a bad message: %v", from.self.ID, e.owner.self.ID, err)
		}
		e.close()
		return
	}
	e.owner.actor.Receive(from.self, m)
}

// close is an event of the owner, whose actor hears of it.
func (e *end) close() {
	announced := e.announced
	e.hangUp()
	if announced {
		e.owner.actor.Link(e.far.owner.self, false)
	}
}

// hangUp loses all that was coming, and perhaps the last of what was sent.
func (e *end) hangUp() {
	if e.closed {
		return
	}
	e.closed, e.announced, e.arriving = true, false, nil
	e.far.arriving = e.far.arriving[:e.owner.w.random.IntN(len(e.far.arriving)+1)]
	e.far.expect(frame{})
}
