package store

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

func startWriting(file *os.File, from, to int64) error {
	return unix.SyncFileRange(int(file.Fd()), from, to-from, unix.SYNC_FILE_RANGE_WRITE)
}

// awaitWriting may take an error that a later sync would have reported.
func awaitWriting(file *os.File, to int64) error {
	return unix.SyncFileRange(int(file.Fd()), 0, to, unix.SYNC_FILE_RANGE_WAIT_BEFORE)
}

func hasName(info os.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Nlink > 0 }
