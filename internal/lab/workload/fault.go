package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/fault"
)

// Fault is one thing that is done to a node during the load.
type Fault struct {
	At     Seconds    `json:"at_s"`
	Kind   fault.Kind `json:"kind"`
	Target Target     `json:"target"`
	Scope  Scope      `json:"scope,omitempty"`
	// Peers, if set, confines a fault of links to those with one kind of node.
	Peers node.Kind `json:"peers,omitempty"`
	// While and Share are as in fault.Setting. The Share of a Slow is the part of its speed that is left.
	While fault.Post `json:"while,omitempty"`
	Share float64    `json:"share,omitempty"`
	// ForMillis is how long it lasts; 0 is for good.
	ForMillis int `json:"for_ms"`
	// ByMillis is the span of a kind that has one, such as a delay.
	ByMillis int `json:"by_ms,omitempty"`
	// Every, unless 0, repeats the fault until the load ends, on a node drawn afresh.
	Every Seconds `json:"every_s,omitempty"`
}

// For is how long f lasts; 0 is for good.
func (f Fault) For() time.Duration { return time.Duration(f.ForMillis) * time.Millisecond }

// By is f's span.
func (f Fault) By() time.Duration { return time.Duration(f.ByMillis) * time.Millisecond }

// leastSpeed is the least share of a Slow. Less would be a pause.
const leastSpeed = 0.001

// minEvery bounds the number of a fault's repetitions.
const minEvery Seconds = 1

// EachFault lists the faults with their repetitions, in order of time.
func (w *Workload) EachFault() (faults []Fault) {
	for _, f := range w.Faults {
		faults = append(faults, f)
		for f.At += f.Every; f.Every > 0 && f.At < w.Warmup+w.Duration; f.At += f.Every {
			faults = append(faults, f)
		}
	}
	sortByTime(faults, func(f Fault) Seconds { return f.At })
	return faults
}

// The kinds of fault that are done from outside a process, or are made of several
// settings. The others are those of package fault.
const (
	Kill      fault.Kind = "kill"
	Pause     fault.Kind = "pause"
	Partition fault.Kind = "partition"
	WipeDisk  fault.Kind = "wipe_disk"
	PowerLoss fault.Kind = "power_loss"
	Starve    fault.Kind = "starve"
	Slow      fault.Kind = "slow"
	Lie       fault.Kind = "lie"
)

// Target says to which node a fault is done. The seed picks one of those that fit.
type Target string

// The targets of a fault.
const (
	Active          Target = "active"
	Standby         Target = "standby"
	MonitorLeader   Target = "monitor_leader"
	MonitorFollower Target = "monitor_follower"
	Gateway         Target = "gateway"
	// Same is the node that was last picked for a fault.
	Same Target = "same"
	// EveryExecutor and EveryMachine pick nothing.
	EveryExecutor Target = "every_executor"
	EveryMachine  Target = "every_machine"
)

// Scope widens a fault from the node that was picked.
type Scope string

// The scopes: every copy of that node's variant, and its whole machine.
const (
	Variant Scope = "variant"
	Machine Scope = "machine"
)

// traits say what a kind of fault can befall, and what it needs.
type traits struct{ executorsOnly, needsSpan bool }

var kinds = map[fault.Kind]traits{
	Kill:           {},
	Pause:          {},
	Partition:      {},
	WipeDisk:       {},
	PowerLoss:      {},
	Starve:         {},
	fault.Hang:     {},
	fault.HungDisk: {},
	fault.Mute:     {},
	fault.Deaf:     {},

	Slow:            {needsSpan: true},
	fault.Dawdle:    {needsSpan: true},
	fault.SlowSyncs: {needsSpan: true},

	Lie:                   {executorsOnly: true},
	fault.CorruptState:    {executorsOnly: true},
	fault.SilentTimers:    {executorsOnly: true},
	fault.EarlyTimers:     {executorsOnly: true},
	fault.WithholdReplies: {executorsOnly: true},
	fault.WithholdReports: {executorsOnly: true},
	fault.WithholdDigests: {executorsOnly: true},
	fault.AnswerChecked:   {executorsOnly: true},
	fault.AnswerWhenAsked: {executorsOnly: true},
	fault.UnsignReplies:   {executorsOnly: true},
	fault.HideTimers:      {executorsOnly: true},
	fault.ClaimRebuilding: {executorsOnly: true},
	fault.ClaimLagging:    {executorsOnly: true},
	fault.ClaimMore:       {executorsOnly: true},
	fault.ClaimLess:       {executorsOnly: true},

	fault.SlowRound:  {executorsOnly: true, needsSpan: true},
	fault.SlowWrites: {executorsOnly: true, needsSpan: true},
	fault.Trickle:    {executorsOnly: true, needsSpan: true},
	fault.Lurch:      {executorsOnly: true, needsSpan: true},
	fault.Lag:        {executorsOnly: true, needsSpan: true},
	fault.BreakLinks: {executorsOnly: true, needsSpan: true},
}

