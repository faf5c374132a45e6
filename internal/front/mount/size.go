package mount

import (
	"errors"
	"syscall"
	"time"
)

// This file is about giving the kernel a view's size. Only a reply does that without touching the bytes in its pages, so the
// mount has the kernel ask, and then looks whether the answer was taken. The kernel ignores one that a notification or
// another reply has overtaken, and any that comes during a write which extends the file.

// maxAsks bounds the questions of one giveSize.
const maxAsks = 50

var (
	errOutOfReach   = errors.New("neither /proc nor the mount's own directory leads to the file")
	errBeingWritten = errors.New("the kernel takes no size during a write")
	errSizeIgnored  = errors.New("the kernel has ignored every answer about the size")
)

// outgrewKernel reports whether the kernel may take the file for shorter than it is.
func (v *view) outgrewKernel() bool {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	return v.isTooShort()
}

// isTooShort is outgrewKernel for one who holds mu.
func (v *view) isTooShort() bool { return v.attr().Size > v.kernelSize }

func (v *view) isSizeInDoubt() bool { return v.outgrewKernel() || v.mayShowZeros() }

// leastKernelSize returns a size that the kernel's has reached.
func (v *view) leastKernelSize() uint64 {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	return v.kernelSize
}

// giveSize returns nil once the kernel goes by the view's size. The thread is that of the call which needs it, or 0.
// That call may hold no page of the view, and the work lock must be free.
func (fs *filesystem) giveSize(v *view, thread uint32) error {
	err := fs.askUntilTaken(v, thread)
	if err == nil && v.mayBeMapped() {
		fs.dropOutdatedPages(v) // one that was read meanwhile may have been cut, and the caller may now write beyond that
	}
	return err
}

func (fs *filesystem) askUntilTaken(v *view, thread uint32) error {
	if !v.isSizeInDoubt() {
		return nil
	}
	k, found := fs.findKernelInode(v, thread)
	v.outOfReach.Store(!found)
	if !found {
		return errOutOfReach
	}
	defer k.Close()
	if v.mayBeMapped() { // the kernel must have cut its pages to one size before it takes the next
		v.sizing.Lock()
		defer v.sizing.Unlock()
	}
	for range maxAsks {
		fs.askForSize(v, k) // even if the size is right, since this overtakes any older reply that is still on its way
		if v.confirmSize(k) {
			return nil
		}
		if v.changing.Load() > 0 {
			return errBeingWritten
		}
	}
	return errSizeIgnored
}

// confirmSize reports whether the kernel has the size that it was last shown.
func (v *view) confirmSize(k kernelInode) bool {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	if k.size() != v.shownSize {
		return false
	}
	v.kernelSize = v.shownSize
	v.cuts.unconfirmed = nil
	return true
}

// insistOnSize is giveSize for a call that has not locked the view's inode, and so can wait for a write to end.
func (fs *filesystem) insistOnSize(v *view, thread uint32) error {
	err := fs.giveSize(v, thread)
	if err != nil && err != errOutOfReach {
		fs.withInodeLocked(v, thread, func() { err = fs.giveSize(v, thread) })
	}
	return fs.staleWithoutSize(v, err)
}

func (fs *filesystem) staleWithoutSize(v *view, why error) error {
	if why == nil {
		return nil
	}
	fs.Log.Error("Linux could not be given the size of a file", "inode", v.node.inode, "why", why)
	return syscall.ESTALE
}

// giveSizeAfterChange gives the size as soon as the change that has locked the view's inode has ended. It holds that
// lock meanwhile, since the kernel cuts its pages to a size that it takes, and the next change may reach beyond that.
func (fs *filesystem) giveSizeAfterChange(v *view) {
	given := make(chan struct{})
	if !v.sizeComing.CompareAndSwap(nil, &given) {
		return
	}
	go func() {
		defer close(given)
		defer v.sizeComing.CompareAndSwap(&given, nil)
		fs.withInodeLocked(v, 0, func() {
			err := fs.giveSize(v, 0)
			if err == nil { // or else the next call that needs it tries again
				v.noteLowered(0)
			}
			v.sizeComing.Store(nil)
		})
	}()
}

// awaitComingSize keeps a mapping or a splice from going on by the former size. Once the kernel has
// taken the new one it waits for the caller's page, so this waits only for pageTime.
func (v *view) awaitComingSize() {
	given := v.sizeComing.Load()
	if given == nil {
		return
	}
	select {
	case <-*given:
	case <-time.After(pageTime):
	}
}

// readyForSize comes before the reply to a thread's request for an open view's attributes. Notices is the view's count
// from when that came. A stat goes by the reply, but a seek goes by the kernel's own size, and so fails if that may be wrong.
// It reports whether the kernel has been given the size.
func (fs *filesystem) readyForSize(v *view, thread uint32, maySeek bool, notices uint64) (given bool, err error) {
	fs.dropOutdatedPages(v) // a larger size would show the zeros that follow the former end in its page
	if !v.isOpen() {
		return false, nil
	}
	err = fs.giveSize(v, thread)
	given = err == nil
	switch {
	case !maySeek, err == errBeingWritten: // a seek keeps writes out
	case err == errOutOfReach && v.notices.Load() == notices: // the reply will do
	case err == errSizeIgnored && callOf(thread).isPlainRead():
	default:
		return given, fs.staleWithoutSize(v, err)
	}
	return given, nil
}
