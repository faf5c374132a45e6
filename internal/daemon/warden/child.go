package warden

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/confine"
	"ledgerline/internal/daemon/highwater"
	"ledgerline/internal/daemon/process"
	"ledgerline/meta"
)

// child is one instance's process.
type child struct {
	process *os.Process
	// policy confines an executor, but for the measures listed as unconfined.
	policy     *confine.Policy
	unconfined []string
	// dead is closed once status is set.
	dead   chan struct{}
	status *os.ProcessState
	// uptime is set once the instance is over.
	uptime time.Duration
}

// spawn binds the node's sockets for it, so that a port that is taken is the
// warden's failure and not a crash of the node.
func (sv *supervisor) spawn(ctx context.Context, cfg *config, p program, previous highwater.LastRun, instance uint64, output io.Writer) (*child, error) {
	version, _ := p.configVersion() // the program has passed its check
	first := process.Config{
		Version: version, Cell: cfg.described, Nodes: cfg.addressesFor(sv.node.ID), Credentials: sv.credentials, Instance: instance, Dir: string(sv.folder),
		PreviousInstance: previous.Instance, PreviousNotedAt: previous.NotedAt,
	}
	addresses := []string{sv.node.Links, sv.node.Metrics} // in the order that package process expects
	switch sv.node.Kind {
	case node.Monitor:
		first.Cell.Founded = sv.group.founding.past()
		first.Cell.ForwardTo = meta.Rules(sv.group.forwardTo.Load())
		first.Cell.NotesFounding = sv.group.founding.dir != ""
		sv.update(func(s *state) { s.lacksPermit = first.Cell.Founded })
		recoveredAt, err := LastRecovery(sv.group.founding.dir, cfg.cell.Name)
		if err != nil {
			return nil, err
		}
		first.Cell.RecoveredAt = recoveredAt
		sv.group.describeLife(&first.Cell)
	case node.Executor:
		first.MemoryBytes = cfg.executorMemory(machineBytes())
	case node.Gateway:
		addresses = append(addresses, sv.node.Clients)
		first.Cells = cfg.directory
	}
	command := exec.Command(sv.daemon)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: sv.group.programs.EqualShares}
	command.Stdout, command.Stderr = output, output
	command.ExtraFiles = []*os.File{sv.warden.lock}
	if sv.node.Kind == node.Executor {
		command.ExtraFiles[0] = nil // it could keep the lock, or give it away
	}
	for _, address := range addresses {
		socket, err := listen(address)
		if err != nil {
			return nil, err
		}
		defer socket.Close()
		command.ExtraFiles = append(command.ExtraFiles, socket)
	}
	if sv.node.Kind == node.Monitor {
		note, err := sv.note.open()
		if err != nil {
			return nil, err
		}
		first.Note = true
		command.ExtraFiles = append(command.ExtraFiles, note)
	}
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	c, err := sv.launch(ctx, command, cfg, instance)
	if err == nil {
		go sv.instruct(c, input, first, cfg)
	}
	return c, err
}

// launch has the command become a monitor or a gateway, or else confine itself and become an executor.
func (sv *supervisor) launch(ctx context.Context, command *exec.Cmd, cfg *config, instance uint64) (c *child, err error) {
	c = &child{dead: make(chan struct{})}
	if sv.node.Kind != node.Executor {
		command.Args = append(command.Args, "node", string(sv.node.Kind))
		return c, c.start(command)
	}
	c.policy, err = sv.policy(cfg)
	if err != nil {
		return nil, err
	}
	launching, done := context.WithCancel(context.Background())
	var minding sync.WaitGroup
	c.unconfined, err = confine.Start(command, *c.policy, func() error {
		err := c.start(command)
		if err != nil {
			return err
		}
		minding.Go(func() { sv.mindLauncher(ctx, c, launching.Done()) })
		return sv.recordInstance(instance, c.process.Pid)
	})
	done()
	minding.Wait()
	if err == nil && confine.HasOwnUser(c.unconfined) && !sv.record.OwnUser {
		sv.record.OwnUser = true
		err = sv.record.write(sv.recordPath())
	}
	if errors.Is(err, confine.ErrWouldBeRoot) {
		err = fmt.Errorf("%w; mend that, or else stop the warden, give %s to root and remove %s", err, sv.folder, sv.recordPath())
	}
	if err != nil && c.process != nil {
		c.kill() // so that it is out of the folder before the next attempt
	}
	c.unconfined = append(c.unconfined, confine.MissingShares(command.SysProcAttr.Setsid)...)
	return c, err
}

// mindLauncher kills a launcher that is still going through the folder when the warden stops or the incarnation is decommissioned.
func (sv *supervisor) mindLauncher(ctx context.Context, c *child, launched <-chan struct{}) {
	for s := sv.read(); s.decommissioned < s.incarnation && ctx.Err() == nil; s = sv.read() {
		select {
		case <-sv.newDirective:
		case <-ctx.Done():
		case <-launched:
			return
		}
	}
	c.kill()
}

// instruct gives a node its configuration, and then the addresses of each later
// layout. A node that does not read them holds up nothing else.
func (sv *supervisor) instruct(c *child, input io.Writer, first process.Config, cfg *config) {
	orders := json.NewEncoder(input)
	for err := orders.Encode(first); err == nil; err = orders.Encode(cfg.addressesFor(sv.node.ID)) {
		select {
		case <-cfg.superseded:
			cfg = sv.group.config.Load()
		case <-c.dead:
			return
		}
		if sv.node.Kind == node.Gateway {
			_ = orders.Encode(process.Directory{Cells: cfg.directory}) // the next write meets the same error
		}
	}
}

func listen(address string) (*os.File, error) {
	// An executor could reuse a multipath socket to connect anywhere: Landlock ignores them.
	var plain net.ListenConfig
	plain.SetMultipathTCP(false)
	listener, err := plain.Listen(context.Background(), "tcp", cluster.Binding(address))
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	return listener.(*net.TCPListener).File()
}

// start runs a command that dies with the warden.
func (c *child) start(command *exec.Cmd) error {
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	// A node must not hide its death by handing its output to another process.
	command.WaitDelay = 100 * time.Millisecond
	started := make(chan error)
	go func() {
		// The kernel sends that signal when the parent thread ends, not the process.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		c.process = command.Process
		if started <- err; err == nil {
			command.Wait()
			c.status = command.ProcessState
			close(c.dead)
		}
	}()
	return <-started
}

// excess says what an executor has taken too much of, if anything.
func (c *child) excess() error {
	if c.policy == nil {
		return nil
	}
	return c.policy.Excess(c.process.Pid)
}

// askToEnd gives a gateway the time to answer what it has taken.
func (c *child) askToEnd(ctx context.Context) {
	const patience = 5 * time.Second
	_ = c.process.Signal(syscall.SIGTERM) // it may have ended already
	select {
	case <-c.dead:
	case <-time.After(patience):
	case <-ctx.Done():
	}
}

// kill returns once the process is gone, with its sockets and its writes.
func (c *child) kill() {
	c.process.Kill()
	<-c.dead
}

// wasKilled reports whether someone ended the process, rather than it crashed.
func (c *child) wasKilled() bool {
	cause := c.status.Sys().(syscall.WaitStatus).Signal()
	return cause == syscall.SIGKILL || cause == syscall.SIGTERM
}
