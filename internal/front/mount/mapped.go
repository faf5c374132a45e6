package mount

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"ledgerline/internal/front/mount/contents"
)

// This file is about shared mappings. The kernel hands over a page that one has written to as a whole, and at any time, though the
// file may have changed since the page was read. So the mount remembers each page as the kernel got it, and takes only what differs from that.

const (
	// rememberedBytes is about how much of all files' pages a mount remembers. It has the kernel drop those that are older.
	rememberedBytes = 128 << 20
	// forgetEveryBytes is how much it remembers anew between two looks for such pages.
	forgetEveryBytes = rememberedBytes / 8
	// quietTime is how long no page must have come from an older kernel, for it to count as having no more on their way.
	quietTime = time.Second / 4
)

func mayMap(h *handle) bool { return h.mayMap }

// mappers returns the handles through which the view may be mapped for writing.
func (v *view) mappers() []*handle {
	return slices.DeleteFunc(v.node.openHandles(), func(h *handle) bool { return !h.mayMap || h.view != v })
}

func (v *view) mayBeMapped() bool {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	return v.has(mayMap)
}

// rememberPages has one of the notes of a view's pages made, if it may be mapped. The kernel
// drops all of them at each open, so it has none from before that. It needs the work lock.
func (fs *filesystem) rememberPages(v *view, note func(data []byte, offset, now int64), data []byte, offset int64) {
	if !v.mayBeMapped() {
		return
	}
	added := max(int64(len(data)), contents.PageBytes)
	now := fs.remembered.Add(added)
	note(data, offset, now)
	v.markCuts()
	if now/forgetEveryBytes != (now-added)/forgetEveryBytes {
		fs.forgetPagesBefore(now - rememberedBytes)
	}
}

// forgetPagesBefore works in the background, since its caller holds pages.
func (fs *filesystem) forgetPagesBefore(moment int64) {
	for _, h := range fs.handles.all() {
		if h.writes() && h.reads() {
			go h.view.pages.ForgetBefore(moment, func(pages contents.Extent) { fs.dropExtent(h.view, pages) })
		}
	}
}

// awaitForgetting keeps a mapping from taking new pages faster than its old ones are written back.
// Those may be waiting for the caller's, so it waits only for pageTime.
func (v *view) awaitForgetting() {
	began := time.Now()
	for v.pages.Backlog() > forgetEveryBytes && time.Since(began) < pageTime {
		time.Sleep(time.Millisecond)
	}
}

// dropExtent is dropPages for some of them.
func (fs *filesystem) dropExtent(v *view, pages contents.Extent) {
	fs.notify(v, pages.Start, pages.End-pages.Start)
}

// takePages comes before a view reads some pages. It takes them from the others, if either may be mapped
// for writing. So only one has a page that can change unseen, and every process on the machine sees the same bytes.
func (fs *filesystem) takePages(own *view, pages contents.Extent) {
	if own.keptVersion() != nil {
		return
	}
	isMappable := own.mayBeMapped()
	others := own.node.viewsWith(func(h *handle) bool {
		return h.view != own && (h.mayMap || isMappable && h.reads() && h.view.kept == nil)
	})
	for _, v := range others {
		own.taking.Add(1)
		awaitUnless(func() { fs.dropExtent(v, pages) }, func() bool { return v.changing.Load() > 0 || v.taking.Load() > 0 })
		own.taking.Add(-1)
	}
}

// rescuePages is for a write that fails. The kernel then reads its pages again, over anything that a mapping has written to them.
func (fs *filesystem) rescuePages(v *view, pages contents.Extent) {
	if !v.mayBeMapped() {
		return
	}
	awaitUnless(func() { fs.dropExtent(v, pages) }, func() bool { return true }) // the write may hold the last
}

// dropZeroedPages comes before the reply to a call that has zeroed some bytes. The kernel would
// keep the pages at either end and zero them itself, which would then look like a mapping's write.
func (fs *filesystem) dropZeroedPages(v *view, zeroed contents.Extent) {
	if v.mayBeMapped() {
		fs.dropExtent(v, zeroed)
	}
}

// awaitLastPage is for a call that cannot have the kernel wait for the pages that it is writing back.
// Unless allCame says so, nothing but a pause shows that there are no more.
func (v *view) awaitLastPage(allCame func() bool) {
	began := time.Now()
	for last := began; !allCame() && time.Since(last) < quietTime && time.Since(began) < Patience; {
		time.Sleep(time.Millisecond)
		v.node.work.Lock()
		if v.writtenBackAt.After(last) {
			last = v.writtenBackAt
		}
		v.node.work.Unlock()
	}
}

