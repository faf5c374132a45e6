package supervisor

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// The supervisor traces the command and all that it starts, only so that the kernel
// kills them if the supervisor dies. Nothing else could, if the holder died with it.
const traceOptions = unix.PTRACE_O_EXITKILL | unix.PTRACE_O_TRACEFORK | unix.PTRACE_O_TRACEVFORK | unix.PTRACE_O_TRACECLONE |
	unix.PTRACE_O_TRACEEXEC

var errUntraceable = errors.New("the command was not run, since it cannot be traced and so could outlive the lease; " +
	"allow ptrace on this machine, or put `env` before a program that may not be read")

// launch starts a command, and closes ended once it and all its descendants have. Outcome may be read then.
func launch(args []string, outcome *error) (ended <-chan struct{}, err error) {
	started, done := make(chan error), make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // a tracer is a thread, and so is the parent that Pdeathsig goes by
		forgone, err := forgoNewRights()
		if err != nil {
			started <- err
			return
		}
		first, err := start(args)
		started <- err
		if err == nil {
			*outcome = attend(first, forgone)
			killDescendants(reap())
		}
	}()
	return done, <-started
}

func start(args []string) (pid int, err error) {
	command := exec.Command(args[0], args[1:]...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	// A process has one tracer, so an outer supervisor must not take this one. That one's death ends this supervisor, and so the command.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Ptrace: true, Cloneflags: unix.CLONE_UNTRACED}
	err = command.Start()
	if errors.Is(err, syscall.EPERM) {
		return 0, errUntraceable
	}
	if err != nil {
		return 0, err
	}
	return command.Process.Pid, nil
}

// attend lets every traced process go on as if it were not, until none is left. It returns the first one's failure.
// If new rights were forgone, it returns as soon as a process would have had some, and leaves that one stopped.
//
// Go can start a process only under the old kind of tracing, which breaks job control. So the
// first is let go with a SIGSTOP before its program has run at all, and is then seized.
func attend(first int, forgone bool) (outcome error) {
	for seizing := true; ; {
		var status syscall.WaitStatus
		options := syscall.WALL
		if seizing {
			options |= syscall.WUNTRACED
		}
		pid, err := syscall.Wait4(-1, &status, options, nil)
		startedProgram := status.StopSignal() == syscall.SIGTRAP && (seizing || status.TrapCause() == unix.PTRACE_EVENT_EXEC)
		if forgone && startedProgram {
			refusal := checkRights(pid)
			if refusal != nil {
				return refusal
			}
		}
		switch {
		case err == syscall.EINTR:
		case err != nil:
			return outcome
		case !status.Stopped():
			if pid == first {
				outcome = failureOf(status)
				first = 0 // the number may be used again
				seizing = false
			}
		case !seizing:
			resume(pid, status)
		case pid != first:
		case status.StopSignal() == syscall.SIGTRAP:
			ptrace(unix.PTRACE_DETACH, pid, uintptr(syscall.SIGSTOP))
		case !ptrace(unix.PTRACE_CONT, pid, uintptr(status.StopSignal())): // it is no longer traced
			isSeized := ptrace(unix.PTRACE_SEIZE, pid, traceOptions)
			if !isSeized {
				return errUntraceable
			}
			_ = syscall.Kill(pid, syscall.SIGCONT)
			seizing = false
		}
	}
}

// resume ends a stop that tracing caused, and leaves in place one that job control did.
func resume(pid int, status syscall.WaitStatus) {
	signal := status.StopSignal()
	switch event := int(status >> 16); {
	case event == unix.PTRACE_EVENT_STOP && signal != syscall.SIGTRAP:
		ptrace(unix.PTRACE_LISTEN, pid, 0)
		return
	case event != 0:
		signal = 0
	}
	ptrace(unix.PTRACE_CONT, pid, uintptr(signal))
}

// ptrace fails for a process that has been killed meanwhile, or may not be traced.
func ptrace(request, pid int, data uintptr) (ok bool) {
	_, _, errno := syscall.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(pid), 0, data, 0, 0)
	return errno == 0
}
