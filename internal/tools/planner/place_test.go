package planner

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/input"
)

func planOf(machines, sites, cells int) *Plan {
	p := DefaultPlan()
	p.Cells = cells
	for i := range machines {
		h := Host{Address: fmt.Sprint("host", i), Name: fmt.Sprint("host", i), Cores: 8}
		if sites > 0 {
			h.Site = fmt.Sprint("site", i%sites)
		}
		p.Hosts = append(p.Hosts, h)
	}
	return p
}

// arrive takes steps until no node moves, and checks that a cell can afford each.
func arrive(t *testing.T, p *Plan, layout *cluster.Layout) (_ *cluster.Layout, steps int) {
	t.Helper()
	for ; steps < 100; steps++ {
		next, moves, err := p.Place(layout)
		if err != nil {
			t.Fatal(err)
		}
		if layout != nil && len(moves) == 0 {
			return next, steps
		}
		for _, c := range next.Cells {
			var moved []string
			for _, n := range c.Nodes {
				if slices.ContainsFunc(moves, func(m Move) bool { return m.Cell == c.Name && m.Node == n.ID }) {
					moved = append(moved, string(n.Kind)+n.Variant)
				}
			}
			slices.Sort(moved)
			if count := strings.Count(strings.Join(moved, " "), "monitor"); count > 1 || len(slices.Compact(moved)) > 3 {
				t.Fatalf("one step makes the moves %v", moves)
			}
		}
		layout = next
	}
	t.Fatal("the nodes never stop moving")
	return nil, 0
}

func harms(l *cluster.Layout) []string {
	return slices.DeleteFunc(Warnings(l), func(w string) bool { return !strings.HasPrefix(w, "without") })
}

// expectSeatsCanPart demands copies on three machines of whichever three variants
// have the seats, since a relief moves a seat only within its variant.
func expectSeatsCanPart(t *testing.T, l *cluster.Layout) {
	t.Helper()
	for _, c := range l.Cells {
		executors := slices.DeleteFunc(slices.Clone(c.Nodes), func(n cluster.Node) bool { return n.Kind != node.Executor })
		canPart := map[string]bool{}
		for _, x := range executors {
			for _, y := range executors {
				for _, z := range executors {
					if seated := x.Variant + " " + y.Variant + " " + z.Variant; x.Variant < y.Variant && y.Variant < z.Variant {
						canPart[seated] = canPart[seated] || x.Machine != y.Machine && y.Machine != z.Machine && z.Machine != x.Machine
					}
				}
			}
		}
		for seated, can := range canPart {
			if !can {
				t.Errorf("in %s, seats of %s must share a machine", c.Name, seated)
			}
		}
	}
}

func TestNoMachineOrSiteIsNeeded(t *testing.T) {
	for _, variants := range []int{3, 4} {
		for _, cells := range []int{1, 2, 8} {
			for _, sites := range []int{0, 3} {
				for machines := 3; machines <= 18; machines++ {
					t.Run(fmt.Sprint(variants, " variants, ", cells, " cells, ", sites, " sites, ", machines, " machines"), func(t *testing.T) {
						growAndDrain(t, machines, func(machines int) *Plan {
							p := planOf(machines, sites, cells)
							p.Variants = p.Variants[:variants]
							return p
						})
					})
				}
			}
		}
	}
}

func growAndDrain(t *testing.T, machines int, planFor func(machines int) *Plan) {
	p := planFor(machines)
	layout, steps := arrive(t, p, nil)
	if harms := harms(layout); steps != 1 || len(harms) > 0 {
		t.Errorf("after %d steps: %q", steps, harms)
	}
	if warnings := Warnings(layout); (machines >= 9 || machines >= 2*len(p.Variants) && p.Hosts[0].Site == "") && len(warnings) > 0 {
		t.Error(warnings)
	}
	expectSeatsCanPart(t, layout)
	grown, _ := arrive(t, planFor(machines+3), layout)
	drained := planFor(machines + 3)
	drained.Hosts[0].Drain, drained.Hosts[1].Drain = true, true
	last, _ := arrive(t, drained, grown)
	if left, harms := last.NodesOn("host0"), harms(last); len(left)+len(harms) > 0 {
		t.Errorf("after draining, %d nodes are left, and: %q", len(left), harms)
	}
	expectSeatsCanPart(t, last)
}

func TestThreeMachinesKeepSeatsApartInAnyPool(t *testing.T) {
	for standbys := 3; standbys <= 9; standbys++ {
		t.Run(fmt.Sprint(standbys, " standbys"), func(t *testing.T) {
			p := planOf(3, 0, 1)
			p.Standbys = standbys
			layout, _ := arrive(t, p, nil)
			expectSeatsCanPart(t, layout)
		})
	}
}

