package judge

import (
	"slices"
	"time"

	"ledgerline/internal/core/node"
)

// A machine is slow if its warden is later than slowFactor times the median machine's, by over leastSlowness.
// Any less will do if its monitor misses ticks too.
const (
	slowFactor    = 3
	leastSlowness = 5 * time.Millisecond
)

// SlowMachine reports whether a machine with executors is measured slow beside the others, by its warden or by its monitor.
// An executor that is slow by itself does not show here, so no liar has a say.
func (j *Judge) SlowMachine(machine string) bool {
	if j.slowMachines == nil {
		j.slowMachines = j.findSlowMachines()
	}
	return slices.Contains(j.slowMachines, machine)
}

func (j *Judge) findSlowMachines() []string {
	var machines []string
	var delays []time.Duration
	for _, member := range j.cell.Executors {
		machine, delay := j.MachineOf(member.ID), j.census.MachineDelay(member.ID)
		if i := slices.Index(machines, machine); i >= 0 {
			delays[i] = min(delays[i], delay) // its warden may have yet to tell of one
			continue
		}
		machines, delays = append(machines, machine), append(delays, delay)
	}
	usual := median(slices.Clone(delays))
	slow := []string{}
	for i, machine := range machines {
		excess := delays[i] - slowFactor*usual
		showsIt := func(monitor string) bool {
			e := j.census.Of(monitor)
			return j.MachineOf(monitor) == machine && (e.SlowDisk || e.MissesTicks && excess > 0)
		}
		if excess > leastSlowness || len(machines) > 1 && slices.ContainsFunc(j.cell.Monitors, showsIt) {
			slow = append(slow, machine)
		}
	}
	return slow
}

// usualStalls is for how long the median executor of the other variants has lately stalled.
func (j *Judge) usualStalls(t *tenure) node.Ticks {
	var stalls []node.Ticks
	goOn := t.Reopens // the others may have opened their stores long before it
	for _, member := range j.cell.Executors {
		if member.Variant != t.Variant {
			stalls = append(stalls, j.census.Stalled(member.ID))
			goOn = goOn || j.census.StalledWithin(member.ID, calmTicks)
		}
	}
	if !goOn {
		return min(median(stalls), calmStalls)
	}
	return median(stalls)
}

// median sorts the values, and returns the lower of two middle ones.
func median[T ~int64](values []T) T {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
