package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"ledgerline/blob"
	"ledgerline/client/archive"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestADamagedDepositShowsInTheStatusUntilItIsRepaired(t *testing.T) {
	_, c, _ := startWithSession(t)
	t.Chdir(t.TempDir())
	must(0, os.Mkdir("store", 0o700))
	must(0, blob.Assign(t.Context(), c, "store", blob.RequireContents))
	must(0, os.Mkdir("scans", 0o755))
	must(0, os.WriteFile("scans/deed", []byte("abc"), 0o644))
	run := func(line string, fails bool, parts ...string) string {
		t.Helper()
		var out strings.Builder
		err := runLine(t, &out, line)
		if (err != nil) != fails {
			t.Errorf("%s: %v", line, err)
		}
		mustHold(t, out.String(), parts...)
		return out.String()
	}
	run("put scans /scans --json", false, `{"copied":1,"bytes":3,"unchanged":0,"directories":1}`)
	const manifest = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad  deed\n"
	if got := run("verify /scans --manifest sha256sum", false); got != manifest {
		t.Errorf("the manifest is %q", got)
	}
	must(0, os.CopyFS("second", os.DirFS("store")))
	must(0, os.Remove(filepath.Join("store", must(c.Stat(t.Context(), "/scans/deed")).Locator)))

	run("verify", true, "missing: /scans/deed\n")
	run("get /scans back --json", true, `"path":"/scans/deed"`)
	run("status", false, "DEGRADED", "damaged or missing: 1;", "missing: /scans/deed")
	run("status --json", false, `"findings":[{"path":"/scans/deed","condition":"missing"}]`)
	run("verify /scans --repair-from second", false, "repaired: /scans/deed")
	run("verify --history /", false, "; 1 bad")
	if status := run("status", false); strings.Contains(status, "missing") {
		t.Errorf("the alarm has stayed:\n%s", status)
	}
	must(0, runLine(t, io.Discard, "get /scans back"))
	mustHold(t, read(t, "back/deed"), "abc")
}

func TestARepairWhoseFindingsCannotBeKeptFailsTheRun(t *testing.T) {
	cell, c, _ := startWithSession(t)
	t.Chdir(t.TempDir())
	must(0, os.Mkdir("store", 0o700))
	must(0, blob.Assign(t.Context(), c, "store", blob.RequireContents))
	must(0, os.WriteFile("deed", []byte("abc"), 0o644))
	must(0, runLine(t, io.Discard, "put deed /deed"))
	must(0, os.CopyFS("second", os.DirFS("store")))
	must(0, os.Remove(filepath.Join("store", must(c.Stat(t.Context(), "/deed")).Locator)))
	mustHold(t, fmt.Sprint(runLine(t, io.Discard, "verify")), "damaged or missing: 1")
	cell.DecideWithCaches(func(_ int, calls []meta.Call) gatewaytest.Fate { // Decide would show copies
		for i := range calls {
			if calls[i].Op == meta.OpSetXattr || calls[i].Op == meta.OpRemoveXattr {
				calls[i].Caller = gatewaytest.User // who may not
			}
		}
		return gatewaytest.Answered
	})
	err := runLine(t, io.Discard, "verify --repair-from second")
	if !errors.Is(err, archive.ErrFindingsNotKept) {
		t.Errorf("verify gave %v", err)
	}
	var out strings.Builder
	must(0, runLine(t, &out, "status"))
	mustHold(t, out.String(), "DEGRADED")
}

func TestAStatusThatCannotReadTheFindingsRaisesAnAlarm(t *testing.T) {
	cell, _, _ := startWithSession(t)
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(c meta.Call) bool { return c.Op == meta.OpListXattr }) {
			return gatewaytest.NoMajority
		}
		return gatewaytest.Answered
	})
	var out strings.Builder
	must(0, runLine(t, &out, "status"))
	mustHold(t, out.String(), "! the findings of verify could not be read")
}

func TestAStatusTellsOfACellThatStopsWhileItRuns(t *testing.T) {
	cell, _, _ := startWithSession(t)
	var hasStopped atomic.Bool
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(c meta.Call) bool { return c.Op == meta.OpListXattr }) {
			hasStopped.Store(true)
		}
		if hasStopped.Load() {
			return gatewaytest.NoMajority
		}
		return gatewaytest.Answered
	})
	defer cell.Decide(func(int, []meta.Call) gatewaytest.Fate { return gatewaytest.Answered })
	var out strings.Builder
	must(0, runLine(t, &out, "status"))
	mustHold(t, out.String(), "cell-0: NOT ANSWERING")
}

func TestARunWithoutItsStoreShowsInTheStatus(t *testing.T) {
	_, c, _ := startWithSession(t)
	t.Chdir(t.TempDir())
	must(0, os.Mkdir("store", 0o700))
	must(0, blob.Assign(t.Context(), c, "store", blob.RequireContents))
	status := func() string {
		var out strings.Builder
		must(0, runLine(t, &out, "status"))
		must(0, runLine(t, &out, "status --json"))
		return out.String()
	}
	must(0, os.Rename("store", "away"))
	if runLine(t, io.Discard, "verify") == nil {
		t.Error("verify did without its store")
	}
	mustHold(t, status(), "! runs of verify that failed", "FAILED: ", `"condition":"failed"`)
	must(0, os.Rename("away", "store"))
	must(0, runLine(t, io.Discard, "verify"))
	mustHold(t, status(), `"condition":"clean"`)
}

func TestAFailedRunRaisesAnAlarmWhereverItMayHaveReadTheClustersStore(t *testing.T) {
	_, c, _ := startWithSession(t)
	t.Chdir(t.TempDir())
	must(0, os.Mkdir("store", 0o700))
	must(0, blob.Assign(t.Context(), c, "store", blob.RequireContents))
	must(0, os.CopyFS("second", os.DirFS("store")))
	expect := func(address string, fails, alarm bool) {
		t.Helper()
		err := runLine(t, io.Discard, "verify --store "+address)
		var out strings.Builder
		must(0, runLine(t, &out, "status"))
		if (err != nil) != fails || strings.Contains(out.String(), "! runs of verify that failed") != alarm || strings.Contains(out.String(), "secret") {
			t.Fatalf("at %s: %v\n%s", address, err, &out)
		}
	}
	expect("second", false, false)
	must(0, os.RemoveAll("second"))
	expect("second", true, false)
	expect("mistyped", true, false)
	expect("http://key:secret@127.0.0.1/archive", true, false)

	// This machine now reaches the store only as a share.
	must(0, os.Rename("store", "share"))
	expect("share", false, false)
	must(0, os.Rename("share", "away"))
	expect("share/", true, true)
	must(0, os.Rename("away", "share"))
	expect("share", false, false)

	expect("./store/", true, true)
	must(0, os.Rename("share", "store"))
	expect("store", false, false)
}
