package warden

import (
	"bytes"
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
func (k *keeper) spawn(life uint64, output io.Writer) (*child, error) {
	config := process.Config{Cell: k.ward.described, Nodes: k.ward.addresses, Credentials: k.credentials, Life: life, Dir: string(k.folder)}
	addresses := []string{k.node.Links, k.node.Metrics} // in the order that package process expects
	switch k.node.Kind {
	case node.Executor:
		config.MemoryBytes = int64(k.ward.cell.ExecutorMemory)
	case node.Gateway:
		addresses = append(addresses, k.node.Clients)
		config.Cells = k.ward.directory
	}
	input, err := json.Marshal(config)
	if err != nil {
		return nil, err
	}
	command := exec.Command(k.program, k.args...)
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(input), output, output
	command.ExtraFiles = []*os.File{k.warden.lock}
	for _, address := range addresses {
		socket, err := listen(address)
		if err != nil {
			return nil, err
		}
		defer socket.Close()
		command.ExtraFiles = append(command.ExtraFiles, socket)
	}
	return start(command)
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
