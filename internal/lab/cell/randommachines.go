package cell

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/workload"
)

// betrayal is no fault itself, but is drawn like one: see Betrayal.
const betrayal fault.Kind = "betrayal"

// noTarget leaves a fault to the whole of its Machine, or to every copy of its Variant.
var noTarget = []workload.Target{""}

// machineRepertoire is for a deployment.
var machineRepertoire = []group{
	{[]fault.Kind{Kill, Pause, Partition, fault.Mute, fault.Deaf}, anyNode, unlimited},
	{[]fault.Kind{Kill, Kill, KillNodes, PowerLoss, PowerLoss, PowerLoss, Pause, Pause, Partition, Partition, fault.SlowSyncs}, noTarget, unlimited},
	{[]fault.Kind{Kill, PowerLoss}, []workload.Target{EveryMachine}, unlimited},
	{[]fault.Kind{fault.ClockStep, fault.ClockStep, fault.ClockStep, fault.ClockStep, fault.ClockRate}, noTarget, oneClock},
	{[]fault.Kind{WipeDisk, WipeDisk, RollBack, RollBack, betrayal, betrayal, betrayal}, noTarget, oneDisk},
	{append([]fault.Kind{fault.DeleteJournal, fault.DeleteStore, fault.ClaimLess, fault.ClaimMore}, lies...), noTarget, oneVariant},
}

// plot is a schedule for a deployment, as it is drawn. It stays within the faults
// that the design covers by naming its victims once: the variant that lies, the
// machine whose clock is wrong, and the machine whose disk is lost. All other
// faults may befall any machines at once.
type plot struct {
	random   *rand.Rand
	monitors []Node
	machines []string

	liar, badClock, badDisk string
}

func drawMachineFaults(seed int64, duration time.Duration, cell Status, powerLoss bool) (schedule []Fault) {
	p := newPlot(seed, cell)
	// The faults of one disk or one clock do not overlap, so that each has its effect.
	freeAt := map[limit]time.Duration{}
	for at := meanGap; at < duration; at += time.Duration(p.random.ExpFloat64() * float64(meanGap)) {
		f, limit := drawFault(p.random, machineRepertoire)
		f.At = at.Round(time.Millisecond)
		faults := p.aim(f, limit)
		last := faults[len(faults)-1]
		ends := last.At + last.For
		if f.At < freeAt[limit] || ends > duration || f.Kind == PowerLoss && !powerLoss {
			continue
		}
		if limit == oneClock || limit == oneDisk {
			freeAt[limit] = ends + time.Second
		}
		schedule = append(schedule, faults...)
	}
	slices.SortStableFunc(schedule, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return schedule
}

func newPlot(seed int64, cell Status) *plot {
	p := &plot{random: rand.New(rand.NewPCG(uint64(seed), 2))}
	for _, n := range cell.Nodes {
		if n.Kind == "monitor" {
			p.monitors = append(p.monitors, n)
		}
		if !slices.Contains(p.machines, n.Machine) {
			p.machines = append(p.machines, n.Machine)
		}
	}
	p.liar = pick(p.random, cell.Variants())
	p.badClock = pick(p.random, p.machines)
	p.badDisk = pick(p.random, p.monitors).Machine
	return p
}

// aim gives a fault its victim, and returns it with those that go with it. The last ends last.
func (p *plot) aim(f Fault, limit limit) []Fault {
	switch {
	case f.Kind == betrayal:
		return p.betray(f.At)
	case limit == oneClock:
		return p.skew(f)
	case limit == oneDisk:
		f.Machine = p.badDisk
	case limit == oneVariant:
		f.Variant = p.liar
		f.For = cmp.Or(f.For, time.Second) // or it would strike every later instance too
	case f.Target == "":
		f.Machine = pick(p.random, p.machines)
		f.For = cmp.Or(f.For, pick(p.random, durations))
	}
	return []Fault{f}
}

// skew has the liar, half the time, say that its clocks agree with the wrong one.
func (p *plot) skew(f Fault) []Fault {
	const year = 365 * 24 * time.Hour
	if f.Span == time.Hour && p.random.IntN(2) == 0 {
		f.Span = year
	}
	echo := f
	echo.Variant = p.liar
	f.Machine = p.badClock
	if p.random.IntN(2) == 0 {
		return []Fault{f}
	}
	return []Fault{f, echo}
}

func (p *plot) betray(at time.Duration) []Fault {
	peers := slices.DeleteFunc(slices.Clone(p.monitors), func(n Node) bool { return n.Machine == p.badDisk })
	if len(peers) < 2 {
		return []Fault{OnMachine(WipeDisk, p.badDisk).after(at)}
	}
	order := p.random.Perm(len(peers))
	return Betrayal{
		Loss: pick(p.random, []fault.Kind{RollBack, WipeDisk}), Forgetful: p.badDisk, Stale: peers[order[0]].Machine,
		Absent: peers[order[1]].ID, Absence: pick(p.random, []time.Duration{3 * time.Second, 6 * time.Second}),
		Liar: p.liar, Sabotage: pick(p.random, []fault.Kind{fault.DeleteJournal, fault.DeleteStore}),
	}.Faults(at)
}

// Betrayal is the worst time for a machine to forget. A second machine has been cut
// off and lacks the latest rounds, the third one's monitor then goes away, and the
// liar destroys and denies what it holds of them.
type Betrayal struct {
	// Forgetful is the machine that suffers Loss, which is RollBack or WipeDisk.
	Forgetful string
	Loss      fault.Kind
	// Stale is the machine that is cut off.
	Stale string
	// Absent is the monitor that goes away.
	Absent  string
	Absence time.Duration
	// Liar is the variant, and Sabotage what it deletes.
	Liar     string
	Sabotage fault.Kind
}

// Faults returns the schedule in order, from some time on.
func (b Betrayal) Faults(at time.Duration) []Fault {
	// lag is too short for the stale machine's seat to be ejected.
	const lag = 1500 * time.Millisecond
	faults := []Fault{
		OnMachine(Partition, b.Stale).after(at).Lasting(lag + time.Second),
		On(Kill, b.Absent).after(at + lag).Lasting(b.Absence),
		InEveryCopy(b.Sabotage, b.Liar).after(at + lag).Lasting(b.Absence),
		InEveryCopy(fault.ClaimLess, b.Liar).after(at + lag).Lasting(b.Absence),
	}
	if b.Loss == RollBack {
		return slices.Insert(faults, 0, OnMachine(RollBack, b.Forgetful).after(at).Lasting(lag+harmlessPause))
	}
	return slices.Insert(faults, 2, OnMachine(WipeDisk, b.Forgetful).after(at+lag))
}

func (f Fault) after(at time.Duration) Fault {
	f.At = at
	return f
}
