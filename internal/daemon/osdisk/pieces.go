package osdisk

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A disk that is given a whole checkpoint at once keeps every small sync waiting behind it, and a client's
// write waits for four of those. So a large write goes to the disk a piece at a time (journal/what-faults-cost.md).
const (
	pieceBytes = 256 << 10
	// largeBytes is more than a log's batch of rounds, for which clients wait.
	largeBytes = 4 * pieceBytes
	// After patience the rest goes at once, or a disk with a long round trip could not keep up.
	patience = 60 * time.Millisecond
)

// WriteAt makes nothing durable, even though it may wait for the disk.
func (f osFile) WriteAt(p []byte, offset int64) (written int, err error) {
	if len(p) < largeBytes {
		return f.File.WriteAt(p, offset)
	}
	began := time.Now()
	written, err = f.File.WriteAt(p, offset)
	for at := offset; err == nil && at < offset+int64(written) && time.Since(began) < patience; at += pieceBytes {
		// Linux tells of a failed write only once, so the next sync would not.
		err = os.NewSyscallError("sync_file_range", unix.SyncFileRange(int(f.Fd()), at, pieceBytes, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
	}
	return written, err
}
