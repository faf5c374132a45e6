package mount

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/front/mount/contents"
)

// sleepTime is how long a caller may take to fall asleep once its request has been sent.
const sleepTime = time.Second

// systemCall is the call in which a thread waits for the mount. The kernel's requests leave out some of what /proc shows of it.
type systemCall struct {
	// known is false for a thread that /proc does not show, and for a call that only carries others.
	known  bool
	number int
	thread uint32
	args   [6]uint64
}

func callOf(thread uint32) systemCall {
	for deadline := time.Now().Add(sleepTime); isSeen(thread) && time.Now().Before(deadline); time.Sleep(50 * time.Microsecond) {
		line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", thread))
		if strings.HasPrefix(string(line), "running") {
			continue
		}
		c := systemCall{thread: thread}
		_, err := fmt.Sscan(string(line), &c.number, &c.args[0], &c.args[1], &c.args[2], &c.args[3], &c.args[4], &c.args[5])
		c.known = err == nil && c.number >= 0 && c.number != unix.SYS_IO_SUBMIT && c.number != unix.SYS_IO_URING_ENTER
		return c
	}
	return systemCall{}
}

func (c systemCall) appends() bool {
	return c.known && c.number == unix.SYS_PWRITEV2 && c.args[5]&unix.RWF_APPEND != 0
}

func (c systemCall) refusesToAppend() bool {
	return c.known && c.number == unix.SYS_PWRITEV2 && c.args[5]&unix.RWF_NOAPPEND != 0
}

// locksForProcess reports whether it is about an fcntl lock, and not of the F_OFD kind.
func (c systemCall) locksForProcess() bool {
	return c.known && c.number == unix.SYS_FCNTL && slices.Contains([]uint64{unix.F_GETLK, unix.F_SETLK, unix.F_SETLKW}, c.args[1])
}

func (c systemCall) isPlainRead() bool {
	return c.known && slices.Contains([]int{unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2}, c.number)
}

// readOffset returns where a plain read begins, and -1 for any other call.
func (c systemCall) readOffset() int64 {
	if !c.isPlainRead() {
		return -1
	}
	if c.namesOffset() {
		return int64(c.args[3])
	}
	return c.position()
}

// namesOffset is for a plain read.
func (c systemCall) namesOffset() bool {
	return c.number != unix.SYS_READ && c.number != unix.SYS_READV && int64(c.args[3]) != -1
}

// start returns where a call that reads begins, or else a guess, and whether that is its descriptor's position.
func (c systemCall) start(guess int64) (offset int64, byPosition bool) {
	if c.isPlainRead() {
		return c.readOffset(), !c.namesOffset()
	}
	if position := c.splicePosition(); position >= 0 {
		return position, true
	}
	return guess, false
}

// furthestStart is readOffset for a call that is asking for the pages from some offset on. A splice may be long, and so counts as
// beginning no earlier than those. One whose offset /proc does not show may begin anywhere in the first.
func (c systemCall) furthestStart(pages int64) int64 {
	if c.isPlainRead() {
		return c.readOffset()
	}
	if position := c.splicePosition(); position >= 0 {
		return max(position, pages)
	}
	return pages + contents.PageBytes - 1
}

// splicePosition returns where a call that copies from its descriptor's position begins, and -1 for any other.
func (c systemCall) splicePosition() int64 {
	switch {
	case c.known && c.number == unix.SYS_SENDFILE && c.args[2] == 0:
		return c.positionOf(c.args[1])
	case c.known && (c.number == unix.SYS_COPY_FILE_RANGE || c.number == unix.SYS_SPLICE) && c.args[1] == 0:
		return c.position()
	}
	return -1
}

// isStat reports whether the call may be an fstat of its first argument.
func (c systemCall) isStat() bool {
	return c.known && slices.Contains([]int{unix.SYS_FSTAT, unix.SYS_NEWFSTATAT, unix.SYS_STATX}, c.number)
}

// position returns the offset of the descriptor that is the call's first argument, or -1.
func (c systemCall) position() int64 { return c.positionOf(c.args[0]) }

func (c systemCall) positionOf(descriptor uint64) (offset int64) {
	info, _ := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%d", c.thread, descriptor))
	_, err := fmt.Sscanf(string(info), "pos: %d", &offset)
	if err != nil {
		return -1
	}
	return offset
}

func (c systemCall) isRename() bool {
	return c.known && slices.Contains([]int{sysRename, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2}, c.number)
}

// paths returns those of a rename, an open or a stat, as they lead this process to the same files.
func (c systemCall) paths() []string {
	switch {
	case c.isRename() && c.number == sysRename:
		return []string{c.pathAt(unix.AT_FDCWD, c.args[0]), c.pathAt(unix.AT_FDCWD, c.args[1])}
	case c.isRename():
		return []string{c.pathAt(int32(c.args[0]), c.args[1]), c.pathAt(int32(c.args[2]), c.args[3])}
	case c.known && slices.Contains([]int{unix.SYS_OPENAT, unix.SYS_NEWFSTATAT, unix.SYS_STATX}, c.number):
		return []string{c.pathAt(int32(c.args[0]), c.args[1])}
	}
	return nil
}

func (c systemCall) isSeek() bool { return c.known && c.number == unix.SYS_LSEEK }

func (c systemCall) seeksFromEnd() bool { return c.isSeek() && c.args[2] == unix.SEEK_END }

// isFault reports whether the thread is in no call, but has touched a mapping.
func (c systemCall) isFault() bool { return c.number < 0 }

// memory returns up to some bytes of the thread's.
func (c systemCall) memory(address uint64, length int) []byte {
	file, err := os.Open(fmt.Sprintf("/proc/%d/mem", c.thread))
	if err != nil {
		return nil
	}
	defer file.Close()
	data := make([]byte, length)
	count, _ := file.ReadAt(data, int64(address)) // the mapping may end sooner
	return data[:count]
}
