package process

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/link"
)

// maxPosts bounds the functions that wait for the loop, and so a burst of them.
const maxPosts = 4096

// loop feeds an actor its events, one at a time, in bursts. A burst takes a
// bounded amount from every source, so that none can starve another.
type loop struct {
	ctx   context.Context
	fail  context.CancelCauseFunc
	mesh  *link.Mesh
	actor node.Actor
	posts chan func()
	// running is set once the actor has been built.
	running   atomic.Bool
	stalls    stalls
	tickedAt  time.Time
	overheard *overheard
	// Ticks are due at whole multiples after tickingSince. missed is how many came to nothing before the latest.
	tickingSince time.Time
	missed       node.Ticks
}

func newLoop(mesh *link.Mesh) *loop {
	l := &loop{mesh: mesh, posts: make(chan func(), maxPosts), stalls: stalls{stage: "loop"}, overheard: new(overheard)}
	l.ctx, l.fail = context.WithCancelCause(context.Background())
	return l
}

// run returns the error that ended the node.
func (l *loop) run(actor node.Actor) error {
	l.actor, l.tickedAt = actor, time.Now()
	l.tickingSince = l.tickedAt
	l.running.Store(true)
	ticker := time.NewTicker(node.Tick)
	defer ticker.Stop()
	for l.alive() {
		l.burst(l.await(ticker.C))
	}
	return context.Cause(l.ctx)
}

// await returns when there is work, with the event that it took, if any. A
// tick that is due comes first, or a busy node's time would run slow.
func (l *loop) await(ticks <-chan time.Time) func() {
	select {
	case <-ticks:
		return l.tick
	default:
	}
	select {
	case <-ticks:
		return l.tick
	case event := <-l.posts:
		return event
	case <-l.mesh.Ready():
		return nil
	}
}

// tick also logs the times that the whole process, or its machine, stood still.
func (l *loop) tick() {
	now := time.Now()
	if gap := now.Sub(l.tickedAt); gap > 10*node.Tick {
		slog.Warn("stall", "stage", "process", "took", gap.Round(time.Millisecond))
	}
	due := now.Sub(l.tickingSince)/node.Tick - l.tickedAt.Sub(l.tickingSince)/node.Tick
	l.missed = node.Ticks(max(due-1, 0))
	l.tickedAt = now
	l.actor.Tick()
}

// burst delivers messages before a tick, so that after a stall the actor hears
// what had arrived before it judges what is overdue.
func (l *loop) burst(taken func()) {
	began := time.Now()
	l.mesh.Deliver(l)
	if taken != nil {
		l.do(taken)
	}
	for range len(l.posts) {
		l.do(<-l.posts)
	}
	l.do(l.actor.Flush)
	took := time.Since(began)
	burstSeconds.Observe(took.Seconds())
	l.stalls.observe(took)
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

func (l *loop) post(event func()) {
	select {
	case l.posts <- event:
	case <-l.ctx.Done():
	}
}

// worker has a goroutine for as long as the node lives. The actor bounds its queue.
type worker struct {
	name   string
	loop   *loop
	queued chan struct{}

	mu   sync.Mutex
	jobs []job
}

type job struct {
	run  func() error
	done func()
}

// Do implements node.Worker.
func (w *worker) Do(run func() error, done func()) {
	w.mu.Lock()
	w.jobs = append(w.jobs, job{run, done})
	w.mu.Unlock()
	select {
	case w.queued <- struct{}{}:
	default:
	}
}

func (w *worker) work() error {
	seconds, stalls := jobSeconds.WithLabelValues(w.name), stalls{stage: w.name}
	for {
		select {
		case <-w.queued:
		case <-w.loop.ctx.Done():
			return w.loop.ctx.Err()
		}
		for next, ok := w.take(); ok && w.loop.alive(); next, ok = w.take() {
			began := time.Now()
			if err := next.run(); err != nil {
				return err
			}
			took := time.Since(began)
			seconds.Observe(took.Seconds())
			stalls.observe(took)
			if next.done != nil {
				w.loop.post(next.done)
			}
		}
	}
}

func (w *worker) take() (next job, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.jobs) == 0 {
		return job{}, false
	}
	next, w.jobs[0] = w.jobs[0], job{}
	w.jobs = w.jobs[1:]
	return next, true
}
