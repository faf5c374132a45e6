package process

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// shortSlice is the least that Linux gives. A thread that wakes with a shorter slice than the running one's may go first.
const shortSlice = 100 * time.Microsecond

// askForShortSlices is for a monitor or a gateway. A request passes them several times, and each time could wait out an
// executor's slice of 3 ms. It needs no rights, and their share of the processors stays the same. Linux before 6.12 ignores it.
func askForShortSlices() {
	// New threads inherit their slice. One that goes without is only slower.
	threads, _ := procfs.AllThreads(unix.Getpid())
	for _, thread := range threads {
		attr, err := unix.SchedGetAttr(thread.PID, 0)
		if err == nil && attr.Policy == unix.SCHED_NORMAL {
			attr.Runtime = uint64(shortSlice)
			_ = unix.SchedSetAttr(thread.PID, attr, 0)
		}
	}
}
