//go:build known

package test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/tools/mount/mounttest"
	"ledgerline/meta"
)

// cellOfUsers is a cell of real processes with no load but the test's own.
type cellOfUsers struct {
	*testing.T
	*cell.Cell
	dir   string
	admin *cellUser
}

func startCellOfUsers(t *testing.T, up ...string) *cellOfUsers {
	return startCellOfUsersWith(t, cell.Options{Args: up})
}

func startCellOfUsersWith(t *testing.T, options cell.Options) *cellOfUsers {
	turns <- struct{}{}
	t.Cleanup(func() { <-turns })
	setUp(t, build())
	options.Dir, options.Programs, options.Seed = t.TempDir(), programs, 1
	started, err := cell.Start(patientContext(t), options)
	setUp(t, err)
	t.Cleanup(func() { started.Stop() })
	c := &cellOfUsers{T: t, Cell: started, dir: filepath.Dir(started.Config())}
	c.admin = dialAs(t, c.Config(), 0)
	return c
}

// issue makes or renews a client's folder, and returns its configuration.
func (c *cellOfUsers) issue(name string, flags ...string) string {
	c.Helper()
	out := filepath.Join(c.dir, "clients", name)
	c.admin.run(append([]string{"cert", "issue", name, "--dir", c.dir, "--out", out}, flags...)...)
	return filepath.Join(out, "client.toml")
}

// user is an ordinary user, whose group has the same number.
func (c *cellOfUsers) user(name string, uid int) *cellUser {
	c.Helper()
	return dialAs(c.T, c.issue(name, "--uid", fmt.Sprint(uid), "--gid", fmt.Sprint(uid)), 0)
}

func (u *cellUser) try(request meta.Request) (*meta.Reply, error) {
	return u.Do(context.Background(), &request)
}

// do is a request that must succeed.
func (u *cellUser) do(request meta.Request) *meta.Reply {
	u.t.Helper()
	reply, err := u.try(request)
	if err != nil {
		u.t.Fatalf("the test could not be set up: %v %.60q: %v", request.Op, request.Path, err)
	}
	return reply
}

func (u *cellUser) mkdir(path string, mode uint32) uint64 {
	u.t.Helper()
	return u.do(meta.Request{Op: meta.OpMkdir, Path: path, Mode: mode}).Attr.Inode
}

func fileRequest(path string, digest byte) meta.Request {
	return meta.Request{Op: meta.OpCreate, Path: path, Mode: 0o644, Size: 1, Digest: meta.Digest{digest}}
}

func (u *cellUser) session(ttl time.Duration) *client.Session {
	u.t.Helper()
	session, err := u.OpenSession(patientContext(u.t), ttl)
	setUp(u.t, err)
	return session
}

// mount serves the tree to every user of the machine.
func (c *cellOfUsers) mount() (dir string) {
	dir = mounttest.Dir(c.T)
	command := exec.Command(filepath.Join(programs, "ledgerline"), "mount", dir, "--config", c.Config())
	command.Stderr = c.Output()
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	out, err := command.StdoutPipe()
	setUp(c.T, err)
	setUp(c.T, command.Start())
	c.Cleanup(func() {
		command.Process.Signal(syscall.SIGTERM)
		command.Wait()
	})
	_, err = bufio.NewReader(out).ReadString('\n')
	setUp(c.T, err)
	return dir
}

type requestSender func(*meta.Request, func(*meta.Reply, error))

// sendPipelined has each of n requests done, width of them at a time. It sends again those that were
// refused for the moment, and returns the first other error.
func sendPipelined(ctx context.Context, send requestSender, n, width int, request func(i int) meta.Request) error {
	type answer struct {
		i   int
		err error
	}
	answers := make(chan answer, width)
	start := func(i int) {
		r := request(i)
		send(&r, func(_ *meta.Reply, err error) { answers <- answer{i, err} })
	}
	for next, done := 0, 0; done < n; {
		for ; next < n && next-done < width; next++ {
			start(next)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%d of %d requests were done: %w", done, n, ctx.Err())
		case a := <-answers:
			switch {
			case errors.Is(a.err, meta.Overloaded), errors.Is(a.err, meta.NoMajority):
				time.AfterFunc(50*time.Millisecond, func() { start(a.i) })
			case a.err != nil && !errors.Is(a.err, meta.OutcomeUnknown):
				return a.err
			default:
				done++
			}
		}
	}
	return nil
}

// watchfulUser is another user, who reads the root ten times a second.
type watchfulUser struct {
	stop func()

	mu       sync.Mutex
	last     time.Time
	longest  time.Duration
	failures map[string]int
}

func (c *cellOfUsers) bystander() *watchfulUser {
	u := c.user("bystander", 3000)
	ctx, cancel := context.WithCancel(context.Background())
	b := &watchfulUser{stop: cancel, last: time.Now(), failures: map[string]int{}}
	c.Cleanup(cancel)
	go func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			u.Go(&meta.Request{Op: meta.OpStat}, func(_ *meta.Reply, err error) {
				b.mu.Lock()
				defer b.mu.Unlock()
				if err != nil {
					b.failures[err.Error()]++
					return
				}
				b.longest, b.last = max(b.longest, time.Since(b.last)), time.Now()
			})
		}
	}()
	return b
}

// report returns its longest time without an answer, and its errors in words.
func (b *watchfulUser) report() (gap time.Duration, failures string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.failures) > 0 {
		failures = fmt.Sprint(b.failures)
	}
	return max(b.longest, time.Since(b.last)).Round(time.Millisecond), failures
}
