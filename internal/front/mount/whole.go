package mount

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"ledgerline/client"
	"ledgerline/internal/front/mount/contents"
	"ledgerline/meta"
)

// This file tells the cell whether a deposit is whole (journal/deposits-in-the-mount.md). It is made and saved as a part, which never
// settles, so a mount that dies or is cut off need say nothing. A close says that it is whole. Linux does not say whether a close is the
// last. So one says nothing if another descriptor is in sight, and its word is taken back before a further change, and if no release follows.
// All here needs the work lock, unless it takes that.

// verdict is what this mount has last told the cell of a deposit.
type verdict int

const (
	asPart verdict = iota
	asWhole
	// unsure is for a request that got no answer, and for whatever else may have changed the cell's view.
	unsure
)

// noteTold follows a request that gave a verdict, and ended with some error or none.
func (d *deposit) noteTold(v verdict, err error) {
	switch {
	case errors.Is(err, meta.OutcomeUnknown):
		d.told = unsure
	case err != nil:
	case v == asWhole:
		d.told = v
		d.dismissUnfinished()
	default:
		d.told = v
	}
}

// flagOfSave returns none outside a vault. Closing is the handle that the kernel is closing, if any.
func (fs *filesystem) flagOfSave(n *node, closing *handle) meta.Flags {
	switch {
	case !fs.isDeposit(n):
		return 0
	case closing.isWhole() && !closing.progress.staysOpen:
		return meta.Whole
	}
	return meta.Abandon
}

// noteSave follows the draft's save with some flag, which ended with some error or none.
func (n *node) noteSave(content client.Content, flag meta.Flags, err error) {
	if flag == 0 || err != nil && !errors.Is(err, meta.OutcomeUnknown) {
		return
	}
	if err == nil {
		n.deposit.known = nil
	}
	n.deposit.known = append(n.deposit.known, content)
	for _, h := range slices.Concat(n.edits.writers, n.handles) {
		p := &h.progress
		if len(p.saved) == 0 && !slices.Contains(n.edits.writers, h) {
			continue
		}
		if err == nil {
			p.saved = p.saved[:0]
		}
		p.saved, p.savedIn = append(p.saved, content), h.id
	}
	if flag == meta.Whole {
		n.deposit.noteTold(asWhole, err)
	} else {
		n.deposit.noteTold(asPart, err)
	}
}

// saveDepositAtClose fails after a setback, since the writer may have given up at that.
func (fs *filesystem) saveDepositAtClose(h *handle, by *closer) error {
	n, p := h.node, &h.progress
	by.isNotLast = by.isNotLast || fs.isLeaving.Load() // nobody may be left to take its word back
	fs.noteCloser(h, by)
	err := cmp.Or(h.failure, p.setback(), n.setbackOfDraft())
	if err == nil {
		err = fs.commit(n, h)
	}
	if err == nil && h.isWhole() && !p.staysOpen {
		err = asFailedSave(n, fs.sayWhole(h))
	}
	if err != nil {
		p.failedSync = err
	}
	if err != nil || p.wasKilled() {
		p.leftAt = n.deposit.now()
	}
	if p.unfinished || p.staysOpen {
		_ = fs.takeBackWhole(h) // the release tries again
	}
	fs.expectRelease(h)
	return err
}

// expectRelease takes a close's word back once that has proved not to be the last. The last close or the release gives it again.
func (fs *filesystem) expectRelease(h *handle) {
	n := h.node
	if n.deposit.told == asPart {
		return
	}
	closedAt := n.deposit.now()
	h.progress.closedAt = closedAt
	try := func() (done bool) {
		if h.released.Load() || fs.cell.closed.Load() {
			return true
		}
		if isUnanswered(fs.refresh(n)) { // an outage is waited out without the lock
			return false
		}
		n.work.Lock()
		defer n.work.Unlock()
		isDue := !h.released.Load() && h.progress.closedAt == closedAt && h.progress.hasShare()
		return !isDue || !isUnanswered(fs.takeBackWhole(h))
	}
	time.AfterFunc(lastCloseTime(), func() { fs.keepTrying(try) })
}

