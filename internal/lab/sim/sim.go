// Package sim runs a whole cell inside one goroutine's time: the real monitors,
// voters and executor hosts, on a simulated network, clocks, workers and disks.
// A seed chooses the cell's shape, its clients' requests and its faults, and
// replays them exactly.
//
// In the storm, faults strike (storm.go) while the oracle
// holds every message and reply to the promises (oracle.go, watch.go). Then the
// faults stop, and the cell must return to full health by itself (calm.go), but for an order to give up
// a store that no replay could prove to be a liar's (dissents.go).
// Some runs then go on to faults that do not pass (siege.go).
//
// A SlowCase has no storm, but slow machines under load (slowcases.go).
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"sync/atomic"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// Rule names something that must always hold.
type Rule string

// The rules. P1 to P5 are the promises of docs/concepts/PROMISES.md.
const (
	Durable      Rule = "P1: a confirmed write is logged twice and never undone"
	Voted        Rule = "P2: a reply is what two variants agreed on, and right"
	Fresh        Rule = "P3: a read reflects every write confirmed before it"
	Identical    Rule = "P4: honest executors hold the same state"
	Restored     Rule = "P5: three-way voting returns within 5 s"
	Serves       Rule = "the cell serves on through one liar and one lost node or machine"
	Truthful     Rule = "an error tells the truth"
	Once         Rule = "a request takes effect once"
	Timely       Rule = "no lease ends early, and no clock pushes time ahead"
	Diverse      Rule = "the seats hold different variants"
	Single       Rule = "each generation of a node runs on one machine"
	Kept         Rule = "only durable copies count, and no store is deleted without them"
	Fair         Rule = "no healthy executor is ejected"
	Steady       Rule = "no node fails without a cause"
	WellMannered Rule = "nodes keep to the interfaces of links and variants"
	Unslowed     Rule = "one slow machine does not slow the cell"
	Recovers     Rule = "once faults stop, the cell returns to full health"
)

// Violation is a rule that a run broke.
type Violation struct {
	Seed   uint64
	At     time.Duration
	Rule   Rule
	Detail string
	// OnlyLate says that the cell did return to full health, though not in time.
	OnlyLate bool
}

func (v *Violation) Error() string {
	return fmt.Sprintf("seed %d at %.3fs broke %q: %s", v.Seed, v.At.Seconds(), v.Rule, v.Detail)
}

// Result says what a run did.
type Result struct {
	Simulated time.Duration
	// LongestRecovery is the longest time from the end of the faults until the cell was whole.
	LongestRecovery time.Duration
	// Fingerprint covers the time of every event and the hash of every round.
	Fingerprint uint64
	// Counts has the faults by name, the ejections by reason, and the replies checked.
	Counts map[string]int
	// Toll is that of a SlowCase. Of several runs, it has the worst of each figure.
	Toll Toll
}

// world is one run.
type world struct {
	schedule
	seed uint64
	// deployed says that the run is one of RunMachines.
	deployed bool
	// mayElectStale says that the faults go beyond the model. A stale log may then lead, but must not be continued.
	mayElectStale bool
	// moves says that one monitor has a successor.
	moves bool
	// movesTwo gives the first two monitors one each instead.
	movesTwo bool
	// replaces gives the successor the generation of the old copy, as when a new machine takes the name of another.
	replaces bool
	// hasRivals gives the first monitor two successors of one generation.
	hasRivals bool
	// hasLayouts lets the monitors commit layouts.
	hasLayouts bool
	// apart gives each node a machine of its own.
	apart bool
	// variants and rated, unless 0, replace the seed's number of variants and the usual rating.
	variants, rated int
	monitors        int
	random          *rand.Rand
	trace           io.Writer
	result          Result
	broken          *Violation

	cell     node.Cell
	pace     pace
	costs    costs
	machines []*machine
	sites    []*site
	byID     map[string]*site
	network  network
	// working is the worker whose job is running, if any.
	working *worker
	// reads counts those that its job has answered, on any goroutine, and has yet to spend time on.
	reads atomic.Int64

	clients []*client
	oracle  *oracle
	storm   *storm
	// intercept, unless nil, sees each message as it is sent, and may put another in its place.
	intercept func(from *process, m *wire.Message) *wire.Message
}

