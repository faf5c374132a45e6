package main

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"ledgerline/internal/lab/celltest"
)

func TestNoNodeStartsWithoutTheDaemonOfThisRelease(t *testing.T) {
	bin := t.TempDir()
	// Another process copies, so that no fork of this one holds the file open for writing.
	must(exec.Command("cp", filepath.Join(celltest.Released(t), "ledgerline"), bin).Output())
	dir := filepath.Join(bin, "cell")
	expect := func(complaint string) {
		t.Helper()
		for _, args := range [][]string{{"up", "--dir", dir}, {"warden", "--machine", dir, "--data", dir}} {
			printed, err := exec.CommandContext(t.Context(), filepath.Join(bin, "ledgerline"), args...).CombinedOutput()
			if err == nil || !strings.Contains(string(printed), complaint) || strings.Count(string(printed), "\n") != 1 {
				t.Errorf("%s gave %v: %s", args[0], err, printed)
			}
		}
		_, err := os.Stat(dir)
		if !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("the folder was made (%v)", err)
		}
	}
	daemon := filepath.Join(bin, daemonName)
	expect(daemonName + " is missing")
	must(0, os.WriteFile(daemon, []byte("half a copy"), 0o755))
	expect("does not say which versions it has")
	must(0, os.WriteFile(daemon, []byte("\x00ledgerline's stamp\x00\x05\x07\x02\x020.6.0\x00"), 0o755))
	expect(daemonName + " is of release 0.6.0")
}
