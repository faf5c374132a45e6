package executor

import (
	"cmp"
	"slices"
	"time"

	"ledgerline/internal/variant"
)

const (
	// The specification gives a timer fireWithin to fire once it is due, and
	// forbids it to fire more than earlyMillis ahead of lease time.
	fireWithin  = 20 * time.Millisecond
	earlyMillis = 1000
)

// fired holds the timers that a machine has fired and no round has decided. A
// round names only a watermark, and each host decides its own timers up to it.
// Hosts differ in the void ones alone, which change no record.
//
// It belongs to the executing worker.
type fired struct {
	machine variant.Machine
	// byDeadline holds the timers' numbers, and deadlines its keys, ascending.
	byDeadline map[uint64][]uint64
	deadlines  []uint64
	// early are those to report, as pairs of number and deadline.
	early   []uint64
	scratch []variant.Timer

	// Every live timer with a deadline through watermark has fired.
	watermark uint64
	// recent are the lease times above it that the machine has been given.
	recent    []stamp
	leaseTime uint64
	// lead is how far the machine's clock has been put ahead of the host's.
	lead time.Duration
}

type stamp struct {
	leaseTime uint64
	at        time.Duration
}

func newFired(machine variant.Machine, leaseTime uint64, now time.Duration) *fired {
	f := &fired{machine: machine, byDeadline: map[uint64][]uint64{}}
	f.applied(leaseTime, now)
	return f
}

// clock turns a reading of the host's clock into one of the machine's.
func (f *fired) clock(now time.Duration) time.Duration { return now + f.lead }

// applied notes that the machine has reached a lease time.
func (f *fired) applied(leaseTime uint64, now time.Duration) {
	if leaseTime > f.leaseTime {
		f.leaseTime, f.recent = leaseTime, append(f.recent, stamp{leaseTime, f.clock(now)})
	}
}

// collect takes all that has fired, and raises the watermark.
func (f *fired) collect(now time.Duration) {
	for more := true; more; more = len(f.scratch) == maxReport {
		f.scratch = f.machine.Fired(f.clock(now), maxReport, f.scratch[:0])
		for _, timer := range f.scratch {
			f.hold(timer)
		}
	}
	for len(f.recent) > 0 && f.recent[0].at+fireWithin <= f.clock(now) {
		f.watermark, f.recent = f.recent[0].leaseTime, f.recent[1:]
	}
}

func (f *fired) hold(timer variant.Timer) {
	if timer.Deadline > f.leaseTime+earlyMillis && len(f.early) < 2*maxReport {
		f.early = append(f.early, timer.ID, timer.Deadline)
	}
	ids, known := f.byDeadline[timer.Deadline]
	if !known {
		i, _ := slices.BinarySearch(f.deadlines, timer.Deadline)
		f.deadlines = slices.Insert(f.deadlines, i, timer.Deadline)
	}
	f.byDeadline[timer.Deadline] = append(ids, timer.ID)
}

// decide returns a round's decisions. A seat whose own watermark is lower puts
// its machine's clock forward: if it waited, it could hardly ever catch up.
func (f *fired) decide(through uint64, now time.Duration) (decisions []variant.Timer) {
	if through > f.watermark {
		i, _ := slices.BinarySearchFunc(f.recent, through, func(s stamp, t uint64) int { return cmp.Compare(s.leaseTime, t) })
		f.lead += max(f.recent[i].at+fireWithin-f.clock(now), 0)
		f.collect(now)
	}
	for ; len(f.deadlines) > 0 && f.deadlines[0] <= through; f.deadlines = f.deadlines[1:] {
		deadline := f.deadlines[0]
		ids := f.byDeadline[deadline]
		delete(f.byDeadline, deadline)
		slices.Sort(ids)
		for _, id := range slices.Compact(ids) {
			decisions = append(decisions, variant.Timer{ID: id, Deadline: deadline})
		}
	}
	return decisions
}
