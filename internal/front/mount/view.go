package mount

import (
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"ledgerline/client"
	"ledgerline/internal/front/mount/contents"
	"ledgerline/meta"
)

// view is one inode of the kernel's, which has one size and one set of pages for all of its descriptors.
//
// A view usually follows its node: it shows the draft, or else what the cell last showed. When another client
// saves a file that is open for reading, the view keeps the version that it had, and the file's names lead to another
// view with the same inode number. So no way of reading gets parts of two versions. It follows again once the file is written
// or locked on this machine, proves only to have been appended to, or is read anew (rewind.go). While there is a draft, every view follows.
type view struct {
	node *node
	// id is the kernel's node ID.
	id uint64
	// isApart says that it was made for one lookup, by needsOwnView.
	isApart bool
	// lookups is guarded by the lock of nodes.
	lookups uint64
	// telling is held, before the node's work lock, to drop the kernel's pages. That blocks a thread while a page is in use.
	telling sync.Mutex
	// sizing is held, before the work lock, while the kernel is given a size.
	sizing sync.Mutex
	// takingBack is held while lent pages are being dropped.
	takingBack sync.Mutex
	// writingBack is held for reading, before the work lock, from when pages of a mapping have come until they are in the draft.
	writingBack sync.RWMutex
	// changing counts the calls that are changing the file through this view.
	changing atomic.Int32
	// truncating says that one of them is a truncation, whose reply will give the kernel the size.
	truncating atomic.Bool
	// taking counts its reads that are waiting for another view's pages.
	taking atomic.Int32
	// pages are remembered while it may be mapped for writing.
	pages contents.Pages
	// notices counts the notifications that the kernel has been sent about it.
	notices atomic.Uint64
	// sizeComing is there while giveSizeAfterChange is at work, and is closed after that.
	sizeComing atomic.Pointer[chan struct{}]
	// outOfReach says that the last try to give the kernel its size found no way to it.
	outOfReach atomic.Bool
	// hasPages says that the kernel has read or written since its pages were last dropped.
	hasPages atomic.Bool
	// sizeAsked says that a reader may have asked for the size since the view was last closed.
	sizeAsked atomic.Bool
	// begun says that the kernel has read from it since it was last closed. The node's work lock guards it.
	begun bool
	// writtenBackAt is when the mount was last done with pages from a mapping. The work lock guards it too.
	writtenBackAt time.Time
	fills         fills

	// The node's mu guards the rest.

	// kept is nil while the view follows. It goes back to nil only under the work lock too.
	kept *version
	// lent covers pages that the kernel must drop again soon.
	lent contents.Extents
	// latest is the last request to write, unless its call is known to have ended.
	latest part
	// shownSize is the size that the kernel was last given. The one that it goes by lies from kernelSize to kernelLimit.
	shownSize, kernelSize, kernelLimit uint64
	cuts                               comingCuts
	// hasShrunk says that a read has found the end below kernelLimit. It is never cleared, since a late reply may bring back a former size.
	hasShrunk bool
	// formerEnds are the other sizes that the kernel may have gone by when its next write began.
	formerEnds []uint64
	// outdatings counts the times that the contents changed behind the kernel's back, and pagesDroppedAt is
	// that count as of when the kernel last forgot its pages.
	outdatings, pagesDroppedAt uint64
	// mappableSince is the same count as of when it began to remember its pages.
	mappableSince uint64
}

// version is contents that another client's save has replaced.
type version struct {
	// attr names them. It is never changed.
	attr meta.Attr
	// mtime is theirs, unless it has been set through the view since. The node's mu guards it.
	mtime int64
	// copy is nil until they are needed. The work lock guards it.
	copy *contents.Copy
	// unlike are the latest contents that have proved not to begin with these. The work lock guards it too.
	unlike client.Content
	// unnamed is that of the descriptors whose handles are in doubt.
	unnamed polling
}

func (old *version) close() { old.copy.Close() }

