package mount

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// endSession does what the cell does to a mount that has been silent for too long.
func (r *rig) endSession(m *Mount) {
	// A silent mount cannot anchor its files again between the two ends.
	for _, n := range m.fs.nodes.all() {
		if n.work.TryLock() {
			defer n.work.Unlock()
		}
	}
	r.endSessionIn(m, &m.fs.cell.lasting)
	r.endSessionIn(m, &m.fs.cell.sessionSlot)
}

func (r *rig) endSessionIn(m *Mount, slot *sessionSlot) {
	if session := slot.adopt(nil); session != nil {
		must(m.fs.cell.client.Do(r.Context(), &meta.Request{Op: meta.OpCloseSession, Session: session.ID()}))
	}
}

// sqliteShell is a running sqlite3.
type sqliteShell struct {
	*exec.Cmd
	input  io.WriteCloser
	output *bufio.Scanner
}

func (r *rig) sqlite(path string) *sqliteShell {
	_, err := exec.LookPath("sqlite3")
	if err != nil {
		r.Skip("this test needs sqlite3")
	}
	command := exec.Command("sqlite3", path)
	s := &sqliteShell{command, must(command.StdinPipe()), bufio.NewScanner(must(command.StdoutPipe()))}
	command.Stderr = command.Stdout
	r.ok(command.Start())
	r.Cleanup(s.kill)
	return s
}

// run returns what some statements printed, errors included.
func (s *sqliteShell) run(statements string) (printed string) {
	fmt.Fprintf(s.input, "%s\n.print DONE\n", statements)
	for s.output.Scan() && s.output.Text() != "DONE" {
		printed += s.output.Text() + "\n"
	}
	return printed
}

func (s *sqliteShell) kill() {
	_ = s.Process.Kill() // it may have ended
	_ = s.Wait()
}

func TestSQLiteThatHasLostItsLocksRemovesNobodysJournal(t *testing.T) {
	for _, ending := range []string{"rollback", "commit"} {
		t.Run(ending, func(t *testing.T) {
			r := newRig(t)
			here, there := r.mount(), r.mount()
			paused := r.sqlite(here.path("db"))
			printed := paused.run(`create table t(v, pad);
				with recursive c(x) as (select 1 union all select x+1 from c where x<200) insert into t select 0, zeroblob(1000) from c;
				begin immediate; update t set v=1 where rowid=1;`)
			r.endSession(here)
			// With so small a cache, the successor writes to the database before it commits.
			successor := r.sqlite(there.path("db"))
			printed += successor.run("pragma cache_size=10; begin immediate; update t set v=2;")
			if printed != "" {
				t.Fatal(printed)
			}
			t.Log(paused.run(ending + ";"))
			paused.kill()
			successor.kill()

			printed = r.sqlite(here.path("db")).run(".timeout 60000\nselect v, count(*) from t group by v; pragma integrity_check; delete from t;")
			if printed != "0|200\nok\n" {
				t.Errorf("after two transactions that never committed, the database holds:\n%s", printed)
			}
		})
	}
}

func TestALostLockStopsEveryChangeUntilItIsGivenUp(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	r.shell(m, 0, "mkdir d; echo old > f", "")
	holder := r.open(m.path("lock"))
	for name, change := range map[string]func() error{
		"create":   func() error { return m.write("new", "") },
		"write":    func() error { return m.write("f", "new") },
		"truncate": func() error { return os.Truncate(m.path("f"), 1) },
		"mkdir":    func() error { return os.Mkdir(m.path("new"), 0o755) },
		"symlink":  func() error { return os.Symlink("f", m.path("new")) },
		"link":     func() error { return os.Link(m.path("f"), m.path("new")) },
		"rename":   func() error { return os.Rename(m.path("f"), m.path("new")) },
		"unlink":   func() error { return unix.Unlink(m.path("f")) },
		"rmdir":    func() error { return unix.Rmdir(m.path("d")) },
		"chmod":    func() error { return os.Chmod(m.path("f"), 0o600) },
		"setxattr": func() error { return unix.Setxattr(m.path("f"), "user.a", nil, 0) },
	} {
		t.Log(name)
		r.ok(flock(holder, unix.LOCK_EX))
		r.endSession(m)
		r.want(change(), syscall.EIO)
		r.shell(m, 0, "echo * $(stat -c %a f) $(cat f)", "d f lock 644 old")
		r.want(flock(holder, unix.LOCK_UN), syscall.EIO)
	}
	r.ok(m.write("f", "new"))
}

