package main

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"ledgerline/internal/lab/report"
)

func TestRunLoadsAFreshCellAndCleansUp(t *testing.T) {
	bin, temporary := filepath.Join(t.TempDir(), "faults")+"/", t.TempDir()
	if printed, err := exec.Command("go", "build", "-tags", "faults", "-o", bin, "ledgerline/cmd/...").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, printed)
	}
	var progress bytes.Buffer
	run := exec.Command(bin+"ledgerline-lab", "run", "testdata/small.json", "--json", "--scale", "0.5", "--seed", "9")
	run.Env, run.Stderr = append(os.Environ(), "TMPDIR="+temporary), &progress
	printed, err := run.Output()
	if err != nil {
		t.Fatalf("%v\n%s", err, &progress)
	}

	var fields map[string]any
	var r report.Report
	if json.Unmarshal(printed, &fields) != nil || json.Unmarshal(printed, &r) != nil {
		t.Fatalf("the output is not one report:\n%s", printed)
	}
	// Outside scripts rely on these names.
	for _, name := range []string{
		"ops_per_s", "expiries_per_s", "read_ms", "write_ms", "worst_window_p99_ms", "refused", "unknown",
		"error_answer_share", "checked", "violations", "ejections", "false_ejections", "restore_ms",
		"longest_gap_ms", "expiry_late_ms_p99", "cores", "rss_mb", "bytes_per_file",
	} {
		if fields[name] == nil {
			t.Errorf("the report lacks %s", name)
		}
	}
	if r.Seed != 9 || r.Sessions != 50 || len(r.Events) == 0 || r.CheckedBy["load"] == 0 || r.CheckedBy["read_back"] == 0 ||
		len(r.Cores.ByVariant) != 4 || len(r.BytesPerFile.ByVariant) != 4 {
		t.Errorf("the report is incomplete:\n%s", &progress)
	}
	if left, _ := os.ReadDir(temporary); len(left) > 0 {
		t.Errorf("%s was left behind", left[0].Name())
	}
}
