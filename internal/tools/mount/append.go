package mount

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// This file is about RWF_APPEND. The kernel passes that on as a plain write at the size that it remembers,
// which a mount cannot lower. But the caller waits in its system call meanwhile, and /proc shows the flags of that.

// sleepTime is how long a caller may take to fall asleep once its request has been sent.
const sleepTime = time.Second

// intent is where a caller meant its write to go.
type intent int

const (
	atOffset intent = iota
	atEnd
	// unknown is for a caller that /proc does not show, or whose call only carries others.
	unknown
)

// intentOf looks at the caller only if the difference could leave a hole: beyond the
// end, or at an end that another client may have cut off. It needs the work lock.
func (n *node) intentOf(thread uint32, d *draft, offset int64) intent {
	e := n.edits
	atOthersEnd := offset == d.size && !e.whole && e.base.Size > 0 && d.size == int64(e.base.Size)+e.appended
	if offset <= d.size && !atOthersEnd {
		return atOffset
	}
	for deadline := time.Now().Add(sleepTime); time.Now().Before(deadline); time.Sleep(50 * time.Microsecond) {
		call, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", thread))
		if !strings.HasPrefix(string(call), "running") {
			return intentIn(string(call))
		}
	}
	return unknown
}

// intentIn reads the number of a system call, and its six arguments.
func intentIn(call string) intent {
	var number int
	var other, flags uint64
	_, err := fmt.Sscan(call, &number, &other, &other, &other, &other, &other, &flags)
	switch {
	case err != nil, number < 0, number == unix.SYS_IO_SUBMIT, number == unix.SYS_IO_URING_ENTER:
		return unknown
	case number == unix.SYS_PWRITEV2 && flags&unix.RWF_APPEND != 0:
		return atEnd
	}
	return atOffset
}
