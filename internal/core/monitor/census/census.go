// Package census keeps the latest news of a cell's nodes, as one monitor has heard it.
package census

import (
	"time"

	"ledgerline/internal/core/incarnation"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// heardTicks is how long a node counts as present after its last message.
const heardTicks = node.Second

// Census is what a monitor has heard from the cell's other nodes. Followers
// keep one too, so that a new leader can judge at once.
type Census struct {
	ticks node.Ticks
	nodes map[string]*Entry
	// heardAt is when any executor was last heard, and resumedAt when that last ended a stall of them all.
	heardAt, resumedAt node.Ticks
}

// Entry is the latest news of one node. Any of its pointers may be nil.
type Entry struct {
	Peer    *node.Peer
	Linked  bool
	Status  *wire.Status
	Process *wire.Process
	// SlowDisk says that a monitor's disk has long been slow beside the others'. MissesTicks says the like of its processor, now or when it last led.
	SlowDisk, MissesTicks bool

	// former is its last incarnation before Peer's.
	former *node.Peer
	// conduct was noted at judgedAt.
	conduct  Conduct
	judgedAt node.Ticks

	heardAt node.Ticks
	// advancedAt is when it last said that its store had moved.
	advancedAt node.Ticks
	// watchedAt is when its warden last reported.
	watchedAt node.Ticks
	// expectedAt is when it was last given a new place.
	expectedAt node.Ticks

	// A warden has a punctuality, and its nodes its delay. See pace.go.
	punctuality    punctuality
	delay, stalled time.Duration
	stalledAt      node.Ticks
}

// IsLinkedInPlace is Linked, unless the link is still that of the copy on a machine which the node has left.
func (e *Entry) IsLinkedInPlace() bool {
	if !e.Linked || e.Process == nil {
		return e.Linked
	}
	return e.Process.Incarnation/incarnation.Generation <= e.Peer.Incarnation/incarnation.Generation
}

// New returns a census that has heard nothing.
func New() *Census { return &Census{nodes: map[string]*Entry{}} }

// Tick ages the news.
func (c *Census) Tick() { c.ticks++ }

// Of returns the entry for a node.
func (c *Census) Of(id string) *Entry {
	e := c.nodes[id]
	if e == nil {
		e = new(Entry)
		c.nodes[id] = e
	}
	return e
}

// Link notes a link's coming or going.
func (c *Census) Link(peer *node.Peer, up bool) {
	e := c.Of(peer.ID)
	if e.Peer != nil && e.Peer.Incarnation != peer.Incarnation {
		e.Status = nil
		e.former = e.Peer
	}
	e.Peer, e.Linked = peer, up
	e.punctuality = nil // it may have restarted, and its clock with it
}

// Hear notes an executor's status.
func (c *Census) Hear(from *node.Peer, status *wire.Status) {
	e := c.Of(from.ID)
	if status.Applied != e.Status.GetApplied() {
		e.advancedAt = c.ticks
	}
	c.noteStall(e, status)
	e.Peer = from
	e.Status = status
	e.heardAt = c.ticks
}

// Watch notes what a warden sees.
func (c *Census) Watch(processes *wire.Processes) {
	for _, process := range processes.Processes {
		e := c.Of(process.Id)
		if process.Incarnation/incarnation.Generation < e.Process.GetIncarnation()/incarnation.Generation {
			continue // from a machine that the node has left
		}
		e.Process = process
		e.watchedAt = c.ticks
	}
}

// Hears reports whether an executor has sent its status lately.
func (c *Census) Hears(id string) bool {
	e := c.Of(id)
	return e.Linked && e.Status != nil && c.ticks-e.heardAt < heardTicks
}

// maxOpeningSeconds is how long an executor is believed to be opening its store, and not to hang in it.
const maxOpeningSeconds = 300

// Opening reports whether an executor says that it is opening its store, which a restart would only begin again.
// A liar can say so for ever, so this may spare its process, but must never keep a challenger from its seat.
func (c *Census) Opening(id string) bool {
	opening := c.Of(id).Status.GetOpening()
	return c.Hears(id) && opening != nil && opening.Seconds < maxOpeningSeconds
}

// Silence is the time since an executor's last status.
func (c *Census) Silence(id string) node.Ticks { return c.ticks - c.Of(id).heardAt }

// Standstill is the time since an executor last said that its store had moved.
func (c *Census) Standstill(id string) node.Ticks { return c.ticks - c.Of(id).advancedAt }

// AttestedRules returns the newest rules that a node's warden has lately found in
// its program, or 0 if that warden is not heard.
func (c *Census) AttestedRules(id string) meta.Rules {
	if !c.HearsWardenOf(id) {
		return 0
	}
	return meta.Rules(c.Of(id).Process.GetNewestRules())
}

// HearsWardenOf reports whether a node's warden has lately told of it.
func (c *Census) HearsWardenOf(id string) bool { return c.ticks-c.Of(id).watchedAt < heardTicks }

// Expect notes that a node has been given a new place, whose warden has not been silent so far.
func (c *Census) Expect(id string) { c.Of(id).expectedAt = c.ticks }

// Unwatched is how long a node's warden has not told of it.
func (c *Census) Unwatched(id string) node.Ticks {
	e := c.Of(id)
	return c.ticks - max(e.watchedAt, e.expectedAt)
}

// SignerOf returns the present or the former incarnation of an executor, if it signed a statement; or nil.
func (c *Census) SignerOf(s *wire.Statement) *node.Peer {
	e := c.Of(s.Executor)
	for _, peer := range []*node.Peer{e.Peer, e.former} {
		if peer != nil && peer.Signed(s) {
			return peer
		}
	}
	return nil
}

// Conduct is what this monitor has seen of a tenure while it led. It outlasts the term,
// or terms that are shorter than a holder may be late would keep a hung one seated.
type Conduct struct {
	// Epoch names the tenure.
	Epoch uint64
	// Overdue and Silence are as in judge.Standing. OwingFor and ProvedFor are the ages of its OwingSince and ProvedAt.
	Overdue, Silence, OwingFor, ProvedFor node.Ticks
}

// conductTicks is how long that counts. Under another leader the executor may have made it all good.
const conductTicks = 3 * node.Second

// NoteConduct takes the judge's latest on an executor.
func (c *Census) NoteConduct(id string, conduct Conduct) {
	e := c.Of(id)
	e.conduct, e.judgedAt = conduct, c.ticks
}

// ConductIn returns what was lately noted of a tenure, or nothing.
func (c *Census) ConductIn(seat *wire.Seat) Conduct {
	e := c.Of(seat.Executor)
	if e.conduct.Epoch != seat.Epoch || c.ticks-e.judgedAt >= conductTicks {
		return Conduct{}
	}
	return e.conduct
}