// has reports whether any handle that is open on the view is of some kind. It needs mu.
func (v *view) has(wanted func(*handle) bool) bool {
	return slices.ContainsFunc(v.node.handles, func(h *handle) bool { return h.view == v && wanted(h) })
}

func anyHandle(*handle) bool { return true }

func (v *view) isOpen() bool {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	return v.has(anyHandle)
}

// viewsWith returns the views that have a handle of some kind.
func (n *node) viewsWith(wanted func(*handle) bool) []*view {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(n.views), func(v *view) bool { return !v.has(wanted) })
}

// viewForNames returns nil if the node needs another view. It prefers one that is open, so that mappings share
// their pages, unless the file is locked and a writer could change those pages. It needs mu.
func (n *node) viewForNames() (idle *view) {
	locked := n.frozen.Load() || showsLock(&n.attr)
	for _, v := range n.views {
		switch {
		case v.kept != nil, v.isTooLong(), v.outOfReach.Load() && v.isTooShort(), locked && v.has((*handle).writes):
		case v.has((*handle).mustBeHeard):
		case v.has(anyHandle):
			return v
		case idle == nil:
			idle = v
		}
	}
	return idle
}

// keep leaves those who have the file open for reading with some contents, if the cell has since shown others. It needs mu.
func (n *node) keep(shown *meta.Attr) {
	if shown.Version == n.attr.Version || contentOf(shown) == contentOf(&n.attr) {
		return
	}
	for _, h := range n.handles {
		if h.reads() && h.view.kept == nil {
			h.view.kept = &version{attr: *shown, mtime: n.times.mtimeOf(shown)}
		}
	}
	for _, v := range n.views {
		if v.kept == nil && v.isTooLong() {
			v.outdate() // the kernel then asks for the size again
		}
	}
}

func (v *view) keptVersion() *version {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	return v.kept
}

// follow gives up the version that the view kept, if any. It needs the work lock, and updateKernel must come after it.
func (v *view) follow() {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	v.followLocked()
}

func (v *view) followLocked() {
	if v.kept == nil {
		return
	}
	v.kept.close()
	v.kept = nil
	v.outdate()
	for _, h := range v.node.handles {
		if h.view == v {
			h.unseen.Remove(beyond(int64(h.basis.Size)))
		}
	}
}

// followEverywhere is for a lock, since any descriptor on this machine may be working for its holder. It needs the work lock.
func (fs *filesystem) followEverywhere(taken lock) {
	n := taken.handle.node
	n.retireIfReplaced()
	n.noteLock(taken)
	views := slices.DeleteFunc(n.viewsWith(anyHandle), func(v *view) bool { return fs.staysBehind(v, taken) })
	fs.passesOfKept(taken.handle, taken.motive(), views...).breakOff()
	for _, v := range views {
		v.follow()
	}
}

// restIfClosed frees what a view holds once it has no handle. It needs the work lock.
func (v *view) restIfClosed() {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	if !v.has(mayMap) {
		v.pages.Clear()
	}
	if v.has(anyHandle) {
		return
	}
	v.followLocked()
	v.formerEnds = nil
	v.begun = false
	v.sizeAsked.Store(false)
}

// attr returns the attributes as the view shows them. It needs mu.
func (v *view) attr() meta.Attr {
	attr := v.node.withDraft()
	if v.kept != nil {
		attr.Size = v.kept.attr.Size
		attr.Mtime = v.kept.mtime
	}
	return attr
}

// showNewMtime is called once the mtime has been set through a view.
func (v *view) showNewMtime() {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	if v.kept != nil {
		v.kept.mtime = v.node.attr.Mtime
	}
}

// retire gives up the scratch copy, which holds no draft, to the views that keep its contents. It needs the work lock.
func (n *node) retire() {
	for _, v := range n.viewsWith(anyHandle) {
		kept := v.keptVersion()
		if n.scratch != nil && kept != nil && kept.copy == nil && contentOf(&kept.attr) == n.fetched {
			kept.copy = n.scratch.Share()
		}
	}
	n.discard()
}

