package store

import (
	"os"

	"golang.org/x/sys/unix"
)

// writeBack waits for the disk to take some blocks, but does not sync them. Where that is
// not offered, the next sync has more to do. Any other error is one that no sync would report again.
func writeBack(file *os.File, offset int64, length int) error {
	err := unix.SyncFileRange(int(file.Fd()), offset, int64(length), unix.SYNC_FILE_RANGE_WRITE|unix.SYNC_FILE_RANGE_WAIT_AFTER)
	switch err {
	case unix.ENOSYS, unix.EINVAL, unix.EOPNOTSUPP, unix.EPERM, unix.EINTR:
		return nil
	}
	return os.NewSyscallError("sync_file_range", err)
}
