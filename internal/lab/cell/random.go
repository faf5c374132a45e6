package cell

import (
	"math/rand/v2"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/workload"
)

const (
	// meanGap is shorter than most faults last, so that they overlap.
	meanGap = 2 * time.Second
	// diskGap lets a node that lost its disk recover before the next does.
	diskGap = 15 * time.Second
)

var (
	executors = []workload.Target{workload.Active, workload.Active, workload.Standby}
	withDisk  = append([]workload.Target{workload.MonitorLeader, workload.MonitorFollower}, executors...)
	anyNode   = append([]workload.Target{workload.Gateway}, withDisk...)
	durations = []time.Duration{harmlessPause, time.Second, 3 * time.Second, 6 * time.Second}
)

// limit is what keeps a kind of fault within those that the design covers.
type limit int

const (
	unlimited  limit = iota
	oneVariant       // only one variant may be compromised
	oneClock         // only one clock may be wrong at a time
	oneDisk          // only one disk may be lost at a time
)

// group lists each of its kinds once for each time that it should be drawn.
type group struct {
	kinds   []fault.Kind
	targets []workload.Target
	limit   limit
}

var lies = []fault.Kind{
	Lie, fault.LieWrites, fault.LieReads, fault.LieChanges, fault.CorruptState, fault.SilentTimers, fault.EarlyTimers,
	fault.WithholdReports, fault.FloodReports, fault.WithholdDigests, fault.WithholdReplies, fault.CorruptCheckpoints, fault.CorruptRanges,
}

// repertoire is for a cell on one machine.
var repertoire = []group{
	{[]fault.Kind{Kill, Kill, Kill, Pause, Pause, Pause, Partition, Partition, fault.Mute, fault.Deaf, fault.Hang, fault.Dawdle}, anyNode, unlimited},
	{[]fault.Kind{fault.FullDisk, fault.FailSyncs, fault.SlowSyncs, PowerLoss, PowerLoss}, withDisk, unlimited},
	{[]fault.Kind{Kill, Pause, PowerLoss}, []workload.Target{EveryMachine}, unlimited},
	{[]fault.Kind{fault.ClockStep, fault.ClockStep, fault.ClockRate}, withDisk, oneClock},
	{[]fault.Kind{WipeDisk, WipeDisk, RollBack, RollBack}, withDisk, oneDisk},
	{lies, executors, oneVariant},
}

// RandomFaults draws overlapping faults for the cell, all of which end within a
// duration. The seed of its options fixes them. Those of a deployment are mostly
// faults of whole machines, and of every copy of one variant.
func (c *Cell) RandomFaults(duration time.Duration) []Fault {
	if c.options.Machines > 0 {
		return drawMachineFaults(c.options.Seed, duration, c.Status(), c.options.Volumes)
	}
	return drawFaults(c.options.Seed, duration, c.Status().Variants(), c.options.Volumes)
}

func drawFaults(seed int64, duration time.Duration, variants []string, powerLoss bool) (schedule []Fault) {
	random := rand.New(rand.NewPCG(uint64(seed), 1))
	compromised := pick(random, variants)
	freeAt := map[limit]time.Duration{}
	for at := meanGap; at < duration; at += time.Duration(random.ExpFloat64() * float64(meanGap)) {
		f, limit := drawFault(random, repertoire)
		if f.At = at.Round(time.Millisecond); f.At < freeAt[limit] || f.At+f.For > duration || f.Kind == PowerLoss && !powerLoss {
			continue
		}
		switch limit {
		case oneVariant:
			f.Variant = compromised
		case oneClock:
			freeAt[limit] = f.At + f.For + time.Second
		case oneDisk:
			freeAt[limit] = f.At + f.For + diskGap
		}
		schedule = append(schedule, f)
	}
	return schedule
}

func drawFault(random *rand.Rand, groups []group) (Fault, limit) {
	var all []Fault
	var limits []limit
	for _, group := range groups {
		for _, kind := range group.kinds {
			all, limits = append(all, Of(kind, pick(random, group.targets))), append(limits, group.limit)
		}
	}
	i := random.IntN(len(all))
	f := all[i].Lasting(pick(random, durations))
	switch f.Kind {
	case WipeDisk, PowerLoss, fault.CorruptState:
		f.For = 0
	case fault.Dawdle, fault.SlowSyncs:
		f.Span = pick(random, []time.Duration{20 * time.Millisecond, 200 * time.Millisecond, time.Second})
	case fault.ClockStep:
		f.Span = pick(random, []time.Duration{-time.Hour, -2 * time.Second, 2 * time.Second, time.Hour})
	case fault.CorruptCheckpoints, fault.CorruptRanges:
		f.Forged = random.IntN(2) == 0
	case fault.ClockRate:
		f.Rate = pick(random, []float64{0.1, 0.5, 2, 10})
	}
	if f.Target == EveryMachine {
		f.For = min(f.For, 3*time.Second)
	}
	return f, limits[i]
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }
