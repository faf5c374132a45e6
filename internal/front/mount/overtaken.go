package mount

import (
	"time"

	"ledgerline/internal/front/mount/contents"
)

// This file is about a read that overtakes a write. The kernel unlocks a page once it has copied a write into it. If it drops
// that page and reads it again before the mount has taken the write, it keeps the older bytes.

// overtakenTime is how long a write waits for such pages to be dropped, unless it may be holding one itself.
const overtakenTime = time.Second

// fills records the reads into a view's pages since its last write. The work lock guards it.
type fills struct {
	pages contents.Extents
	// thread has made all of them, or else is 0.
	thread uint32
}

func (f *fills) note(pages contents.Extent, thread uint32) {
	if len(f.pages) > 0 && f.thread != thread {
		thread = 0
	}
	f.thread = thread
	f.pages.Cover(pages)
}

// mayHaveOvertaken is called once for each write. Its own thread's reads came before it.
func (f *fills) mayHaveOvertaken(written contents.Extent, thread uint32) bool {
	defer func() { *f = fills{} }()
	return (thread == 0 || thread != f.thread) && f.pages.Overlaps(written)
}

// dropOvertaken comes before the reply to such a write. The work lock must be free.
func (fs *filesystem) dropOvertaken(v *view, written contents.Extent) {
	began := time.Now()
	mayHoldLast := written.End%contents.PageBytes != 0 || written.End-written.Start < contents.PageBytes
	awaitUnless(func() { fs.dropExtent(v, written) }, func() bool { return mayHoldLast || time.Since(began) > overtakenTime })
}
