package cell

import (
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/fault"
	"ledgerline/internal/lab/workload"
)

func fourVariants() Status {
	return Status{Voting: 3, Nodes: []Node{
		{ID: "e1", Role: "active", Variant: "a", Machine: "x"}, {ID: "e2", Role: "active", Variant: "b", Machine: "y"},
		{ID: "e3", Role: "active", Variant: "c", Machine: "y"}, {ID: "e4", Role: "standby", Variant: "d", Machine: "y"},
	}}
}

// overtaking records e1 losing its seat at 3 s, and three voting again at some time.
func overtaking(restoredAt int) *Recording {
	r := &Recording{Start: at(0), serials: map[string]uint64{}}
	s := fourVariants()
	for millis := 0; millis <= 20_000; millis += 100 {
		switch millis {
		case 3000:
			s = fourVariants()
			s.Nodes[0].Role = "standby"
			s.Nodes[3].Role = "active"
			s.Voting = 2
			s.Ejections = []client.Ejection{{Serial: 1, Node: "e1", Variant: "a", Reason: "late", WasSeated: true}}
		case restoredAt:
			s.Voting = 3
		}
		r.add(Sighting{At: at(millis), Cells: []Status{s}})
	}
	return r
}

func TestJudgeJoinsTheMachinesLogs(t *testing.T) {
	liar := InEveryCopy(fault.WithholdReplies, "a")
	liar.Step = 1
	plan := &Plan{Machines: []string{"x", "y"}, Duration: 20 * time.Second, Faults: []Fault{liar}}
	outside := func(machine string) FaultLog {
		return FaultLog{Incidents: []Incident{{Fault: OnMachine(Partition, machine), Began: at(1000), Ended: at(4000)}}}
	}
	for name, c := range map[string]struct {
		restoredAt int
		change     func(logs []FaultLog) []FaultLog
		want       string
	}{
		"all is well":          {3100, slices.Clone[[]FaultLog], ""},
		"5 s are missed":       {6100, slices.Clone[[]FaultLog], "P5"},
		"a log is missing":     {3100, func(l []FaultLog) []FaultLog { return l[:1] }, "machine y is missing"},
		"a clock is wrong":     {3100, func(l []FaultLog) []FaultLog { l[1].ClockLead = -101 * time.Millisecond; return l }, "clocks"},
		"the plan differs":     {3100, func(l []FaultLog) []FaultLog { l[1].Plan = "another"; return l }, "another plan"},
		"the start differs":    {3100, func(l []FaultLog) []FaultLog { l[1].Start = at(1); return l }, "started at"},
		"nothing was done":     {3100, forget, "false ejection"},
		"or only from outside": {3100, func(l []FaultLog) []FaultLog { return append(forget(l), outside("x")) }, ""},
		"to another machine":   {3100, func(l []FaultLog) []FaultLog { return append(forget(l), outside("y")) }, "false ejection"},
	} {
		logs := []FaultLog{
			{Machine: "x", Plan: plan.Digest(), Start: at(0), Incidents: []Incident{{Fault: liar, Began: at(1000), Effect: at(1000)}}},
			{Machine: "y", Plan: plan.Digest(), Start: at(0), Incidents: []Incident{{Fault: liar, Began: at(990)}}},
		}
		a, err := Judge(plan, overtaking(c.restoredAt), c.change(logs))
		findings := strings.Join(append(a.Violations, a.SlowRestores...), "\n")
		if err != nil {
			findings = err.Error()
		}
		if !strings.Contains(findings, c.want) || c.want == "" && (findings != "" || len(a.Incidents) != 1 || a.Restore != 2100*time.Millisecond) {
			t.Errorf("%s: %d faults, restored in %v, with the findings %q; want %q", name, len(a.Incidents), a.Restore, findings, c.want)
		}
	}
}

func forget(logs []FaultLog) []FaultLog {
	for i := range logs {
		logs[i].Incidents = nil
	}
	return logs
}

func TestFaultsAtOneTimeDrawDifferentVictims(t *testing.T) {
	a := aim{seed: 1}
	var drawn []string
	for step := range 4 {
		f := Of(Kill, workload.Active)
		f.Step = step + 1
		drawn = append(drawn, a.draw(f, fourVariants()).ID)
		if same := a.draw(Of(Kill, workload.Same), fourVariants()); same.ID != drawn[step] {
			t.Errorf("%q is not the same as %q", same.ID, drawn[step])
		}
	}
	slices.Sort(drawn)
	if !slices.Equal(drawn, []string{"", "e1", "e2", "e3"}) {
		t.Errorf("the victims were %q", drawn)
	}
}
