package warden

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/confine"
	"ledgerline/internal/tools/planner"
)

// machine is a warden with real processes, as the monitor m1 sees them.
type machine struct {
	t        *testing.T
	dir      string
	layout   *cluster.Layout
	programs Programs
	view     atomic.Pointer[wire.View]
	stop     func()
}

func newMachine(t *testing.T) *machine { return newMachineOf(t, 0) }

func newMachineOf(t *testing.T, standbys int) *machine {
	t.Parallel()
	m := &machine{t: t, dir: t.TempDir()}
	variants := []string{"a", "b", "c"}
	self, err := os.Executable()
	m.check(err)
	m.programs = Programs{Daemon: self, ExecutorDir: t.TempDir()}
	for _, variant := range variants {
		m.check(os.Symlink(self, filepath.Join(m.programs.ExecutorDir, "ledgerline-executor-"+variant)))
	}
	m.layout, err = planner.Local(planner.Shape{Cells: 1, Gateways: 1, Standbys: standbys, Variants: variants})
	m.check(err)
	// The race detector takes seconds over the heap that a share of a large machine reserves.
	m.layout.Cells[0].ExecutorMemory = 256 << 20
	m.check(planner.ChoosePorts(m.layout))
	m.start()
	return m
}

func (m *machine) check(err error) {
	if m.t.Helper(); err != nil {
		m.t.Fatal(err)
	}
}

func (m *machine) start() {
	w, err := Open(m.dir)
	m.check(err)
	m.view.Store(nil)
	ctx, cancel := context.WithCancel(m.t.Context())
	ended := make(chan error)
	go func() {
		ended <- w.Run(ctx, m.layout, m.layout.Machines[0], m.programs, func(_ *cluster.Cell, v *wire.View) { m.view.Store(v) })
	}()
	m.stop = sync.OnceFunc(func() {
		cancel()
		m.check(<-ended)
		m.check(w.Close())
	})
	m.t.Cleanup(m.stop)
}

func (m *machine) await(id string, wanted func(*wire.Process) bool) (seen *wire.Process) {
	m.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		for _, member := range m.view.Load().GetMembers() {
			if member.Id == id {
				seen = member.Process
			}
		}
		if seen != nil && wanted(seen) {
			return seen
		}
	}
	m.t.Fatalf("gave up waiting for %s, last seen as %v", id, seen)
	return nil
}

// after returns a running instance of the node later than the given one, which may be nil.
func (m *machine) after(id string, old *wire.Process) *wire.Process {
	m.t.Helper()
	return m.await(id, func(p *wire.Process) bool { return p.Pid != 0 && p.Instance > old.GetInstance() })
}

func (m *machine) tell(id, order string) {
	address := m.after(id, nil).MetricsAddress
	for status := 0; status != http.StatusOK; { // until the puppet has been built
		response, err := http.Get("http://" + address + order)
		m.check(err)
		response.Body.Close()
		status = response.StatusCode
	}
}

// direct has a majority of the monitors report one.
func (m *machine) direct(id string, decommissioned, terminated uint64) {
	for _, monitor := range []string{"m1", "m2"} {
		m.tell(monitor, fmt.Sprintf("/directive/%s/%d/%d", id, decommissioned, terminated))
	}
}

// leave puts a file in a running node's folder, once the node is past looking.
func (m *machine) leave(id, name string) (p *wire.Process, exists func() bool) {
	m.tell(id, "/directive/nobody/0/0")
	p = m.after(id, nil)
	m.check(os.WriteFile(filepath.Join(p.Dir, name), nil, 0o600))
	return p, func() bool { _, err := os.Stat(filepath.Join(p.Dir, name)); return err == nil }
}

func (m *machine) kill(p *wire.Process) { m.check(syscall.Kill(int(p.Pid), syscall.SIGKILL)) }

func alive(p *wire.Process) bool { return syscall.Kill(int(p.Pid), 0) == nil }

func TestKillingANodeIsNotDamage(t *testing.T) {
	m := newMachine(t)
	old, kept := m.leave("e1", "data")
	for range crashesForDamage + 1 {
		m.kill(old)
		next := m.after("e1", old)
		if next.Exited != old.Instance || next.Incarnation != 1 || next.Damaged || !kept() {
			t.Fatalf("%v came back as %v; data kept: %v", old, next, kept())
		}
		old = next
	}
}