var (
	executorTargets = []Target{Active, Standby, EveryExecutor}
	otherTargets    = []Target{MonitorLeader, MonitorFollower, Gateway, EveryMachine}
	// outsideKinds need one process, or one machine, to be done to.
	outsideKinds = []fault.Kind{Kill, Pause, Partition, WipeDisk, PowerLoss, Starve, Slow}
)

// check takes the target that f's own stands for, which differs if that is Same.
func (f Fault) check(target Target) error {
	kind, known := kinds[f.Kind]
	onExecutors := slices.Contains(executorTargets, target)
	everyCopy := f.Scope == Variant || target == EveryExecutor
	wholeMachines := f.Scope == Machine || target == EveryMachine
	switch {
	case !known:
		return fmt.Errorf("faults: unknown kind %q", f.Kind)
	case !onExecutors && !slices.Contains(otherTargets, target):
		return fmt.Errorf("faults: unknown target %q", f.Target)
	case !slices.Contains([]Scope{"", Variant, Machine}, f.Scope):
		return fmt.Errorf("faults: unknown scope %q", f.Scope)
	case f.Scope != "" && !target.picks():
		return fmt.Errorf("faults: %s takes no scope", target)
	case !slices.Contains([]node.Kind{"", node.Monitor, node.Gateway, node.Executor}, f.Peers):
		return fmt.Errorf("faults: unknown peers %q", f.Peers)
	case !slices.Contains([]fault.Post{"", fault.Holder, fault.Challenger}, f.While):
		return fmt.Errorf("faults: unknown post %q", f.While)
	case (kind.executorsOnly || everyCopy || f.While != "") && (!onExecutors || wholeMachines):
		return fmt.Errorf("faults: this %s befalls only executors, not a %s", f.Kind, cmp.Or(string(f.Scope), string(target)))
	case slices.Contains(outsideKinds, f.Kind) && (everyCopy || f.While != "" || f.Peers != ""):
		return fmt.Errorf("faults: %s befalls one node or whole machines, whatever their post and peers", f.Kind)
	case (f.Kind == PowerLoss || f.Kind == Starve) && !wholeMachines:
		return fmt.Errorf("faults: %s befalls only whole machines", f.Kind)
	case f.At < 0 || f.ForMillis < 0:
		return fmt.Errorf("faults: %s has a negative time", f.Kind)
	case kind.needsSpan && f.ByMillis <= 0:
		return fmt.Errorf("faults: %s needs a positive by_ms", f.Kind)
	case !kind.needsSpan && f.ByMillis != 0:
		return fmt.Errorf("faults: %s takes no by_ms", f.Kind)
	case !isShare(f.Share):
		return errors.New("faults: share must lie between 0 and 1")
	case f.Kind == Slow && (f.Share < leastSpeed || f.Share == 1):
		return fmt.Errorf("faults: %s needs a share of at least %g, and under 1", f.Kind, leastSpeed)
	case f.Every != 0 && f.Every < minEvery:
		return fmt.Errorf("faults: every_s must be 0, or at least %g", minEvery)
	}
	return nil
}

func (t Target) picks() bool { return t != EveryExecutor && t != EveryMachine }

func checkFaults(faults []Fault) (problems []error) {
	picked := Same // which is unknown, until a fault has picked a node
	for _, f := range faults {
		target := f.Target
		if target == Same {
			target = picked
		}
		problems = append(problems, f.check(target))
		if target.picks() {
			picked = target
		}
	}
	return problems
}

// Limits are what a run must keep to, beside the promises. One that is absent is not judged.
type Limits struct {
	// GapMillis and Errors leave out the warm-up. Errors are refusals and unknown outcomes.
	GapMillis *float64 `json:"longest_gap_ms,omitempty"`
	Errors    *int64   `json:"errors,omitempty"`
	Ejections *int     `json:"ejections,omitempty"`
	// FullPool demands that no seat is ever empty, and that no executor is rebuilt or down.
	FullPool bool `json:"full_pool,omitempty"`
}
