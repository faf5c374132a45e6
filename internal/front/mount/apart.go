package mount

import (
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// pollerDescriptors are those that Go's scheduler may use on any thread.
// The client's connections have made the runtime open them before any mount starts, and it never closes them.
var pollerDescriptors = sync.OnceValue(func() (numbers []int) {
	entries, _ := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		target, _ := os.Readlink("/proc/self/fd/" + entry.Name())
		if target == "anon_inode:[eventpoll]" || target == "anon_inode:[eventfd]" {
			number, _ := strconv.Atoi(entry.Name())
			numbers = append(numbers, number)
		}
	}
	return numbers
})

// threadsApart has the numbers of the threads that onThreadApart is using.
var threadsApart sync.Map

func isApart(thread uint32) bool {
	_, found := threadsApart.Load(thread)
	return found
}

// onThreadApart makes a call that waits for this very mount, and may use no descriptor. No signal ends such a wait, but
// the closing of /dev/fuse does. So the thread first gives up its share in that, or else the mount could not be killed.
func onThreadApart(call func()) {
	var done sync.WaitGroup
	done.Go(func() {
		runtime.LockOSThread() // a thread that stays locked ends with its goroutine
		thread := unix.Gettid()
		if thread == os.Getpid() { // the main thread never ends
			defer runtime.UnlockOSThread()
			onThreadApart(call)
			return
		}
		threadsApart.Store(uint32(thread), true)
		defer threadsApart.Delete(uint32(thread))
		keepOnly(pollerDescriptors())
		call()
	})
	done.Wait()
}

// keepOnly gives this thread its own table of descriptors, with only some and the standard three. That needs Linux 5.9.
func keepOnly(kept []int) {
	if len(kept) == 0 {
		return
	}
	last := slices.Max(kept)
	err := unix.CloseRange(uint(last+1), math.MaxUint32, unix.CLOSE_RANGE_UNSHARE)
	if err != nil {
		return // "umount -f" then ends a mount that was killed in the call
	}
	for fd := unix.Stderr + 1; fd < last; fd++ {
		if !slices.Contains(kept, fd) {
			unix.Close(fd)
		}
	}
}
