package mount

import (
	"context"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/meta"
)

// This file is about a view whose file has become shorter than the kernel thinks. Names then lead to a new view, but for
// those who have it open, only a reply can lower that size. The kernel ignores the size in a reply that a notification
// or a write has overtaken, and a read that came short then shows zeros. So such a read is answered only once the kernel's
// size is seen to be right. The mount opens the view too (inode.go), and asks itself for the size until it is.

const (
	// sizePoll is how often the kernel's size is looked at while it is being lowered.
	sizePoll = 100 * time.Microsecond
	// sizeTime is the longest wait before another try.
	sizeTime = time.Second
	// maxSizeTries bounds the tries of one read. The kernel takes no size during a write that extends the file, which may be waiting for the read's page.
	maxSizeTries = 1000
)

// isTooLong reports whether the kernel may take the file for longer than it is. It needs mu.
func (v *view) isTooLong() bool {
	return v.node.attr.Type == meta.TypeFile && v.attr().Size < v.kernelLimit
}

func (v *view) mayShowZeros() bool {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	return v.isTooLong()
}

// showEnd is for a read that comes short. It reports whether the kernel has ever had a larger size than such a read found.
func (v *view) showEnd(end uint64) bool {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	v.showSize(min(v.shownSize, end))
	v.hasShrunk = v.hasShrunk || end < v.kernelLimit
	return v.hasShrunk
}

// noteLowered takes note that the kernel's size has come down to some end.
func (v *view) noteLowered(end uint64) {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	v.kernelLimit = min(v.kernelLimit, max(end, v.shownSize))
}

// askForSize has the kernel request a view's size, which GetAttr gives at once. If the kernel
// takes it, this then waits for every page that is being read, as a notification does.
func (fs *filesystem) askForSize(v *view, k kernelInode) {
	k.callApart(func(path string) {
		v.whileAsking(uint32(unix.Gettid()), func() {
			_ = unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_FORCE_SYNC, unix.STATX_SIZE, new(unix.Statx_t))
		})
	})
}

// lowerSizeTo makes one try for a thread's read that came short, and reports whether that may be answered. The work lock must be free.
func (fs *filesystem) lowerSizeTo(v *view, end uint64, thread uint32) (bool, error) {
	k, found := fs.findKernelInode(v, thread)
	if !found {
		return false, syscall.ESTALE // nothing shows whether the kernel would add zeros
	}
	defer k.Close()
	if before := k.size(); before > end {
		// The size could change and change back unseen, while the question waits for this read's page.
		waiting, answered := context.WithTimeout(context.Background(), sizeTime)
		go func() {
			defer answered()
			fs.askForSize(v, k)
		}()
		for waiting.Err() == nil && k.size() == before {
			time.Sleep(sizePoll)
		}
		return false, nil
	}
	v.noteLowered(end)
	return true, nil
}
