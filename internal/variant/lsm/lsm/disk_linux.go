package lsm

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// writeBack waits for what the last call sent to the disk, and sends what the file has gained since. So the disk has one chunk of it at a time.
// An error that the wait has met is not reported again by a sync.
func writeBack(file *os.File) error {
	err := unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return os.NewSyscallError("sync_file_range", err)
}
