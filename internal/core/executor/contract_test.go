package executor

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

// mostCalls is the size of the largest bundle that these tests send. One of writes and one of reads come with each round.
const mostCalls = 200

// stickler is a machine that holds its host to the contract of package variant.
type stickler struct {
	variant.Machine
	t *testing.T

	mu sync.Mutex
	// These count what is alive, and the most that ever was.
	plans, calls, views  int
	mostCalls, mostViews int
	stops                int
	unplannedReads       atomic.Int64
}

type sticklerPlan struct {
	of    *stickler
	calls []meta.Call
	// paths are what the calls held when the plan was made.
	paths    []string
	released bool
}

func (m *stickler) require(kept bool, otherwise string) {
	if !kept {
		m.t.Error("the host " + otherwise)
	}
}

func (m *stickler) count(plans, calls, views int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.plans += plans
	m.calls += calls
	m.views += views
	m.mostCalls = max(m.mostCalls, m.calls)
	m.mostViews = max(m.mostViews, m.views)
}

func (m *stickler) Prepare(round *variant.Round) (variant.Plan, error) {
	return m.PrepareReads(round.Writes)
}

func (m *stickler) PrepareReads(calls []meta.Call) (variant.Plan, error) {
	m.count(1, len(calls), 0)
	return &sticklerPlan{of: m, calls: calls, paths: pathsOf(calls)}, nil
}

func pathsOf(calls []meta.Call) (paths []string) {
	for _, call := range calls {
		paths = append(paths, call.Path)
	}
	return paths
}

func (p *sticklerPlan) Release() {
	p.of.require(!p.released, "released a plan twice")
	p.of.require(slices.Equal(p.paths, pathsOf(p.calls)), "reused a plan's calls before it released the plan")
	p.released = true
	p.of.count(-1, -len(p.calls), 0)
}

func (m *stickler) Apply(round *variant.Round, plan variant.Plan, _ time.Duration, out *variant.Results) (variant.View, error) {
	own := plan.(*sticklerPlan)
	m.require(!own.released && slices.Equal(own.paths, pathsOf(round.Writes)), "applied a round with a plan that is released, or another's")
	for _, call := range round.Writes {
		m.require(call.Path == pathFor(round.Number), "applied a write of another round")
		out.Replies = append(out.Replies, byte(meta.OK))
		out.Ends = append(out.Ends, len(out.Replies))
	}
	m.count(0, 0, 1)
	return &sticklerView{of: m, round: round.Number}, nil
}

func (m *stickler) Stop() {
	m.require(m.plans == 0 && m.views == 0, "stopped a machine that has plans or views")
	m.stops++
	m.Machine.Stop()
}

type sticklerView struct {
	of       *stickler
	round    uint64
	released bool
}

func (v *sticklerView) Read(call *meta.Call, plan variant.Plan, index int, dst []byte) ([]byte, error) {
	own, planned := plan.(*sticklerPlan)
	v.of.require(!v.released && (!planned || !own.released && call == &own.calls[index]), "read with a view or plan that is released, or another's")
	if !planned {
		v.of.unplannedReads.Add(1)
	}
	v.of.require(call.Path == pathFor(v.round), "read from the view of another round")
	return append(dst, byte(meta.OK)), nil
}

func (v *sticklerView) Release() {
	v.of.require(!v.released, "released a view twice")
	v.released = true
	v.of.count(0, 0, -1)
}

type sticklerStore struct {
	variant.Store
	machine *stickler
}

func (s sticklerStore) Start(leaseTime uint64, now time.Duration) (_ variant.Machine, err error) {
	s.machine.Machine, err = s.Store.Start(leaseTime, now)
	return s.machine, err
}

// scramble is a host whose workers run in a random order, while one kind of them stands still.
type scramble struct {
	*nodetest.Env
	t       *testing.T
	random  *rand.Rand
	host    node.Actor
	machine *stickler
	workers []*queue
	stalled string

	// rounds has every one from round 1. Those before next have been sent to the present subscription.
	rounds []*wire.Delivery
	// placements has the reads that follow each.
	placements   []*wire.Placement
	next         uint64
	subscription uint64
	epoch        uint64
	answered     uint64
}

// queue is a worker. A job and its completion are two steps.
type queue struct {
	name  string
	env   node.Env
	steps []func()
}

func (q *queue) Do(do func() error, done func()) {
	q.steps = append(q.steps, func() {
		err := do()
		if err != nil {
			q.env.Fail(err)
		}
	})
	if done != nil {
		q.steps = append(q.steps, done)
	}
}

func (s *scramble) NewWorker(name string) node.Worker {
	q := &queue{name: name, env: s.Env}
	s.workers = append(s.workers, q)
	return q
}

func pathFor(round uint64) string { return fmt.Sprint(round) }

// The bundles of a round have these numbers.
const (
	writesID = iota
	readsID
)

func (s *scramble) newBundle(id uint64, op meta.Op, path string, size int) *wire.Bundle {
	request := meta.Request{Op: op, Path: path}
	count := 1 + s.random.IntN(size)
	calls := slices.Repeat(wire.AppendItem(nil, request.Append(new(meta.Caller).Append(nil))), count)
	return &wire.Bundle{Gateway: "g1", Id: id, Reads: op.IsRead(), Count: uint32(count), Cost: uint32(count), Calls: calls}
}

