// Package mounttest has what the tests that mount a namespace share.
package mounttest

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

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
	return dir
}
