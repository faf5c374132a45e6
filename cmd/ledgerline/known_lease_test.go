//go:build known

package main

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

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
