package process

import (
	"context"
	"ledgerline/internal/core/knob"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/link"
)

const (
	// maxPosts bounds the functions that wait for the loop, and so a burst of them.
	maxPosts = 4096
	// borrowTime is how long a goroutine with work of its own goes on starting bursts.
	borrowTime = 100 * time.Microsecond
	// stallTicks are missed in a row before that is logged.
	stallTicks = 10
)

// loop feeds an actor its events, one at a time, in bursts. A burst takes a
// bounded amount from every source, so that none can starve another.
//
// Waking a thread costs more than most bursts. So a goroutine that brings an event, and would
// then wait, runs the burst itself: a link's reader, a worker, a gateway's lane or the timer.
// The loop's own goroutine runs those that nobody else has time for.
type loop struct {
	ctx   context.Context
	fail  context.CancelCauseFunc
	mesh  *link.Mesh
	posts chan func()
	// called wakes the loop's own goroutine.
	called chan struct{}
	// running is set once the actor has been built.
	running   atomic.Bool
	overheard *overheard
	// slack says that slowMonitorThread has been at work.
	slack bool

	// wanted says that an event has come since the last burst began. Whoever sets it then
	// tries to take turn, and whoever gives up turn then looks at it, so no event is left waiting.
	wanted atomic.Bool
	// turn is held for a burst, and before and after run. It guards all that follows.
	turn     sync.Mutex
	actor    node.Actor
	stalls   stalls
	began    time.Time
	schedule schedule
	setTimer func(after time.Duration)
	timerAt  time.Duration
}

func newLoop(mesh *link.Mesh) *loop {
	l := &loop{
		mesh: mesh, posts: make(chan func(), maxPosts), called: make(chan struct{}, 1),
		stalls: stalls{stage: "loop"}, overheard: new(overheard), began: time.Now(),
	}
	l.ctx, l.fail = context.WithCancelCause(context.Background())
	l.turn.Lock()
	mesh.DeliverBy(l.Serve)
	return l
}

// run returns the error that ended the node.
func (l *loop) run(actor node.Actor) error {
	var stopTimer func()
	l.setTimer, stopTimer = startTimer(l.Serve)
	defer stopTimer()
	l.actor = actor
	l.began = time.Now()
	l.running.Store(true)
	l.turn.Unlock()
	for l.alive() {
		l.serveFor(math.MaxInt64)
		select {
		case <-l.called:
		case <-l.mesh.Ready():
		case <-l.ctx.Done():
		}
	}
	l.turn.Lock()
	return context.Cause(l.ctx)
}

// Serve sees to it that the events so far are handled, on the caller's goroutine if no other is at it.
func (l *loop) Serve() { l.serveFor(borrowTime) }

func (l *loop) serveFor(limit time.Duration) {
	l.wanted.Store(true)
	for began := time.Now(); l.wanted.Load() && l.alive(); {
		if time.Since(began) > limit {
			nudge(l.called)
			return
		}
		if !l.turn.TryLock() {
			return
		}
		l.wanted.Store(false)
		l.burst()
		l.turn.Unlock()
	}
}

// burst gives the ticks of a nap first, since they passed before the messages came. It delivers messages
// before any other tick, so that after a stall the actor hears what had arrived before it judges what is overdue.
func (l *loop) burst() {
	began := time.Since(l.began)
	l.keepPunctual()
	l.mesh.Hold()
	slept, due := l.schedule.advance(began)
	for range slept {
		l.do(l.actor.Tick)
	}
	l.mesh.Deliver(l)
	if due {
		l.do(l.tick)
	}
	for range len(l.posts) {
		l.do(<-l.posts)
	}
	l.do(l.actor.Flush)
	var wake node.Wake
	l.do(func() { wake = node.NextWake(l.actor) })
	flushed := time.Since(l.began)
	l.mesh.Release()
	ended := time.Since(l.began)
	if next := l.schedule.next(wake, flushed); next != l.timerAt {
		l.timerAt = next
		l.setTimer(next - ended)
	}
	burstSeconds.Observe((ended - began).Seconds())
	l.stalls.observe(ended - began)
	knob.Note("loop", ended-began)
}

// tick also logs the times that the whole process, or its machine, stood still.
func (l *loop) tick() {
	if missed := l.schedule.missed; missed >= stallTicks {
		slog.Warn("stall", "stage", "process", "took", (missed + 1).Duration())
	}
	l.actor.Tick()
}

func (l *loop) alive() bool { return l.ctx.Err() == nil }

func (l *loop) do(event func()) {
	if l.alive() {
		event()
	}
}

// Receive implements link.Receiver.
func (l *loop) Receive(from *node.Peer, m *wire.Message) {
	l.overheard.received(m)
	l.do(func() { l.actor.Receive(from, m) })
}

func (l *loop) send(to string, m *wire.Message) {
	l.overheard.sent(m)
	l.do(func() { l.mesh.Send(to, m) })
}

// Link implements link.Receiver.
func (l *loop) Link(peer *node.Peer, up bool) { l.do(func() { l.actor.Link(peer, up) }) }

// post has the loop's own goroutine handle an event.
func (l *loop) post(event func()) {
	l.Queue(event)
	nudge(l.called)
}

// Queue leaves an event for the next burst, which the caller must bring about.
func (l *loop) Queue(event func()) {
	select {
	case l.posts <- event:
		return
	default:
	}
	nudge(l.called)
	select {
	case l.posts <- event:
	case <-l.ctx.Done():
	}
}

func nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
