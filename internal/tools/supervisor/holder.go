// Package supervisor runs a command so that nothing which it starts outlives a lease.
//
// The holder of the lease cannot see to that alone, since it may be killed or
// stopped. So it runs the command under a second process, the supervisor, and
// keeps telling that how long the lease is good for. The supervisor inherits
// every orphan of the command, whatever its group or session, and kills them all
// when the holder has gone. If the supervisor dies, the kernel kills them (trace.go).
// When the time is up, the kernel kills the supervisor (killtimer.go).
package supervisor

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/uptime"
)

// ErrExpired says that the command was killed because its time was up.
var ErrExpired = errors.New("the command's time was up")

// tellEvery is how often the holder sends a deadline.
const tellEvery = 10 * time.Millisecond

// Run runs a command, with more in its environment, and returns once it and all
// that it started have ended. They are killed when ctx ends or no time remains.
//
// The program must call TakeOver as it starts, and must have no other children.
func Run(ctx context.Context, command, environment []string, remaining func() time.Duration) error {
	if err := inheritOrphans(true); err != nil {
		return err
	}
	defer inheritOrphans(false)
	theirDeadlines, deadlines, err := os.Pipe()
	if err != nil {
		return err
	}
	defer theirDeadlines.Close()
	defer deadlines.Close()
	verdicts, theirVerdicts, err := os.Pipe()
	if err != nil {
		return err
	}
	defer verdicts.Close()
	supervisor := &exec.Cmd{
		Path: "/proc/self/exe", Env: append(os.Environ(), environment...),
		Args:  append([]string{name, bequeath(theirDeadlines), bequeath(theirVerdicts)}, command...),
		Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr,
	}
	err = supervisor.Start()
	theirVerdicts.Close()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		tell(ctx, deadlines, remaining)
		deadlines.Close()
		_ = supervisor.Process.Signal(syscall.SIGCONT) // somebody may have stopped it
	}()
	verdict, _ := io.ReadAll(verdicts)
	if err := supervisor.Wait(); err != nil {
		killDescendants(reap())
		if remaining() <= tellEvery { // a deadline that was told is a little early
			return ErrExpired
		}
		return fmt.Errorf("the command was killed, since its supervisor ended: %w", err)
	}
	switch string(verdict) {
	case "":
		return nil
	case ErrExpired.Error():
		return ErrExpired
	}
	return errors.New(string(verdict))
}

// bequeath leaves a file to the next child under its own number, and returns that.
// exec.Cmd's ExtraFiles would take the places of files that the caller meant for the command.
func bequeath(file *os.File) string {
	fd := file.Fd()
	_, _ = unix.FcntlInt(fd, unix.F_SETFD, 0) // it fails only for a file that is not open
	return strconv.Itoa(int(fd))
}

// tell sends deadlines until one has passed. They are readings of a clock that
// both processes share, so no delay on the way can lengthen one.
func tell(ctx context.Context, to *os.File, remaining func() time.Duration) {
	for ctx.Err() == nil {
		now := uptime.Now()
		left := remaining()
		_ = to.SetWriteDeadline(time.Now().Add(tellEvery)) // a full pipe is a stopped supervisor's
		_ = binary.Write(to, binary.BigEndian, now+left)
		if left <= 0 {
			return
		}
		time.Sleep(tellEvery)
	}
}
