package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/lab/celltest"
	"ledgerline/meta"
)

func TestAHangupInterruptsACommandAndDoesNotKillIt(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	var hasAsked atomic.Bool
	cell.Decide(func(int, []meta.Call) gatewaytest.Fate {
		hasAsked.Store(true)
		return gatewaytest.Unanswered
	})
	program := filepath.Join(celltest.Released(t), "ledgerline")
	cmd := exec.CommandContext(t.Context(), "env", "--default-signal=HUP", program, "--config", cell.Config(gatewaytest.Admin), "stat", "/")
	var printed strings.Builder
	cmd.Stderr = &printed
	must(0, cmd.Start())
	gatewaytest.Eventually(t, "the command has asked the cell", hasAsked.Load)
	must(0, cmd.Process.Signal(syscall.SIGHUP))
	err := cmd.Wait()
	if cmd.ProcessState.ExitCode() != 1 {
		t.Errorf("it ended with %v, and printed %q", err, printed.String())
	}
}

func TestRepeatedHangupsEndABlockedCommand(t *testing.T) {
	fifo := filepath.Join(t.TempDir(), "backup")
	must(0, syscall.Mkfifo(fifo, 0o600))
	cmd := exec.CommandContext(t.Context(), "env", "--default-signal=HUP", filepath.Join(celltest.Released(t), "ledgerline"), "fsck", fifo)
	must(0, cmd.Start())
	time.Sleep(2 * time.Second) // for it to be waiting in its open
	var hasEnded atomic.Bool
	go func() {
		_ = cmd.Wait() // it is to fail
		hasEnded.Store(true)
	}()
	gatewaytest.Eventually(t, "a hangup has ended the command", func() bool {
		_ = cmd.Process.Signal(syscall.SIGHUP) // it may be gone
		return hasEnded.Load()
	})
}
