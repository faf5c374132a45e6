package mount

import (
	"cmp"
	"errors"
	"slices"
	"syscall"

	"ledgerline/client"
	"ledgerline/internal/front/mount/contents"
	"ledgerline/meta"
)

// This file keeps one thing true of a deposit: the cell has it marked as a part, which never settles, exactly while
// it holds what a writer saved and that writer has not finished. A writer finishes by a save that follows no failure.
// The mark is set before the writer is answered, and is tried until the cell has it. A close fails unless it is gone.

// progress is how far the writer of a file has got with saving it.
type progress struct {
	// saved has its last save that the cell confirmed, and any later ones, which make it inDoubt.
	saved   []client.Content
	inDoubt bool
	// replacedBy are the latest contents that have proved to keep nothing of those.
	replacedBy client.Content
	// unfinished says that it has changed the file, or failed to, since it last finished.
	unfinished bool
	// synced says that an fsync has succeeded, and no close has followed.
	synced bool
	// finishedIn is the cell's handle with which it made the file, or last finished.
	finishedIn uint64
	// failedChange is why its latest change failed, unless that asked for what no file can hold.
	// failedSync is why its latest fsync or close failed, unless a change has followed.
	failedChange, failedSync error
	// marked says that the cell has answered the mark since the last save was sent, and retrying that keepMarked's tries go on.
	marked, retrying bool
}

// setback returns the failure at which the writer may have given up.
func (p *progress) setback() error { return cmp.Or(p.failedChange, p.failedSync) }

// setbackOfDraft returns that of any of its writers. It needs the work lock, as all in this file does unless it takes it.
func (n *node) setbackOfDraft() (err error) {
	if n.edits != nil {
		for _, h := range n.edits.writers {
			err = cmp.Or(err, h.progress.setback())
		}
	}
	return err
}

// hasSaved reports whether a file holds what a writer saved.
func (p *progress) hasSaved(attr meta.Attr) bool {
	return slices.ContainsFunc(p.saved, func(c client.Content) bool {
		return c.Size == attr.Size && (c.Digest == attr.Digest || isHidden(&attr))
	})
}

// hasGoneOn reports whether a writer has saved something, and has not finished.
func (p *progress) hasGoneOn() bool { return p.unfinished && len(p.saved) > 0 }

// hasLeftPart reports whether the file holds what a writer saved before it went on.
func (h *handle) hasLeftPart() bool {
	return h.session != nil && h.progress.unfinished && h.progress.hasSaved(h.node.stored())
}

// hasLeftBlank reports whether a writer has finished a blank file. One that was only made, with no mode, is tar's stand-in for a symlink.
func (h *handle) hasLeftBlank() bool {
	attr := h.node.stored()
	isOwn := h.progress.hasSaved(attr) || h.made && attr.Size == 0 && attr.Mode != 0
	return h.session != nil && isOwn && isBlank(attr) && attr.Nlink > 0 && !h.progress.unfinished && !h.node.failed.Load()
}

// mayHaveLapsed reports whether a session may have ended with the handle since its writer last finished.
func (h *handle) mayHaveLapsed() bool { return h.id != h.progress.finishedIn || h.mayBeLost() }

// noteChange follows a change of the contents, even one that failed.
func (fs *filesystem) noteChange(h *handle, err error) {
	if err == syscall.EOPNOTSUPP || err == syscall.EINVAL {
		return // the writer only learns what cannot be asked for
	}
	h.progress.unfinished = true
	if err == nil || len(h.progress.saved) > 0 { // one who has only ever failed has no share in the deposit
		h.joinOtherWriters()
	}
	if err != syscall.EFBIG {
		h.progress.failedChange, h.progress.failedSync = err, nil
	}
	fs.keepMarked(h)
}

// joinOtherWriters counts as a writer's own save what another has synced, and has yet to close.
func (h *handle) joinOtherWriters() {
	attr := h.node.stored()
	hasSynced := func(other *handle) bool { return other.progress.synced && other.progress.hasSaved(attr) }
	if !h.progress.hasSaved(attr) && slices.ContainsFunc(h.node.handles, hasSynced) {
		h.progress.noteSent(contentOf(&attr), !h.progress.inDoubt)
	}
}

