package cell

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ledgerline/client"
)

// clockSlack is how far the clocks that timed the faults and the statuses may differ.
const clockSlack = 100 * time.Millisecond

// Sighting is the answer to one poll: the status of every cell, or of none if no gateway answered.
type Sighting struct {
	At    time.Time
	Cells []Status `json:",omitempty"`
}

// Recording is every status that a lab saw of a cell whose faults it did not know.
//
// To keep it small, a status lists its nodes only if they differ from those of the
// last, and only the ejections that are new.
type Recording struct {
	// Start is when the load began.
	Start time.Time
	// ClockLead is how far the lab's clock was ahead of the cell's wall time, before any fault.
	ClockLead time.Duration
	Sightings []Sighting

	// nodes are the first cell's as last listed, and serials those of each cell's last ejection.
	nodes   []Node
	serials map[string]uint64
}

// ClockLead measures the figure of that name in Recording. It includes the least age of a status.
func (c *Cell) ClockLead(ctx context.Context) (time.Duration, error) {
	const samples = 40
	lead := Never
	for range samples {
		s, err := c.Await(ctx, func(s Status) bool { return !s.Stale })
		if err != nil {
			return 0, err
		}
		lead = min(lead, time.Since(s.WallTime))
	}
	return lead, nil
}

// Record begins a recording, and returns the function that ends it.
func (c *Cell) Record(ctx context.Context) (stop func() *Recording, err error) {
	recording := &Recording{serials: map[string]uint64{}}
	c.mu.Lock()
	c.recording = recording
	c.mu.Unlock()
	stop = func() *Recording {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.recording = nil
		return recording
	}
	recording.ClockLead, err = c.ClockLead(ctx)
	return stop, err
}

func (r *Recording) add(s Sighting) {
	kept := Sighting{At: s.At}
	for i, status := range s.Cells {
		status.Counters = client.Counters{}
		status.Ejections = slices.DeleteFunc(slices.Clone(status.Ejections), func(e client.Ejection) bool { return e.Serial <= r.serials[status.Name] })
		for _, e := range status.Ejections {
			r.serials[status.Name] = e.Serial
		}
		if i > 0 || slices.EqualFunc(status.Nodes, r.nodes, sameRole) {
			status.Nodes = nil
		} else {
			r.nodes = status.Nodes
		}
		kept.Cells = append(kept.Cells, status)
	}
	r.Sightings = append(r.Sightings, kept)
}

func sameRole(a, b Node) bool { return a.ID == b.ID && a.Role == b.Role }

// nodesAt returns the first cell's nodes as they were last seen before some time, or else as they were first.
func (r *Recording) nodesAt(t time.Time) (nodes []Node) {
	for _, s := range r.Sightings {
		if len(s.Cells) > 0 && s.Cells[0].Nodes != nil && (nodes == nil || s.At.Before(t)) {
			nodes = s.Cells[0].Nodes
		}
	}
	return nodes
}

// Judge gives the account that one lab would have given, had it done all the faults
// and seen all the statuses. It fails if the evidence is incomplete or does not fit
// together. The plan is nil if all the faults came from outside.
func Judge(plan *Plan, r *Recording, logs []FaultLog) (Account, error) {
	if r.nodesAt(r.Start) == nil {
		return Account{}, errors.New("the recording has no status")
	}
	end := r.Sightings[len(r.Sightings)-1].At
	err := checkLogs(cmp.Or(plan, new(Plan)), r, end, logs)
	if err != nil {
		return Account{}, err
	}
	var b book
	b.enter(r, logs)
	if plan != nil {
		for _, f := range plan.Faults {
			if !slices.ContainsFunc(b.incidents, func(in *Incident) bool { return in.Step == f.Step }) {
				b.skipped = append(b.skipped, f)
			}
		}
	}
	var nodes []Node
	for _, s := range r.Sightings {
		s.Cells = slices.Clone(s.Cells)
		if len(s.Cells) > 0 {
			if s.Cells[0].Nodes != nil {
				nodes = s.Cells[0].Nodes
			}
			s.Cells[0].Nodes = nodes
		}
		b.see(s)
	}
	return b.account(end), nil
}

