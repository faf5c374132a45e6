package supervisor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"ledgerline/internal/daemon/uptime"
)

// name is the first argument of a program that is to be a supervisor.
// The numbers of its two files follow, and then the command.
const name = "lease-supervisor"

// TakeOver does not return if Run started this process as its supervisor.
func TakeOver() {
	if len(os.Args) < 4 || os.Args[0] != name {
		return
	}
	deadlinesFD, _ := strconv.Atoi(os.Args[1]) // Run wrote both
	verdictFD, _ := strconv.Atoi(os.Args[2])
	syscall.CloseOnExec(deadlinesFD)
	syscall.CloseOnExec(verdictFD)
	if err := supervise(os.Args[3:], os.NewFile(uintptr(deadlinesFD), "deadlines")); err != nil {
		_, _ = syscall.Write(verdictFD, []byte(err.Error())) // the holder may have gone
	}
	syscall.Exit(0)
}

func supervise(args []string, deadlines io.Reader) error {
	stops := make(chan os.Signal, 1)
	for _, stop := range []os.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM} {
		if !signal.Ignored(stop) { // as by nohup, which the command must inherit
			signal.Notify(stops, stop)
		}
	}
	if err := inheritOrphans(true); err != nil {
		return err
	}
	var first time.Duration
	if err := binary.Read(deadlines, binary.BigEndian, &first); err != nil {
		return errors.New("the command was not started")
	}
	if uptime.Now() >= first {
		return ErrExpired
	}
	timer, err := newKillTimer()
	if err != nil {
		return err
	}
	abandoned := follow(timer, first, deadlines)

	var outcome error
	ended, err := launch(args, &outcome)
	if err != nil {
		return err
	}
	// The command stays in the holder's group, and so keeps the terminal. The
	// supervisor leaves, so that what stops or kills that group spares it.
	_ = syscall.Setpgid(0, 0)
	defer killDescendants(ended)
	select {
	case <-ended:
		return outcome
	case <-stops:
	case last := <-abandoned:
		if uptime.Now() >= last {
			return ErrExpired
		}
	}
	return errKilled
}

var errKilled = errors.New("the command was killed")

// follow sets the timer to each deadline, and sends the last one when there will be no more.
func follow(timer killTimer, deadline time.Duration, deadlines io.Reader) (abandoned <-chan time.Duration) {
	timer.set(deadline)
	last := make(chan time.Duration, 1)
	go func() {
		for binary.Read(deadlines, binary.BigEndian, &deadline) == nil {
			timer.set(deadline)
		}
		last <- deadline
	}()
	return last
}

func failureOf(status syscall.WaitStatus) error {
	switch {
	case status.Signaled():
		return fmt.Errorf("signal: %v", status.Signal())
	case status.ExitStatus() != 0:
		return fmt.Errorf("exit status %d", status.ExitStatus())
	}
	return nil
}
