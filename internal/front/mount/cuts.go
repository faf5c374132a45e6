package mount

import (
	"maps"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/internal/front/mount/contents"
)

// This file keeps the kernel's own zeros from being taken for a mapping's writes. The kernel cuts the page in which a file ends, by
// zeroing the rest of it: when it writes that page back, and at some moment after it has taken a size. The file may have grown by then.
//
// So a view that may be mapped gets its sizes from giveSize, one at a time. The kernel has dropped the cut pages before that returns, and
// so before any program hears of the bytes beyond the cut. Zeros there are then the kernel's. Where they may be either's, the mappers get ESTALE.

// cutTime is how long the kernel may take to act on a reply, if nothing tells the mount that it has.
const cutTime = 2 * time.Second

// comingCuts has the sizes at which the kernel may yet cut a view. The node's mu guards it.
type comingCuts struct {
	// asked has the size that each thread in askForSize has been told.
	asked map[uint32]uint64
	// unconfirmed has all that they have been told since confirmSize last succeeded.
	unconfirmed []uint64
	// told has those that programs' own calls have brought, and when.
	told map[uint64]time.Time
	// lastTold stays among those for as long as it may be the kernel's size.
	lastTold uint64
}

// showToAsker is show for a thread apart.
func (v *view) showToAsker(thread uint32) fuse.Attr {
	attr := v.show()
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	if _, isAsking := v.cuts.asked[thread]; isAsking {
		v.cuts.asked[thread] = attr.Size
		v.cuts.unconfirmed = slices.Compact(append(v.cuts.unconfirmed, attr.Size))
		v.markCutsLocked()
	}
	return attr
}

// whileAsking runs a thread's question for the size.
func (v *view) whileAsking(thread uint32, ask func()) {
	v.node.mu.Lock()
	if v.cuts.asked == nil {
		v.cuts.asked = map[uint32]uint64{}
	}
	v.cuts.asked[thread] = 0
	v.node.mu.Unlock()
	ask()
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	delete(v.cuts.asked, thread)
}

// showInPassing is show for a reply whose size the kernel need not take, since giveSize has come before or will follow.
func (fs *filesystem) showInPassing(v *view) fuse.Attr {
	if v.outOfReach.Load() {
		return v.showForGood()
	}
	attr := v.show()
	if v.mayBeMapped() && v.isSizeInDoubt() {
		fs.notify(v, -1, 0)
	}
	return attr
}

// showForGood is show for a reply whose size the kernel may take.
func (v *view) showForGood() fuse.Attr {
	attr := v.show()
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	if v.outdatings > v.mappableSince || v.isTooShort() {
		v.expectCut(attr.Size)
	}
	return attr
}

// expectGap comes before a change that begins at some offset. The kernel may zero what lies between its own size and that.
func (v *view) expectGap(offset uint64) {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	if v.isTooShort() && offset > v.kernelSize {
		v.expectCut(v.kernelSize)
	}
}

// expectCut needs mu.
func (v *view) expectCut(size uint64) {
	if !v.has(mayMap) {
		return
	}
	if v.cuts.told == nil {
		v.cuts.told = map[uint64]time.Time{}
	}
	v.cuts.told[size] = time.Now()
	v.cuts.lastTold = size
	v.markCutsLocked()
}

// markCuts follows whatever has put bytes in the remembered pages.
func (v *view) markCuts() {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	v.markCutsLocked()
}

// markKernelEnd follows a read into the pages. A write-back may cut them at one size, and be sent with the next.
func (v *view) markKernelEnd() {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	v.markCutsAt(v.kernelSize)
	v.markCutsAt(v.cuts.unconfirmed...)
}

func (v *view) markCutsLocked() {
	maps.DeleteFunc(v.cuts.told, func(size uint64, at time.Time) bool {
		mayBeKernels := size == v.cuts.lastTold && size > v.kernelSize && v.isTooShort()
		return time.Since(at) > cutTime && !mayBeKernels
	})
	v.markCutsAt(slices.Collect(maps.Keys(v.cuts.told))...)
	v.markCutsAt(slices.Collect(maps.Values(v.cuts.asked))...)
}

// markCutsAt needs mu.
func (v *view) markCutsAt(sizes ...uint64) {
	known := v.kernelSize
	for size := range v.cuts.told {
		known = max(known, size)
	}
	for _, size := range sizes {
		v.markCut(contents.Cut{Size: int64(size), Passed: size < known})
	}
}

// markCut needs mu.
func (v *view) markCut(cut contents.Cut) {
	if v.pages.NoteCut(cut) {
		v.outdate()
	}
}

// noteWriteBack is for pages that the kernel has written back up to some end. It needs the work lock.
func (v *view) noteWriteBack(end int64) {
	within := end % contents.PageBytes
	if within == 0 {
		return
	}
	// An append that is on its way may have had its bytes in that page already.
	v.fills.note(contents.Extent{Start: end, End: end - within + contents.PageBytes}, 0)
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	v.markCut(contents.Cut{Size: end})
}
