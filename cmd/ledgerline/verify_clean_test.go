package main

import (
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/tools/health"
)

// startWithDeeds has the files /deeds/one and /maps/one, in the folder "store" of the working directory.
func startWithDeeds(t *testing.T) (*gatewaytest.Cell, *client.Client) {
	cell, c, _ := startWithSession(t)
	t.Chdir(t.TempDir())
	must(0, os.Mkdir("store", 0o700))
	must(0, blob.Assign(t.Context(), c, "store", blob.RequireContents))
	must(0, os.WriteFile("one", []byte("abc"), 0o644))
	runLines(t, "put one /deeds/one", "put one /maps/one")
	return cell, c
}

func runLines(t *testing.T, lines ...string) {
	t.Helper()
	for _, line := range lines {
		if err := runLine(t, io.Discard, line); err != nil {
			t.Fatalf("%s: %v", line, err)
		}
	}
}

func failLine(t *testing.T, line string) {
	t.Helper()
	if runLine(t, io.Discard, line) == nil {
		t.Fatalf("%s succeeded", line)
	}
}

// expectJudgement takes a part of the alarms, or nothing if there must be none.
func expectJudgement(t *testing.T, condition health.Condition, alarm string) health.Verified {
	t.Helper()
	var out strings.Builder
	must(0, runLine(t, &out, "status --json"))
	var status struct {
		Cells    []struct{ Alarms []string }
		Verified health.Verified
	}
	must(0, json.Unmarshal([]byte(out.String()), &status))
	alarms := strings.Join(status.Cells[0].Alarms, "; ")
	if status.Verified.Condition != condition || !strings.Contains(alarms, alarm) || alarm == "" && alarms != "" {
		t.Fatalf("want %q with the alarm %q, got %+v with %q", condition, alarm, status.Verified, alarms)
	}
	return status.Verified
}

func TestOnlyRunsThatCoverTheTreeMakeItClean(t *testing.T) {
	startWithDeeds(t)
	runLines(t, "mkdir /empty", "verify /empty")
	expectJudgement(t, health.Partial, "")
	runLines(t, "verify /deeds")
	expectJudgement(t, health.Partial, "")
	runLines(t, "verify /maps/one")
	if files := expectJudgement(t, health.Clean, "").Last.Files; files != 2 {
		t.Errorf("the parts have read %d files", files)
	}
	runLines(t, "mv /deeds /maps/deeds", "put one /deeds/new")
	expectJudgement(t, health.Partial, "")
	runLines(t, "verify /")
	whole := expectJudgement(t, health.Clean, "").Last
	runLines(t, "verify /empty")
	if last := expectJudgement(t, health.Clean, "").Last; last != whole {
		t.Errorf("a run of a part has replaced %+v with %+v", whole, last)
	}
}

func TestAFileThatMovesPastTheRunsOfPartsLeavesTheTreePartlyRead(t *testing.T) {
	for steps, want := range map[string]health.Condition{
		"verify /maps; mv /deeds /maps/deeds":                                                                     health.Partial,
		"verify /maps; mv /deeds/one /maps/two; verify /deeds":                                                    health.Partial,
		"mkdir /maps/a; verify /maps; mv /deeds/one /maps/a/two; verify /deeds":                                   health.Partial,
		"verify /maps; ln /deeds/one /maps/two; rm /deeds/one; verify /deeds":                                     health.Partial,
		"verify /maps/one; mkdir /new; mv /deeds/one /new/one; verify /maps; mv /new /maps/new; verify /deeds":    health.Partial,
		"mkdir /a; verify /a; mkdir /new; mv /deeds/one /new/one; verify /maps; mv /new /maps/new; verify /deeds": health.Partial,
		"verify /maps; mv /deeds/one /maps/two; verify /deeds; verify /maps":                                      health.Clean,
		"verify /maps; mv /maps/one /deeds/two; verify /deeds":                                                    health.Clean,
		"verify /maps; put one /maps/new; mv /maps/new /maps/newer; verify /deeds; mv /deeds/one /maps/two":       health.Clean,
	} {
		t.Run("", func(t *testing.T) {
			t.Log(steps)
			startWithDeeds(t)
			runLines(t, strings.Split(steps, "; ")...)
			expectJudgement(t, want, "")
		})
	}
}