// retireIfReplaced needs the work lock.
func (n *node) retireIfReplaced() {
	attr := n.stored()
	if n.draft == nil && n.scratch != nil && n.fetched != contentOf(&attr) {
		n.retire()
	}
}

// source returns a copy of what a view shows. It needs the work lock.
func (fs *filesystem) source(v *view) (_ *contents.Copy, err error) {
	n := v.node
	if v.keptVersion() == nil {
		err = fs.load(n)
	}
	kept := v.keptVersion() // the load may have found newer contents
	if kept == nil {
		return n.scratch, err
	}
	n.retireIfReplaced()
	if kept.copy != nil {
		return kept.copy, nil
	}
	kept.copy, err = contents.Open(fs.store, &kept.attr)
	return kept.copy, err
}

// sourceToRead is source, but goes on to newer contents if those that a view kept were collected before it read any.
func (fs *filesystem) sourceToRead(v *view, thread uint32) (*contents.Copy, error) {
	for {
		source, err := fs.source(v)
		kept := v.keptVersion()
		if !isCollected(err) || kept == nil {
			v.begun = v.begun || err == nil
			return source, err
		}
		if v.begun || v.reliesOnSize(kept, thread) {
			fs.Log.Error("a file was replaced while it was open, and its former contents cannot be fetched", "inode", v.node.inode, "error", err)
			return nil, syscall.ESTALE
		}
		v.follow()
		fs.expireAttributes(v)
	}
}

// reliesOnSize reports whether a thread would misread the newest contents by the size of those that were kept. A plain read
// asks again once it gets there, but a program that was told the size would misplace any bytes. A mapping or a splice would end short.
func (v *view) reliesOnSize(kept *version, thread uint32) bool {
	newest := v.node.stored().Size
	if newest == kept.attr.Size {
		return false
	}
	return newest > 0 && v.sizeAsked.Load() || !callOf(thread).isPlainRead()
}

// followAppends has a view follow again if the newest contents begin with all that it kept, as a growing log's do.
// If they cannot be fetched it keeps its version, which is still a right answer.
func (fs *filesystem) followAppends(v *view) {
	n := v.node
	kept := v.keptVersion()
	if kept == nil || n.stored().Size < kept.attr.Size {
		return
	}
	n.work.Lock()
	defer n.work.Unlock()
	attr := n.stored()
	if v.keptVersion() != kept || kept.unlike == contentOf(&attr) || fs.load(n) != nil {
		return
	}
	onlyAppends, err := n.scratch.BeginsWith(&kept.attr)
	if err != nil {
		return
	}
	if !onlyAppends {
		kept.unlike = n.fetched
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	v.followLocked()
	// The file may have been saved again during the comparison.
	n.keep(new(n.attrOf(n.fetched)))
}

// behindDraft returns the version that a view keeps, unless the draft that is being begun starts from that.
func (v *view) behindDraft() *version {
	kept := v.keptVersion()
	if kept == nil || contentOf(&kept.attr) == v.node.edits.Base() {
		return nil
	}
	return kept
}

// admit decides on an open of a view that keeps a version, or is too long. After ESTALE the kernel looks the name up and tries once more.
// If that lookup found this view, its version is as new as the call. Otherwise the call came by no
// name, as through /proc or a bind mount, and can see the newest contents only if the view follows. It needs the work lock.
func (fs *filesystem) admit(h *handle, thread uint32) error {
	v := h.view
	open := refusedOpen{thread, v.node.inode}
	newest, isSecondTry := fs.outdatedOpens.take(open)
	kept := v.keptVersion()
	switch {
	case kept == nil && (isSecondTry || v.isApart && v.isOnlyOf(h) || !v.mayShowZeros()):
	case isSecondTry && kept.attr.Version >= newest:
	case !isSecondTry, thread == 0: // all callers outside the mount's PID namespace have that number
		fs.noteRefusal(open)
		fs.outdatedOpens.put(open, v.node.stored().Version)
		return syscall.ESTALE
	default:
		fs.passesOfKept(h, toRead, v).breakOff()
		v.follow()
	}
	return nil
}
