// Package rules executes spec/SPEC.md, whose sections the comments cite.
//
// The state is in two halves. The ledger has sessions, handles, leases and the like wholly in memory.
// The tree of directories and files is in the store, beneath an overlay of the rounds that are not stored yet.
// Each operation is a small type that declares what it touches and then runs. A plan fetches what
// was declared, and the schedule runs side by side the writes that declared different directories.
package rules

import (
	"bytes"
	"hash/maphash"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/btree/store"
	"ledgerline/meta"
)

// Config tunes a machine. None of it changes a result.
type Config struct {
	// Routes is how many resolved paths are remembered. They take at most 512 bytes each on average, so fewer long ones are.
	Routes int
	// Lanes is how many writes may run at once, and MinAhead the fewest that are worth sharing out among them.
	Lanes, MinAhead int
}

// Machine implements variant.Machine.
type Machine struct {
	tree     *store.Tree
	ledger   *Ledger
	overlay  overlay
	sweeper  *sweeper
	desk     desk
	atlas    atlas
	forecast forecast
	runners  runners
	// readers lends out tasks for reads, and surveyors their like for plans.
	readers, surveyors sync.Pool

	// The rest belongs to the serial stage.

	schedule   schedule
	moves      moveHistory
	arrivals   arrivalHistory
	timers     *timers
	generator  generator
	purgedAt   time.Duration
	wantsPurge bool
	// No trash record is below trashFront. isLapsing says that the latest purge may have left some that have lapsed.
	trashFront []byte
	isLapsing  bool
	// seed, report and fetches are those of the round in hand.
	seed    [32]byte
	report  report
	fetches atomic.Int64
}

// NewMachine takes over a ledger that is level with the tree. The ledger is of no use to anybody else afterwards.
func NewMachine(tree *store.Tree, ledger *Ledger, config Config, leaseTime uint64, now time.Duration) *Machine {
	g := newGenerator()
	m := &Machine{tree: tree, ledger: ledger, timers: ledger.timers, generator: g, purgedAt: now, report: newReport()}
	m.timers.setClock(leaseTime, now)
	m.moves = ledger.moveRecords.history()
	ledger.moveRecords = nil
	m.arrivals = ledger.arrivalRecords.history()
	ledger.arrivalRecords = nil
	m.trashFront = encoder(nil).stem(trashTable, 0)
	m.overlay.scatter = g.scatterer()
	m.overlay.hash = func(key []byte) uint64 { return tree.HashBy(new(store.Hint), key) }
	m.overlay.versions.open()
	m.sweeper = newSweeper(&m.overlay)
	m.atlas.seed = maphash.MakeSeed()
	m.atlas.scatter = g.scatterer()
	m.atlas.routes = make([][2]routePlace, (config.Routes+1)/2)
	m.readers.New = func() any { return m.newTask(reading) }
	m.surveyors.New = func() any { return newSurveyor(m) }
	m.forecast.secret = [2]uint64{g.word(), g.word()}
	m.forecast.planning = map[chan struct{}]uint64{}
	// Only plans see this moment, and the newest rules make them fetch the most.
	m.desk.open(&m.overlay, &view{moment: moment{rules: meta.NewestRules, globals: ledger.globals, audit: ledger.audit, leaseTime: leaseTime, trashFront: m.trashFront, history: ledger.endRound()}})
	m.schedule = schedule{clerk: m.newTask(applying), minAhead: config.MinAhead}
	for range config.Lanes {
		m.schedule.lanes = append(m.schedule.lanes, &lane{task: m.newTask(applying)})
	}
	return m
}

// newTask returns one that waits for the disk by itself, when its stock lacks something.
func (m *Machine) newTask(s stage) *task {
	fetch := func(queries []*store.Query) {
		if s == applying {
			m.fetches.Add(int64(len(queries)))
		}
		err := m.tree.Fetch(queries)
		if err != nil {
			panic(failure{err})
		}
	}
	return &task{machine: m, ledger: m.ledger, stage: s, fetch: fetch, ownPages: make([]*page, 0, 4)}
}

// Prepare implements variant.Machine.
func (m *Machine) Prepare(round *variant.Round) (variant.Plan, error) {
	end := m.forecast.begin(round.Number)
	defer end()
	return m.offer(round.Writes, round.Purge, round.Number)
}

// PrepareReads implements variant.Machine.
func (m *Machine) PrepareReads(calls []meta.Call) (variant.Plan, error) {
	return m.offer(calls, false, 0)
}

func (m *Machine) offer(calls []meta.Call, purge bool, round uint64) (variant.Plan, error) {
	if len(calls) == 0 && !purge {
		return nil, nil
	}
	p, _, err := m.prepare(calls, purge, round)
	if err != nil {
		return nil, err
	}
	return p, nil
}

