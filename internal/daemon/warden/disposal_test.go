package warden

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/pki"
)

// enough is long enough for a warden to have done what it must not do.
const enough = 4 * disposeEvery

func exists(names ...string) bool {
	_, err := os.Stat(filepath.Join(names...))
	return err == nil
}

func (m *machine) awaitIncarnation(id string, incarnation uint64) *wire.Process {
	m.t.Helper()
	return m.await(id, func(p *wire.Process) bool { return p.Incarnation == incarnation && p.Pid != 0 })
}

func TestOneMonitorsDirectiveIsNotCarriedOut(t *testing.T) {
	m := newMachine(t)
	old, kept := m.leave("e1", "data")
	m.tell("m1", "/directive/e1/1/9999999999999")
	time.Sleep(enough)
	if !alive(old) || !kept() {
		t.Fatalf("it lives: %v; its data is in place: %v", alive(old), kept())
	}
}

func TestAStoreIsSetAsideUntilThreeVariantsAreDurable(t *testing.T) {
	m := newMachine(t)
	m.leave("e1", "data")
	m.tell("e2", "/hold")
	m.tell("e3", "/hold")
	m.direct("e1", 1, 0)
	m.awaitIncarnation("e1", 2)

	m.stop()
	m.start()
	m.tell("e2", "/hold")
	m.tell("e3", "/hold")
	m.direct("e1", 1, 0)
	time.Sleep(enough)
	p := m.after("e1", nil)
	if !exists(p.SetAside, "data") || strings.HasPrefix(p.SetAside, p.Dir+"/") {
		t.Fatalf("with two variants durable, the old store of %v is gone or within its reach", p)
	}

	m.tell("e1", "/hold")
	m.await("e1", func(p *wire.Process) bool { return p.SetAside == "" })
	if exists(p.SetAside) {
		t.Fatalf("%s is still there", p.SetAside)
	}
}

func TestASecondDirectiveWaitsForTheOperator(t *testing.T) {
	m := newMachine(t)
	m.leave("e1", "first")
	m.direct("e1", 1, 0)
	m.awaitIncarnation("e1", 2)
	second, kept := m.leave("e1", "second")
	m.direct("e1", 2, 0)
	p := m.await("e1", func(p *wire.Process) bool { return p.Waiting != "" })
	time.Sleep(enough)
	if alive(second) || !kept() || !exists(p.SetAside, "first") {
		t.Fatalf("it lives: %v; the second store is kept: %v; the first: %v", alive(second), kept(), exists(p.SetAside, "first"))
	}
	m.check(os.Rename(p.SetAside, filepath.Join(t.TempDir(), "saved")))
	p = m.awaitIncarnation("e1", 3)
	if p.Waiting != "" || !exists(p.SetAside, "second") {
		t.Fatalf("it became %v", p)
	}
}

// The crash comes after the folder was moved, and before the next key was made.
func TestAnInterruptedRebuildKeepsTheStoreThatItSetAside(t *testing.T) {
	m := newMachine(t)
	old, _ := m.leave("e1", "data")
	m.stop()
	m.check(os.Rename(old.Dir, old.Dir+AsideMark+"1"))
	m.start()
	if p := m.after("e1", nil); p.Incarnation != 2 || !exists(p.SetAside, "data") {
		t.Fatalf("it became %v", p)
	}
}

func TestARebuildWithNoRoomWaitsForThreeVariants(t *testing.T) {
	const diskBytes = 4 << 20
	small := t.TempDir()
	err := unix.Mount("tmpfs", small, "tmpfs", 0, "size=4m")
	if errors.Is(err, unix.EPERM) {
		t.Skip("a small disk needs root")
	}
	t.Cleanup(func() { _ = unix.Unmount(small, unix.MNT_DETACH) })
	m := newMachineOf(t, 1)
	m.check(err)
	dir := m.after("e1", nil).Dir
	m.stop()
	m.check(errors.Join(os.RemoveAll(dir), os.Mkdir(filepath.Join(small, "e1"), 0o700), os.Symlink(filepath.Join(small, "e1"), dir)))
	m.check(os.WriteFile(filepath.Join(dir, "data"), make([]byte, diskBytes*5/8), 0o600))
	m.start()

	m.tell("e2", "/hold")
	m.tell("e3", "/hold")
	m.direct("e1", 1, 0)
	m.await("e1", func(p *wire.Process) bool { return strings.Contains(p.Waiting, errNoRoom.Error()) })
	time.Sleep(enough)
	if !exists(dir, "data") {
		t.Fatal("the store was deleted with two variants durable")
	}
	m.tell("e4", "/hold")
	if p := m.awaitIncarnation("e1", 2); exists(dir, "data") || p.SetAside != "" {
		t.Fatalf("it became %v", p)
	}

	// An empty store has room, and stays on its own disk.
	m.leave("e1", "second")
	m.direct("e1", 2, 0)
	if m.awaitIncarnation("e1", 3); !exists(small, "e1", instanceName) || exists(small, "e1", "second") {
		t.Fatal("the symlink does not lead to a fresh folder")
	}
}

func TestOnlyTheAuthoritysWordForThisCellIdentifiesASigner(t *testing.T) {
	own, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	foreign, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		authority *pki.Authority
		cell      string
		accepted  bool
	}{{own, "cell-0", true}, {own, "cell-1", false}, {foreign, "cell-0", false}} {
		credentials, err := c.authority.IssueNode(pki.Node{Cell: c.cell, ID: "e1", Kind: string(node.Executor), Variant: "a", Incarnation: 1})
		if err != nil {
			t.Fatal(err)
		}
		_, err = identify(own.Trust(), "cell-0", credentials.Certificate.Raw)
		if (err == nil) != c.accepted {
			t.Errorf("a certificate for %s, from this authority: %v, gave %v", c.cell, c.authority == own, err)
		}
	}
}
