package mount

import (
	"os"

	"golang.org/x/sys/unix"
)

// A thread apart gets copies of the first 64 descriptors, and closes them. On older kernels each close locks the file's inode, which
// the call that waits for the thread may have locked. Only a test has its own mount's files open, so they are kept above those numbers.
func init() {
	const copied = 64
	must(os.Open(os.DevNull)).Close() // this has the runtime open its own
	pollerDescriptors()
	for fd := 0; fd < copied; {
		fd = must(unix.Open(os.DevNull, unix.O_RDONLY|unix.O_CLOEXEC, 0))
	}
}