func TestDirectivesAreCarriedOutAndRemembered(t *testing.T) {
	m := newMachine(t)
	first, kept := m.leave("e1", "data")
	future := first.Instance + uint64(time.Hour.Milliseconds()) // as if the clock had gone back
	m.direct("e1", 0, future)
	second := m.after("e1", first)
	if alive(first) || second.Instance <= future || second.Incarnation != 1 || !kept() {
		t.Fatalf("terminated, it became %v; data kept: %v", second, kept())
	}
	m.direct("e1", 1, 0)
	third := m.after("e1", second)
	if alive(second) || third.Incarnation != 2 || kept() {
		t.Fatalf("decommissioned, it became %v; data kept: %v", third, kept())
	}
	if m.stop(); alive(third) {
		t.Fatal("a node outlived its warden")
	}
	m.start()
	if fourth := m.after("e1", third); fourth.Incarnation != 2 || fourth.Exited != 0 {
		t.Fatalf("under a new warden, it became %v", fourth)
	}
}

func TestADamagedExecutorIsWipedOnlyWhenDecommissioned(t *testing.T) {
	m := newMachine(t)
	for id, cause := range map[string]string{"e1": "damage", "e2": "crash"} {
		old, kept := m.leave(id, cause)
		m.kill(old)
		damaged := m.await(id, func(p *wire.Process) bool { return p.Damaged })
		if m.await(id, func(p *wire.Process) bool { return p.Exited > damaged.Instance }); !kept() {
			t.Fatalf("the warden wiped %s by itself", id)
		}
		m.direct(id, 1, 0)
		if p := m.await(id, func(p *wire.Process) bool { return p.Incarnation == 2 }); p.Damaged || kept() {
			t.Fatalf("decommissioned, it became %v; data kept: %v", p, kept())
		}
	}
}

func TestAFullDiskIsNotDamage(t *testing.T) {
	m := newMachine(t)
	last, _ := m.leave("e1", "full")
	m.kill(last)
	for range crashesForDamage + 2 {
		if last = m.await("e1", func(p *wire.Process) bool { return p.Exited > last.Exited }); last.Damaged {
			t.Fatalf("it became %v", last)
		}
	}
}

func TestADamagedMonitorStartsEmpty(t *testing.T) {
	m := newMachine(t)
	old, kept := m.leave("m2", "damage")
	m.kill(old)
	m.await("m2", func(p *wire.Process) bool { return p.Exited > old.Instance && p.Pid != 0 })
	if _, err := os.Stat(filepath.Join(old.Dir, asideDir, "first", "damage")); err != nil || kept() {
		t.Fatalf("still in its folder: %v; set aside: %v", kept(), err)
	}
}

func TestANodeThatLosesItsFolderIsRestarted(t *testing.T) {
	m := newMachine(t)
	old := m.after("e1", nil)
	m.check(os.RemoveAll(old.Dir))
	if p := m.after("e1", old); p.Incarnation != 1 || folder(p.Dir).lastInstance() != p.Instance {
		t.Fatalf("it became %v", p)
	}
}

func TestOnlyAHungNodeIsRestarted(t *testing.T) {
	m := newMachine(t)
	// Checks also fail while a node starts, so the time counts from before its start.
	first, healthy, began := m.after("g1", nil), m.after("e1", nil), time.Now()
	m.kill(first)
	hung := m.after("g1", first)
	m.tell("g1", "/hang")
	if m.after("g1", hung); time.Since(began) < maxUnanswered*checkEvery || !alive(healthy) {
		t.Fatalf("restarted after %v; the healthy node lives: %v", time.Since(began), alive(healthy))
	}
}

func TestEqualSharesGiveEveryNodeASession(t *testing.T) {
	m := newMachine(t)
	for _, equal := range []bool{false, true} {
		m.stop()
		m.programs.EqualShares = equal
		m.start()
		for _, id := range []string{"m2", "g1", "e1"} {
			pid := int(m.after(id, nil).Pid)
			if session, err := unix.Getsid(pid); err != nil || (session == pid) != equal {
				t.Errorf("with equal shares %v, %s is process %d in session %d: %v", equal, id, pid, session, err)
			}
		}
		said := slices.DeleteFunc(slices.Clone(m.after("e1", nil).Unconfined), func(measure string) bool { return !strings.Contains(measure, "shares") })
		if !slices.Equal(said, confine.MissingShares(equal)) {
			t.Errorf("with equal shares %v, it is said to lack %q", equal, said)
		}
	}
}

func TestAFolderHasOneWarden(t *testing.T) {
	if _, err := Open(newMachine(t).dir); err == nil {
		t.Fatal("a second warden took charge")
	}
}
