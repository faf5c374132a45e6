package rejoin

import (
	"flag"
	"fmt"
	"hash/maphash"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	deep = flag.Bool("deep", false, "explore the larger models too")
	seek = flag.String("seek", "", "report only violations that match this pattern")
)

// model is a cell's beginning, and bounds on what may befall it.
type model struct {
	name string
	deep bool
	size int
	// begin is nil for a cell that has yet to start.
	begin  func(*cell, *monitor)
	budget budget
}

var models = []model{
	{"three", false, 3, serving, budget{elections: 1, writes: 1, rollbacks: 2, backups: 2}},
	{"three-with-a-crash", false, 3, serving, budget{elections: 1, writes: 1, rollbacks: 1, crashes: 1, backups: 1}},
	{"three-with-two-elections", false, 3, serving, budget{elections: 2, rollbacks: 1, backups: 1}},
	{"three-new", false, 3, nil, budget{elections: 1, writes: 1, rollbacks: 1, backups: 1}},
	{"three-admitting", false, 3, serving, budget{elections: 1, writes: 1, rollbacks: 2, admissions: 2}},
	{"three-moving", false, 3, duringMove, budget{elections: 1, writes: 1, changes: 1}},
	{"three-after-a-move", false, 3, afterMove, budget{elections: 1, writes: 1, rollbacks: 1}},
	{"three-replacing", false, 3, replacing, budget{elections: 1, writes: 1}},
	{"three-after-a-replacement", false, 3, afterReplacement, budget{elections: 1, rollbacks: 1}},
	{"four", false, 4, serving, budget{elections: 1, writes: 1, rollbacks: 1, backups: 1}},
	{"four-after-two-losses", false, 4, afterAnUnfilledAdmission, budget{elections: 1}},
	{"five", false, 5, serving, budget{elections: 1, rollbacks: 1, backups: 1}},
	{"five-after-a-crash", false, 5, afterForgetting, budget{elections: 1}},

	{"deep-three", true, 3, serving, budget{elections: 2, writes: 1, rollbacks: 1, backups: 1}},
	{"deep-three-with-a-crash", true, 3, serving, budget{elections: 1, writes: 1, rollbacks: 2, crashes: 1, backups: 1}},
	{"deep-three-new", true, 3, nil, budget{elections: 1, writes: 1, rollbacks: 1, crashes: 1, backups: 1}},
	{"deep-three-moving", true, 3, moving(3, serving), budget{elections: 2, changes: 1}},
	{"deep-three-moving-with-two-elections", true, 3, duringMove, budget{elections: 2, changes: 1}},
	{"deep-three-moving-with-a-write", true, 3, moving(3, serving), budget{elections: 1, writes: 1, changes: 1}},
	{"deep-three-moving-with-a-rollback", true, 3, beforeMove, budget{elections: 1, rollbacks: 1}},
	{"deep-four-moving", true, 4, moving(3, serving), budget{elections: 1, changes: 1}},
	{"deep-three-replacing-with-two-elections", true, 3, replacing, budget{elections: 2}},
	{"deep-three-after-a-replacement-with-a-crash", true, 3, afterReplacement, budget{elections: 1, writes: 1, crashes: 1}},
	{"deep-four-replacing", true, 4, replacing, budget{elections: 1, writes: 1}},
	{"deep-five-replacing", true, 5, replacing, budget{elections: 1}},
	{"deep-five-admitting", true, 5, serving, budget{elections: 1, rollbacks: 1, admissions: 1}},
	{"deep-four-after-two-losses", true, 4, afterTwoLosses, budget{elections: 1, rollbacks: 1}},
	{"deep-four", true, 4, serving, budget{elections: 2, rollbacks: 1, backups: 1}},
	{"deep-four-with-two-rollbacks", true, 4, serving, budget{elections: 1, writes: 1, rollbacks: 2, backups: 1}},
	{"deep-five", true, 5, serving, budget{elections: 1, writes: 1, rollbacks: 1, backups: 1}},
}

// serving has a monitor elected, and a write on every disk.
func serving(c *cell, l *monitor) {
	l.campaign(l.term + 1)
	c.win(l)
	l.propose(write, Change{})
	c.replicateToAll(l)
}