func (s *scramble) newRound(path string, size int) []byte {
	encoded, err := proto.Marshal(&wire.Round{Rules: uint32(meta.OldestRules), Writes: []*wire.Bundle{s.newBundle(writesID, meta.OpUnlink, path, size)}})
	if err != nil {
		s.t.Fatal(err)
	}
	return encoded
}

func newScramble(t *testing.T, seed uint64, rounds, size int) *scramble {
	s := &scramble{Env: nodetest.New(t, nodetest.Peer("a1", node.Executor)), t: t, random: rand.New(rand.NewPCG(seed, 0)), machine: &stickler{t: t}}
	zero := make([]byte, sha256.Size)
	hash := zero
	for number := uint64(1); number <= uint64(rounds); number++ {
		d := &wire.Delivery{Number: number, PreviousHash: hash}
		d.Round = s.newRound(pathFor(number), size)
		s.placements = append(s.placements, &wire.Placement{Round: number, Bundle: s.newBundle(readsID, meta.OpStat, pathFor(number), size)})
		hash = wire.RoundHash(hash, number, d.Round)
		d.Hash = hash
		s.rounds = append(s.rounds, d)
	}
	var err error
	s.host, err = New(s, &node.Cell{Monitors: []string{"m1"}, Gateways: []string{"g1"}}, func() (variant.Store, error) {
		return sticklerStore{model.New(), s.machine}, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	for s.work() {
	}
	genesis := &wire.Certificate{Rules: uint32(meta.OldestRules), Hash: zero, Chain: zero}
	s.tell(&wire.Message{Body: &wire.Message_Certificates{Certificates: &wire.Certificates{Certificates: []*wire.Certificate{genesis}}}})
	s.reseat()
	return s
}

func (s *scramble) tell(m *wire.Message) {
	s.host.Receive(nodetest.Peer("m1", node.Monitor), m)
	s.flush()
}

func (s *scramble) flush() {
	s.host.Flush()
	for _, letter := range s.TakeSent() {
		status := letter.GetStatus()
		if status != nil && status.Subscription != s.subscription {
			s.subscription = status.Subscription
			s.next = status.WantedRound
		}
		for _, reply := range letter.GetReplies().GetReplies() {
			s.answered = max(s.answered, reply.Round)
		}
	}
}

func (s *scramble) reseat() {
	s.epoch++
	s.answered = 0
	view := &wire.View{Term: s.epoch, Leader: "m1", Seats: []*wire.Seat{{Executor: "a1", Incarnation: 1, Epoch: s.epoch}}}
	s.tell(&wire.Message{Body: &wire.Message_View{View: view}})
}

// work takes one step of one worker, and reports whether any could.
func (s *scramble) work() bool {
	ready := slices.DeleteFunc(slices.Clone(s.workers), func(q *queue) bool { return len(q.steps) == 0 || q.name == s.stalled })
	if len(ready) == 0 {
		return false
	}
	q := ready[s.random.IntN(len(ready))]
	step := q.steps[0]
	q.steps = q.steps[1:]
	step()
	s.flush()
	return true
}

// deliver sends some rounds, and a preview of the next or of one that is never committed.
func (s *scramble) deliver() {
	if s.next == 0 || s.next > uint64(len(s.rounds)) {
		return
	}
	unsent := s.rounds[s.next-1:]
	m := &wire.Deliveries{Subscription: s.subscription, Deliveries: unsent[:min(1+s.random.IntN(20), len(unsent))]}
	m.Placements = s.placements[s.next-1:][:len(m.Deliveries)]
	unsent = unsent[len(m.Deliveries):]
	s.next += uint64(len(m.Deliveries))
	if len(unsent) > 0 {
		m.Preview = &wire.Preview{Number: s.next, Round: unsent[0].Round}
	}
	if len(unsent) > 0 && s.random.IntN(2) == 0 {
		m.Preview.Round = s.newRound("overruled", mostCalls)
	}
	s.tell(&wire.Message{Body: &wire.Message_Deliveries{Deliveries: m}})
}

func (s *scramble) run(steps int) {
	for range steps {
		switch draw := s.random.IntN(300); {
		case draw == 0:
			s.reseat()
		case draw < 6:
			s.stalled = []string{"", "", "prepare", "execute", "read", "journal"}[s.random.IntN(6)]
		case draw < 40:
			s.deliver()
		default:
			s.work()
		}
	}
}

func TestTheHostKeepsItsContractWhicheverWorkerIsSlow(t *testing.T) {
	const rounds = 300
	var seen stickler
	for seed := range uint64(20) {
		s := newScramble(t, seed, rounds, []int{2, mostCalls}[seed%2])
		s.run(1500)
		s.stalled = ""
		for s.work() || s.next != 0 && s.next <= rounds {
			s.deliver()
		}
		m := s.machine
		m.require(s.answered == rounds && m.plans == 0 && m.views == 1, "came to rest with rounds unanswered, or with more than its newest view")
		m.require(m.mostViews <= variant.MaxViews, "had too many views")
		m.require(m.mostCalls < variant.MaxPreparedCalls+2*mostCalls, "had too many calls prepared")
		if t.Failed() {
			t.Fatalf("that was seed %d", seed)
		}
		seen.mostViews = max(seen.mostViews, m.mostViews)
		seen.mostCalls = max(seen.mostCalls, m.mostCalls)
		seen.stops += m.stops
	}
	if seen.mostViews < variant.MaxViews || seen.mostCalls < variant.MaxPreparedCalls || seen.stops == 0 {
		t.Errorf("the seeds reached only %d views and %d calls, with %d stops", seen.mostViews, seen.mostCalls, seen.stops)
	}
}