func checkLogs(plan *Plan, r *Recording, end time.Time, logs []FaultLog) error {
	var problems []error
	need := func(holds bool, format string, args ...any) {
		if !holds {
			problems = append(problems, fmt.Errorf(format, args...))
		}
	}
	need(!end.Before(r.Start.Add(plan.Duration)), "the recording ends before the plan does")
	for _, machine := range plan.Machines {
		need(slices.ContainsFunc(logs, func(l FaultLog) bool { return l.Machine == machine }), "the log of machine %s is missing", machine)
	}
	for _, l := range logs {
		for _, in := range l.Incidents {
			need(in.Kind != "" && !in.Began.IsZero(), "a logged fault lacks its kind or the time when it began")
		}
		if l.Machine == "" {
			continue
		}
		need(l.Plan == plan.Digest(), "machine %s played another plan", l.Machine)
		need(l.Start.Equal(r.Start), "machine %s started at %v, and the load at %v", l.Machine, l.Start, r.Start)
		need((l.ClockLead-r.ClockLead).Abs() <= clockSlack, "the clocks of machine %s and of the load differ by %v", l.Machine, l.ClockLead-r.ClockLead)
	}
	return errors.Join(problems...)
}

// enter makes one incident of all the machines' parts in a fault.
func (b *book) enter(r *Recording, logs []FaultLog) {
	for _, l := range logs {
		for _, part := range l.Incidents {
			if l.Machine == "" {
				part.complete(r.nodesAt(part.Began))
			} else {
				part.shift(r.ClockLead - l.ClockLead)
			}
			// A death is seen within milliseconds, which is sooner than clocks agree.
			part.Began = part.Began.Add(-clockSlack)
			part.Restore = 0
			i := slices.IndexFunc(b.incidents, part.isPartOf)
			if i < 0 {
				b.incidents = append(b.incidents, &part)
			} else {
				b.incidents[i].join(part)
			}
		}
	}
	slices.SortStableFunc(b.incidents, func(a, b *Incident) int { return a.Began.Compare(b.Began) })
	for i, in := range b.incidents {
		in.ID = i
	}
}

// shift puts an incident's times on another clock.
func (in *Incident) shift(by time.Duration) {
	for _, t := range []*time.Time{&in.Began, &in.Effect, &in.Ended} {
		if !t.IsZero() {
			*t = t.Add(by)
		}
	}
}

// complete fills in what the log of a fault from outside need not say.
func (in *Incident) complete(nodes []Node) {
	in.Effect = cmp.Or(in.Effect, in.Began)
	if !in.Ended.IsZero() {
		in.For = in.Ended.Sub(in.Began)
	}
	in.Victim = Status{Nodes: nodes}.Node(in.Node)
	if in.wholeMachine() {
		in.Residents = slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return in.Target != EveryMachine && n.Machine != in.Machine })
	}
}

// isPartOf is false for machines that drew different victims, since each then did a fault of its own.
func (in *Incident) isPartOf(other *Incident) bool {
	return in.Step != 0 && in.Step == other.Step && in.Node == other.Node && in.Machine == other.Machine && in.Variant == other.Variant
}

// join has a fault last from the start of its first part to the end of its last.
func (in *Incident) join(part Incident) {
	if part.Began.Before(in.Began) {
		in.Began = part.Began
	}
	if in.Effect.IsZero() || !part.Effect.IsZero() && part.Effect.Before(in.Effect) {
		in.Effect = part.Effect
	}
	if !in.Ended.IsZero() && (part.Ended.IsZero() || part.Ended.After(in.Ended)) {
		in.Ended = part.Ended
	}
}
