package store

import (
	"os"

	"golang.org/x/sys/unix"
)

// writeBack waits for the disk to take some blocks, but does not sync them. Where that is
// not offered, the next sync has more to do. Any other error is one that no sync would report again.
func writeBack(file *os.File, offset int64, length int) error {
	return writeBackBy(func(flags int) error { return unix.SyncFileRange(int(file.Fd()), offset, int64(length), flags) })
}

func writeBackBy(syncRange func(flags int) error) error {
	err := syncRange(unix.SYNC_FILE_RANGE_WRITE | unix.SYNC_FILE_RANGE_WAIT_AFTER)
	if err == nil {
		return nil
	}
	// A lost write can have any error number. A call without flags does nothing, and fails only where none is offered.
	refusal := syncRange(0)
	if refusal == err {
		return nil
	}
	return os.NewSyscallError("sync_file_range", err)
}
