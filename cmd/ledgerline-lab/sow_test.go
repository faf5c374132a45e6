package main

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/celltest"
	"ledgerline/internal/lab/report"
)

// sownCluster starts some programs on what "sow" writes, and returns the path of their client configuration.
func sownCluster(t *testing.T, programs string, flags ...string) string {
	backup := filepath.Join(t.TempDir(), "sowing")
	succeed(t, "ledgerline-lab", append([]string{"sow", "testdata/small.json", backup}, flags...)...)
	dir := t.TempDir()
	c, err := cell.Start(t.Context(), cell.Options{Dir: dir, Programs: programs, Backup: backup, Args: []string{"--standbys", "1"}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		err := c.Stop()
		if err != nil {
			t.Error(err)
		}
		celltest.KeepLogs(t, dir)
	})
	return c.Config()
}

// succeed returns a program's standard output.
func succeed(t *testing.T, program string, args ...string) []byte {
	t.Helper()
	var progress strings.Builder
	command := exec.Command(build(t)+program, args...)
	command.Stderr = &progress
	printed, err := command.Output()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s%s", program, args, err, &progress, printed)
	}
	return printed
}

func sownRun(t *testing.T, config string, flags ...string) *exec.Cmd {
	args := []string{"run", "testdata/small.json", "--sow", "--config", config, "--warmup", "0", "--duration", "1"}
	return exec.Command(build(t)+"ledgerline-lab", append(args, flags...)...)
}

func wantFailure(t *testing.T, command *exec.Cmd, want string) {
	t.Helper()
	printed, err := command.CombinedOutput()
	if err == nil || !strings.Contains(string(printed), want) {
		t.Errorf("want a failure with %q, got %v:\n%s", want, err, printed)
	}
}

func TestRunSowsAFreshCell(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "run")
	t.Cleanup(func() { celltest.KeepLogs(t, dir) })
	var r report.Report
	err := json.Unmarshal(succeed(t, "ledgerline-lab", "run", "testdata/small.json", "--sow", "--locators", "--machines", "3", "--dir", dir, "--json"), &r)
	if err != nil || r.FillPerS != 0 || len(r.Events) == 0 || r.CheckedBy["load"] == 0 || r.CheckedBy["read_back"] == 0 {
		t.Errorf("%v, and the report is %+v", err, r)
	}
}

func TestGeneratorsShareASownCluster(t *testing.T) {
	// The second share has volumes in both cells.
	config := sownCluster(t, build(t), "--cells", "2", "--shares", "3")
	succeed(t, "ledgerline", "fsck", "--config", config)
	succeed(t, "ledgerline", "export", filepath.Join(t.TempDir(), "backup"), "--config", config)

	var together errgroup.Group
	for _, part := range []string{"1/2", "2/2"} {
		run := sownRun(t, config, "--part", part)
		together.Go(func() error {
			printed, err := run.CombinedOutput()
			if err != nil {
				t.Errorf("part %s:\n%s", part, printed)
			}
			return err
		})
	}
	err := together.Wait()
	if err != nil {
		t.Fatal(err)
	}
	wantFailure(t, sownRun(t, config, "--share", "2"), "another run has used it")
	wantFailure(t, sownRun(t, config, "--share", "4"), "there is no share 4")

	// Share 3 has not been read yet, so only the plan says what it should hold.
	succeed(t, "ledgerline", "touch", "/sown-3-0/stranger", "--config", config)
	wantFailure(t, sownRun(t, config, "--share", "3"), `lists "stranger", which nobody created`)
}

func TestNoReleasedNodeIsSown(t *testing.T) {
	config := sownCluster(t, celltest.Released(t))
	if listed := succeed(t, "ledgerline", "ls", "/", "--config", config); len(listed) > 0 {
		t.Errorf("the root holds:\n%s", listed)
	}
	wantFailure(t, sownRun(t, config), "the cluster is not sown")
}
