package confine

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// enterRoot gives the thread a root folder that holds only the granted paths,
// under their usual names. The folders on the way to them are new and open to
// all, so a separate user gets there however private the real ones are.
//
// It all happens in a mount namespace of the thread's own, so no other process
// sees a mount, and there is nothing to clean up.
func enterRoot(folder string, grants []grant) error {
	if err := unix.Unshare(unix.CLONE_NEWNS); err == unix.ENOSPC {
		return lack{errors.New("no more mount namespaces are allowed")} // and no confined program can make one
	} else if err != nil {
		return os.NewSyscallError("unshare", err)
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return os.NewSyscallError("mount", err)
	}
	// The root is built on top of the folder, which is the one place sure to exist.
	hidden, err := os.Open(folder)
	if err != nil {
		return err
	}
	defer hidden.Close()
	if err := unix.Mount("root", folder, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "mode=755,size=64k"); err != nil {
		return os.NewSyscallError("mount", err)
	}
	if err := furnish(folder, hidden, grants); err != nil {
		return errors.Join(err, os.Chdir("/"), unix.Unmount(folder, unix.MNT_DETACH))
	}
	// Letting the old root go frees the other nodes' disks to be unmounted.
	return errors.Join(unix.Unmount(".", unix.MNT_DETACH), os.Chdir("/"))
}

// furnish fills the new root, which covers the hidden folder, and moves into it.
func furnish(root string, hidden *os.File, grants []grant) error {
	defer unix.Umask(unix.Umask(0o022))
	for _, g := range grants {
		source, flags := g.path, uintptr(unix.MS_BIND|unix.MS_REC)
		if g.path == root {
			source, flags = fmt.Sprint("/proc/self/fd/", hidden.Fd()), unix.MS_BIND
		}
		if err := bind(source, filepath.Join(root, g.path), flags); err != nil {
			return err
		}
	}
	if err := os.Chdir(root); err != nil {
		return err
	}
	return os.NewSyscallError("pivot_root", unix.PivotRoot(".", "."))
}

func bind(source, target string, flags uintptr) error {
	info, err := os.Stat(source)
	if err != nil {
		return err
	}
	if shown, err := os.Stat(target); err == nil && os.SameFile(info, shown) {
		return nil // it lies beneath an earlier grant
	}
	if info.IsDir() {
		err = os.MkdirAll(target, 0o755)
	} else if err = os.MkdirAll(filepath.Dir(target), 0o755); err == nil {
		err = os.WriteFile(target, nil, 0o644)
	}
	if err != nil {
		return err
	}
	return os.NewSyscallError("mount", unix.Mount(source, target, "", flags, ""))
}
