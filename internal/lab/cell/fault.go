package cell

import (
	"cmp"
	"fmt"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/fault"
	"ledgerline/internal/lab/workload"
)

// Faults done from outside a process, or made of several settings. Every kind
// of package fault may be used as well.
const (
	// Kill with a duration keeps the node down that long. Without, the warden
	// restarts it. Of a machine it kills the warden too, but the disk loses nothing.
	Kill      = workload.Kill
	Pause     = workload.Pause
	Partition = workload.Partition
	WipeDisk  = workload.WipeDisk
	// KillNodes is Kill of all the nodes of a machine, whose warden stays up.
	KillNodes fault.Kind = "kill_nodes"
	// WrongPrograms only tells the account that the caller has installed programs on
	// a machine with which its nodes cannot run, until it heals the fault.
	WrongPrograms fault.Kind = "wrong_programs"
	// Starve confines the warden and the nodes of a machine to one core.
	Starve = workload.Starve
	// Slow lets a node, or all the processes of a machine, run for only a Share of the time, a Span at a time.
	Slow = workload.Slow
	// Lie is every lie at once.
	Lie = workload.Lie
	// RollBack copies the node's folder, and when its duration is over restarts
	// the node on the copy.
	RollBack fault.Kind = "roll_back"
	// Scribble kills a node and overwrites a little of each of its files, as a
	// failing disk would. No checksum is mended.
	Scribble fault.Kind = "scribble"
	// PowerLoss kills a node and drops all that it has not synced.
	PowerLoss = workload.PowerLoss
)

// EveryMachine is the target that stands for all the machines at once. Inject
// waits out such a Kill, Pause or PowerLoss.
const EveryMachine = workload.EveryMachine

// Fault is one thing to do to a cell.
type Fault struct {
	// At counts from the start of a Play.
	At time.Duration
	// Step is its place in a Plan, from 1, or else 0.
	Step int `json:",omitempty"`
	// Setting has the kind, and its arguments if it takes any.
	fault.Setting
	// For is how long it lasts; 0 is for good.
	For time.Duration `json:",omitempty"`

	// The victim is Node; or else one that the seed draws from those that fit
	// Target and, if they are given, Machine and Variant; or else the whole of
	// Machine; or else every copy of Variant.
	Node    string          `json:",omitempty"`
	Target  workload.Target `json:",omitempty"`
	Machine string          `json:",omitempty"`
	Variant string          `json:",omitempty"`

	// Scope has Play widen it from the node that is drawn. Toward makes every node of a kind its Peers.
	Scope  workload.Scope `json:",omitempty"`
	Toward node.Kind      `json:",omitempty"`
}

// Of returns a fault of some kind, for good, to a target.
func Of(kind fault.Kind, target workload.Target) Fault {
	return Fault{Setting: fault.Setting{Kind: kind}, Target: target}
}

// On returns a fault of some kind, for good, to a named node.
func On(kind fault.Kind, node string) Fault {
	return Fault{Setting: fault.Setting{Kind: kind}, Node: node}
}

// OnMachine returns a fault of some kind to a whole machine.
//
// Kill, PowerLoss and WipeDisk end its warden and its nodes, and it boots when the
// fault's duration is over: at once if there is none. WipeDisk and RollBack take
// the warden's whole folder, with the keys. Pause stops the warden too, and
// Partition cuts the machine from all others. Each kind of package fault, such as
// a clock's, befalls all its nodes.
func OnMachine(kind fault.Kind, machine string) Fault {
	return Fault{Setting: fault.Setting{Kind: kind}, Machine: machine}
}

// InEveryCopy returns a fault of some kind, for good, to every executor of a variant.
func InEveryCopy(kind fault.Kind, variant string) Fault {
	return Fault{Setting: fault.Setting{Kind: kind}, Variant: variant}
}

// Lasting returns f with a duration.
func (f Fault) Lasting(d time.Duration) Fault {
	f.For = d
	return f
}

// By returns f with a span: a delay, or a clock's step.
func (f Fault) By(span time.Duration) Fault {
	f.Span = span
	return f
}

// Schedule converts a workload's faults.
func Schedule(faults []workload.Fault) []Fault {
	schedule := make([]Fault, len(faults))
	for i, f := range faults {
		setting := fault.Setting{Kind: f.Kind, While: f.While, Span: f.By(), Share: f.Share}
		schedule[i] = Fault{At: f.At.Duration(), Setting: setting, For: f.For(), Target: f.Target, Scope: f.Scope, Toward: f.Peers}
		if f.Target == workload.EveryExecutor {
			schedule[i].Target = ""
		}
	}
	return schedule
}

// draws reports whether f's victim has to be found in a status.
func (f Fault) draws() bool { return f.Node != "" || f.Target != "" && f.Target != EveryMachine }

// aimedAt returns f with the names of its victims, given the node that was drawn for it.
func (f Fault) aimedAt(drawn Node) Fault {
	switch f.Scope {
	case workload.Variant:
		f.Target = ""
		f.Variant = drawn.Variant
	case workload.Machine:
		f.Target = ""
		f.Machine = drawn.Machine
	default:
		f.Node = drawn.ID
	}
	return f
}

