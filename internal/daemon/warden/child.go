package warden

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/confine"
	"ledgerline/internal/daemon/process"
)

// child is one life's process.
type child struct {
	process *os.Process
	// policy confines an executor, but for the measures listed as unconfined.
	policy     *confine.Policy
	unconfined []string
	// dead is closed once status is set.
	dead   chan struct{}
	status *os.ProcessState
}

// spawn binds the node's sockets for it, so that a port that is taken is the
// warden's failure and not a crash of the node.
func (k *keeper) spawn(t *terms, life uint64, output io.Writer) (*child, error) {
	config := process.Config{
		Version: process.Version, Cell: t.described, Nodes: t.addressesFor(k.node.ID), Credentials: k.credentials, Life: life, Dir: string(k.folder),
	}
	addresses := []string{k.node.Links, k.node.Metrics} // in the order that package process expects
	switch k.node.Kind {
	case node.Executor:
		config.MemoryBytes = int64(t.cell.ExecutorMemory)
	case node.Gateway:
		addresses = append(addresses, k.node.Clients)
		config.Cells = t.directory
	}
	command := exec.Command(k.ledgerline)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: k.ward.programs.EqualShares}
	command.Stdout, command.Stderr = output, output
	command.ExtraFiles = []*os.File{k.warden.lock}
	for _, address := range addresses {
		socket, err := listen(address)
		if err != nil {
			return nil, err
		}
		defer socket.Close()
		command.ExtraFiles = append(command.ExtraFiles, socket)
	}
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	c, err := k.launch(command, t)
	if err == nil {
		go k.instruct(c, input, config, t)
	}
	return c, err
}

// launch has the command become a monitor or a gateway, or else confine itself and become an executor.
func (k *keeper) launch(command *exec.Cmd, t *terms) (c *child, err error) {
	c = &child{dead: make(chan struct{})}
	if k.node.Kind != node.Executor {
		command.Args = append(command.Args, "node", string(k.node.Kind))
		return c, c.start(command)
	}
	if c.policy, err = k.policy(t); err == nil {
		c.unconfined, err = confine.Start(command, *c.policy, func() error { return c.start(command) })
		c.unconfined = append(c.unconfined, confine.MissingShares(command.SysProcAttr.Setsid)...)
	}
	return c, err
}

// instruct gives a node its configuration, and then the addresses of each later
// layout. A node that does not read them holds up nothing else.
func (k *keeper) instruct(c *child, input io.Writer, config process.Config, t *terms) {
	orders := json.NewEncoder(input)
	for err := orders.Encode(config); err == nil; err = orders.Encode(t.addressesFor(k.node.ID)) {
		select {
		case <-t.superseded:
			t = k.ward.terms.Load()
		case <-c.dead:
			return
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
