// Package gatewaytest runs real gateways, on real sockets, in front of a pretend
// cell: one reference model that answers for the monitor and all three seats.
// It lets the gateway, the client and the commands be tested in one process,
// with each bundle's fate in the test's hands.
package gatewaytest

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/notice"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

// Name is the cell's name.
const Name = "cell-0"

// The callers of most tests.
var (
	Admin = meta.Caller{Name: "root", Admin: true}
	User  = meta.Caller{Name: "ada", User: meta.User{UID: 1000, GID: 1000}}
)

// Fate is what becomes of a bundle.
type Fate int

// The fates of a bundle.
const (
	Answered   Fate = iota
	Overloaded      // refused
	NoMajority      // refused
	Unanswered      // executed, and its replies lost
	Doubted         // executed, and its replies lost in an election
	Held            // executed, and its replies kept until its gateway's Release
)

// Cell is the pretend cell. Its test stops it.
type Cell struct {
	Gateways []*Gateway
	// TimersStopped keeps all timers from being decided. They fire again.
	TimersStopped atomic.Bool
	// PurgeStopped keeps every round from purging, as if the purge were far behind.
	PurgeStopped atomic.Bool
	// Ranges has what each seat, in order, gives for any range. Without it they serve none.
	Ranges atomic.Pointer[[wire.SeatCount]string]

	t    testing.TB
	name string
	// directory is what its gateways say of the cluster.
	directory []string
	// cells is how many its monitor has recorded that a gateway must tell of.
	cells     atomic.Uint32
	authority *pki.Authority
	began     time.Time

	mu       sync.Mutex
	machine  *model.Machine
	rules    meta.Rules
	round    uint64
	term     uint64
	fate     func(gateway int, calls []meta.Call) Fate
	commands []*wire.Command
	leaptAt  int64
	lossless int64
	recalls  []*wire.Notice
	uncached bool
	// process is that of its monitor.
	process *wire.Process
	// seatProcess is that of each seat, or nil.
	seatProcess *wire.Process
	// eras is replaced and never changed.
	eras    []*wire.Era
	skipped time.Duration
}

// Start starts a cell with so many gateways.
func Start(t testing.TB, gateways int) *Cell { return StartUnder(t, gateways, meta.NewestRules) }

// StartUnder starts a cell that follows some version of the rules.
func StartUnder(t testing.TB, gateways int, rules meta.Rules) *Cell {
	return start(t, Name, Must(pki.NewAuthority()), gateways, rules)
}

// Grow adds cells to a cell's cluster, and restarts every gateway to announce them.
func (c *Cell) Grow(more int) []*Cell {
	cells := []*Cell{c}
	for i := range more {
		cells = append(cells, start(c.t, fmt.Sprint("cell-", i+1), c.authority, 1, c.rules))
	}
	var directory []string
	for _, cell := range cells {
		directory = append(directory, cell.name+" "+cell.Gateways[0].Address)
	}
	for _, cell := range cells {
		cell.directory = directory
		for _, g := range cell.Gateways {
			g.Kill()
			g.Start()
		}
		cell.cells.Store(uint32(len(cells)))
	}
	return cells
}

func start(t testing.TB, name string, authority *pki.Authority, gateways int, rules meta.Rules) *Cell {
	c := &Cell{t: t, name: name, authority: authority, began: time.Now(), rules: rules, machine: model.New().NewMachine(0, 0)}
	c.process = &wire.Process{Pid: 11, Dir: "/cell/m1"}
	c.beginEra()
	for index := range gateways {
		g := &Gateway{cell: c, index: index, Address: reserveAddress(t)}
		g.Start()
		t.Cleanup(g.Kill)
		c.Gateways = append(c.Gateways, g)
	}
	return c
}

// Empty makes the cell forget everything, as if it had been founded again.
func (c *Cell) Empty() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.machine = model.New().NewMachine(0, 0)
	c.eras = nil
	c.beginEra()
}

