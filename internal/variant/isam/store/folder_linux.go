package store

import (
	"os"

	"golang.org/x/sys/unix"
)

func (f diskFile) writeBack(offset int64, length int) error {
	const flags = unix.SYNC_FILE_RANGE_WRITE | unix.SYNC_FILE_RANGE_WAIT_AFTER
	err := unix.SyncFileRange(int(f.Fd()), offset, int64(length), flags)
	if err == unix.ENOSYS {
		return nil
	}
	// The kernel reports a failed write only once, so the next sync might not.
	return os.NewSyscallError("sync_file_range", err)
}
