package cluster_test

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/daemon/pki"

	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/tools/planner"
)

func twoCells(t *testing.T) *cluster.Layout {
	l, err := planner.Local(planner.Shape{Cells: 2, Gateways: 3, Standbys: 6, Variants: []string{"lsm", "btree", "isam"}})
	if err != nil {
		t.Fatal(err)
	}
	for i := range l.Cells {
		l.Cells[i].RatedLoad, l.Cells[i].ExecutorMemory, l.Cells[i].RotateEvery = 8000, 2<<30, time.Hour
	}
	if err := planner.ChoosePorts(l); err != nil {
		t.Fatal(err)
	}
	return l
}

func TestALayoutSurvivesItsFile(t *testing.T) {
	path, written := filepath.Join(t.TempDir(), "cluster.toml"), twoCells(t)
	if err := written.Write(path); err != nil {
		t.Fatal(err)
	}
	if read, err := cluster.Read(path); err != nil || !reflect.DeepEqual(read, written) {
		t.Fatalf("read %+v, %v", read, err)
	}
	text, _ := os.ReadFile(path)
	for _, c := range []struct{ old, new, want string }{
		{"version = 2", "version = 3", "version 3"},
		{"version = 2", "version = 1", "`ledgerline export`"},
		{"rated_load", "rated_lode", "unknown field"},
		{`"e2"`, `"e1"`, "used twice"},
		{`"e2"`, `"w1"`, "used twice"},
		{`"e2"`, `"../e2"`, "not a name"},
		{`"isam"`, `"btree"`, "3 different variants"},
		{`machine = "local"`, `machine = "far"`, "unknown machine"},
		{`metrics = "127.0.0.1`, `metrics = "0.0.0.0`, "loopback"},
		{"2048 MiB", "2 MiB", "at least 64 MiB"},
	} {
		os.WriteFile(path, []byte(strings.ReplaceAll(string(text), c.old, c.new)), 0o600)
		if _, err := cluster.Read(path); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: expected %q, but got %v", c.new, c.want, err)
		}
	}
}

func TestOnlyTheTwoEndsOfALinkKnowItsPass(t *testing.T) {
	holders := map[string]int{}
	for range 2 {
		l, err := planner.Local(planner.Shape{Cells: 2, Gateways: 1, Variants: []string{"a", "b", "c"}})
		if err != nil {
			t.Fatal(err)
		}
		for _, c := range l.Cells {
			for _, self := range l.Addresses(&c, "") {
				for _, peer := range l.Addresses(&c, self.ID) {
					if peer.ID != self.ID {
						holders[peer.Pass]++
					}
				}
			}
		}
	}
	for pass, count := range holders {
		if count != 2 {
			t.Errorf("%d nodes know %q", count, pass)
		}
	}
}

func TestOnlyTheAuthoritySignsALayout(t *testing.T) {
	plan := planner.DefaultPlan()
	for _, name := range []string{"host0", "host1", "host2"} {
		plan.Hosts = append(plan.Hosts, planner.Host{Address: name, Name: name, Cores: 8})
	}
	layout, _, err := plan.Place(nil)
	if err != nil {
		t.Fatal(err)
	}
	authority, _ := pki.NewAuthority()
	successor, _ := authority.RotateAuthority()
	stranger, _ := pki.NewAuthority()
	deputy, _ := successor.IssueDeputy("host0", layout.Identities(layout.Machines[0]))
	for signer, accepted := range map[*pki.Authority]bool{authority: true, successor: true, stranger: false, deputy.AsAuthority(): false} {
		layout.Sign(signer)
		text := string(layout.Text())
		read, err := cluster.Parse(strings.ReplaceAll(text, "\n", "\r\n"))
		if err != nil || read.IsSigned(authority.Trust()) != accepted {
			t.Errorf("a layout of %s should be accepted: %v (%v)", signer.Machine(), accepted, err)
		}
		for old, edited := range map[string]string{"host1:7000": "host9:7000", `"Hosts":["host0"`: `"Hosts":["host9"`} {
			read, err = cluster.Parse(strings.Replace(text, old, edited, 1))
			if err != nil || read.IsSigned(authority.Trust()) {
				t.Errorf("the signature holds with %s (%v)", edited, err)
			}
		}
	}
}
