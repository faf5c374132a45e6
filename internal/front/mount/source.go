package mount

import (
	"errors"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// mount(8) notes the options that Linux does not keep, such as _netdev, user and x-systemd.*, under the source that it
// was given. They count only if Linux lists the mount under that source too. But the source of a fuseblk mount must
// lead to a block device. So it is made in a mount namespace where it does, and then moved here (journal/a-mount-keeps-its-source.md).

// attachAsSource mounts with the type fuseblk on a disk, and has Linux list the file Source in the disk's place.
func (fs *filesystem) attachAsSource(disk string) (*os.File, error) {
	var device *os.File
	var tree int
	err := inOwnMountNamespace(func() error {
		err := unix.Mount(disk, fs.Source, "", unix.MS_BIND, "")
		if err != nil {
			return os.NewSyscallError("mount", err)
		}
		device, err = fs.attachDirectly(fs.Source, "fuseblk")
		if err != nil {
			return err
		}
		tree, err = unix.OpenTree(unix.AT_FDCWD, fs.dir, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
		if err != nil {
			return errors.Join(os.NewSyscallError("open_tree", err), device.Close())
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	defer unix.Close(tree)
	err = unix.MoveMount(tree, "", unix.AT_FDCWD, fs.dir, unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_SYMLINKS)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("move_mount", err), device.Close())
	}
	return device, nil
}

// inOwnMountNamespace calls do on a thread whose mounts nobody else sees. The thread and its namespace then end.
func inOwnMountNamespace(do func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() {
			// The first thread never ends, and stands for the process in /proc. While it is held, the next call gets another.
			defer runtime.UnlockOSThread()
			done <- inOwnMountNamespace(do)
			return
		}
		err := unix.Unshare(unix.CLONE_NEWNS)
		if err == nil {
			err = unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, "")
		}
		if err != nil {
			done <- os.NewSyscallError("making a mount namespace", err)
			return
		}
		done <- do()
	}()
	return <-done
}