func TestSeatsCanPartAsSoonAsALostMachineIsReplaced(t *testing.T) {
	running, _ := arrive(t, planOf(3, 0, 1), nil)
	for lost := range 3 {
		p := planOf(4, 0, 1)
		p.Hosts = slices.Delete(p.Hosts, lost, lost+1)
		next, _, err := p.Place(running)
		if err != nil {
			t.Fatal(err)
		}
		expectSeatsCanPart(t, next)
	}
}

func TestNewMachinesGetNodes(t *testing.T) {
	small, _ := arrive(t, planOf(1, 0, 1), nil)
	if warnings := Warnings(small); len(harms(small)) != 1 || !strings.Contains(warnings[0], "without machine host0, cell-0 stops") {
		t.Errorf("one machine gives the warnings %q", warnings)
	}
	large, _ := arrive(t, planOf(9, 0, 1), small)
	for _, m := range large.Machines {
		if len(large.NodesOn(m.Name)) == 0 {
			t.Errorf("%s is idle", m.Name)
		}
	}
	if warnings := Warnings(large); len(warnings) > 0 {
		t.Error(warnings)
	}
}

func TestALargerDeploymentGetsMoreMonitors(t *testing.T) {
	for _, c := range []struct{ machines, sites, monitors int }{
		{1, 0, 3}, {3, 0, 3}, {4, 0, 4}, {5, 0, 5}, {9, 0, 5}, {4, 4, 4}, {6, 3, 5},
		{4, 3, 3}, // the site with two of four monitors could not be spared
	} {
		layout, _ := arrive(t, planOf(c.machines, c.sites, 1), nil)
		described := layout.Cells[0].Describe()
		machines := slices.Compact(slices.Sorted(maps.Values(described.MonitorMachines)))
		if len(described.Monitors) != c.monitors || len(machines) != min(c.monitors, c.machines) {
			t.Errorf("%+v: the monitors are %v", c, described.MonitorMachines)
		}
	}
}

func TestARunningCellKeepsItsNumberOfMonitors(t *testing.T) {
	running, _ := arrive(t, planOf(3, 0, 1), nil)
	grown, _ := arrive(t, planOf(6, 0, 2), running)
	for i, want := range []int{3, 5} {
		if monitors := grown.Cells[i].Describe().Monitors; len(monitors) != want {
			t.Errorf("cell %d has the monitors %v", i, monitors)
		}
	}
}

func TestARunningCellKeepsItsMemoryUnlessTheFileNamesAnother(t *testing.T) {
	p := planOf(3, 0, 1)
	layout, _ := arrive(t, p, nil)
	if got := layout.Cells[0].ExecutorMemory; got != 0 {
		t.Errorf("a new cell's executors get %v whatever their machines have", got)
	}
	layout.Cells[0].ExecutorMemory = 2 << 30
	layout, _ = arrive(t, p, layout)
	if got := layout.Cells[0].ExecutorMemory; got != 2<<30 {
		t.Errorf("a file that names no memory changed it to %v", got)
	}
	p.ExecutorMemory = new(input.Bytes)
	layout, _ = arrive(t, p, layout)
	if got := layout.Cells[0].ExecutorMemory; got != 0 {
		t.Errorf("a file that names 0 left it at %v", got)
	}
}

func TestTheStandbysCoresRaiseNoRating(t *testing.T) {
	for machines, want := range map[int]int{3: 96_000, 12: 128_000} {
		layout, _ := arrive(t, planOf(machines, 0, 1), nil)
		if got := layout.Cells[0].RatedLoad; got != want {
			t.Errorf("a cell on %d machines is rated for %d, not %d", machines, got, want)
		}
	}
}