// moving begins as another model does, and then starts a successor beside a monitor.
func moving(id ID, begin func(*cell, *monitor)) func(*cell, *monitor) {
	return func(c *cell, l *monitor) {
		begin(c, l)
		c.monitors[c.size+1] = newMonitor(id, 1, c.size)
	}
}

// duringMove has a successor admitted on a clone of the old copy's disk. The first monitor then
// restarts, and so deals with the old copy again.
func duringMove(c *cell, l *monitor) {
	moving(3, serving)(c, l)
	successor := c.monitors[c.size+1]
	successor.disk = c.monitors[3].disk
	for range 2 {
		for _, peer := range c.monitors[1:3] {
			peer.meet(successor)
			c.inquire(successor, peer)
			c.inquire(peer, successor)
		}
	}
	c.restart(c.monitors[1], nil, true)
}

// beforeMove has the forgetful monitor backed up, and then one more write that the second monitor lacks if it follows.
func beforeMove(c *cell, l *monitor) {
	moving(3, serving)(c, l)
	c.backups[0] = c.monitors[forgetful].disk
	l.propose(write, Change{})
	l.save()
	for _, id := range []ID{forgetful, 3} {
		if id != l.id {
			c.replicate(l, c.monitors[id], l.log.length, true)
		}
	}
}

// afterMove goes on until the first two monitors have committed the third's succession, and the
// successor has the log. A backup from before the move is at hand, and the old copy knows nothing.
func afterMove(c *cell, l *monitor) {
	if l.id == 3 {
		l = c.monitors[1]
	}
	moving(3, serving)(c, l)
	c.backups[0] = c.monitors[forgetful].disk
	other := c.monitors[3-l.id]
	successor := c.monitors[4]
	l.meet(successor)
	other.meet(successor)
	l.campaign(l.term + 1)
	c.win(l)
	change, _ := l.roster().Next(l.gate.Met())
	l.propose(membership, change)
	l.save()
	for range 2 {
		c.replicate(l, other, l.log.length, true)
		c.inquire(successor, l)
		c.inquire(successor, other)
	}
	c.inquire(l, successor)
	c.replicate(l, successor, l.log.length, true)
}

// replacing starts a twin of the third monitor on a copy of its disk, while that runs on.
func replacing(c *cell, l *monitor) {
	serving(c, l)
	twin := newMonitor(3, 0, c.size)
	twin.instance += 100
	twin.disk = c.monitors[3].disk
	c.monitors[c.size+1] = twin
	for _, m := range c.all() {
		for id := 1; id <= c.size; id++ {
			m.stints[id].Rank = 1
		}
	}
	twin.stints[3].Rank = 2
}

// afterReplacement goes on until the twin and the forgetful monitor have committed a write that the others lack.
func afterReplacement(c *cell, _ *monitor) {
	l := c.monitors[forgetful]
	replacing(c, l)
	twin := c.monitors[4]
	for range 2 {
		c.inquire(twin, l)
		c.inquire(twin, c.monitors[2])
	}
	c.inquire(l, twin)
	l.propose(write, Change{})
	l.save()
	c.replicate(l, twin, l.log.length, true)
}

// afterForgetting goes on until the forgetful monitor has lost a write that only it and the
// leader held, three others have admitted it, and one of those has restarted. With five
// monitors, a crash at any moment makes too many states.
func afterForgetting(c *cell, l *monitor) {
	serving(c, l)
	l.propose(write, Change{})
	l.save()
	m := c.monitors[forgetful]
	if m != l {
		c.replicate(l, m, l.log.length, true)
	}
	c.restart(m, &emptyDisk, false)
	for range 2 {
		for _, peer := range c.all()[2:] {
			c.inquire(m, peer)
		}
	}
	c.restart(c.monitors[3], nil, true)
}

// afterTwoLosses has a write committed without the fourth monitor, and the first two then lose their disks.
func afterTwoLosses(c *cell, l *monitor) {
	serving(c, l)
	l.propose(write, Change{})
	l.save()
	for _, f := range c.all()[:3] {
		if f != l {
			c.replicate(l, f, l.log.length, true)
		}
	}
	for _, m := range c.all()[:2] {
		c.restart(m, &emptyDisk, false)
	}
}

