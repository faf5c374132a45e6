package warden

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/core/wire"
)

// An engine may panic on a full disk, or hide the system's error.
func TestCrashesOnAFullDiskAreNotDamage(t *testing.T) {
	small := t.TempDir()
	err := unix.Mount("tmpfs", small, "tmpfs", 0, "size=4m")
	if errors.Is(err, unix.EPERM) {
		t.Skip("a small disk needs root")
	}
	t.Cleanup(func() { _ = unix.Unmount(small, unix.MNT_DETACH) })
	m := newMachine(t)
	m.check(err)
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