// Run simulates one seed, and writes what happens to trace unless that is nil.
// Its error is a *Violation.
func Run(seed uint64, trace io.Writer) (Result, error) {
	return simulate(seed, trace, (*world).weather)
}

// RunMachines is Run for a cell that is deployed to three machines. They fail as
// wholes, beside a variant that lies in every copy (machines.go).
func RunMachines(seed uint64, trace io.Writer) (Result, error) {
	w := newWorld(seed, trace)
	w.deployed = true
	return w.simulate((*world).weather)
}

// RunMoreMonitors is Run for a cell with a monitor on each of its machines. An even
// seed has four, and an odd one five.
func RunMoreMonitors(seed uint64, trace io.Writer) (Result, error) {
	w := newWorld(seed, trace)
	w.monitors = 4 + int(seed%2)
	return w.simulate((*world).weather)
}

// simulate boots a seed's cell and its clients, and lets a plot unfold there.
func simulate(seed uint64, trace io.Writer, plot func(*world)) (Result, error) {
	return newWorld(seed, trace).simulate(plot)
}

func newWorld(seed uint64, trace io.Writer) *world {
	return &world{seed: seed, monitors: usualMonitors, random: rand.New(rand.NewPCG(seed, 0)), trace: trace, byID: map[string]*site{}}
}

func (w *world) simulate(plot func(*world)) (Result, error) {
	w.result.Counts = map[string]int{}
	w.run(plot)
	for _, s := range w.sites {
		if s.running != nil {
			s.running.halt()
		}
	}
	w.result.Simulated = w.now
	if w.broken != nil {
		return w.result, w.broken
	}
	return w.result, nil
}

func (w *world) run(plot func(*world)) {
	defer w.blamePanic()
	w.oracle = newOracle(w)
	w.build()
	w.storm = newStorm(w)
	w.startClients()
	plot(w)
}

// weather is the usual plot: the storm, the calm, and perhaps a siege.
func (w *world) weather() {
	w.runUntil(w.storm.ends)
	w.awaitCalm()
	if w.broken == nil && w.oneIn(3) {
		w.storm.besiege()
		w.awaitCalm()
	}
}

func (w *world) runUntil(end time.Duration) {
	for w.broken == nil && w.events[0].at <= end {
		e := w.pop()
		w.mix(uint64(e.at))
		if e.process == nil {
			e.run()
		} else {
			e.process.handle(e.run)
		}
	}
	w.now = max(w.now, end)
}

func (w *world) blamePanic() {
	if cause := recover(); cause != nil && cause != errHalted {
		w.violate(Steady, "panic: %v\n%s", cause, debug.Stack())
	}
}

// violate ends the run at its first broken rule.
func (w *world) violate(rule Rule, format string, args ...any) {
	if w.broken == nil {
		w.broken = &Violation{Seed: w.seed, At: w.now, Rule: rule, Detail: fmt.Sprintf(format, args...)}
	}
}

func (w *world) mix(n uint64) {
	w.result.Fingerprint = (w.result.Fingerprint ^ n) * 0x100000001b3
}

func (w *world) count(what string) { w.result.Counts[what]++ }

func (w *world) oneIn(n int) bool { return w.random.IntN(n) == 0 }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.random.Int64N(int64(most-least)+1))
}

// about draws a time up to usual, and once in a while one far longer.
func (w *world) about(usual time.Duration) time.Duration {
	if w.oneIn(200) {
		return w.between(usual, 20*usual)
	}
	return w.between(usual/10, usual)
}

func pick[T any](w *world, choices ...T) T { return choices[w.random.IntN(len(choices))] }