// takeBackWhole comes before a writer goes on. One that has saved nothing leaves the file as it found it.
func (fs *filesystem) takeBackWhole(h *handle) error {
	if len(h.progress.saved) == 0 || h.node.deposit.told == asPart || !fs.isDeposit(h.node) {
		return nil
	}
	return fs.sayPart(h)
}

// noteFirstMode follows a chmod of a file that had no mode. The cell may take that for the end of a part, as of tar's stand-in.
func (fs *filesystem) noteFirstMode(n *node) {
	for _, h := range n.handles {
		if h.progress.unfinished {
			n.deposit.told = unsure
			_ = fs.takeBackWhole(h) // the next change or the release tries again
		}
	}
}

// concludeDeposit comes before the cell's handle of a released writer is closed, which lets the file settle.
func (fs *filesystem) concludeDeposit(h *handle) error {
	n := h.node
	if !h.progress.hasShare() || h.hasMadeStandIn() && h.hasClosedWell() || !fs.isDeposit(n) {
		return nil
	}
	switch {
	case h.hasClosedWell() && n.deposit.told == asWhole:
		return nil
	case h.isWhole():
		return fs.sayWhole(h)
	case n.deposit.told == asPart && h.hasLapsed():
		return nil // another mount may have finished it since, even with the same contents
	}
	return fs.sayPart(h)
}

// sayWhole leaves the word to any other client that has saved the file since.
func (fs *filesystem) sayWhole(h *handle) error {
	if h.node.deposit.told == asWhole {
		return nil
	}
	err := fs.tell(h, asWhole, h.progress.hasSaved, func(attr meta.Attr) error {
		_, err := fs.through(h, meta.Request{Op: meta.OpSetAttr, Flags: meta.Whole, IfVersion: attr.Version, As: h.user})
		return err
	})
	if err == nil {
		h.progress.savedIn = h.id
	}
	return err
}

func (fs *filesystem) sayPart(h *handle) error {
	isOwn := func(attr meta.Attr) bool { return h.progress.hasSaved(attr) || fs.buildsOnPart(h, attr) }
	return fs.tell(h, asPart, isOwn, func(attr meta.Attr) error {
		_, err := fs.through(h, meta.Request{Op: meta.OpSetAttr, Flags: meta.Abandon | meta.Resume, IfVersion: attr.Version, As: h.user})
		return err
	})
}

// buildsOnPart reports whether another client has only patched or extended a writer's part, while that writer had it open.
// A mount of 0.7.0 can do that. Once the writer's session has ended, the other has taken over.
func (fs *filesystem) buildsOnPart(h *handle, attr meta.Attr) bool {
	if len(h.progress.saved) == 0 || h.hasClosedWell() || h.hasLapsed() || h.mayBeLost() || isHidden(&attr) {
		return false
	}
	own := h.progress.saved[0]
	part := &meta.Attr{Size: own.Size, Digest: own.Digest, Locator: own.Locator}
	history, _ := contents.HistoryOf(fs.store, &attr) // it then reaches back to nothing
	return history.ReachesBackTo(part) && !history.Rewrites(part, &attr)
}

// tell gives a verdict on the file's present version, for as long as that has contents which the writer may judge.
func (fs *filesystem) tell(h *handle, v verdict, isOwn func(meta.Attr) bool, send func(meta.Attr) error) error {
	n := h.node
	var err error
	if n.deposit.told == unsure {
		err = awaitInquiries(h.session, meta.CellOf(n.inode)) // a verdict changes no version, so a late one could undo this
	}
	if err == nil && !h.progress.hasSaved(n.stored()) {
		err = fs.refresh(n) // a save that is in doubt may have been made
	}
	if err != nil {
		return err
	}
	for range maxCommits {
		attr := n.stored()
		if !isOwn(attr) {
			return nil
		}
		err = send(attr)
		n.deposit.noteTold(v, err)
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

// hasLapsed reports whether a session has ended with the handle since savedIn was set.
func (h *handle) hasLapsed() bool { return h.id != h.progress.savedIn || isClosed(h.lost) }
