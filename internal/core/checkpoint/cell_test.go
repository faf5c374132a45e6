package checkpoint_test

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/checkpoint"
	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

const (
	// The state has up to numbers records in each of the tables, which makes some ten ranges.
	tables     = "epx"
	numbers    = 20
	rangeBytes = 80
	// cutTicks is the time between two checkpoints.
	cutTicks = node.Tenth / 2
	// maxCheckpoints ends a test that would wait for ever.
	maxCheckpoints = 2000
)

var leader = nodetest.Peer("m1", node.Monitor)

// cell is real store managers under a leader that the test plays. It fails the test
// whenever an honest store manager says that it is whole and holds another state than the cell's.
type cell struct {
	// rules are those of the next certificates, if they are not the oldest.
	rules     meta.Rules
	t         *testing.T
	random    *rand.Rand
	executors []*executor
	// certificates and states have an entry for each checkpoint, from 0.
	certificates       []*wire.Certificate
	states             []record.Batch
	forgotten, trimmed uint64
	successorFirst     bool
	// rangeBytes is for the executors that start from now on. If 0, it is the constant.
	rangeBytes int
	// memoryBytes is for those too.
	memoryBytes int64
	// afterJob, unless nil, is called each time that a worker has finished a job.
	afterJob func(*executor)
	// delays, unless nil, is given each answer to a range, and the way to deliver it.
	delays func(from *executor, deliver func())
}

// executor is a store manager with its store. An active one is handed each checkpoint's changes.
type executor struct {
	*checkpoint.Manager
	env   *nodetest.Env
	store *store
	habit habit
	// An executor that is away has no links, and one that lies is not checked.
	active, away, lies bool
	decommissioned     uint64
	heldAt             *uint64
	process            *wire.Process
	// audits are the digests that it has sent the leader.
	audits [][]byte
	// swept is where its last audit says that the sweep goes on.
	swept []byte
}

// newCell returns a cell of actives that hold a first checkpoint.
func newCell(t *testing.T, actives ...string) *cell {
	zero := make([]byte, sha256.Size)
	c := &cell{
		t: t, random: rand.New(rand.NewPCG(1, 2)),
		certificates: []*wire.Certificate{{Rules: uint32(meta.OldestRules), Hash: zero, Chain: zero}}, states: []record.Batch{nil},
	}
	for _, id := range actives {
		c.add(id, habit{flushEvery: 1}).active = true
	}
	var first record.Batch
	first.Put([]byte("g"), binary.AppendUvarint(nil, numbers))
	for _, table := range []byte(tables) {
		for number := range uint64(numbers) {
			first.Put(key(table, number), []byte("first"))
		}
	}
	c.cut(first.Sorted(), nil)
	return c
}

func key(table byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{table}, number)
}

// add starts a standby on an empty disk.
func (c *cell) add(id string, h habit) *executor {
	e := &executor{habit: h}
	c.executors = append(c.executors, e)
	c.start(e, nodetest.New(c.t, nodetest.Peer(id, node.Executor)))
	return e
}

// start begins an instance, which opens its store and then hears its peers.
func (c *cell) start(e *executor, env *nodetest.Env) {
	e.env = env
	e.Manager = checkpoint.New(env, &node.Cell{RangeBytes: cmp.Or(c.rangeBytes, rangeBytes), MemoryBytes: c.memoryBytes}, func() (_ variant.Store, err error) {
		e.store, err = openStore(env.Disk(), e.habit)
		return e.store, err
	})
	e.Applied = func(*wire.Certificate) {}
	for env.RunJob() {
	}
	c.check(e)
	for _, other := range c.executors {
		if other != e {
			e.Link(other.env.Self(), true)
			other.Link(env.Self(), true)
		}
	}
}

// cutPower restarts an executor on what it had synced.
func (c *cell) cutPower(e *executor) { c.start(e, e.env.AfterPowerCut()) }

func (c *cell) certified() uint64 { return uint64(len(c.certificates) - 1) }

// churn passes checkpoints, each of which writes some records and deletes others.
func (c *cell) churn(checkpoints int) {
	for range checkpoints {
		var changes record.Batch
		for range 3 {
			changes.Put(c.anyKey(), wire.Number(c.certified()))
			changes.Delete(c.anyKey())
		}
		c.cut(changes.Sorted(), nil)
	}
}

func (c *cell) anyKey() []byte {
	return key(tables[c.random.IntN(len(tables))], c.random.Uint64N(numbers))
}

// cut certifies one checkpoint, and runs the cell until the next is due.
func (c *cell) cut(changes record.Batch, audit *wire.Audit) {
	number := c.certified() + 1
	if number > maxCheckpoints {
		c.t.Fatalf("what the test waits for has not happened in %d checkpoints", maxCheckpoints)
	}
	digest := sha256.Sum256(changes)
	c.certificates = append(c.certificates, &wire.Certificate{
		Rules: uint32(max(c.rules, meta.OldestRules)), Number: number, Chain: chainAt(number), Digest: digest[:], Size: uint64(len(changes)), Audit: audit,
		WallTime: int64(number) * int64(time.Second/4),
	})
	var state record.Batch
	for change := range record.Merge(c.states[number-1], changes).All() {
		if !change.Deleted {
			state.Add(change)
		}
	}
	c.states = append(c.states, state)
	for _, e := range c.executors {
		if e.active {
			e.Make(number, []record.Batch{changes}, chainAt(number))
		}
	}
	c.run(cutTicks)
}

