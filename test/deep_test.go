package test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"ledgerline/meta"
)

// The memory that an administrator's hold -r and rm -r need must not grow with the square of a depth that any user chooses.
func TestADeepTreeIsHeldAndRemovedInLittleMemory(t *testing.T) {
	const levels = 3000
	c := start(t, noStandbys)
	c.abandon()
	mallory := &meta.User{UID: 1000, GID: 1000}
	mkdir := func(at uint64, path string) uint64 {
		return c.do(meta.Request{Op: meta.OpMkdir, At: at, Path: path, Mode: 0o755, As: mallory}).Attr.Inode
	}
	mkdir(meta.Root, "case")
	// Sixty chains of fifty levels are each put beneath the end of the next, so that no request starts deep.
	name := strings.Repeat("n", meta.MaxName)
	for chain := range levels / 50 {
		at := mkdir(meta.Root, fmt.Sprint("case/", chain))
		for range 49 {
			at = mkdir(at, name)
		}
		if chain > 0 {
			c.do(meta.Request{Op: meta.OpRename, Path: fmt.Sprint("case/", chain-1), ToAt: at, ToPath: name, As: mallory})
		}
	}
	for _, args := range [][]string{{"hold", "-r", "case-1138", "/case"}, {"hold", "--lift", "-r", "case-1138", "/case"}, {"rm", "-r", "/case"}} {
		command := exec.Command(filepath.Join(programs, "ledgerline"), append(args, "--config", c.Config())...)
		printed, err := command.CombinedOutput()
		if err != nil {
			t.Errorf("%v could not be done: %v: %.200s", args, err, printed)
		}
		if used := command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss >> 10; used > 500 {
			t.Errorf("%v took %d MiB for %d directories", args, used, levels)
		}
	}
}
