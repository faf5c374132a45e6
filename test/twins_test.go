package test

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/daemon/warden"
)

func TestAWardenRefusesANeighboursFolder(t *testing.T) {
	f := startFleet(t, "standbys = 0", "a", "b", "c")
	expectRefusal := func(folder, data, refusal string) {
		t.Helper()
		printed, err := exec.CommandContext(f.patiently(), f.path("bin", "ledgerline"), "warden",
			"--machine", f.path("deployment", "machines", folder), "--data", f.path("data", data)).CombinedOutput()
		if err == nil || !strings.Contains(string(printed), refusal) {
			t.Fatalf("the folder of %s on the disk of %s: %v: %s", folder, data, err, printed)
		}
	}
	expectRefusal("b", "new", "the warden of machine b already runs")
	f.lose("c")
	expectRefusal("b", "c", "has the data of machine c")
	f.boot("c")
	f.awaitSeatsApart()
}

// Each machine has its folder and its data on one disk, and is set up anew from the deployment's folder.
func TestACellWhoseMachinesHaveLostEverythingWaitsForAnOperatorsWord(t *testing.T) {
	f := prepareFleet(t, "standbys = 0")
	f.copiesFolders = true
	names := []string{"a", "b", "c"}
	for _, name := range names {
		f.list(name, "")
	}
	f.install()
	f.deploy()
	t.Cleanup(f.stop)
	ledgerline := func(args ...string) (string, error) {
		args = append(args, "--config", f.path("deployment", "client.toml"))
		printed, err := exec.Command(f.path("bin", "ledgerline"), args...).CombinedOutput()
		return string(printed), err
	}
	awaitPrinted := func(text string, times int, args ...string) {
		t.Helper()
		for ctx := f.patiently(); ; time.Sleep(lateness / 20) {
			printed, _ := ledgerline(args...)
			if strings.Count(printed, text) >= times {
				return
			}
			if ctx.Err() != nil {
				t.Fatalf("%v does not print %q: %s", args, text, printed)
			}
		}
	}
	for _, name := range names {
		f.boot(name)
	}
	awaitPrinted("NOT_FOUND", 1, "stat", "/deeds")

	for _, name := range names {
		f.lose(name)
	}
	for _, name := range names {
		f.must(os.RemoveAll(f.path("etc", name)))
		f.must(os.Rename(f.path("data", name), f.path("data", name+".lost")))
		f.boot(name)
	}
	awaitPrinted("has begun before", len(names), "status")
	printed, err := ledgerline("admit")
	if err == nil {
		t.Fatalf("admit began the cell again: %s", printed)
	}

	for _, name := range names {
		printed, err := ledgerline("begin", "cell-0", "--dir", f.path("etc", name))
		if err == nil {
			t.Fatalf("the first cell may begin again, without its revocations: %s", printed)
		}
		f.must(os.RemoveAll(f.path("etc", name, warden.FoundedDir)))
		printed, err = ledgerline("begin", "cell-0", "--dir", f.path("etc", name))
		if err == nil {
			t.Fatalf("the first cell may begin in a folder that has no permit: %s", printed)
		}
		// This is now the folder of a new cell whose permit has run out.
		f.must(warden.Permit(f.path("etc", name), "cell-0", time.Now().Add(-time.Hour)))
		_, err = ledgerline("begin", "cell-0", "--dir", f.path("etc", name))
		f.must(err)
	}
	awaitPrinted("NOT_FOUND", 1, "stat", "/deeds")
}