func chainAt(number uint64) []byte {
	sum := wire.Hash(wire.Number(number))
	return sum[:]
}

func (c *cell) run(ticks node.Ticks) {
	for tick := range ticks {
		if tick%(cutTicks/2) == 0 {
			c.announce()
		}
		for _, e := range c.executors {
			e.Tick()
		}
		for busy := true; busy; {
			busy = c.step()
		}
	}
}

// announce sends the view, and the certificates that each executor wants.
func (c *cell) announce() {
	view := &wire.View{Leader: leader.ID, Certified: c.certified(), Forgotten: c.forgotten, Trimmed: c.trimmed, SuccessorFirst: c.successorFirst}
	for _, e := range c.executors {
		self := e.env.Self()
		member := &wire.Member{Id: self.ID, Variant: self.Variant, Decommissioned: e.decommissioned, HeldAt: e.heldAt, Process: e.process}
		if !e.away {
			member.Status = e.status()
		}
		view.Members = append(view.Members, member)
	}
	for _, e := range c.executors {
		if !e.away {
			e.See(view)
			wanted := c.certificates[max(e.status().WantedCertificate, c.forgotten):]
			e.Receive(leader, &wire.Message{Body: &wire.Message_Certificates{Certificates: &wire.Certificates{Certificates: wanted}}})
		}
	}
}

// step gives each executor one turn, and reports whether any did something.
func (c *cell) step() (busy bool) {
	for _, e := range c.executors {
		e.Flush()
		worked := e.env.RunJob()
		if worked && c.afterJob != nil {
			c.afterJob(e)
		}
		sent := e.env.TakeSent()
		for _, letter := range sent {
			c.deliver(e, letter)
		}
		if worked {
			c.check(e)
		}
		busy = busy || worked || len(sent) > 0
	}
	return busy
}

func (c *cell) deliver(from *executor, letter nodetest.Letter) {
	if letter.GetStatement().GetKind() == wire.Statement_AUDIT {
		from.audits = append(from.audits, letter.GetStatement().Digests)
		from.swept = letter.GetStatement().Subject
	}
	for _, to := range c.executors {
		receive := func() { to.Receive(from.env.Self(), letter.Message) }
		switch {
		case to.env.Self().ID != letter.To || to.away || from.away:
		case c.delays != nil && letter.GetRange() != nil:
			c.delays(from, receive)
		default:
			receive()
		}
	}
}

func (c *cell) check(e *executor) {
	status := e.status()
	if status.Phase == wire.Status_WHOLE && !e.lies && !bytes.Equal(contents(e.store), c.states[status.Applied]) {
		c.t.Fatalf("%s is whole at checkpoint %d with\n%q, and the state is\n%q", e.env.Self().ID, status.Applied, contents(e.store), c.states[status.Applied])
	}
}

// awaitCurrent passes checkpoints until an executor holds the latest one, whole and durable.
func (c *cell) awaitCurrent(e *executor) {
	for e.Durable(c.certified()).GetNumber() != c.certified() {
		c.churn(1)
	}
}

// forgetThePast leaves a newcomer nothing but a resync.
func (c *cell) forgetThePast() {
	c.churn(2)
	c.forgotten = c.certified()
	c.churn(2)
}

func (e *executor) status() *wire.Status {
	status := new(wire.Status)
	e.Describe(status)
	return status
}

// habit is how a store uses the leeway that variant.Store gives it.
type habit struct {
	// flushEvery is the number of checkpoints from one mark to the next.
	flushEvery uint64
	// loadsAtOnce makes a range durable as it is loaded, and not only with the next mark.
	loadsAtOnce bool
}

// store is the model's, with a file that holds its mark and the records as of that.
type store struct {
	variant.Store
	habit
	folder disk.FS
	mark   uint64
	// durable is what the file holds.
	durable record.Batch
}

const storeFile = "store/all"

func openStore(folder disk.FS, h habit) (*store, error) {
	s := &store{Store: model.New(), habit: h, folder: folder}
	file, err := disk.ReadFile(folder, storeFile)
	if err != nil || len(file) == 0 {
		return s, err
	}
	if len(file) < len(wire.Number(0)) {
		return nil, node.ErrForeign
	}
	s.mark = binary.BigEndian.Uint64(file)
	s.durable = file[len(wire.Number(0)):]
	return s, s.Store.Apply(s.mark, s.durable)
}

func (s *store) Marks() (oldest, newest uint64) { return s.mark, s.mark }

func (s *store) Apply(number uint64, changes record.Batch) error {
	err := s.Store.Apply(number, changes)
	if err != nil || number%s.flushEvery != 0 {
		return err
	}
	return s.Flush()
}

func (s *store) Load(records record.Batch) error {
	err := s.Store.Load(records)
	if err != nil || !s.loadsAtOnce {
		return err
	}
	return s.save(record.Merge(s.durable, records))
}

func (s *store) Flush() error {
	s.mark, _ = s.Store.Marks()
	return s.save(contents(s))
}

func (s *store) save(records record.Batch) error {
	s.durable = records
	return disk.Replace(s.folder, storeFile, slices.Concat(wire.Number(s.mark), records))
}

// Start gives no machine, since the test makes a seat's changes itself.
func (*store) Start(uint64, time.Duration) (variant.Machine, error) { return nil, nil }

// contents ignores the error, which the model never returns.
func contents(s variant.Store) (records record.Batch) {
	_ = s.Scan(nil, nil, func(key, value []byte) bool {
		records.Put(key, value)
		return true
	})
	return records
}