// Copy returns the cell's records as a recovery would leave them.
func (c *Cell) Copy() record.Batch { return c.CopyWithLeap(1 << 30) }

// CopyWithLeap is Copy for a recovery that passes over so many numbers.
func (c *Cell) CopyWithLeap(numbers uint64) record.Batch {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.machine.Leap(numbers)
}

// Recover has the cell go on from what Copy returned.
func (c *Cell) Recover(records record.Batch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.goOnFrom(records)
}

// LeaveRules7 has the cell go on as if it had followed those rules until now. Its next round notes the switch.
func (c *Cell) LeaveRules7() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.goOnFrom(c.machine.Unswitched())
}

func (c *Cell) goOnFrom(records record.Batch) {
	store := model.New()
	Must(0, store.Load(records))
	now := time.Since(c.began) + c.skipped
	c.machine = store.NewMachine(uint64(now.Milliseconds()), now)
}

// Leap has the cell's views say that it may have lost rounds, until a gateway has mended its forwards.
func (c *Cell) Leap() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leaptAt = 1
}

// LeapWithoutLoss is Leap after a recovery that showed no loss.
func (c *Cell) LeapWithoutLoss() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leaptAt, c.lossless = 1, 1
}

// Elect has the cell begin an era, and returns the earlier ones.
func (c *Cell) Elect() (past []*wire.Era) {
	c.mu.Lock()
	defer c.mu.Unlock()
	last := c.eras[len(c.eras)-1]
	past = slices.Clone(c.eras)
	past[len(past)-1] = &wire.Era{Id: last.Id, Began: last.Began, Ended: time.Now().UnixNano()}
	c.eras = past
	c.beginEra()
	return past
}

// Descend has the cell begin an era after some that Elect returned, and forget all others. Its files stay as they are.
func (c *Cell) Descend(past []*wire.Era) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.eras = past
	c.beginEra()
}

func (c *Cell) beginEra() {
	var id [8]byte
	_, _ = rand.Read(id[:])
	c.eras = append(slices.Clip(c.eras), &wire.Era{Id: binary.BigEndian.Uint64(id[:]), Began: time.Now().UnixNano()})
}

// RunIn has the cell's later views say that its monitor runs in a warden's folder on a machine.
func (c *Cell) RunIn(machine, dir string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.process = &wire.Process{Pid: 11, Machine: machine, Dir: filepath.Join(dir, "data", c.name, "m1")}
}

// SetRoom says how much room the executors' disks have, and restarts every gateway, which then knows.
func (c *Cell) SetRoom(bytes uint64) {
	c.mu.Lock()
	c.seatProcess = &wire.Process{RoomBytes: &bytes}
	c.mu.Unlock()
	for _, g := range c.Gateways {
		g.Kill()
		g.Start()
	}
}

// Must panics on an error in setting a test up.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Eventually waits until a condition holds, for far longer than it should need.
func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(90 * time.Second); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until", what)
		}
	}
}

// Credentials issues a client's certificate.
func (c *Cell) Credentials(caller meta.Caller) *pki.Credentials {
	return Must(c.authority.IssueClient(caller))
}

// Config writes a client.toml for a caller, and returns its path.
func (c *Cell) Config(caller meta.Caller) string {
	dir := c.t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	var addresses []string
	for _, g := range c.Gateways {
		addresses = append(addresses, `"`+g.Address+`"`)
	}
	text := fmt.Sprintf("authority = 'a'\ncertificate = 'c'\nkey = 'k'\n[[cells]]\nname = %q\ngateways = [%s]\n", Name, strings.Join(addresses, ","))
	for _, line := range c.directory[min(1, len(c.directory)):] {
		name, address, _ := strings.Cut(line, " ")
		text += fmt.Sprintf("[[cells]]\nname = %q\ngateways = [%q]\n", name, address)
	}
	if err := c.Credentials(caller).WriteApart(in("a"), in("c"), in("k")); err != nil {
		c.t.Fatal(err)
	}
	if err := os.WriteFile(in("client.toml"), []byte(text), 0o600); err != nil {
		c.t.Fatal(err)
	}
	return in("client.toml")
}

