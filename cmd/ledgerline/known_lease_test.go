//go:build known

package main

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
)

// TestACommandUnderALeaseCanTrace is explained in journal/bugs/C8a-holder-and-supervisor-killed-together.md.
func TestACommandUnderALeaseCanTrace(t *testing.T) {
	const variable = "LEDGERLINE_TEST_TRACER"
	if os.Getenv(variable) != "" {
		traced := exec.Command("true")
		traced.SysProcAttr = &syscall.SysProcAttr{Ptrace: true}
		if err := traced.Start(); err != nil {
			t.Fatalf("the command cannot trace its child: %v", err)
		}
		must(0, traced.Process.Kill())
		return
	}
	config := gatewaytest.Start(t, 1).Config(gatewaytest.Admin)
	holder := exec.Command(buildHolder(t), "lease", "hold", "--config", config, "--ttl", "1m", "/", "--", must(os.Executable()), "-test.run=^"+t.Name()+"$")
	holder.Env = append(os.Environ(), variable+"=1")
	if printed, err := holder.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, printed)
	}
}

// TestASetuidProgramDiesWithHolderAndSupervisor is explained in the same file.
func TestASetuidProgramDiesWithHolderAndSupervisor(t *testing.T) {
	holder := newSetuidScene(t).holding("sh", "-c", `./sleep 60 & until grep -q '^Gid:.*1234' /proc/$!/status; do sleep 0.01; done; echo $! $PPID; wait`)
	printed := must(holder.StdoutPipe())
	must(0, holder.Start())
	var worker, parent int
	must(fmt.Fscan(printed, &worker, &parent))
	defer must(os.FindProcess(worker)).Kill()
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		syscall.Kill(parent, signal)
		syscall.Kill(holder.Process.Pid, signal)
	}
	holder.Wait()
	time.Sleep(2 * time.Second)
	if isWorking(worker) {
		t.Error("the worker goes on without a holder")
	}
}
