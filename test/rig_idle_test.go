package test

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/lab/cell"
)

// idleCluster is a cluster of real processes with no standbys and no load of its own.
type idleCluster struct {
	*testing.T
	*cell.Cell
	ctx context.Context
	// admin is the administrator's configuration.
	admin *client.Config
}

// startIdleCluster runs "ledgerline up" with some further arguments.
func startIdleCluster(t *testing.T, args ...string) *idleCluster {
	t.Helper()
	takeTurn(t)
	ctx, cancel := context.WithTimeout(context.Background(), 170*time.Second)
	t.Cleanup(cancel)
	started := startCell(ctx, t, cell.Options{Args: append([]string{"--standbys", "0"}, args...)})
	c := &idleCluster{T: t, Cell: started, ctx: ctx}
	c.admin = c.load(c.Config())
	return c
}

func (c *idleCluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

// ok is must for a call that also has a result.
func (c *idleCluster) ok(_ any, err error) {
	c.Helper()
	c.must(err)
}

func (c *idleCluster) load(path string) *client.Config {
	c.Helper()
	config, err := client.LoadConfig(path)
	c.must(err)
	return config
}

// command prepares "ledgerline" for the holder of a configuration.
func (c *idleCluster) command(config string, args ...string) *exec.Cmd {
	command := exec.CommandContext(c.ctx, filepath.Join(programs, "ledgerline"), args...)
	command.Env = append(os.Environ(), "LEDGERLINE_CONFIG="+config)
	return command
}

// try runs "ledgerline", and returns all that it printed.
func (c *idleCluster) try(config string, args ...string) (string, error) {
	printed, err := c.command(config, args...).CombinedOutput()
	return strings.TrimSpace(string(printed)), err
}

// run is try for a command that must succeed.
func (c *idleCluster) run(config string, args ...string) string {
	c.Helper()
	printed, err := c.try(config, args...)
	if err != nil {
		c.Fatalf("ledgerline %s: %v: %s", strings.Join(args, " "), err, printed)
	}
	return printed
}

// issue makes an ordinary user, and returns the path of its configuration.
func (c *idleCluster) issue(name string, uid int) string {
	c.Helper()
	dir := filepath.Dir(c.Config())
	out := filepath.Join(dir, "clients", name)
	c.run(c.Config(), "cert", "issue", name, "--dir", dir, "--out", out, "--uid", fmt.Sprint(uid), "--gid", fmt.Sprint(uid))
	return filepath.Join(out, "client.toml")
}

// joinedUser is a client with a session.
type joinedUser struct {
	*client.Session
	client *client.Client
}

func (c *idleCluster) dial(config *client.Config) *client.Client {
	c.Helper()
	dialled, err := client.Dial(c.ctx, config, client.Options{})
	c.must(err)
	c.Cleanup(dialled.Close)
	return dialled
}

func (c *idleCluster) join(config *client.Config) joinedUser {
	c.Helper()
	dialled := c.dial(config)
	session, err := dialled.OpenSession(c.ctx, time.Minute)
	c.must(err)
	return joinedUser{session, dialled}
}

// clientNetwork stands between a client and one cell's gateways.
type clientNetwork struct {
	// replyDelay holds back what the gateways send, in nanoseconds.
	replyDelay atomic.Int64
	// vanished is how many gateways, from the first, are on machines that have gone silent.
	vanished atomic.Int64
}

// behind returns a configuration whose way to one cell leads through a network of the test's.
func (c *idleCluster) behind(config *client.Config, cell int) (*client.Config, *clientNetwork) {
	changed, network := *config, new(clientNetwork)
	changed.Cells = slices.Clone(config.Cells)
	changed.Cells[cell].Gateways = nil
	for index, gateway := range config.Cells[cell].Gateways {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		c.must(err)
		c.Cleanup(func() { listener.Close() })
		changed.Cells[cell].Gateways = append(changed.Cells[cell].Gateways, listener.Addr().String())
		go func() {
			for {
				near, err := listener.Accept()
				if err != nil {
					return
				}
				go network.relay(near, index, gateway)
			}
		}()
	}
	return &changed, network
}

func (n *clientNetwork) relay(near net.Conn, index int, gateway string) {
	defer near.Close()
	far, err := net.Dial("tcp", gateway)
	if err != nil {
		return
	}
	var both sync.WaitGroup
	pass := func(to, from net.Conn, delay *atomic.Int64) {
		defer to.Close()
		for buffer := make([]byte, 64<<10); ; {
			count, err := from.Read(buffer)
			if time.Sleep(time.Duration(delay.Load())); int64(index) < n.vanished.Load() {
				count = 0
			}
			if _, failed := to.Write(buffer[:count]); err != nil || failed != nil {
				return
			}
		}
	}
	both.Go(func() { pass(far, near, new(atomic.Int64)) })
	both.Go(func() { pass(near, far, &n.replyDelay) })
	both.Wait()
}
