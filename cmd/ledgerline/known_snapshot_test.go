//go:build known

package main

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// OPS16a. Hard links give the snapshot the marker's inode, as a snapshot of the whole disk has.
func TestASnapshotMakesNoUnreadStoreClean(t *testing.T) {
	_, c := startWithDeeds(t)
	must(0, exec.Command("cp", "-al", "store", "snapshot").Run())
	must(0, os.Remove(filepath.Join("store", must(c.Stat(t.Context(), "/deeds/one")).Locator)))
	must(0, os.Rename("store", "true"))
	must(0, os.Rename("snapshot", "store"))
	_ = runLine(t, io.Discard, "verify") // it may refuse a snapshot
	must(0, os.Rename("store", "snapshot"))
	must(0, os.Rename("true", "store"))
	failLine(t, "get /deeds/one got")
	var status strings.Builder
	must(0, runLine(t, &status, "status --json"))
	if strings.Contains(status.String(), `"clean"`) {
		t.Error("the store lacks a file and was never read, yet is called clean")
	}
}
