package planner

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/BurntSushi/toml"

	"ledgerline/internal/daemon/cluster"
)

const samplePlan = `cells = 1
gateways = 1
standbys = 0
variants = ["a", "b", "c"]
executor_memory = "2 GiB"
rotate_every = "1h"
[[machines]]
host = "db1.example.org"
cores = 8
site = "east"
roles = ["executor", "monitor", "gateway"]
cells = ["cell-0"]
`

func write(t testing.TB, path, text string) string {
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// FuzzPlan demands that a cluster file be refused, or give a layout that the wardens will accept.
func FuzzPlan(f *testing.F) {
	f.Add(samplePlan)
	f.Add(strings.Replace(samplePlan, "standbys = 0", "standbys = 60000", 1))
	f.Add(samplePlan + "[[machines]]\nhost = \"::1\"\nname = \"two\"\ncores = 2\nsite = \"west\"\ndrain = true\n")
	path := filepath.Join(f.TempDir(), "cluster.toml")

	f.Fuzz(func(t *testing.T, text string) {
		plan, err := ReadPlan(write(t, path, text))
		if err != nil {
			return
		}
		if layout, _, err := plan.Place(nil); err == nil {
			checkSurvives(t, layout, path)
		}
	})
}

// FuzzLayout demands that a layout be refused, or be fit to run from and to move on from.
func FuzzLayout(f *testing.F) {
	path := filepath.Join(f.TempDir(), "layout.toml")
	plan, err := ReadPlan(write(f, path, samplePlan))
	if err != nil {
		f.Fatal(err)
	}
	sample, _, err := plan.Place(nil)
	if err != nil || sample.Write(path) != nil {
		f.Fatal("the sample cannot be placed and written: ", err)
	}
	text, _ := os.ReadFile(path)
	f.Add(string(text))

	f.Fuzz(func(t *testing.T, text string) {
		layout, err := cluster.Read(write(t, path, text))
		if err != nil {
			return
		}
		checkSurvives(t, layout, path)
		if next, _, err := plan.Place(layout); err == nil {
			checkSurvives(t, next, path)
		}
	})
}

func checkSurvives(t *testing.T, layout *cluster.Layout, path string) {
	text, err := toml.Marshal(layout)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := cluster.Read(write(t, path, string(text))); err != nil {
		t.Fatalf("a layout that was accepted cannot be read back: %v", err)
	}
}
