package lane

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"
)

// grace is how long a process has between SIGTERM and SIGKILL.
const grace = 20 * time.Second

// Process is a program to run.
type Process struct {
	Words []string
	Dir   string
	// Env is added to this process's environment.
	Env []string
	// Idle gives it only the processor time that no other process wants.
	Idle  bool
	Limit time.Duration
}

// Exit is how a process ended.
type Exit struct {
	Printed string
	Err     error
	// CPU includes the children that it waited for.
	Took, CPU time.Duration
}

// Run runs a process on the lane, with a temporary folder of its own. Neither that folder
// nor any member of the process's group outlasts the call.
func (l Lane) Run(ctx context.Context, p Process) Exit {
	scratch, err := TempDir()
	if err != nil {
		return Exit{Err: err}
	}
	defer Remove(scratch)
	// It is like /tmp, since some tests act as other users.
	err = os.Chmod(scratch, os.ModeSticky|0o777)
	if err != nil {
		return Exit{Err: err}
	}
	// A file and not a pipe, so that a child which outlives the process holds nothing up.
	output, err := os.CreateTemp("", "lane-output-")
	if err != nil {
		return Exit{Err: err}
	}
	defer os.Remove(output.Name())
	defer output.Close()

	ctx, cancel := context.WithTimeoutCause(ctx, p.Limit, fmt.Errorf("it was stopped after %v", p.Limit))
	defer cancel()
	placement := []string{"-c", l.String()}
	if p.Idle {
		placement = append(placement, "chrt", "--idle", "0")
	}
	command := exec.CommandContext(ctx, "taskset", slices.Concat(placement, p.Words)...)
	command.Dir = p.Dir
	command.Env = slices.Concat(command.Environ(), p.Env, []string{"TMPDIR=" + scratch})
	command.Stdout = output
	command.Stderr = output
	// A group and not a session: Linux shares a core equally among sessions, whatever their priorities.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGTERM) }
	command.WaitDelay = grace
	began := time.Now()
	err = command.Run()
	if command.ProcessState == nil {
		return Exit{Err: errors.Join(err, context.Cause(ctx))}
	}
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // the group is usually empty
	printed, unread := os.ReadFile(output.Name())
	return Exit{
		Printed: string(printed), Err: errors.Join(err, context.Cause(ctx), unread),
		Took: time.Since(began), CPU: command.ProcessState.UserTime() + command.ProcessState.SystemTime(),
	}
}
