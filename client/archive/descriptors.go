package archive

import (
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// descriptorsPerTask is the most that one entry holds: a local or scratch file, its blob, and the blob's folder twice while that is synced.
const descriptorsPerTask = 4

// atOnce lowers a number of tasks to what the limit on open files has room for. It leaves a quarter
// of the limit for the directories that a walk is in, for new connections, and for the rest of the program.
func atOnce(wanted int) int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return wanted
	}
	open, _ := os.ReadDir("/proc/self/fd") // without it, the quarter must do for these too
	room := int(min(limit.Cur, math.MaxInt32))/4*3 - len(open)
	return max(min(wanted, room/descriptorsPerTask), 1)
}
