package mount

import (
	"os"

	"golang.org/x/sys/unix"
)

// A thread apart gets copies of the first 64 descriptors, and closes them. On older kernels each close locks the file's
// inode, which the call that waits for the thread may have locked. Only a test has its own mount's files open, so they are kept above those numbers.
func init() {
	const copied = 64

	for fd := 0; fd < copied; {
		fd = must(unix.FcntlInt(placeholder.Fd(), unix.F_DUPFD_CLOEXEC, 0))
	}
}

// placeholder is opened by package os, so that the runtime has its own descriptors by then.
var placeholder = must(os.Open(os.DevNull))
