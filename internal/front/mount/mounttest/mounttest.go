// Package mounttest has what the tests that mount a namespace share.
package mounttest

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// abortTime is how long before the tests' time limit every call that still waits for a mount is made to fail.
const abortTime = 5 * time.Second

// helper is the program through which an ordinary user mounts.
const helper = "fusermount3"

// Dir returns a directory to mount on, which every user can reach. It skips the
// test where FUSE cannot be mounted.
func Dir(t *testing.T) string {
	dir := t.TempDir()
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		t.Skipf("this test needs /dev/fuse: %v", err)
	}
	device.Close()
	_, missing := exec.LookPath(helper)
	refused := tryToMount(dir)
	// The helper only lends root's rights, so it is of no use to root.
	if refused != nil && (missing != nil || os.Geteuid() == 0) {
		t.Skipf("this test needs the right to mount, or %s: %v", helper, refused)
	}
	if err := os.Chmod(filepath.Dir(dir), 0o755); err != nil {
		t.Fatal(err)
	}
	// Nothing stays mounted, even if the test kills its server.
	t.Cleanup(func() { detach(dir) })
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

// NeedRoot skips a test that does more than an ordinary user can, such as acting as another.
func NeedRoot(t *testing.T, purpose string) {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("this test needs root, " + purpose)
	}
}

func tryToMount(dir string) error {
	err := syscall.Mount("probe", dir, "tmpfs", 0, "")
	if err != nil {
		return err
	}
	return syscall.Unmount(dir, syscall.MNT_DETACH)
}

func detach(dir string) {
	err := syscall.Unmount(dir, syscall.MNT_DETACH)
	if errors.Is(err, syscall.EPERM) {
		_ = exec.Command(helper, "-uzq", dir).Run() // it fails if nothing is mounted
	}
}
