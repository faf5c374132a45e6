package seating

import (
	"fmt"
	"slices"
	"time"

	"ledgerline/internal/core/incarnation"
	"ledgerline/internal/core/wire"
)

// A machine that is slow only under a seat's load looks sound once that seat has left. So it is avoided for a while
// after a holder was too slow there. That follows from the ejections, and so outlasts the leader. It blames no machine,
// since a liar may be slow wherever it likes: its standbys only come last among their equals, and no seat is moved there at leisure.

const (
	// memory is how long an ejection counts.
	memory = 10 * time.Minute
	// firstAvoidance counts from the last of them, and doubles with each earlier one.
	firstAvoidance = 30 * time.Second
)

func (d *draft) machineOf(id string) string { return d.judge.MachineOf(id) }

func (d *draft) onSlowMachine(executor string) bool {
	return d.judge.SlowMachine(d.machineOf(executor))
}

// lateness returns the ejection of a holder that is late or silent. That says nothing of a machine which is
// off or cut off, so that not even its warden is heard, or which has started the executor anew.
func (d *draft) lateness(holder *wire.Seat, reason wire.Ejection_Reason, detail string) *wire.Ejection {
	e := d.judge.Ejection(holder.Executor, reason, detail)
	unheard := !d.census.Hears(holder.Executor) && !d.census.HearsWardenOf(holder.Executor)
	e.MachineAway = unheard || d.census.Of(holder.Executor).Process.GetInstance() > holder.Instance
	return e
}

// avoids reports whether the holders' ejections of some sort are recent enough to count.
func (d *draft) avoids(sort func(*wire.Ejection) bool) bool {
	var avoidance, age time.Duration
	for _, e := range slices.Backward(d.state.Ejections) {
		since := time.Duration(d.state.WallTime - e.WallTime)
		if since >= memory {
			break
		}
		if !e.WasSeated || e.MachineAway || !sort(e) || d.hasMoved(e) {
			continue
		}
		if avoidance == 0 {
			age = since
		}
		avoidance = min(max(2*avoidance, firstAvoidance), memory)
	}
	return avoidance > 0 && age < avoidance
}

// hasMoved reports whether an ejected executor has since been given another machine.
func (d *draft) hasMoved(e *wire.Ejection) bool {
	return e.Incarnation/incarnation.Generation != d.census.Of(e.Executor).Process.GetIncarnation()/incarnation.Generation
}

// wasTooSlow reports whether a machine is avoided for holders that were overtaken there while they still worked.
func (d *draft) wasTooSlow(machine string) bool {
	return d.avoids(func(e *wire.Ejection) bool {
		return e.Reason == wire.Ejection_LATE && e.Instance == 0 && d.machineOf(e.Executor) == machine
	})
}

// isSuspect reports whether a holder is too slow on an executor's machine, or lately was.
func (d *draft) isSuspect(executor string) bool {
	machine := d.machineOf(executor)
	return d.wasTooSlow(machine) || slices.ContainsFunc(d.places[:wire.SeatCount], func(holder *wire.Seat) bool {
		return d.judge.Standing(holder).Behind && d.machineOf(holder.Executor) == machine
	})
}

func (d *draft) machineAlarms() (alarms []string) {
	for _, member := range d.cell.Executors {
		machine := d.machineOf(member.ID)
		if !d.judge.SlowMachine(machine) || !d.wasTooSlow(machine) {
			continue
		}
		alarm := fmt.Sprintf("machine %s is slow, and gets a seat only if no other can have it", machine)
		if !slices.Contains(alarms, alarm) {
			alarms = append(alarms, alarm)
		}
	}
	return alarms
}