func TestWhatWasWrittenToAnotherFileIsNotSavedAfterALostLock(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("written", "old"))
	r.ok(here.write("mapped", "old"))
	holder, written, mapped := r.open(here.path("lock")), r.open(here.path("written")), r.open(here.path("mapped"))
	mapping := r.mapper(mapped)
	r.ok(mapping.mmap(page))
	r.ok(flock(holder, unix.LOCK_EX))
	must(written.WriteString("new"))
	r.ok(mapping.write(0, "new"))
	r.endSession(here)
	r.want(flock(holder, unix.LOCK_UN), syscall.EIO)
	r.want(written.Sync(), syscall.EIO)
	r.want(mapped.Sync(), syscall.EIO)
	for _, m := range []*Mount{here, there} {
		r.holds(m.path("written"), "old")
		r.holds(m.path("mapped"), "old")
	}
}

func TestALostLockStopsOtherUsersOnlyIfItIsRoots(t *testing.T) {
	for holder, othersGet := range map[uint32]string{1: "", 0: "Input/output error"} {
		r := newRig(t)
		m := r.mount()
		r.shell(m, 0, "mkdir -m 777 d", "")
		idle := exec.Command("flock", m.path("d/lock"), "sh", "-c", "echo; cat")
		idle.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: holder, Gid: holder}}
		stay, printed := must(idle.StdinPipe()), must(idle.StdoutPipe())
		r.ok(idle.Start())
		defer stay.Close()
		must(printed.Read(make([]byte, 1)))
		r.endSession(m)
		r.shell(m, holder, "mkdir d/own", "Input/output error")
		r.shell(m, 2, "echo text > d/other", othersGet)
		stay.Close()
		r.ok(idle.Wait())
		gatewaytest.Eventually(t, "the lock's file is released", func() bool { return len(m.fs.handles.all())+len(m.fs.releases.all()) == 0 })
		r.shell(m, holder, "mkdir d/own", "")
	}
}

// decideFor gives a fate to each bundle that has an operation, and has the mounts try no call twice.
func (r *rig) decideFor(op meta.Op, fate gatewaytest.Fate) (undo func()) {
	haste.Store(int64(Patience))
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(call meta.Call) bool { return call.Op == op }) {
			return fate
		}
		return gatewaytest.Answered
	})
	return func() {
		r.cell.Decide(nil)
		haste.Store(0)
	}
}

// A lock that the cell holds and the mount does not would stop others for an hour.
func TestAMountThatCannotResolveALockGivesUpItsSession(t *testing.T) {
	r := newRig(t)
	impatient := must(client.Dial(t.Context(), must(client.LoadConfig(r.cell.Config(gatewaytest.Admin))), client.Options{Patience: 2 * time.Second}))
	t.Cleanup(impatient.Close)
	successor := r.open(r.mount().path("f"))
	file := r.open(r.mountWith(impatient, 0).path("f"))
	inherit := func() {
		gatewaytest.Eventually(t, "the lock is free", func() bool { return lockRange(successor, unix.F_WRLCK, 0, 0) == nil })
		r.ok(lockRange(successor, unix.F_UNLCK, 0, 0))
	}

	undo := r.decideFor(meta.OpAcquire, gatewaytest.Unanswered)
	err := lockRange(file, unix.F_WRLCK, 0, 0)
	undo()
	r.want(err, syscall.ENOLCK)
	inherit()

	gatewaytest.Eventually(t, "the mount has the lock", func() bool { return lockRange(file, unix.F_WRLCK, 0, 0) == nil })
	undo = r.decideFor(meta.OpRelease, gatewaytest.Overloaded)
	err = lockRange(file, unix.F_UNLCK, 0, 0)
	undo()
	r.want(err, syscall.EIO)
	inherit()
}

func TestALockThatMayHaveEndedHoldsUpChangesAndLosesNone(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	file := r.open(m.path("f"))
	r.ok(flock(file, unix.LOCK_EX))
	must(file.WriteString("text"))
	l := m.leases(file)[0]
	l.renewedAt.Add(-int64(lockTTL))
	haste.Store(int64(Patience))
	err := os.Mkdir(m.path("d"), 0o755)
	haste.Store(0)
	r.want(err, syscall.EAGAIN)
	l.renewedAt.Add(int64(lockTTL))
	r.ok(flock(file, unix.LOCK_UN))
	r.holds(r.mount().path("f"), "text")
}