// joinLaterSaves counts as an unfinished writer's own save what others have made of that, by changing it in place or adding to it.
func (fs *filesystem) joinLaterSaves(h *handle) {
	attr, p := h.node.stored(), &h.progress
	if !p.hasGoneOn() || p.hasSaved(attr) || p.replacedBy == contentOf(&attr) || isHidden(&attr) || !fs.isDeposit(h.node) {
		return
	}
	history, err := contents.HistoryOf(fs.store, &attr)
	own := p.saved[0]
	if history.ReachesBackTo(&meta.Attr{Size: own.Size, Digest: own.Digest, Locator: own.Locator}) {
		p.noteSent(contentOf(&attr), !p.inDoubt)
	} else if err == nil { // or else the next call looks again
		p.replacedBy = contentOf(&attr)
	}
}

// noteFailedChange is noteChange for a failure outside the draft, which it returns.
func (fs *filesystem) noteFailedChange(h *handle, err error) error {
	h.node.work.Lock()
	defer h.node.work.Unlock()
	fs.noteChange(h, err)
	return err
}

// isSavingPart reports whether the draft's save must leave the file marked.
func (fs *filesystem) isSavingPart(n *node) bool {
	return (n.savingEarly || n.setbackOfDraft() != nil) && fs.mayBeInVault(n)
}

// noteSent follows a save that the cell has confirmed, or may have taken.
func (p *progress) noteSent(content client.Content, confirmed bool) {
	if confirmed {
		p.saved = p.saved[:0]
	}
	p.saved = append(p.saved, content)
	p.inDoubt, p.marked = !confirmed, false
}

// noteSaved follows the end of a draft that some writers had written to.
func (fs *filesystem) noteSaved(writers []*handle, isPart bool) {
	for _, h := range writers {
		h.progress.unfinished, h.progress.finishedIn = isPart, h.id
		fs.keepMarked(h) // before rules 7 the save could not do that itself
	}
}

// noteSync follows an fsync that was tried, or a close that failed and may not have been the last.
func (fs *filesystem) noteSync(h *handle, err error) {
	h.progress.failedSync = err
	h.progress.synced = h.progress.synced || err == nil
	if err != nil && !h.progress.marked && len(h.progress.saved) > 0 { // the cell may have taken it for whole
		fs.retryMark(h)
	}
}

// keepMarked comes before the writer is answered, since the mount may be dead or cut off by the time of the next save.
func (fs *filesystem) keepMarked(h *handle) {
	if isUnanswered(fs.markPart(h)) {
		fs.retryMark(h)
	}
}

// retryMark goes on until the cell answers, or the release takes over.
func (fs *filesystem) retryMark(h *handle) {
	if h.progress.retrying {
		return
	}
	h.progress.retrying = true
	fs.keepTrying(func() bool {
		if isUnanswered(fs.refresh(h.node)) { // an outage is waited out without the lock
			return h.released.Load()
		}
		h.node.work.Lock()
		defer h.node.work.Unlock()
		h.progress.retrying = slices.Contains(h.node.handles, h) && isUnanswered(fs.markPart(h))
		return !h.progress.retrying
	})
}

// markPart sets the mark if it is due. Rules 5 refuse the request.
func (fs *filesystem) markPart(h *handle) error {
	n, p := h.node, &h.progress
	isDue := func() bool {
		fs.joinLaterSaves(h)
		return h.hasLeftPart()
	}
	hasLeftPart := isDue()
	mayHaveLeftPart := p.unfinished && p.inDoubt && (p.setback() != nil || slices.Contains(n.handles, h))
	if p.marked || !hasLeftPart && !mayHaveLeftPart || !fs.isDeposit(n) {
		return nil
	}
	if p.inDoubt {
		err := fs.refresh(n)
		if err != nil {
			return err
		}
	}
	err := fs.sendWhile(n, isDue, func(attr meta.Attr) error {
		_, err := fs.through(h, meta.Request{Op: meta.OpSetAttr, Flags: meta.Abandon, IfVersion: attr.Version, As: h.user})
		return err
	})
	p.marked = !isUnanswered(err)
	return err
}