func (f Fault) String() string {
	victim := cmp.Or(f.Node, string(f.Target))
	switch {
	case victim == "" && f.Machine != "":
		victim = "machine " + f.Machine
	case victim == "" && f.Variant == "":
		victim = "every executor"
	case victim == "":
		victim = "every copy of " + f.Variant
	}
	text := fmt.Sprintf("%s on %s", f.Kind, victim)
	if f.Span != 0 {
		text += fmt.Sprintf(" by %v", f.Span)
	}
	if f.Rate != 0 {
		text += fmt.Sprintf(" at %g times", f.Rate)
	}
	if f.Share != 0 {
		text += fmt.Sprintf(" in a share of %g", f.Share)
	}
	if len(f.Peers) > 0 {
		text += fmt.Sprintf(" toward %v", f.Peers)
	}
	if f.While != "" {
		text += fmt.Sprintf(" while a %s", f.While)
	}
	if f.For != 0 {
		text += fmt.Sprintf(" for %v", f.For)
	}
	return text
}

// wholeMachine reports whether f strikes one or all machines as a whole.
func (f Fault) wholeMachine() bool {
	return f.Target == EveryMachine || f.Machine != "" && f.Node == "" && f.Target == ""
}

// switchesOff reports whether f keeps machines off while it lasts.
func (f Fault) switchesOff() bool {
	return f.wholeMachine() && (f.Kind == Kill || f.Kind == PowerLoss || f.Kind == WipeDisk)
}

// interrupts reports whether nothing of the cell runs while f lasts.
func (f Fault) interrupts() bool {
	return f.Target == EveryMachine && (f.switchesOff() || f.Kind == Pause)
}

// outlivesProcess reports whether f lies in the node's machine or network, and
// so is still there after a restart.
func (f Fault) outlivesProcess() bool {
	switch f.Kind {
	case Partition, fault.Mute, fault.Deaf, fault.Dawdle, fault.ClockStep, fault.ClockRate,
		fault.FullDisk, fault.FailSyncs, fault.SlowSyncs, fault.HungDisk, fault.StallResync, fault.StallOpen, RollBack, Slow:
		return true
	}
	return f.Node == "" || f.Kind == Kill && f.For > 0
}

// dishonest reports whether f can make an executor say something untrue.
func (f Fault) dishonest() bool {
	switch f.Kind {
	case Scribble, Lie, fault.LieWrites, fault.LieReads, fault.LieChanges, fault.CorruptState, fault.EarlyTimers,
		fault.CorruptCheckpoints, fault.CorruptRanges, fault.DeleteJournal, fault.DeleteStore, fault.ClaimLess, fault.ClaimMore,
		fault.OwnLeaseTimers, fault.OwnSessionTimers, fault.OwnPurges, fault.OwnEntropy:
		return true
	}
	return false
}

// kills reports whether f ends its victims' processes.
func (f Fault) kills() bool {
	switch f.Kind {
	case Kill, KillNodes, PowerLoss, WipeDisk, RollBack, Scribble, fault.DeleteJournal, fault.DeleteStore:
		return true
	}
	return false
}

// losesStore reports whether f leaves an executor without the state that it needs to vote.
func (f Fault) losesStore() bool {
	return f.Kind == WipeDisk || f.Kind == RollBack || f.Kind == fault.DeleteStore
}

// mustEject reports whether f, once it has effect on an active, has to cost it its seat.
func (f Fault) mustEject() bool {
	switch f.Kind {
	case Lie, fault.LieWrites, fault.LieReads, fault.LieChanges, fault.EarlyTimers, fault.SilentTimers,
		fault.Hang, Pause, Partition:
		return f.For == 0 && f.Target != EveryMachine
	}
	return false
}

// costsVariantItsSeat reports whether f befalls every copy of a variant, and keeps
// it from its obligations for so long that another must take its seat.
func (f Fault) costsVariantItsSeat() bool {
	if f.Variant == "" || f.Node != "" || f.While == fault.Challenger || f.For > 0 && f.For <= RestoreLimit {
		return false
	}
	switch f.Kind {
	case fault.Trickle, fault.Lurch, fault.Lag, fault.Dawdle:
		return f.Span > firstOmission
	case fault.WithholdReplies, fault.WithholdReports, fault.WithholdDigests, fault.AnswerChecked, fault.AnswerWhenAsked,
		fault.ClaimRebuilding, fault.ClaimLagging:
		return true
	}
	return f.Lasting(0).mustEject()
}

// stopsVotingFor is how long f keeps every seat from voting, which P5 does not count.
func (f Fault) stopsVotingFor() time.Duration {
	switch {
	case f.Kind == fault.SlowRound:
		return f.Span
	case f.Target == EveryMachine, f.Kind == fault.SlowWrites && f.Node == "" && f.Variant == "":
		return f.For
	}
	return 0
}

// harmless reports whether an ejection for f alone would be a false one.
func (f Fault) harmless() bool {
	return f.Kind == fault.SlowRound || f.Kind == Pause && (f.For > 0 && f.For <= harmlessPause || f.Target == EveryMachine)
}