// Decide sets who decides each bundle's fate, one bundle at a time. With nil, all are answered.
// Until then no client has a cache lease, so every read reaches the cell.
func (c *Cell) Decide(fate func(gateway int, calls []meta.Call) Fate) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.uncached = fate != nil
	if c.uncached {
		c.endCacheLeases()
	}
	c.fate = fate
}

// BeforeEach is Decide for a test that answers everything, and acts ahead of certain calls. It is shown
// each call of a bundle, since one that a client makes in the background may come first there.
func (c *Cell) BeforeEach(do func(*meta.Call)) {
	c.Decide(func(_ int, calls []meta.Call) Fate {
		for i := range calls {
			do(&calls[i])
		}
		return Answered
	})
}

// DecideWithCaches is Decide, but goes on giving cache leases.
func (c *Cell) DecideWithCaches(fate func(gateway int, calls []meta.Call) Fate) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.uncached = false
	c.fate = fate
}

// Follow sets the rules of the rounds to come.
func (c *Cell) Follow(rules meta.Rules) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.rules = rules
}

// Restore gives the cell other records, as if it had been upgraded with them. It comes before any client.
func (c *Cell) Restore(records record.Batch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	store := model.New()
	_ = store.Load(records) // the model's never fails
	c.machine = store.NewMachine(0, 0)
}

// Skip moves the lease time of the rounds to come on.
func (c *Cell) Skip(d time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.skipped += d
}

// Interpose runs a write just before the bundle whose fate is being decided. Only the function given to Decide may call it.
func (c *Cell) Interpose(write meta.Call) { c.apply([]meta.Call{write}) }

// InterposeSwitch is Follow for the function given to Decide. The bundle whose fate is being decided has the new rules.
func (c *Cell) InterposeSwitch(rules meta.Rules) { c.rules = rules }

// Plant runs a write that passes no gateway. It is for any caller but the function given to Decide.
func (c *Cell) Plant(write meta.Call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer func(was bool) { c.uncached = was }(c.uncached)
	c.uncached = true
	c.endCacheLeases()
	c.Interpose(write)
}

// Sign signs as the cluster's authority.
func (c *Cell) Sign(message []byte) []byte { return c.authority.Sign(message) }

// Commands returns the orders that have been accepted: those about e1, or about nobody.
func (c *Cell) Commands() []*wire.Command {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.commands)
}

func (c *Cell) obey(command *wire.Command) *wire.Outcome {
	c.mu.Lock()
	defer c.mu.Unlock()
	if command.Executor != "" && command.Executor != "e1" {
		return &wire.Outcome{Id: command.Id, Error: "there is no executor " + command.Executor}
	}
	c.commands = append(c.commands, command)
	return &wire.Outcome{Id: command.Id}
}

