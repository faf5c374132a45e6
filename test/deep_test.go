package test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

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
		var printed strings.Builder
		command.Stdout, command.Stderr = &printed, &printed
		used, err := runMeasured(command)
		if err != nil {
			t.Errorf("%v could not be done: %v: %.200s", args, err, &printed)
		}
		if used == 0 || used > 500 {
			t.Errorf("%v took %d MiB for %d directories", args, used, levels)
		}
	}
}

// runMeasured returns the most memory that a command had, in MiB. The figure
// that comes with its exit will not do, since Linux starts that at this process's own peak.
func runMeasured(command *exec.Cmd) (peak int, err error) {
	err = command.Start()
	if err != nil {
		return 0, err
	}
	ended := make(chan error)
	go func() { ended <- command.Wait() }()
	for {
		peak = max(peak, processField(command.Process.Pid, "VmHWM")>>10)
		select {
		case err = <-ended:
			return peak, err
		case <-time.After(10 * time.Millisecond):
		}
	}
}
