package seating

import (
	"fmt"
	"slices"
	"time"

	"ledgerline/internal/core/incarnation"
	"ledgerline/internal/core/node"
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
	// heldUpTicks is the wait for a second vote from which clients are held up.
	heldUpTicks = node.Tenth
)

func (d *draft) machineOf(id string) string { return d.judge.MachineOf(id) }

func (d *draft) siteOf(id string) string { return d.census.Of(id).Process.GetSite() }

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

// recent returns the ages of the holders' ejections of some sort that still count, the latest first.
func (d *draft) recent(sort func(*wire.Ejection) bool) (ages []time.Duration) {
	for _, e := range slices.Backward(d.state.Ejections) {
		age := time.Duration(d.state.WallTime - e.WallTime)
		if age >= memory {
			break
		}
		if e.WasSeated && !e.MachineAway && sort(e) && !d.hasMoved(e) {
			ages = append(ages, age)
		}
	}
	return ages
}

// avoided reports whether the avoidance that ejections of these ages earn has yet to end.
func avoided(ages []time.Duration) bool {
	return len(ages) > 0 && ages[0]>>(len(ages)-1) < firstAvoidance
}

// hasMoved reports whether an ejected executor has since been given another machine.
func (d *draft) hasMoved(e *wire.Ejection) bool {
	return e.Incarnation/incarnation.Generation != d.census.Of(e.Executor).Process.GetIncarnation()/incarnation.Generation
}

// tooSlowOn is recent for the holders that were overtaken on a machine while they still worked.
func (d *draft) tooSlowOn(machine string) []time.Duration {
	return d.recent(func(e *wire.Ejection) bool {
		return e.Reason == wire.Ejection_LATE && e.Instance == 0 && d.machineOf(e.Executor) == machine
	})
}

// holdsUp reports whether clients wait for a holder on a slow machine. It need not be behind: with two seats there, the cell goes
// at their pace. Those two also show that it is slow, if the third has passed them and the cell falls short of its rating.
func (d *draft) holdsUp(holder *wire.Seat) bool {
	if holder.Empty() || d.judge.Unsettled().Age < heldUpTicks || !d.census.Hears(holder.Executor) {
		return false
	}
	if d.judge.Voted(d.state.SeatOf(holder.Executor)) > d.judge.Settled() {
		return false
	}
	elsewhere := d.holdersAwayFrom(holder.Executor)
	return d.onSlowMachine(holder.Executor) || d.judge.Starved() && d.judge.Seated() == wire.SeatCount && len(elsewhere) == 1 && d.hasPassed(elsewhere[0])
}

// hasPassed reports whether a holder or challenger has left those for which clients wait well behind it.
func (d *draft) hasPassed(named *wire.Seat) bool {
	return d.judge.Unsettled().Age >= 2*d.judge.Backlog(d.state.SeatOf(named.Executor)).Age+heldUpTicks
}

// frees reports whether a challenger should replace a holder that holds the cell up. Two seats do not
// go back to a machine that was too slow, or a cell that two machines cannot carry would swap for ever.
func (d *draft) frees(challenger, holder *wire.Seat) bool {
	machine := d.machineOf(challenger.Executor)
	joins := len(d.holdersAwayFrom(challenger.Executor)) < d.judge.Seated()
	return machine != d.machineOf(holder.Executor) && !d.judge.SlowMachine(machine) && !(joins && avoided(d.tooSlowOn(machine))) && d.hasPassed(challenger)
}

// holdersAwayFrom returns the committed holders on other machines than an executor's.
func (d *draft) holdersAwayFrom(executor string) []*wire.Seat {
	return slices.DeleteFunc(slices.Clone(d.state.Seats[:wire.SeatCount]), func(holder *wire.Seat) bool {
		return holder.Empty() || d.machineOf(holder.Executor) == d.machineOf(executor)
	})
}

// lagsBeside reports whether an executor's machine or site has holders, and all of them are too slow now.
func (d *draft) lagsBeside(executor string, where func(id string) string) (lags bool) {
	for _, holder := range d.places[:wire.SeatCount] {
		if holder.Empty() || where(holder.Executor) != where(executor) {
			continue
		}
		if lags = d.judge.Standing(holder).Behind || d.holdsUp(holder); !lags {
			break
		}
	}
	return lags
}

// seemsSound reports whether an executor's machine may get a seat that is in order where it is.
// Three seats on one machine are worth a trial on any other, since none of them would be behind if that slowed.
func (d *draft) seemsSound(executor string) bool {
	together := len(d.holdersAwayFrom(d.state.Seats[0].Executor)) == 0 && len(d.holdersAwayFrom(executor)) == wire.SeatCount
	return !d.onSlowMachine(executor) && (together || !avoided(d.tooSlowOn(d.machineOf(executor))))
}

func (d *draft) machineAlarms() (alarms []string) {
	for _, member := range d.cell.Executors {
		machine := d.machineOf(member.ID)
		if !d.judge.SlowMachine(machine) || !d.census.HearsWardenOf(member.ID) || len(d.tooSlowOn(machine)) == 0 {
			continue
		}
		alarm := fmt.Sprintf("machine %s is slow, and gets a seat only if no other can have it", machine)
		if !slices.Contains(alarms, alarm) {
			alarms = append(alarms, alarm)
		}
	}
	return alarms
}
