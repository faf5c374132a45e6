// Package mounttest has what the tests that mount a namespace share.
package mounttest

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// abortTime is how long before the tests' time limit every call that still waits for a mount is made to fail.
const abortTime = 5 * time.Second

// Dir returns a directory to mount on, which every user can reach. It skips the
// test where FUSE cannot be mounted.
func Dir(t *testing.T) string {
	dir := t.TempDir()
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err == nil {
		device.Close()
		if err = syscall.Mount("probe", dir, "tmpfs", 0, ""); err == nil {
			err = syscall.Unmount(dir, syscall.MNT_DETACH)
		}
	}
	if err != nil {
		t.Skipf("this test needs /dev/fuse and the right to mount: %v", err)
	}
	if err := os.Chmod(filepath.Dir(dir), 0o755); err != nil {
		t.Fatal(err)
	}
	// Nothing stays mounted, even if the test kills its server.
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
	// A process that waits for a mount which it serves itself cannot end, even at the tests' time limit.
	deadline, bounded := t.Deadline()
	if bounded && time.Until(deadline) < 2*abortTime {
		t.Fatal("the tests' time is up") // a mount that came after the abort would be missed
	}
	if bounded {
		watchdog := time.AfterFunc(time.Until(deadline)-abortTime, func() { _ = syscall.Unmount(dir, syscall.MNT_FORCE) })
		t.Cleanup(func() { watchdog.Stop() })
	}
	return dir
}