func TestAStoreThatWasNeverReadIsNotClean(t *testing.T) {
	_, c := startWithDeeds(t)
	runLines(t, "verify")
	expectJudgement(t, health.Clean, "")
	must(0, os.CopyFS("next", os.DirFS("store")))
	must(0, blob.Assign(t.Context(), c, "next", blob.RequireContents))
	expectJudgement(t, health.Unverified, "")
	runLines(t, "verify /deeds")
	expectJudgement(t, health.Partial, "")
	runLines(t, "verify")
	expectJudgement(t, health.Clean, "")
}

func TestAVerifiedPathThatIsGoneRaisesAnAlarm(t *testing.T) {
	for _, line := range []string{"verify /deeds", "verify /deeds --every 1h"} {
		t.Run(line, func(t *testing.T) {
			startWithDeeds(t)
			runLines(t, "verify /deeds", "verify /maps", "mv /deeds /renamed")
			failLine(t, "verify /mistyped")
			expectJudgement(t, health.Partial, "")
			failLine(t, line)
			expectJudgement(t, health.Failed, "runs of verify that failed")
			runLines(t, "verify /renamed")
			expectJudgement(t, health.Clean, "")
		})
	}
}

func TestARunThatFailsThroughASymlinkToTheStoreRaisesAnAlarm(t *testing.T) {
	startWithDeeds(t)
	must(0, os.Symlink("store", "link"))
	runLines(t, "verify --store link")
	must(0, os.Rename("store", "lost"))
	failLine(t, "verify --store link")
	must(0, os.Rename("lost", "store"))
	expectJudgement(t, health.Failed, "runs of verify that failed")
}

func TestACopyAtTheStoresPathEndsNoAlarmUntilItIsSet(t *testing.T) {
	_, c := startWithDeeds(t)
	must(0, os.CopyFS("copy", os.DirFS("store")))
	must(0, os.Remove(filepath.Join("store", must(c.Stat(t.Context(), "/deeds/one")).Locator)))
	failLine(t, "verify")
	must(0, os.Rename("store", "true"))
	must(0, os.Rename("copy", "store"))
	runLines(t, "verify")
	expectJudgement(t, health.Damaged, "damaged or missing: 1")
	must(0, blob.Assign(t.Context(), c, "store", blob.RequireContents))
	runLines(t, "verify")
	expectJudgement(t, health.Clean, "")
}

// Hard links give the snapshot the marker's inode, as a snapshot of the whole disk has.
func TestASnapshotAtTheStoresPathEndsNoAlarmUntilItIsSet(t *testing.T) {
	_, c := startWithDeeds(t)
	stored := filepath.Join("store", must(c.Stat(t.Context(), "/deeds/one")).Locator)
	must(0, os.Rename(stored, "away"))
	failLine(t, "verify")
	must(0, os.Rename("away", stored))
	runLines(t, "verify")
	must(0, exec.Command("cp", "-al", "store", "snapshot").Run())
	must(0, os.Remove(stored))
	failLine(t, "verify")
	failLine(t, "verify")
	if left := must(filepath.Glob("store/*/cells/witness-*")); len(left) != 2 {
		t.Errorf("three findings have left %v", left)
	}
	must(0, os.Rename("store", "true"))
	must(0, os.Rename("snapshot", "store"))
	runLines(t, "verify")
	expectJudgement(t, health.Damaged, "damaged or missing: 1")
	must(0, blob.Assign(t.Context(), c, "store", blob.RequireContents))
	runLines(t, "verify")
	expectJudgement(t, health.Clean, "")
}

func TestAStoreWhoseDiskIsAwayRaisesAnAlarm(t *testing.T) {
	startWithDeeds(t)
	expectJudgement(t, "", "")
	must(0, os.Rename("store", "away"))
	expectJudgement(t, "", "takes no saves")
	must(0, os.Mkdir("store", 0o700))
	expectJudgement(t, "", "takes no saves")
	t.Setenv(storeVariable, "away")
	expectJudgement(t, "", "")
}

func TestEveryAdministratorIsShownDamage(t *testing.T) {
	cell, c := startWithDeeds(t)
	must(0, os.Remove(filepath.Join("store", must(c.Stat(t.Context(), "/deeds/one")).Locator)))
	failLine(t, "verify")
	other := gatewaytest.User
	other.Admin = true
	t.Setenv("LEDGERLINE_CONFIG", cell.Config(other))
	expectJudgement(t, health.Damaged, "damaged or missing: 1")
}