func TestTwoMonitorsOnOneOfSeveralMachinesAreRefused(t *testing.T) {
	five, _ := arrive(t, planOf(5, 0, 1), nil)
	byRoles := planOf(3, 0, 1)
	byRoles.Hosts[0].Roles = []string{"executor"}
	draining := planOf(5, 0, 1)
	draining.Hosts[0].Drain = true
	for name, c := range map[string]struct {
		plan    *Plan
		running *cluster.Layout
	}{
		"two machines":           {plan: planOf(2, 0, 1)},
		"two that may run one":   {plan: byRoles},
		"one of five is removed": {plan: planOf(4, 0, 1), running: five},
		"one of five is drained": {plan: draining, running: five},
	} {
		_, _, err := c.plan.Place(c.running)
		if err == nil || !strings.Contains(err.Error(), "two monitors of cell-0") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestACellOfThreeMonitorsIsAdvisedToHaveFour(t *testing.T) {
	for machines, advised := range map[int]bool{3: true, 4: false} {
		layout, _ := arrive(t, planOf(machines, 0, 1), nil)
		advice := Advice(&layout.Cells[0])
		if strings.Contains(advice, "Four machines") != advised {
			t.Errorf("the advice for %d machines is %q", machines, advice)
		}
	}
}

func TestTheFormerSettingThatAdmittedMonitorsStopsNoCluster(t *testing.T) {
	layout, _ := arrive(t, planOf(3, 0, 1), nil)
	path := filepath.Join(t.TempDir(), "file.toml")
	err := layout.Write(path)
	text, readErr := os.ReadFile(path)
	old := strings.Replace(string(text), "rated_load", "admit_after = \"10m0s\"\nrated_load", 1)
	err = errors.Join(err, readErr, os.WriteFile(path, []byte(old), 0o600))
	if err != nil {
		t.Fatal(err)
	}
	_, err = cluster.Read(path)
	if err != nil {
		t.Errorf("a layout that has the setting: %v", err)
	}

	err = os.WriteFile(path, []byte("admit_after = \"10m\"\n[[machines]]\nhost = \"a\"\ncores = 1\n"), 0o600)
	if err != nil {
		t.Fatal(err)
	}
	_, err = ReadPlan(path)
	if err == nil || !strings.Contains(err.Error(), "admit_after") {
		t.Errorf("a cluster file with the setting: %v", err)
	}
}

func TestTwoSitesGetAWarning(t *testing.T) {
	layout, _ := arrive(t, planOf(12, 2, 1), nil)
	if warnings := Warnings(layout); len(warnings) != 1 || !strings.Contains(warnings[0], "site") {
		t.Errorf("the warnings are %q", warnings)
	}
}

func TestRolesAreKept(t *testing.T) {
	p := planOf(8, 0, 1)
	for i, variant := range p.Variants {
		p.Hosts[i].Roles, p.Hosts[4+i].Roles = []string{variant}, []string{"monitor", "gateway"}
	}
	layout, _ := arrive(t, p, nil)
	for _, n := range layout.Cells[0].Nodes {
		if i := slices.Index(p.Variants, n.Variant); n.Kind == node.Executor && n.Machine != p.Hosts[i].Name || i < 0 && n.Machine < "host4" {
			t.Errorf("%s is on %s", n.ID, n.Machine)
		}
	}
}

func TestHarmfulChangesAreRefused(t *testing.T) {
	running, _ := arrive(t, planOf(3, 0, 2), nil)
	fewerStandbys := planOf(3, 0, 2)
	fewerStandbys.Standbys--
	for want, p := range map[string]*Plan{"drain = true": planOf(1, 0, 2), "cannot be removed": planOf(3, 0, 1), "cannot change": fewerStandbys} {
		if _, _, err := p.Place(running); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestNoNodeMovesToAPortThatExecutorsMayNotReach(t *testing.T) {
	running, _ := arrive(t, planOf(3, 0, 1), nil)
	p := planOf(4, 0, 1)
	p.FirstPort += 1000
	if _, _, err := p.Place(running); err == nil || !strings.Contains(err.Error(), "first_port") {
		t.Errorf("a change of first_port gave %v", err)
	}
}

func TestLostMachinesAreReplacedOnlyWhileAMajorityOfMonitorsStays(t *testing.T) {
	for _, c := range []struct {
		machines, lost int
		replaced       bool
	}{{5, 2, true}, {5, 3, false}, {4, 2, false}, {3, 2, false}} {
		running, _ := arrive(t, planOf(c.machines, 0, 1), nil)
		p := planOf(c.machines+c.lost, 0, 1)
		p.Hosts = p.Hosts[c.lost:]
		if _, _, err := p.Place(running); (err == nil) != c.replaced {
			t.Errorf("with %d of %d machines lost: %v", c.lost, c.machines, err)
		}
	}
}

func TestMistakesInAClusterFileAreNamed(t *testing.T) {
	const machine = "[[machines]]\nhost = '10.0.0.1'\ncores = 4\n"
	for text, want := range map[string]string{
		machine + "colour = 1":                                      "unknown field machines.colour",
		machine + "roles = ['db']":                                  `unknown role "db"`,
		machine + machine:                                           "a host of its own",
		"[[machines]]\nhost = 'a'":                                  "cores",
		machine + "standbys = 3":                                    "above the first [[machines]]",
		"[[machines]]\nhost = 'a:7000'":                             "only a name or an IP address",
		"[[machines]]\nhost = 'root@a'":                             "only a name or an IP address",
		"[[machines]]\nhost = 'fe80::1%eth0'":                       "cores",
		machine + "[[machines]]\nhost = 'b'\ncores = 1\nsite = 'x'": "every machine names a site",
	} {
		path := filepath.Join(t.TempDir(), "cluster.toml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadPlan(path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
