package test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/front/mount/mounttest"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// smallCell is the least cell that votes three ways.
var smallCell = []string{"--standbys", "0", "--variants", "lsm,btree,isam"}

// cellUser is one certificate's holder.
type cellUser struct {
	*client.Client
	t      *testing.T
	config string
}

func setUp(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal("the test could not be set up: ", err)
	}
}

func patientContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), 90*time.Second)
	t.Cleanup(cancel)
	return ctx
}

func dialAs(t *testing.T, path string, gateway int) *cellUser {
	t.Helper()
	config, err := client.LoadConfig(path)
	setUp(t, err)
	c, err := client.Dial(patientContext(t), config, client.Options{Gateway: gateway})
	setUp(t, err)
	t.Cleanup(c.Close)
	return &cellUser{c, t, path}
}

// runAs runs a command of ledgerline's with a client's configuration.
func runAs(config string, args ...string) (string, error) {
	command := exec.Command(filepath.Join(programs, "ledgerline"), args...)
	command.Env = append(os.Environ(), "LEDGERLINE_CONFIG="+config)
	printed, err := command.CombinedOutput()
	return strings.TrimSpace(string(printed)), err
}

// run is a command that must succeed.
func (u *cellUser) run(args ...string) string {
	u.t.Helper()
	printed, err := runAs(u.config, args...)
	if err != nil {
		u.t.Fatalf("the test could not be set up: ledgerline %s: %v: %s", strings.Join(args, " "), err, printed)
	}
	return printed
}

// holdsWithin reports whether a condition came true in time.
func holdsWithin(limit time.Duration, condition func() bool) bool {
	for began := time.Now(); time.Since(began) < limit; time.Sleep(50 * time.Millisecond) {
		if condition() {
			return true
		}
	}
	return false
}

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
	takeTurn(t)
	options.Seed = 1
	started := startCell(patientContext(t), t, options)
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
	mounttest.NeedRoot(c.T, "for a mount that serves every user")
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
