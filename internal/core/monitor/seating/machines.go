package seating

import (
	"fmt"
	"slices"
	"time"

	"ledgerline/internal/core/incarnation"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// A machine is slow if holders of two variants have lately been late on it, or one has and its monitor or
// warden is slow too. One variant alone shows nothing, since a liar may be late wherever it likes. Its executors
// are then named last, and give their seats up. It all follows from the ejections, and so outlasts the leader.

const (
	// machineMemory is how long an ejection counts against its machine.
	machineMemory = 10 * time.Minute
	// A slow machine is avoided for firstAvoidance after its last ejection. That doubles with each beyond the second, up to maxAvoidance.
	firstAvoidance = 30 * time.Second
	maxAvoidance   = 8 * time.Minute
)

func (d *draft) machineOf(id string) string { return d.judge.MachineOf(id) }

// lateness returns the ejection of a holder that is late or silent. That says nothing of a machine which is
// off or cut off, so that not even its warden is heard, or which has started the executor anew.
func (d *draft) lateness(holder *wire.Seat, reason wire.Ejection_Reason, detail string) *wire.Ejection {
	e := d.judge.Ejection(holder.Executor, reason, detail)
	unheard := !d.census.Hears(holder.Executor) && !d.census.HearsWardenOf(holder.Executor)
	e.MachineAway = unheard || d.census.Of(holder.Executor).Process.GetInstance() > holder.Instance
	return e
}

// lateOn returns the ejections for lateness that count against a machine, the latest first.
func (d *draft) lateOn(machine string) (late []*wire.Ejection) {
	for _, e := range slices.Backward(append(slices.Clip(d.state.Ejections), d.entry.GetEjections()...)) {
		if d.ageOf(e) >= machineMemory {
			break
		}
		if (e.Reason == wire.Ejection_LATE || e.Reason == wire.Ejection_SILENT) && !d.hasMoved(e) && !e.MachineAway && d.machineOf(e.Executor) == machine {
			late = append(late, e)
		}
	}
	return late
}

// hasMoved reports whether an ejected executor has since been given another machine.
func (d *draft) hasMoved(e *wire.Ejection) bool {
	return e.Incarnation/incarnation.Generation != d.census.Of(e.Executor).Process.GetIncarnation()/incarnation.Generation
}

func (d *draft) ageOf(e *wire.Ejection) time.Duration {
	if e.Serial == 0 {
		return 0 // it is in this entry
	}
	return time.Duration(d.state.WallTime - e.WallTime)
}

// stillCount reports whether the avoidance that some ejections earn, the latest first, has yet to end.
func (d *draft) stillCount(late []*wire.Ejection) bool {
	avoidance := firstAvoidance
	for i := 2; i < len(late); i++ {
		avoidance = min(2*avoidance, maxAvoidance)
	}
	return d.ageOf(late[0]) < avoidance
}

// keepsBeingLate reports whether an executor's variant has been late twice or more on its
// machine. That blames neither, but no seat is moved there just to spread the seats.
func (d *draft) keepsBeingLate(member node.Member) bool {
	late := slices.DeleteFunc(d.lateOn(d.machineOf(member.ID)), func(e *wire.Ejection) bool { return e.Variant != member.Variant })
	return len(late) >= 2 && d.stillCount(late)
}

// whySlow returns the evidence against a machine, or "" if it is not to be avoided.
func (d *draft) whySlow(machine string) string {
	late := d.lateOn(machine)
	if len(late) == 0 {
		return ""
	}
	last := late[0]
	other := slices.IndexFunc(late, func(e *wire.Ejection) bool { return e.Variant != last.Variant })
	if other < 0 {
		late = late[:1] // a liar may be late again and again
	}
	slowMonitor := slices.IndexFunc(d.cell.Monitors, func(id string) bool { return d.machineOf(id) == machine && d.census.Of(id).Slow })
	switch {
	case !d.stillCount(late):
		return ""
	case other >= 0:
		return fmt.Sprintf("%s and %s, of two variants, were late there", late[other].Executor, last.Executor)
	case slowMonitor >= 0:
		return fmt.Sprintf("%s was late there, and so is the disk of %s", last.Executor, d.cell.Monitors[slowMonitor])
	case d.census.Hears(last.Executor) && !d.census.HearsWardenOf(last.Executor):
		return fmt.Sprintf("%s was late there, and so is its warden", last.Executor)
	}
	return ""
}

// slowMachines returns those that are avoided, in the order of their executors. If all are slow, none is.
func (d *draft) slowMachines() []string {
	if d.slow != nil {
		return d.slow
	}
	var machines []string
	for _, member := range d.cell.Executors {
		if machine := d.machineOf(member.ID); !slices.Contains(machines, machine) {
			machines = append(machines, machine)
		}
	}
	all := len(machines)
	d.slow = slices.DeleteFunc(machines, func(machine string) bool { return d.whySlow(machine) == "" })
	if len(d.slow) == all {
		d.slow = d.slow[:0]
	}
	return d.slow
}

func (d *draft) onSlowMachine(executor string) bool {
	return slices.Contains(d.slowMachines(), d.machineOf(executor))
}

func (d *draft) machineAlarms() (alarms []string) {
	for _, machine := range d.slowMachines() {
		alarms = append(alarms, fmt.Sprintf("machine %s is slow, and gets a seat only if no other can have it: %s", machine, d.whySlow(machine)))
	}
	return alarms
}
