package warden

import (
	"encoding/json"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"ledgerline/internal/cluster"
	"ledgerline/internal/node"
	"ledgerline/internal/process"
)

// child is one life's process.
type child struct {
	process *os.Process
	// dead is closed once status is set.
	dead   chan struct{}
	status *os.ProcessState
}

// spawn binds the node's sockets for it, so that a port that is taken is the
// warden's failure and not a crash of the node.
func (k *keeper) spawn(t *terms, life uint64, output io.Writer) (*child, error) {
	config := process.Config{
		Version: process.Version, Cell: t.described, Nodes: t.addresses, Credentials: k.credentials, Life: life, Dir: string(k.folder),
	}
	addresses := []string{k.node.Links, k.node.Metrics} // in the order that package process expects
	switch k.node.Kind {
	case node.Executor:
		config.MemoryBytes = int64(t.cell.ExecutorMemory)
	case node.Gateway:
		addresses = append(addresses, k.node.Clients)
		config.Cells = t.directory
	}
	command := exec.Command(k.program, k.args...)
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
	c, err := start(command)
	if err == nil {
		go k.instruct(c, input, config, t)
	}
	return c, err
}

// instruct gives a node its configuration, and then the addresses of each later
// layout. A node that does not read them holds up nothing else.
func (k *keeper) instruct(c *child, input io.Writer, config process.Config, t *terms) {
	orders := json.NewEncoder(input)
	for err := orders.Encode(config); err == nil; err = orders.Encode(t.addresses) {
		select {
		case <-t.superseded:
			t = k.ward.terms.Load()
		case <-c.dead:
			return
		}
	}
}

func listen(address string) (*os.File, error) {
	listener, err := net.Listen("tcp", cluster.Binding(address))
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	return listener.(*net.TCPListener).File()
}

// start runs a command that dies with the warden.
func start(command *exec.Cmd) (*child, error) {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	// A node must not hide its death by handing its output to another process.
	command.WaitDelay = 100 * time.Millisecond
	c := &child{dead: make(chan struct{})}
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
	return c, <-started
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
