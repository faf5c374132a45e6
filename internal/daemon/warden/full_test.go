package warden

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/confine"
)

func smallDisk(t *testing.T) string {
	small := t.TempDir()
	err := unix.Mount("tmpfs", small, "tmpfs", 0, "size=4m")
	if errors.Is(err, unix.EPERM) {
		t.Skip("a small disk needs root")
	}
	t.Cleanup(func() { _ = unix.Unmount(small, unix.MNT_DETACH) })
	if err != nil {
		t.Fatal(err)
	}
	return small
}

func TestAStoreThatOutgrowsItsDiskIsDamagedOnlyIfItIsFarLargerThanTheOthers(t *testing.T) {
	for othersBytes, damaged := range map[int]bool{2 << 20: false, 64 << 10: true} {
		cell := &cluster.Cell{Name: "cell-0", Nodes: []cluster.Node{{ID: "e1", Kind: node.Executor, Variant: "a"}, {ID: "e2", Kind: node.Executor, Variant: "b"}}}
		sv := &supervisor{warden: &Warden{dir: t.TempDir()}, group: &cellGroup{name: cell.Name}, node: cell.Nodes[0], folder: folder(smallDisk(t))}
		sv.group.config.Store(&config{cell: cell})
		sv.record.Known = program{}.edition()
		other := DataDir(sv.warden.dir, cell.Name, "e2")
		ended := exec.Command("true")
		err := errors.Join(ended.Run(), os.MkdirAll(other, 0o700),
			os.WriteFile(filepath.Join(other, "store"), make([]byte, othersBytes), 0o600),
			os.WriteFile(filepath.Join(string(sv.folder), "store"), make([]byte, 4<<20-64<<10), 0o600))
		if err != nil {
			t.Fatal(err)
		}
		for range diskFailuresForDamage + crashesForDamage {
			err = errors.Join(err, sv.recordExit(t.Context(), &child{status: ended.ProcessState}, 1, confine.ErrDiskShare))
		}
		sv.recordFailedStart(t.Context(), unix.ENOSPC)
		if err != nil || sv.read().damaged != damaged {
			t.Errorf("beside a store of %d bytes, damaged is %v (%v)", othersBytes, sv.read().damaged, err)
		}
	}
}

// An engine may panic on a full disk, or hide the system's error.
func TestCrashesOnAFullDiskAreNotDamage(t *testing.T) {
	small := smallDisk(t)
	m := newMachine(t)
	dir := m.after("e1", nil).Dir
	m.stop()
	m.check(errors.Join(os.RemoveAll(dir), os.Mkdir(filepath.Join(small, "e1"), 0o700), os.Symlink(filepath.Join(small, "e1"), dir)))
	m.check(os.WriteFile(filepath.Join(small, "ballast"), make([]byte, 4<<20-64<<10), 0o600))
	m.start()

	last, _ := m.leave("e1", "crash")
	m.kill(last)
	for range crashesForDamage + 2 {
		last = m.await("e1", func(p *wire.Process) bool { return p.Exited > last.Exited })
		if last.Damaged {
			t.Fatalf("it became %v", last)
		}
	}
}
