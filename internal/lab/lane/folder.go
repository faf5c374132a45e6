package lane

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
)

// TempDir makes a temporary folder that every user can enter, since executors run as other users.
// Its name is short, since the path of a Unix socket has 108 bytes at most.
func TempDir() (string, error) {
	dir, err := os.MkdirTemp("", "ll")
	if err != nil {
		return "", err
	}
	return dir, os.Chmod(dir, 0o755)
}

// Remove removes a folder as far as it can. It never enters a mount that a test has left there, which might not answer.
func Remove(dir string) {
	if os.Remove(dir) == nil {
		return
	}
	mounts, _ := procfs.GetMounts()
	for _, mount := range slices.Backward(mounts) {
		if !strings.HasPrefix(mount.MountPoint, dir+"/") {
			continue
		}
		err := syscall.Unmount(mount.MountPoint, syscall.MNT_DETACH|syscall.MNT_FORCE)
		if err != nil {
			_ = exec.Command("fusermount3", "-uz", mount.MountPoint).Run()
		}
	}
	_ = exec.Command("rm", "-rf", "--one-file-system", dir).Run()
}