func (c *Cell) execute(gateway int, bundle *wire.Bundle) (Fate, *wire.Reply) {
	calls := make([]meta.Call, 0, bundle.Count)
	for item := range wire.Items(bundle.Calls) {
		calls = append(calls, meta.Call{})
		if err := calls[len(calls)-1].Decode(string(item)); err != nil {
			c.t.Errorf("a gateway submitted %q: %v", item, err)
			return NoMajority, nil
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	fate := c.fateOf(gateway, calls)
	switch fate {
	case Overloaded, NoMajority:
		return fate, nil
	case Doubted:
		c.term++
	}
	for i := range calls {
		if calls[i].Needs() > c.rules || c.withholds(calls[i].Op) {
			calls[i] = meta.Call{Request: meta.Request{Op: meta.OpReadlink}} // the root is no symlink, so this is INVALID
		}
	}
	var replies []byte
	if bundle.Reads {
		c.apply(nil)
		for i := range calls {
			replies = wire.AppendItem(replies, c.machine.Ask(&calls[i]))
		}
	} else {
		results := c.apply(calls)
		for i := range calls {
			replies = wire.AppendItem(replies, results.Reply(i))
		}
	}
	return fate, &wire.Reply{Bundle: bundle.Id, Round: c.round, Replies: replies}
}

// Outage runs no round for a while, in which lease time stands still.
func (c *Cell) Outage(d time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	time.Sleep(d)
	c.skipped -= d
}

func (c *Cell) apply(writes []meta.Call) *variant.Results {
	c.round++
	now := time.Since(c.began) + c.skipped
	round := variant.Round{
		Number: c.round, Rules: c.rules, WallTime: time.Now().UnixNano(), LeaseTime: uint64(now.Milliseconds()),
		Decisions: c.machine.Fired(now, 1000, nil), Purge: c.machine.WantsPurge(now) && !c.PurgeStopped.Load(), Writes: writes,
	}
	if c.TimersStopped.Load() {
		round.Decisions = nil
	}
	_, _ = rand.Read(round.Seed[:])
	results := new(variant.Results)
	view := Must(c.machine.Apply(&round, nil, now, results))
	view.Release()
	if recalls := notice.Recalls(c.round, results.Changes); recalls != nil {
		c.recalls = append(c.recalls, recalls)
	}
	return results
}

var seats = []*wire.Seat{
	{Executor: "e1", Variant: "lsm", Incarnation: 1},
	{Executor: "e2", Variant: "btree", Incarnation: 1},
	{Executor: "e3", Variant: "isam", Incarnation: 1},
}

// view runs an empty round, so that timers fire, and describes a cell that has
// ejected e4 and is rebuilding it.
func (c *Cell) view() (*wire.View, *wire.History) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.apply(nil)
	members := []*wire.Member{
		{Id: "m1", Role: wire.Member_LEADER, Process: c.process},
		{Id: "g1"},
		{Id: "e4", Role: wire.Member_REBUILDING, Variant: "btree", Status: &wire.Status{
			Progress: &wire.Progress{Share: 0.25, Bytes: 5e6, SecondsLeft: 90},
		}},
	}
	for _, seat := range seats {
		members = append(members, &wire.Member{Id: seat.Executor, Role: wire.Member_ACTIVE, Variant: seat.Variant, LagMs: 2, Process: c.seatProcess})
	}
	view := &wire.View{Term: c.term, Leader: "m1", Round: c.round, Epoch: 4, Seats: seats, Voting: 3, Members: members}
	view.Era = c.eras[len(c.eras)-1].Id
	view.Cells = c.cells.Load()
	view.UnmendedLeap, view.LosslessLeap = c.leaptAt, c.lossless
	view.Rules = uint32(c.rules)
	if c.Ranges.Load() != nil {
		view.Certified = c.round
		for _, seated := range members[len(members)-len(seats):] {
			seated.Status = &wire.Status{Phase: wire.Status_WHOLE, Applied: c.round}
		}
	}
	told := proto.CloneOf(history)
	told.Eras = c.eras
	for _, command := range c.commands {
		if strings.HasPrefix(command.Serial, "forwards@") {
			told.Revoked = append(told.Revoked, command.Serial)
			view.UnmendedLeap = 0
		}
	}
	return view, told
}

var history = &wire.History{Ejections: []*wire.Ejection{{
	Serial: 1, Executor: "e4", Variant: "btree", Reason: wire.Ejection_WRONG, Detail: "its vote differed",
	WallTime: time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC).UnixNano(), WasSeated: true, RestoredMs: new(uint32(410)),
	Evidence: []*wire.Evidence{{Statement: &wire.Statement{Executor: "e4"}}, {Statement: &wire.Statement{Executor: "e1"}}},
}}}