// sendWhile repeats a request that names the file's version for as long as it is due. So what another writer has saved is left alone.
func (fs *filesystem) sendWhile(n *node, isDue func() bool, send func(meta.Attr) error) (err error) {
	for range maxCommits {
		attr := n.stored() // first, so that the version is no later than what isDue sees
		if !isDue() {
			return nil
		}
		err = send(attr)
		if !errors.Is(err, meta.VersionMismatch) {
			return err
		}
		failure := fs.refresh(n)
		if failure != nil {
			return failure
		}
	}
	return err
}

// unmark takes the mark away, by giving the file the size that it has. Its mode and mtime stay, if the mount may set those.
func (fs *filesystem) unmark(h *handle, isDue func() bool) error {
	n := h.node
	h.progress.marked = false
	err := fs.sendWhile(n, isDue, func(attr meta.Attr) (err error) {
		request := meta.Request{
			Op: meta.OpSetAttr, Set: meta.SetSize | meta.SetMode | meta.SetMtime, IfVersion: attr.Version, As: h.user,
			Size: attr.Size, Mode: attr.Mode, Mtime: attr.Mtime,
		}
		if fs.shared && h.user.UID != attr.UID {
			request.As = fs.vetted()
		}
		n.whileClosing(func() {
			var reply *meta.Reply
			reply, err = fs.through(h, request)
			if errors.Is(err, meta.NotPermitted) {
				request.Set = meta.SetSize
				reply, err = fs.through(h, request)
			}
			if err == nil && isHidden(&reply.Attr) {
				reply.Attr.Digest, reply.Attr.Locator = attr.Digest, attr.Locator
			}
			if err == nil {
				n.observe(&reply.Attr)
			}
		})
		return err
	})
	if err == nil {
		fs.noteSaved([]*handle{h}, false)
	}
	return err
}

// keepBlankWhole takes away the mark that the end of a session may have set.
func (fs *filesystem) keepBlankWhole(h *handle) error {
	if !h.hasLeftBlank() || !h.mayHaveLapsed() || !fs.isDeposit(h.node) {
		return nil
	}
	err := fs.unmark(h, h.hasLeftBlank)
	if errors.Is(err, meta.Retained) {
		return nil // it is locked already
	}
	return err
}

// finishDeposit comes before the save of a close or an fsync. After a setback a close fails, since its writer may have given up.
// If all was saved as a part, the call has nothing to save, and only the mark is left to go.
func (fs *filesystem) finishDeposit(h *handle, isClosing bool) error {
	n := h.node
	if isClosing {
		h.progress.synced = false
	} else {
		h.progress.failedSync = nil
	}
	setback := cmp.Or(h.progress.setback(), n.setbackOfDraft())
	switch {
	case h.failure != nil:
		return nil
	case setback != nil && isClosing && fs.isDeposit(n):
		return setback
	case setback != nil || n.draft != nil:
		return nil
	case h.hasLeftPart() && fs.isDeposit(n):
		n.failed.Store(false)
		return fs.unmark(h, h.hasLeftPart)
	case h.progress.hasGoneOn():
		h.progress.unfinished = false // the mark is for whoever has saved the file since
		return nil
	}
	return fs.keepBlankWhole(h)
}

// breakOffDeposit follows a write that failed. No later change makes up for that, since the file may have a gap.
func (fs *filesystem) breakOffDeposit(h *handle, why error) {
	n := h.node
	n.work.Lock()
	defer n.work.Unlock()
	if h.failure != nil || !fs.isDeposit(n) {
		return
	}
	_ = fs.abandon(n, why)
	h.failure = why
	go fs.updateKernel(n) // the write may hold a page
}

// dropIfGivenUp comes before a release saves the draft, which would put a part in place of what may be a whole file.
func (fs *filesystem) dropIfGivenUp(h *handle) {
	n, setback := h.node, h.progress.setback()
	if setback != nil && n.edits != nil && slices.Contains(n.edits.writers, h) && fs.isDeposit(n) {
		_ = fs.abandon(n, setback)
	}
}
