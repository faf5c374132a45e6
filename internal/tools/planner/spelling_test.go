package planner

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/daemon/cluster"
)

// readMachines reads a cluster file whose machines are given as "host|site|name", of which the later parts may be left out.
func readMachines(t *testing.T, running *cluster.Layout, machines ...string) (*Plan, error) {
	var text strings.Builder
	for _, machine := range machines {
		parts := strings.Split(machine+"||", "|")
		fmt.Fprintf(&text, "[[machines]]\nhost = '%s'\nsite = '%s'\nname = '%s'\ncores = 8\n", parts[0], parts[1], parts[2])
	}
	path := filepath.Join(t.TempDir(), "cluster.toml")
	err := os.WriteFile(path, []byte(text.String()), 0o600)
	if err != nil {
		t.Fatal(err)
	}
	return ReadPlanFor(path, running)
}

func TestOneHostIsNeverTwoMachines(t *testing.T) {
	for usual, spellings := range map[string][]string{
		"db1.example.org":       {"DB1.Example.ORG", "db1.example.org.", " db1.example.org\u00a0", "ｄｂ１。example．org", "db1\u200b.example.org"},
		"xn--zrich-kva.example": {"zürich.example", "ZU\u0308RICH.example."},
		"10.0.0.1":              {"::ffff:10.0.0.1", "[::FFFF:a00:1]", "10.000.000.001", "10.0.0.1.", "１０.0.0.1"},
		"2001:db8::1":           {"2001:DB8:0:0:0:0:0:0001", "[2001:db8::1]"},
		"localhost":             {"LocalHost."},
		"my_db--1":              {"My_DB--1"},
	} {
		for _, spelt := range spellings {
			p, err := readMachines(t, nil, spelt+"||a")
			if err != nil || p.Hosts[0].Address != usual {
				t.Errorf("%q is read as %+v, %v", spelt, p, err)
			}
			_, err = readMachines(t, nil, usual+"||a", spelt+"||b")
			if !strings.Contains(fmt.Sprint(err), "host of its own") {
				t.Errorf("%q beside %q gave %v", spelt, usual, err)
			}
		}
	}
	for _, refused := range []string{"127.0.0.1", "[::1]", "localhost.localdomain", "127.1", "2130706433", "0x7f.0.0.1", "010.0.0.1", "a..b", "a b", "a:7000", " ", "."} {
		_, err := readMachines(t, nil, "localhost||a", refused+"||b")
		if err == nil {
			t.Errorf("%q is taken for a machine beside localhost", refused)
		}
	}
}

func TestOneSiteIsNeverTwo(t *testing.T) {
	p, err := readMachines(t, nil, "a|Zürich Süd", "b| ZU\u0308RICH  süd. ", "c|zürich\u2011süd", "d|ｚürich_süd\u200b", "e|Zürich Süd 2")
	if err != nil {
		t.Fatal(err)
	}
	for i, h := range p.Hosts {
		if (h.Site == "Zürich Süd") != (i < 4) {
			t.Errorf("%s is in %q", h.Name, h.Site)
		}
	}
}

func TestWordsThatRunTogetherAreTheSameSite(t *testing.T) {
	for pair, isOne := range map[[2]string]bool{{"dc1", "DC-1"}: true, {"us east", "USEast"}: true, {"r1-12", "R 1.12"}: true, {"r1-12", "r11-2"}: false} {
		p, err := readMachines(t, nil, "a|"+pair[0], "b|"+pair[1])
		if err != nil || (p.Hosts[0].Site == p.Hosts[1].Site) != isOne {
			t.Errorf("%q are read as %+v, %v", pair, p, err)
		}
	}
}

// deployedAsTyped lays machines out with no respelling, as release 0.6.0 did.
func deployedAsTyped(t *testing.T, machines []string) *cluster.Layout {
	p := DefaultPlan()
	for _, machine := range machines {
		parts := strings.Split(machine+"||", "|")
		p.Hosts = append(p.Hosts, Host{Address: parts[0], Site: parts[1], Name: parts[2], Cores: 8})
		if parts[2] == "" {
			p.Hosts[len(p.Hosts)-1].Name = nameFor(parts[0])
		}
	}
	l, _ := arrive(t, p, nil)
	return l
}

func TestNoSpellingMovesANodeOfADeployedCluster(t *testing.T) {
	typed := []string{"DB1.example.org.|East", "2001:DB8:0::1|west ", "::ffff:10.0.0.1|North|third"}
	running := deployedAsTyped(t, typed)
	for _, machines := range [][]string{typed, {"db1.example.org|east", "2001:db8::1|West", "10.0.0.1|north|third"}} {
		p, err := readMachines(t, running, machines...)
		if err != nil {
			t.Fatal(err)
		}
		next, moves, err := p.Place(running)
		if err != nil || len(moves) > 0 || !slices.Equal(next.Machines, running.Machines) || !slices.Equal(next.Cells[0].Nodes, running.Cells[0].Nodes) {
			t.Errorf("%q gave the moves %v, and %v", machines, moves, err)
		}
	}
	p, err := readMachines(t, running, "db1.example.org|east", "2001:db8::1|west", "10.0.0.1|north|fourth")
	if err == nil {
		_, _, err = p.Place(running)
	}
	if !strings.Contains(fmt.Sprint(err), "still has nodes") {
		t.Errorf("another name for a deployed host gave %v", err)
	}
}

func TestAClusterThatWasDeployedWithTwoSpellingsGoesOnAndIsWarned(t *testing.T) {
	typed := []string{"db1|East|a", "db1.|east|b", "db2|west|c"}
	running := deployedAsTyped(t, typed)
	p, err := readMachines(t, running, typed...)
	if err != nil {
		t.Fatal(err)
	}
	next, _ := arrive(t, p, running)
	warnings := strings.Join(Warnings(next), "\n")
	if !strings.Contains(warnings, "a and b have one host") || !strings.Contains(warnings, "without site East, cell-0 stops") {
		t.Errorf("the warnings are:\n%s", warnings)
	}
}
