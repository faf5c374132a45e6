package workload

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func TestExamplesSurviveARoundTrip(t *testing.T) {
	paths, _ := filepath.Glob("../../../workloads/*.json")
	if len(paths) < 3 {
		t.Fatalf("found only %v", paths)
	}
	for _, path := range paths {
		w, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		data, _ := json.Marshal(w)
		if again, err := Parse(data); err != nil || !reflect.DeepEqual(w, again) {
			t.Errorf("%s came back as %+v, %v", path, again, err)
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	good, err := os.ReadFile("../../../workloads/leases.json")
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ old, new, want string }{
		{`"warmup_s"`, `"warm_s"`, "warm_s"},
		{`"median"`, `"mean"`, "mean"},
		{`"stat_missing"`, `"stat_absent"`, "stat_absent"},
		{`"lie"`, `"fib"`, "fib"},
		{`"lie", "target": "active"`, `"lie", "target": "gateway"`, "only executors"},
		{`"kill", "target": "active"`, `"kill", "target": "leader"`, "leader"},
		{`"lie"`, `"dawdle"`, "by_ms"},
		{`"lie"`, `"lie", "by_ms": 5`, "by_ms"},
		{`"lie"`, `"lie", "every_s": 0.001`, "every_s"},
		{`"lie"`, `"lie", "scope": "machine"`, "only executors"},
		{`"kill"`, `"kill", "scope": "variant"`, "one node"},
		{`"lie"`, `"mute", "peers": "clients"`, "clients"},
		{`"lie"`, `"lie", "while": "asleep"`, "asleep"},
		{`"lie"`, `"slow", "by_ms": 2`, "needs a share"},
		{`"lie"`, `"slow", "share": 0.3`, "by_ms"},
		{`[3, 8]`, `[3, 8, 9]`, "not a range"},
		{`[3, 8]`, `[8, 3]`, "depth"},
		{`0.96`, `96`, "abandon_share"},
		{"]\n}", "]\n}{}", "text follows"},
	} {
		_, err := Parse([]byte(strings.Replace(string(good), c.old, c.new, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want an error about %q", c.new, err, c.want)
		}
	}
}

func TestAFaultRepeatsUntilTheLoadEnds(t *testing.T) {
	w := &Workload{Warmup: 5, Duration: 25, Faults: []Fault{{At: 0, Every: 10}, {At: 15}}}
	var times []Seconds
	for _, f := range w.EachFault() {
		times = append(times, f.At)
	}
	if !reflect.DeepEqual(times, []Seconds{0, 10, 15, 20}) {
		t.Errorf("the faults come at %v", times)
	}
}

func TestScaledLeavesTheOriginalAlone(t *testing.T) {
	w, err := Load("../../../workloads/leases.json")
	if err != nil {
		t.Fatal(err)
	}
	s := w.Scaled(0.00001)
	if s.Namespace.Files != 100 || s.Sessions != 1 || s.Namespace.FilesPerDir.Max != 20 || s.Check() != nil {
		t.Errorf("scaled to %+v", s)
	}
	if w.PeakRate() != 120000 || s.PeakRate() > 1.21 {
		t.Errorf("rates are %v and %v", w.PeakRate(), s.PeakRate())
	}
}
