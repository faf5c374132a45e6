package cell

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/workload"
	"ledgerline/internal/tools/deploy"
)

// Plan is the faults for a cell on separate machines. A lab on each machine plays
// its part of the same plan from the same time. They never talk to each other.
type Plan struct {
	Seed int64
	// Machines are those that must each play it, and log what they did.
	Machines []string
	Duration time.Duration
	Limits   workload.Limits
	Faults   []Fault
}

// FaultLog is what was done to a cell from one place.
type FaultLog struct {
	// Machine, Plan and Start say who played which plan from when, and ClockLead is
	// as in Recording. A log of faults that were done by other means has none of them.
	Machine   string
	Plan      string
	Start     time.Time
	ClockLead time.Duration

	Incidents []Incident
}

// PlanWorkload returns the plan of a workload's faults, for a folder that "ledgerline deploy" wrote.
func PlanWorkload(deployment string, w *workload.Workload) (*Plan, error) {
	p := &Plan{Seed: w.Seed, Duration: w.Total(), Limits: w.Limits}
	return p, p.fill(deployment, func(Status) []Fault { return Schedule(w.EachFault()) })
}

// PlanRandom returns the plan of the faults that RandomFaults would draw.
func PlanRandom(deployment string, seed int64, duration time.Duration, powerLoss bool) (*Plan, error) {
	p := &Plan{Seed: seed, Duration: duration}
	return p, p.fill(deployment, func(s Status) []Fault { return drawMachineFaults(seed, duration, s, powerLoss) })
}

func (p *Plan) fill(deployment string, schedule func(Status) []Fault) error {
	layout, err := deploy.Folder(deployment).Layout()
	if err != nil {
		return err
	}
	for _, m := range layout.Machines {
		p.Machines = append(p.Machines, m.Name)
	}
	var s Status
	for _, n := range layout.Cells[0].Nodes {
		s.Nodes = append(s.Nodes, Node{ID: n.ID, Kind: string(n.Kind), Variant: n.Variant, Machine: n.Machine})
	}
	p.Faults = schedule(s)
	for i := range p.Faults {
		p.Faults[i].Step = i + 1
	}
	return nil
}

// Digest tells plans apart.
func (p *Plan) Digest() string {
	text, _ := json.Marshal(p) // a plan holds nothing that JSON cannot
	return fmt.Sprintf("%.8x", sha256.Sum256(text))
}

// NeedsVolumes reports whether a schedule cuts any power.
func NeedsVolumes(schedule []Fault) bool {
	return slices.ContainsFunc(schedule, func(f Fault) bool { return f.Kind == PowerLoss })
}

// aimLead is how long before a fault every machine draws its victim, so that none
// sees the fault's own effect in the status that it draws from.
const aimLead = 300 * time.Millisecond

// PlayPart does this machine's part of a plan, and returns when its last fault has begun or ctx ends.
func (c *Cell) PlayPart(ctx context.Context, start time.Time, p *Plan) error {
	c.announce(start, p.Faults)
	aimed := make(chan Fault, len(p.Faults))
	aiming, stop := context.WithCancel(ctx)
	defer stop()
	// A fault can take long, and must not make this machine draw later than the others.
	c.background.Go(func() {
		defer close(aimed)
		c.aimPlan(aiming, start, p, aimed)
	})
	for f := range aimed {
		if !sleep(ctx, time.Until(start.Add(f.At))) {
			return nil
		}
		_, err := c.playOne(ctx, f)
		if err != nil {
			return err
		}
	}
	return nil
}

// aimPlan names each fault's victims, and passes on those in which this machine has a part.
func (c *Cell) aimPlan(ctx context.Context, start time.Time, p *Plan, aimed chan<- Fault) {
	a := aim{seed: p.Seed}
	for _, f := range p.Faults {
		if !sleep(ctx, time.Until(start.Add(f.At-aimLead))) {
			return
		}
		asking, cancel := context.WithTimeout(ctx, aimLead-pollEvery)
		status, _ := c.Await(asking, func(Status) bool { return true }) // failing that, the last one will do
		cancel()
		victim := a.draw(f, status)
		if f.draws() && victim.ID == "" {
			c.leaveOut(f)
			continue
		}
		f = f.aimedAt(victim)
		if f.Kind == fault.SlowRound {
			f.From = start.Add(f.At + orderLead)
		}
		// A cut has two ends.
		home := f.Machine
		if f.Node != "" {
			home = victim.Machine
		}
		if home == "" || home == c.options.Part || f.Kind == Partition {
			aimed <- f
		}
	}
}

// aim draws victims by nothing but the plan and a status, so that every machine draws the same.
type aim struct {
	seed int64
	// last is the node that was last drawn, and taken are those drawn for faults at the time at.
	last  Node
	at    time.Duration
	taken []string
}

// draw returns the zero Node if f needs none, or if none fits.
func (a *aim) draw(f Fault, s Status) Node {
	if !f.draws() {
		return Node{}
	}
	if f.Target == workload.Same {
		return a.last
	}
	if f.At != a.at {
		a.at = f.At
		a.taken = nil
	}
	fit := f.candidates(s)
	if f.Node == "" {
		fit = slices.DeleteFunc(fit, func(n Node) bool { return s.Stale || slices.Contains(a.taken, n.ID) })
	}
	a.last = Node{}
	if len(fit) > 0 {
		a.last = pick(rand.New(rand.NewPCG(uint64(a.seed), uint64(f.Step))), fit)
		a.taken = append(a.taken, a.last.ID)
	}
	return a.last
}
