package main

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/celltest"
	"ledgerline/internal/lab/report"
)

func TestMain(m *testing.M) { celltest.WithPrograms(m.Run) }

// build returns the folder of the programs, with a slash at its end.
func build(t *testing.T) string {
	bin, err := celltest.BuildFaults()
	if err != nil {
		t.Fatal(err)
	}
	return bin + "/"
}

// The run fails because its report cannot be written.
func TestAFailedRunKeepsItsLogsAndNothingElse(t *testing.T) {
	temporary := t.TempDir()
	run := exec.Command(build(t)+"ledgerline-lab", "run", "testdata/small.json", "--scale", "0.1", "--html", "/dev/full")
	run.Env = append(os.Environ(), "TMPDIR="+temporary)
	printed, err := run.CombinedOutput()
	left, _ := filepath.Glob(filepath.Join(temporary, "*", "*"))
	if err == nil || len(left) != 1 || left[0] != cell.Logs(filepath.Dir(left[0])) {
		t.Fatalf("the run left %v, and ended with %v:\n%s", left, err, printed)
	}
	if !bytes.Contains(printed, []byte("the logs are in "+left[0])) {
		t.Errorf("the run did not say where its logs are:\n%s", printed)
	}
	for name, want := range map[string]string{
		"faults.log":          "planned for",
		"local/warden.log":    "e9",
		"local/cell-0/m1.log": "the node starts",
		"local/cell-0/e9.log": "the node starts",
	} {
		text, err := os.ReadFile(filepath.Join(left[0], name))
		if !bytes.Contains(text, []byte(want)) {
			t.Errorf("%s lacks %q (%v)", name, want, err)
		}
	}
}

func TestRunLoadsAFreshCellAndCleansUp(t *testing.T) {
	bin := build(t)
	temporary := t.TempDir()
	t.Cleanup(func() { celltest.KeepLogs(t, temporary) })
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
		"longest_gap_ms", "expiry_late_ms_p99", "cores", "rss_mb", "bytes_per_file", "disk_bytes_per_op",
	} {
		if fields[name] == nil {
			t.Errorf("the report lacks %s", name)
		}
	}
	if r.Seed != 9 || r.Sessions != 50 || len(r.Events) == 0 || r.CheckedBy["load"] == 0 || r.CheckedBy["read_back"] == 0 ||
		len(r.Cores.ByVariant) != 4 || len(r.BytesPerFile.ByVariant) != 4 || len(r.DiskBytesPerOp.ByVariant) != 4 {
		t.Errorf("the report is incomplete:\n%s", &progress)
	}
	if left, _ := os.ReadDir(temporary); len(left) > 0 {
		t.Errorf("%s was left behind", left[0].Name())
	}
}
