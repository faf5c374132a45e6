package varianttest

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// generator makes random rounds for a rig. It draws on few names and users, so
// that requests collide, and looks at the model, so that many of them succeed.
type generator struct {
	*rand.Rand
	rig       *rig
	sessions  []*client
	deadlines deadlines
	inodes    []uint64    // seen lately, and perhaps gone
	watched   []uint64    // likewise
	linked    []uint64    // likewise, with several links
	sent      []meta.Call // lately, in sessions
	lastPath  string
	cursor    uint64 // the highest seen
}

// client is a session, which may have ended, with what it was granted.
type client struct {
	caller          meta.Caller
	number, lastID  uint64
	handles, leases []uint64
	rootHandles     []uint64 // on the root, where locks of all sessions meet
}

func newGenerator(r *rig, random *rand.Rand) *generator {
	r.next.WallTime = 1_800_000_000 * int64(time.Second)
	return &generator{Rand: random, rig: r, deadlines: deadlines{}}
}

func (g *generator) oneIn(n int) bool { return g.IntN(n) == 0 }

func pick[T any](g *generator, choices ...T) (choice T) {
	if len(choices) == 0 {
		return choice
	}
	return choices[g.IntN(len(choices))]
}

// remember adds an item to a list of the latest few.
func remember[T any](list *[]T, item T, most int) {
	if *list = append(*list, item); len(*list) > most {
		*list = (*list)[1:]
	}
}

// step runs one random round.
func (g *generator) step() *step {
	g.passTime()
	g.decide()
	g.rig.next.Purge = g.oneIn(10)
	var calls []meta.Call
	for range pick(g, 0, 1, 3, 8, 15, 30, 60) {
		calls = append(calls, g.call())
	}
	if g.oneIn(150) {
		calls = append(calls, g.burst()...)
	}
	if g.rig.next.Rules >= meta.Rules2 {
		calls = append(calls, g.linkCalls()...)
		calls = append(calls, g.lockCalls()...)
	}
	s := g.rig.round(calls...)
	g.deadlines.follow(s.results.Changes)
	replies := s.replies()
	for i, call := range s.calls() {
		g.learn(&call, g.rig.decode(replies[i]))
	}
	return s
}

func (g *generator) passTime() {
	g.rig.wait(pick[time.Duration](g, 0, 1, 1, 10, 50, 200) * time.Millisecond)
	switch g.IntN(400) {
	case 0, 1, 2, 3:
		g.rig.wait(pick(g, time.Second, 59*time.Second, meta.RetryKeepMillis*time.Millisecond))
	case 4:
		g.rig.wait(time.Hour)
	case 5:
		g.rig.next.WallTime += meta.FeedKeepNanos
	case 6, 7, 8, 9:
		g.rig.next.WallTime += g.Int64N(int64(time.Second))
	}
}

// decide ends some of the timers that are due, and adds void decisions.
func (g *generator) decide() {
	var decisions []variant.Timer
	for _, timer := range g.deadlines.timers() {
		if timer.Deadline <= g.rig.next.LeaseTime && g.oneIn(4) {
			decisions = append(decisions, timer)
		} else if g.oneIn(300) {
			decisions = append(decisions, variant.Timer{ID: timer.ID, Deadline: timer.Deadline - 1})
		}
	}
	if g.oneIn(20) {
		decisions = append(decisions, variant.Timer{ID: pick(g, g.inodes...), Deadline: g.rig.next.LeaseTime})
	}
	slices.SortFunc(decisions, compareTimers)
	g.rig.next.Decisions = decisions
}

func (g *generator) learn(call *meta.Call, reply meta.Reply) {
	if reply.Attr.Inode != 0 {
		remember(&g.inodes, reply.Attr.Inode, 200)
	}
	if call.Op == meta.OpLink && reply.Code == meta.OK {
		remember(&g.linked, reply.Attr.Inode, 40)
	}
	if reply.Attr.Watched {
		remember(&g.watched, reply.Attr.Inode, 8)
	}
	g.cursor = max(g.cursor, reply.Cursor)
	if call.Op == meta.OpOpenSession && reply.Code == meta.OK {
		remember(&g.sessions, &client{caller: call.Caller, number: reply.Session}, 8)
	}
	at := slices.IndexFunc(g.sessions, func(c *client) bool { return c.number == call.Session })
	if at < 0 {
		return
	}
	c := g.sessions[at]
	if reply.Handle != 0 {
		remember(&c.handles, reply.Handle, 6)
	}
	if reply.Handle != 0 && reply.Attr.Inode == meta.Root {
		remember(&c.rootHandles, reply.Handle, 2)
	}
	if reply.Lease.ID != 0 {
		remember(&c.leases, reply.Lease.ID, 4)
	}
	if reply.Code == meta.SessionEnded {
		g.sessions = slices.Delete(g.sessions, at, at+1)
	}
}

// deadlines has the deadline of every session and lease, by number.
type deadlines map[uint64]uint64

func (d deadlines) follow(changes record.Batch) {
	for c := range changes.All() {
		switch {
		case c.Key[0] != 's' && c.Key[0] != 'l':
		case c.Deleted:
			delete(d, numberOf(c.Key))
		default:
			d[numberOf(c.Key)] = deadlineOf(c)
		}
	}
}

// deadlineOf reads the record of a session or a lease.
func deadlineOf(c record.Change) uint64 {
	rest := c.Value
	next := func() uint64 {
		v, n := binary.Uvarint(rest)
		rest = rest[n:]
		return v
	}
	if first := next(); c.Key[0] == 's' {
		rest = rest[first:]
	} else {
		next()
	}
	next()
	return next()
}

// timers returns the timers in the order of decisions.
func (d deadlines) timers() (timers []variant.Timer) {
	for id, deadline := range d {
		timers = append(timers, variant.Timer{ID: id, Deadline: deadline})
	}
	slices.SortFunc(timers, compareTimers)
	return timers
}

func compareTimers(a, b variant.Timer) int {
	return cmp.Or(cmp.Compare(a.Deadline, b.Deadline), cmp.Compare(a.ID, b.ID))
}
