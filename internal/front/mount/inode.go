package mount

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// This file is about what the mount can do to a view only as a user of its own files: see the
// kernel's size, have that asked for, and wait for a write that the kernel has begun but not yet sent.

const (
	// findTime bounds a lookup of viewName. A call that has locked the root may be waiting for the read that needs it.
	findTime = 5 * time.Second
	// maxUsersSearched bounds the threads among whose descriptors a view is looked for.
	maxUsersSearched = 4
	// lockSeen answers the requests of withInodeLocked and awaitWrittenPages. Nothing in the kernel gives it before those are sent.
	lockSeen = syscall.EALREADY
)

// viewName is a name in the root that only threads apart can look up.
var viewName = ".ledgerline-" + rand.Text()

// kernelInode is an O_PATH descriptor of a view. Closing it causes no request.
type kernelInode struct{ *os.File }

// findKernelInode fails only if /proc hides the calling thread and the view's users, and the mount cannot reach its own root either.
func (fs *filesystem) findKernelInode(v *view, thread uint32) (_ kernelInode, found bool) {
	for _, user := range v.likelyUsers(thread) {
		k, found := fs.findInThread(v, user)
		if found {
			return k, true
		}
	}
	return fs.lookUpView(v)
}

// likelyUsers returns a few threads that may have the view open, beginning with one that is given.
func (v *view) likelyUsers(first uint32) []uint32 {
	threads := []uint32{first}
	for _, h := range v.node.openHandles() {
		thread := h.thread.Load()
		if h.view == v && len(threads) < maxUsersSearched && !slices.Contains(threads, thread) {
			threads = append(threads, thread)
		}
	}
	return threads
}

func (fs *filesystem) findInThread(v *view, thread uint32) (_ kernelInode, found bool) {
	for _, list := range []string{"fd", "map_files"} {
		dir := fmt.Sprintf("/proc/%d/%s/", thread, list)
		entries, _ := os.ReadDir(dir) // the thread may be hidden from the mount
		for _, entry := range entries {
			if path := dir + entry.Name(); fs.inodeAt(path) == v.node.inode {
				if k, found := openView(path, v); found {
					return k, true
				}
			}
		}
	}
	return kernelInode{}, false
}

// openView opens a link in /proc, if that leads to a view.
func openView(path string, v *view) (_ kernelInode, found bool) {
	fd, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return kernelInode{}, false
	}
	if nodeIDOf(fd) != v.id {
		unix.Close(fd)
		return kernelInode{}, false
	}
	return kernelInode{os.NewFile(uintptr(fd), path)}, true
}

// lookUpView opens a view by viewName, and so needs no caller.
func (fs *filesystem) lookUpView(v *view) (_ kernelInode, found bool) {
	link, done := make(chan string), make(chan struct{})
	defer close(done)
	isKnown := fs.nodes.retain(v)
	if !isKnown {
		return kernelInode{}, false
	}
	go onThreadApart(func() {
		defer fs.Forget(v.id, 1)
		defer close(link)
		thread := uint32(unix.Gettid())
		fs.sought.Store(thread, v)
		defer fs.sought.Delete(thread)
		fd, err := unix.Open(filepath.Join(fs.dir, viewName), unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
		if err != nil {
			return
		}
		defer unix.Close(fd)
		// The descriptor is in this thread's table, so it is kept until the other threads have their own.
		self, _ := os.Readlink("/proc/thread-self") // a failure shows in openView
		select {
		case link <- fmt.Sprintf("/proc/%s/fd/%d", self, fd):
			<-done
		case <-done:
		}
	})
	select {
	case path := <-link:
		return openView(path, v)
	case <-time.After(findTime):
		return kernelInode{}, false
	}
}

// enterSought answers the lookup of lookUpView, and reports whether this was one.
func (fs *filesystem) enterSought(header *fuse.InHeader, name string, out *fuse.EntryOut) bool {
	sought, found := fs.sought.Load(header.Pid)
	if !found || name != viewName {
		return false
	}
	v := sought.(*view)
	fs.nodes.retain(v)
	out.NodeId, out.Generation = v.id, fs.nodes.generation
	out.Attr = v.show()
	// This has the kernel ignore the reply's size. Otherwise it would wait for the page of the read that is waiting for it.
	fs.notify(v, -1, 0)
	return true
}

// withInodeLocked runs something while no write through a view is under way, and reports whether it could. The kernel locks
// the inode from choosing a write's offset until it has the reply to its last part, and for a change of an extended attribute.
func (fs *filesystem) withInodeLocked(v *view, thread uint32, run func()) bool {
	k, found := fs.findKernelInode(v, thread)
	if !found {
		return false
	}
	if fs.lockAndClose(k, run) {
		return true
	}
	k, found = fs.lookUpView(v) // a thread's descriptor may be of a read-only bind mount
	return found && fs.lockAndClose(k, run)
}

// lockAndClose is withInodeLocked by one descriptor.
func (fs *filesystem) lockAndClose(k kernelInode, run func()) bool {
	defer k.Close()
	var ran atomic.Bool
	k.callApart(func(path string) {
		apart := uint32(unix.Gettid())
		fs.whileLocked.Store(apart, func() {
			run()
			ran.Store(true)
		})
		defer fs.whileLocked.Delete(apart)
		// In this namespace the kernel asks for no right, which the mount's user may have lost since the file was opened.
		_ = unix.Removexattr(path, "system."+viewName)
	})
	return ran.Load()
}

// runWhileLocked answers the request of withInodeLocked.
func (fs *filesystem) runWhileLocked(thread uint32) fuse.Status {
	task, _ := fs.whileLocked.Load(thread)
	if run, isDue := task.(func()); isDue {
		run()
	}
	return fuse.Status(lockSeen)
}

// awaitWrittenPages waits for the pages that the kernel has begun to write back, as a munmap has it do.
// The kernel does that before it sends a truncation, which SetAttr refuses.
func (fs *filesystem) awaitWrittenPages(v *view) {
	k, found := fs.findKernelInode(v, 0)
	var err error
	if found {
		k.callApart(func(path string) { err = unix.Truncate(path, maxFileBytes+1) })
		k.Close()
	}
	if err != lockSeen { // the mount's user may have lost the right
		v.awaitLastPage(func() bool { return false })
	}
}

// callApart makes a call that causes a request.
func (k kernelInode) callApart(call func(path string)) {
	k.use(func(fd uintptr) {
		onThreadApart(func() { call(fmt.Sprint("/proc/self/fd/", fd)) })
	})
}

// nodeIDOf tells apart the views of a file. A FUSE file's handle begins with the two halves of that number.
func nodeIDOf(fd int) uint64 {
	handle, _, err := unix.NameToHandleAt(fd, "", unix.AT_EMPTY_PATH)
	if err != nil || handle.Size() < 8 {
		return 0
	}
	return uint64(binary.NativeEndian.Uint32(handle.Bytes()))<<32 | uint64(binary.NativeEndian.Uint32(handle.Bytes()[4:]))
}

// use keeps the descriptor open during a call, and makes none once it has been closed.
func (k kernelInode) use(call func(fd uintptr)) {
	descriptor, _ := k.SyscallConn() // it fails only for a nil file
	_ = descriptor.Control(call)
}

// size returns the size that the kernel goes by, or else the largest. It causes no request.
func (k kernelInode) size() uint64 {
	stat := unix.Statx_t{Size: math.MaxUint64}
	k.use(func(fd uintptr) {
		_ = unix.Statx(int(fd), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &stat)
	})
	return stat.Size
}