// afterAnUnfilledAdmission goes on until the first has been admitted, and has restarted with its log still empty.
func afterAnUnfilledAdmission(c *cell, l *monitor) {
	afterTwoLosses(c, l)
	for range 2 {
		for _, peer := range c.all()[2:] {
			c.inquire(c.monitors[1], peer)
		}
	}
	c.restart(c.monitors[1], nil, false)
}

func (c *cell) replicateToAll(l *monitor) {
	l.save()
	for range 2 { // the second time tells of the commit
		for _, f := range c.monitors[1 : c.size+1] {
			if f != l {
				c.replicate(l, f, l.log.length, true)
			}
		}
	}
}

// first returns the model's first state with a given leader.
func (m model) first(led ID) *cell {
	c := &cell{size: m.size, history: history{left: m.budget}}
	for id := ID(1); int(id) <= m.size; id++ {
		c.monitors[id] = newMonitor(id, 0, m.size)
	}
	if m.begin == nil {
		return c
	}
	c.inquireOfAll()
	for _, each := range c.monitors[1 : c.size+1] {
		each.starts = NewStarts(c.size) // everybody has long known of these first instances
	}
	m.begin(c, c.monitors[led])
	return c
}

// TestModel visits every state that the models can reach. In none may a committed entry be
// lost, a term have two leaders, or the monitors be unable to elect one when all are back.
func TestModel(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(200))
	for _, m := range models {
		if m.deep && !*deep {
			continue
		}
		t.Run(m.name, func(t *testing.T) {
			s := &search{seed: maphash.MakeSeed(), sought: regexp.MustCompile(*seek), idle: make(chan struct{}, runtime.GOMAXPROCS(0))}
			// The monitors that keep their disks are alike, unless one moves.
			for led := ID(1); led <= 3; led++ {
				if led == 3 && !m.first(led).moved() {
					break
				}
				s.visit(&path{cell: m.first(led), move: move{"begins", led, Nobody}})
			}
			s.running.Wait()
			if found := s.found.Load(); found != nil {
				t.Fatalf("violation: %s\nafter: %s", found.cell.violation, found)
			}
			t.Logf("%d states within %+v", s.states.Load(), m.budget)
		})
	}
}

// path is a state, and how it was reached.
type path struct {
	cell   *cell
	move   move
	before *path
}

func (p *path) String() string {
	var moves []string
	for ; p != nil; p = p.before {
		text := fmt.Sprintf("m%d %s", p.move.by, p.move.what)
		if p.move.with != Nobody {
			text += fmt.Sprintf(" m%d", p.move.with)
		}
		moves = append(moves, text)
	}
	slices.Reverse(moves)
	return strings.Join(moves, "; ")
}

// search goes depth first on every processor. It knows a state by a hash of 64 bits.
type search struct {
	seed    maphash.Seed
	sought  *regexp.Regexp
	idle    chan struct{}
	running sync.WaitGroup
	states  atomic.Int64
	found   atomic.Pointer[path]
	seen    [1024]struct {
		sync.Mutex
		hashes map[uint64]struct{}
	}
}

func (s *search) visit(p *path) {
	if s.found.Load() != nil {
		return
	}
	if p.cell.violation == "" {
		isNew := s.add(maphash.Bytes(s.seed, p.cell.encode(make(code, 0, 512))))
		if !isNew {
			return
		}
		s.states.Add(1)
		if !p.cell.canElect() {
			p.cell.violation = "no leader can be elected"
		}
	}
	if p.cell.violation != "" {
		if s.sought.MatchString(p.cell.violation) {
			s.found.CompareAndSwap(nil, p)
		}
		return
	}
	expand := func() {
		p.cell.moves(func(m move, next *cell) { s.visit(&path{cell: next, move: m, before: p}) })
	}
	select {
	case s.idle <- struct{}{}:
		s.running.Go(func() {
			expand()
			<-s.idle
		})
	default:
		expand()
	}
}

func (s *search) add(hash uint64) (isNew bool) {
	shard := &s.seen[hash%uint64(len(s.seen))]
	shard.Lock()
	defer shard.Unlock()
	if shard.hashes == nil {
		shard.hashes = map[uint64]struct{}{}
	}
	_, known := shard.hashes[hash]
	shard.hashes[hash] = struct{}{}
	return !known
}