// writePages takes what was written through mappings. The kernel sends it through any one
// of their handles, so it counts as written by all that may have a mapping. A failure goes
// to each of those, and not to the kernel, which would give it to whoever next closed the file.
func (fs *filesystem) writePages(h *handle, data []byte, offset int64) {
	n, v := h.node, h.view
	n.work.Lock()
	defer n.work.Unlock()
	defer func() { v.writtenBackAt = time.Now() }()
	mappers := v.mappers()
	if h.carriesFor == nil {
		h.carriesFor = mappers
	}
	pages := v.exchangePages(data, offset)
	if h.failure != nil {
		mappers = h.carriesFor
	}
	for _, mapper := range mappers {
		mapper.unreported.Store(true)
	}
	if h.failure != nil {
		fail(mappers, h.failure)
		return
	}
	hadWritten := n.edits != nil && slices.ContainsFunc(n.edits.writers, func(writer *handle) bool { return slices.Contains(mappers, writer) })
	var changed bool
	err := fs.editLocked(h, uint64(offset)+uint64(len(data)), func(_ *node, d *draft) (_ effect, err error) {
		changed, err = fs.writeChanges(h, d, pages)
		d.dropsPrivilege = d.dropsPrivilege || slices.ContainsFunc(mappers, (*handle).isUnprivileged)
		return effect{}, err
	})
	switch {
	case err == nil:
		n.edits.addWriters(mappers...)
		for _, mapper := range mappers {
			fs.notePages(mapper)
		}
	case n.draft == nil, hadWritten, changed, errors.Is(err, contents.ErrConflict):
		fail(mappers, fs.abandon(n, err))
	default: // the draft is sound, and has only what others wrote
		fail(mappers, fs.reportLoss(n, err))
		n.outdate()
	}
}

// lockAfterWrittenPages takes the work lock for a write. The kernel does not hold that back
// for a page that it is writing back, whose older bytes would undo the write if they came after it.
func (v *view) lockAfterWrittenPages() {
	v.writingBack.Lock()
	defer v.writingBack.Unlock()
	v.node.work.Lock()
}

// fail needs the work lock.
func fail(handles []*handle, failure error) {
	for _, h := range handles {
		h.failure = cmp.Or(h.failure, failure)
	}
}

// exchangePages leaves Before nil for a page that is not remembered.
func (v *view) exchangePages(data []byte, offset int64) (pages []contents.MappedPage) {
	for at, now := range contents.ByPage(data, offset) {
		pages = append(pages, v.pages.Exchange(now, at))
	}
	v.noteWriteBack(offset + int64(len(data)))
	return pages
}

// writeChanges puts in the draft what mappings have changed in some pages. It reports whether it has written any, even if it fails.
//
// A byte that was given the value it had looks untouched, so two machines' writes to one record could be mixed. Only a
// lock rules that out. Without one, the whole page counts as written, and conflicts with any other machine's change in it.
func (fs *filesystem) writeChanges(h *handle, d *draft, pages []contents.MappedPage) (changed bool, err error) {
	n := h.node
	isLocked := n.locks.any(lock.guardsWrites)
	for _, p := range pages {
		p.Before, err = h.view.formerBytes(p)
		if err != nil {
			return changed, err
		}
		merged, written, err := n.edits.MappedChanges(n.scratch, p, isLocked)
		if err != nil {
			return changed, err
		}
		isOutdated := !isLocked && h.hasNotSeen(p.Extent()) && !n.scratch.Holds(p.Before[:len(p.Now)], p.Offset)
		if isOutdated || h.hasNotFetched(p.Changes()) {
			return changed, contents.ErrConflict
		}
		for _, run := range written {
			data := merged[run.Start-p.Offset : run.End-p.Offset]
			count, err := fs.writeAt(n, d, data, run.Start)
			if err != nil {
				return changed, err
			}
			changed = true
			if count < len(data) {
				return changed, io.ErrShortWrite
			}
		}
	}
	return changed, nil
}

// formerBytes goes by the draft for a page that is not remembered. A write that is still on its way has filled that, or else
// it was forgotten while it was on its way itself. It then conflicts if the contents ever changed behind the view's back.
func (v *view) formerBytes(p contents.MappedPage) ([]byte, error) {
	if p.Before != nil {
		return p.Before, nil
	}
	n := v.node
	n.mu.Lock()
	wasOutdated := v.outdatings > v.mappableSince
	n.mu.Unlock()
	if wasOutdated && v.pages.HasForgotten() {
		return nil, contents.ErrConflict
	}
	before := make([]byte, len(p.Now))
	_, err := n.scratch.ReadAt(before, p.Offset)
	if err == io.EOF {
		err = nil
	}
	return before, err
}
