package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/lab/celltest"
	"ledgerline/meta"
)

// isWorking reports whether a process exists, and has not merely yet to be waited for.
func isWorking(pid int) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	stat, err := process.Stat()
	return err == nil && stat.State != "Z" && stat.State != "X"
}

func buildHolder(t *testing.T) string {
	program := filepath.Join(t.TempDir(), "ledgerline")
	if printed, err := exec.Command("cp", filepath.Join(celltest.Released(t), "ledgerline"), program).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, printed)
	}
	return program
}

func TestACommandUnderALeaseInheritsItsCallersFiles(t *testing.T) {
	config, log := gatewaytest.Start(t, 1).Config(gatewaytest.Admin), filepath.Join(t.TempDir(), "log")
	line := `"$0" lease hold --config "$1" --ttl 1m / -- sh -c 'echo three >&3; echo four >&4' 3>"$2" 4>&3`
	printed, err := exec.Command("sh", "-c", line, buildHolder(t), config, log).CombinedOutput()
	if text, _ := os.ReadFile(log); err != nil || string(text) != "three\nfour\n" {
		t.Errorf("the command wrote %q: %v: %s", text, err, printed)
	}
}

func TestNothingThatACommandStartedOutlivesItsLease(t *testing.T) {
	program := buildHolder(t)
	type scene struct {
		cell           *gatewaytest.Cell
		holder, parent int
	}
	for name, harm := range map[string]func(scene){
		"the holder is cut off": func(s scene) {
			s.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
				if calls[0].Op == meta.OpRenew {
					return gatewaytest.NoMajority
				}
				return gatewaytest.Answered
			})
		},
		"the holder is terminated": func(s scene) { syscall.Kill(s.holder, syscall.SIGTERM) },
		"the holder is killed":     func(s scene) { syscall.Kill(s.holder, syscall.SIGKILL) },
		"the holder is stopped":    func(s scene) { syscall.Kill(s.holder, syscall.SIGSTOP) },
		"both are stopped": func(s scene) {
			syscall.Kill(s.parent, syscall.SIGSTOP)
			syscall.Kill(s.holder, syscall.SIGSTOP)
		},
		"its group is killed":            func(s scene) { syscall.Kill(-s.holder, syscall.SIGKILL) },
		"its group is stopped":           func(s scene) { syscall.Kill(-s.holder, syscall.SIGSTOP) },
		"the command's parent is killed": func(s scene) { syscall.Kill(s.parent, syscall.SIGKILL) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cell := t.Context(), gatewaytest.Start(t, 1)
			config, noted := cell.Config(gatewaytest.Admin), filepath.Join(t.TempDir(), "pids")
			// The worker is an orphan, in a session of its own.
			script := `(setsid sh -c 'echo $$ $1 >"$0"; exec sleep 120' "$0" $PPID &); sleep 120`
			holder := exec.Command(program, "lease", "hold", "--config", config, "--ttl", "5s", "/", "--", "sh", "-c", script, noted)
			holder.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
			must(0, holder.Start())
			defer holder.Wait()
			defer syscall.Kill(-holder.Process.Pid, syscall.SIGKILL)
			var worker, parent int
			gatewaytest.Eventually(t, "the worker runs", func() bool {
				text, _ := os.ReadFile(noted)
				_, err := fmt.Sscanf(string(text), "%d %d\n", &worker, &parent)
				return err == nil
			})
			defer must(os.FindProcess(worker)).Kill()
			gatewaytest.Eventually(t, "the command's parent is at its post", func() bool { return must(syscall.Getpgid(parent)) == parent })
			harm(scene{cell, holder.Process.Pid, parent})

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
		})
	}
}

func TestALeaseIsHeldUntilWhatItsCommandStartedHasFinished(t *testing.T) {
	t.Setenv(configVariable, gatewaytest.Start(t, 1).Config(gatewaytest.Admin))
	noted := filepath.Join(t.TempDir(), "token")
	resetFlags(root)
	root.SetArgs([]string{"lease", "hold", "--ttl", "1m", "/", "--", "sh", "-c", `(sleep 0.3; echo $LEDGERLINE_LEASE >"$0") & exit 3`, noted})
	if err := root.ExecuteContext(t.Context()); err == nil || errors.Is(err, meta.LeaseLost) || !strings.Contains(err.Error(), "exit status 3") {
		t.Errorf("got %v", err)
	}
	text, _ := os.ReadFile(noted)
	if _, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err != nil {
		t.Errorf("the work was not finished, or had no token: %q", text)
	}
}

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

// The command is traced, which it must not notice. It may itself hold a lease.
func TestACommandUnderALeaseKeepsItsSignalsAndJobControl(t *testing.T) {
	program, config := buildHolder(t), gatewaytest.Start(t, 1).Config(gatewaytest.Admin)
	hold := []string{program, "lease", "hold", "--config", config, "--shared", "--ttl", "1m", "/", "--"}
	script := `
		trap 'echo trapped' USR1; kill -USR1 $$
		sh -c 'kill -STOP $$; echo continued' &
		until grep -q '^State:.[tT]' /proc/$!/status; do sleep 0.01; done
		sleep 0.2; echo stopped
		while kill -CONT $! 2>/dev/null; do sleep 0.05; done
		"$@" echo nested`
	printed, err := exec.Command(program, append(append(hold[1:len(hold):len(hold)], "sh", "-c", script, "sh"), hold...)...).CombinedOutput()
	if want := "trapped\nstopped\ncontinued\nnested\n"; err != nil || string(printed) != want {
		t.Errorf("it printed %q, and ended with %v", printed, err)
	}
}

func TestNothingOutlivesANestedHolderAndItsSupervisor(t *testing.T) {
	config, noted := gatewaytest.Start(t, 1).Config(gatewaytest.Admin), filepath.Join(t.TempDir(), "pids")
	hold := fmt.Sprintf("'%s' lease hold --config '%s' --shared --ttl 1m / --", buildHolder(t), config)
	inner := hold + ` sh -c 'sleep 600 & echo $! $PPID >"$0"; wait' "$0"; sleep 600`
	outer := exec.Command("sh", "-c", "exec "+hold+` sh -c "$0" "$1"`, inner, noted)
	must(0, outer.Start())
	defer outer.Wait()
	defer outer.Process.Kill()
	var worker, parent int
	gatewaytest.Eventually(t, "the worker runs", func() bool {
		text, _ := os.ReadFile(noted)
		_, err := fmt.Sscanf(string(text), "%d %d\n", &worker, &parent)
		return err == nil
	})
	holder := must(must(procfs.NewProc(parent)).Stat()).PPID
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		syscall.Kill(parent, signal)
		syscall.Kill(holder, signal)
	}
	gatewaytest.Eventually(t, "the worker has ended", func() bool { return !isWorking(worker) })
}