// Apply implements variant.Machine.
func (m *Machine) Apply(round *variant.Round, given variant.Plan, now time.Duration, out *variant.Results) (_ variant.View, err error) {
	defer catch(&err)
	p, _ := given.(*plan)
	if p == nil || !m.overlay.knowsSince(p.epoch.stored) {
		p, out.Fetches, err = m.prepare(round.Writes, round.Purge, 0)
		if err != nil {
			return nil, err
		}
		defer p.Release()
	} else {
		// Waiting for the last round to be filed would cost more than it is likely to find.
		out.Fetches, err = m.retryLost(p, round.Writes, m.desk.filed.Load)
		if err != nil {
			return nil, err
		}
	}
	// While the round runs, the ledger is read as it stands and any number may be an inode's.
	during := &moment{tick: tick(round.Number + 1), rules: round.Rules, now: round.WallTime, leaseTime: round.LeaseTime, audit: m.ledger.audit}
	during.globals = globals{base: math.MaxUint64, leap: m.ledger.globals.leap}
	m.schedule.eachTask(func(t *task) { t.moment = during })
	m.seed = round.Seed
	m.timers.setClock(round.LeaseTime, now)
	if round.Purge {
		m.purgedAt = now
		m.wantsPurge = false
	}

	oldGlobals := m.ledger.globals
	oldMoves := m.moves
	oldArrivals := m.arrivals.count
	m.execute(round, p, out)
	m.report.tables(m.ledger, oldGlobals, during.audit)
	m.moves.reportSince(oldMoves, &m.report)
	m.arrivals.reportSince(oldArrivals, &m.report)
	out.Fetches += int(m.fetches.Swap(0))
	v := m.publish(*during)
	m.report.handOver(out)
	return v, nil
}

// publish reports the edits of the round that has ended, leaves them to be filed, and returns its view.
func (m *Machine) publish(end moment) *view {
	end.globals = m.ledger.globals
	end.audit = m.ledger.audit
	end.moves = m.moves
	end.arrivals = m.arrivals
	end.hasJobs = !m.ledger.jobs.IsEmpty()
	end.history = m.ledger.endRound()
	v := &view{machine: m, moment: end}
	m.schedule.eachTask(func(t *task) {
		v.edits = append(v.edits, t.edits...)
		clear(t.edits)
		t.edits = t.edits[:0]
	})
	for _, e := range v.edits {
		if e.isChange() {
			m.report.changes.Add(e.change())
		}
		if e.key[0] == trashTable && e.value != nil && bytes.Compare(e.key, m.trashFront) < 0 {
			m.trashFront = e.key
		}
	}
	v.trashFront = m.trashFront
	m.desk.leave(v)
	return v
}

func (s *schedule) eachTask(visit func(*task)) {
	visit(s.clerk)
	for _, l := range s.lanes {
		visit(l.task)
	}
}

// execute has the effects of a round (§3).
func (m *Machine) execute(round *variant.Round, p *plan, out *variant.Results) {
	clerk := m.schedule.clerk
	if m.ledger.globals.base == 0 {
		clerk.genesis()
	}
	if clerk.gauge(meta.GaugeSwitched, 0) == 0 {
		m.ledger.setGauge(gaugeKey{kind: meta.GaugeSwitched}, max(clerk.now, 1))
		m.ledger.setGauge(gaugeKey{kind: meta.GaugeSwitchedAt}, int64(clerk.leaseTime))
	}
	announce := func(i int, t *touch) { *t = touch{lease: round.Decisions[i].ID, usesLeases: true} }
	m.ledger.inTurns(len(round.Decisions), announce, func(i int) {
		hadEffect := m.timers.decide(round.Decisions[i])
		if !hadEffect {
			out.Void = append(out.Void, i)
		}
	})
	if round.Purge {
		clerk.begin(&noCall, &p.stocks[len(round.Writes)])
		clerk.purge()
	}
	m.schedule.run(round.Writes, p.stocks, m.ledger.globals.base)
	m.ledger.globals.base += uint64(len(round.Writes))
	clerk.putPages()
}

func (t *task) genesis() {
	root := node{kind: meta.TypeDirectory, number: meta.Root, version: meta.Root, ctime: t.now, mtime: t.now, atime: t.now}
	root.mode = sticky | 0o777
	t.save(&inode{node: root})
	t.ledger.setAccount(meta.Root, account{exists: true})
	t.ledger.globals = globals{base: meta.Root + 1, longestTermSeconds: meta.LongestTermSeconds}
}

// Stored implements variant.Machine.
func (m *Machine) Stored(round uint64) {
	through := min(tick(round+1), m.desk.last.Load().tick)
	m.desk.fileThrough(through)
	m.sweeper.stored(through)
}

// Fired implements variant.Machine.
func (m *Machine) Fired(now time.Duration, limit int, dst []variant.Timer) []variant.Timer {
	return m.timers.fire(now, limit, dst)
}

// WantsPurge implements variant.Machine.
func (m *Machine) WantsPurge(now time.Duration) bool {
	m.wantsPurge = m.wantsPurge || now-m.purgedAt >= m.purgeInterval()
	return m.wantsPurge
}

// Entropy implements variant.Machine.
func (m *Machine) Entropy(p []byte) { m.generator.fill(p) }

// Stop implements variant.Machine.
func (m *Machine) Stop() {
	m.sweeper.stop()
	m.runners.stop()
}

// A view pins nothing, since the host stores no round beyond it and the collector keeps its history.
type view struct {
	machine *Machine
	moment
	// edits are the round's, until they have been filed.
	edits []*edit
}

func (v *view) Read(call *meta.Call, given variant.Plan, index int, dst []byte) (reply []byte, err error) {
	defer catch(&err)
	v.machine.desk.fileThrough(v.tick)
	var s *stock
	if given != nil {
		s = &given.(*plan).stocks[index]
	}
	t := v.machine.readers.Get().(*task)
	t.moment = &v.moment
	t.begin(call, s)
	t.reply = dst
	t.perform()
	reply = t.reply
	t.reply = nil
	t.moment = nil
	releasePages(t.ownPages)
	t.ownPages = t.ownPages[:0]
	v.machine.readers.Put(t)
	return reply, nil
}

func (v *view) Release() {}
