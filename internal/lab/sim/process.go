package sim

import (
	"log/slog"
	"slices"
	"time"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/executor"
	"ledgerline/internal/core/monitor"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/fault"
)

// process is one instance of a node, and its node.Env.
type process struct {
	// journaled is the hash of the last round that the oracle has found in its journal.
	journaled []byte
	// journalRotted says that the storm has turned a bit there, which may hide the records that it syncs after that one.
	journalRotted bool
	w             *world
	site          *site
	self          *node.Peer
	instance      uint64
	bornAt        time.Duration
	log           *slog.Logger

	actor    node.Actor
	injector *fault.Injector
	workers  []*worker
	// ends holds the newest connection to each site, by its index.
	ends []*end
	// voter is a gateway's, and store an executor's once it is open.
	voter *gateway
	store *store

	// stated is set once the oracle has checked a DURABILITY statement of this instance.
	stated bool

	dead bool
	// While any pause holds, events are parked.
	pauses   int
	parked   []func()
	flushing bool
	// missed counts the ticks that have fallen in pauses since the last.
	missed node.Ticks
	// flushAt is when the timer that its actor asked for fires.
	flushAt time.Duration
	loop
}

// spawn starts an instance at a site.
func (w *world) spawn(s *site) {
	p := &process{w: w, site: s, self: s.Peer, instance: s.instance, bornAt: w.now, log: w.logger(s.ID), ends: make([]*end, len(w.sites))}
	p.injector = &fault.Injector{Sleep: w.sleep}
	// A start takes no time, so it could never wait out a hung disk.
	p.injector.Set(slices.DeleteFunc(slices.Clone(s.faults), func(f fault.Setting) bool { return f.Kind == fault.HungDisk })...)
	s.running, s.disk.Before = p, w.awaitDisk
	env := p.injector.Node(p)
	actor, err := p.build(env)
	if err != nil {
		p.Fail(err)
		return
	}
	p.injector.Set(s.faults...)
	p.actor = env.Wrap(actor)
	if s.Kind == node.Warden {
		p.tickEvery(reportEvery)
	} else {
		p.tickEvery(node.Tick)
	}
}

func (p *process) build(env node.Env) (node.Actor, error) {
	switch p.self.Kind {
	case node.Monitor:
		return monitor.New(env, p.w.cellFor(p.site), &p.site.note)
	case node.Executor:
		open := p.injector.Variant(p.openStore)
		return executor.New(env, p.w.cellFor(p.site), func() (variant.Store, error) { return open(variant.Options{}) })
	case node.Gateway:
		p.voter = newGateway(env)
		return p.voter, nil
	}
	return newWarden(p), nil
}

// tickEvery drops the ticks that fall in a pause, as a real ticker does.
func (p *process) tickEvery(period time.Duration) {
	var tick func()
	handle := p.actor.Tick
	tick = func() {
		if p.w.hasCosts() {
			p.gatherTick()
		} else if p.pauses == 0 {
			p.handle(handle)
			p.missed = 0
		} else {
			p.missed++
		}
		if !p.dead {
			p.w.after(period, tick)
		}
	}
	p.w.after(p.w.between(0, period), tick)
}

func (p *process) after(delay time.Duration, run func()) { p.w.push(delay, p, run) }

// handle runs one event. Mostly it is a burst of its own, and sometimes the
// flush waits for others to join it.
func (p *process) handle(run func()) {
	switch {
	case p.dead:
		return
	case p.w.hasCosts():
		p.gather(run)
		return
	case p.pauses > 0:
		p.parked = append(p.parked, run)
		return
	}
	run()
	switch {
	case p.dead || p.flushing:
	case p.w.oneIn(16):
		p.flushing = true
		p.after(p.w.about(p.w.pace.job), func() { p.flushing = false })
	default:
		p.actor.Flush()
		p.setTimer()
	}
}

// setTimer brings about the flush that an actor asks for. Its ticks are never late, which it could not tell anyway.
func (p *process) setTimer() {
	in := node.NextWake(p.actor).FlushIn
	if at := p.w.now + in; in > 0 && (p.flushAt <= p.w.now || at < p.flushAt) {
		p.flushAt = at
		p.after(in, func() {})
	}
}

// pause freezes the process, with its workers and its connections.
func (p *process) pause(span time.Duration) {
	p.pauses++
	p.w.after(span, func() {
		p.pauses--
		parked := p.parked
		p.parked = nil
		p.handle(func() {
			for _, run := range parked {
				if !p.dead {
					run()
				}
			}
		})
	})
}

// halt ends the process and its jobs where they stand, and tells nobody.
func (p *process) halt() {
	p.dead, p.site.running = true, nil
	for _, worker := range p.workers {
		worker.stop()
	}
}

// kill is halt on a machine that stays up: its connections close, and its
// warden sees it exit, with the error of a process that failed by itself.
func (p *process) kill(err error) {
	p.halt()
	p.hangUp()
	p.w.mourn(p, err)
}

func (p *process) hangUp() {
	for _, e := range p.ends {
		if e != nil {
			e.hangUp()
		}
	}
}

// Fail implements node.Env.
func (p *process) Fail(err error) {
	if !p.dead {
		p.w.note(p.self.ID, "failed: %v", err)
		p.w.oracle.failed(p.site, err)
		p.kill(err)
	}
}

// Send implements node.Env.
func (p *process) Send(to string, m *wire.Message) {
	far := p.w.byID[to]
	if p.dead || far == nil {
		return
	}
	far = p.copyOf(far)
	p.spent += messageCost
	if p.site.garbling > 0 {
		m = p.garble(m)
	}
	if p.w.intercept != nil {
		m = p.w.intercept(p, m)
	}
	p.w.oracle.watch(p, far, m)
	if e := p.ends[far.index]; e != nil && e.announced {
		e.send(m)
	}
}

// Random implements node.Env.
func (p *process) Random(b []byte) {
	for i := range b {
		b[i] = byte(p.w.random.Uint32())
	}
}

// Boot is unknown, so each start of a simulated node is like a reboot.
func (p *process) Boot() (string, time.Duration) { return "", 0 }

func (p *process) Self() *node.Peer           { return p.self }
func (p *process) Instance() uint64           { return p.instance }
func (p *process) Now() time.Duration         { return p.w.now - p.bornAt }
func (p *process) Wall() time.Time            { return epoch.Add(p.w.now) }
func (p *process) Slept() time.Duration       { return 0 }
func (p *process) Missed() node.Ticks         { return p.missed }
func (p *process) Sign(message []byte) []byte { return p.self.Key.(key).sign(message) }
func (p *process) Disk() disk.FS              { return p.site.disk }
func (p *process) Log() *slog.Logger          { return p.log }
