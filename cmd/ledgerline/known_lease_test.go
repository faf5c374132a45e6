//go:build known

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestNothingOutlivesALeaseWhoseHolderAndSupervisorAreKilledTogether(t *testing.T) {
	ctx, config := t.Context(), gatewaytest.Start(t, 1).Config(gatewaytest.Admin)
	noted := filepath.Join(t.TempDir(), "pids")
	holder := exec.Command(buildHolder(t), "lease", "hold", "--config", config, "--ttl", "5s", "/", "--", "sh", "-c", `sleep 120 & echo $! $PPID >"$0"; wait`, noted)
	must(0, holder.Start())
	defer holder.Wait()
	defer holder.Process.Kill()
	var worker, parent int
	gatewaytest.Eventually(t, "the worker runs", func() bool {
		text, _ := os.ReadFile(noted)
		_, err := fmt.Sscanf(string(text), "%d %d\n", &worker, &parent)
		return err == nil
	})
	defer must(os.FindProcess(worker)).Kill()
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		syscall.Kill(parent, signal)
		syscall.Kill(holder.Process.Pid, signal)
	}

	c := must(client.Dial(ctx, must(client.LoadConfig(config)), client.Options{Patience: time.Minute}))
	defer c.Close()
	rival := must(c.OpenSession(ctx, time.Hour))
	gatewaytest.Eventually(t, "the rival has the lease", func() bool {
		_, err := rival.Acquire(ctx, "/", meta.Exclusive, time.Hour)
		return err == nil
	})
	if isWorking(worker) {
		t.Error("the worker goes on while another has the lease")
	}
}
