package mount

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

// maxCommits is how often a draft is stored for a file that others keep changing.
const maxCommits = 64

// save stores the draft of a handle's file. The closer is nil unless the kernel is closing that handle.
func (fs *filesystem) save(h *handle, by *closer) error {
	n := h.node
	fs.lockBetweenWrites(n)
	defer n.work.Unlock()
	h.unreported.Store(false) // the caller is told
	if n.draft == nil && h.failure == nil && h.writes() && fs.wasDestroyed(h) {
		return syscall.ESTALE
	}
	switch {
	case by == nil:
		err := fs.commitFor(h, nil)
		h.progress.failedSync = err
		return err
	case fs.isDeposit(n):
		return fs.saveDepositAtClose(h, by)
	}
	return fs.commitFor(h, h)
}

// mayBeLost reports whether the cell's handle may have ended with its session.
func (h *handle) mayBeLost() bool {
	return isClosed(h.lost) || !h.session.KeptAlive(meta.CellOf(h.node.inode))
}

// wasDestroyed reports whether a file that had no name has ended with the handle's session.
// It asks the cell only if that session may have been lost. It needs the work lock.
func (fs *filesystem) wasDestroyed(h *handle) bool {
	if h.session == nil || h.id == 0 || !h.mayBeLost() {
		return false
	}
	_, err := fs.through(h, meta.Request{Op: meta.OpStat})
	return errors.Is(err, meta.NotFound)
}

// commitFor is commit, unless what was written through a handle is lost.
func (fs *filesystem) commitFor(h, closing *handle) error {
	if h.failure != nil {
		return h.failure
	}
	return fs.commit(h.node, closing)
}

// commit stores the draft, if there is one. After most failures the draft stays and
// may yet be stored, so a refusal by the cell is not reported as one.
// Closing is the handle that the kernel is closing, if any. It needs the work lock, as lockBetweenWrites takes it.
func (fs *filesystem) commit(n *node, closing *handle) error {
	if n.draft == nil || n.draft.handle == nil {
		return nil
	}
	defer fs.cell.beginAttempt(attempt{users: n.authors()})()
	fs.resume(n.draft.handle)
	if n.draft.handle.session == nil {
		return nil
	}
	err := fs.commitAmongOthers(n, closing)
	if errors.Is(err, meta.Retained) {
		n.frozen.Store(true)
		fs.explainDefault(n, err)
	}
	if errors.Is(err, errLockLost) || errors.Is(err, meta.Retained) {
		return fs.abandon(n, err)
	}
	return asFailedSave(n, err)
}

func asFailedSave(n *node, err error) error {
	if isRefusal(err) {
		return fmt.Errorf("storing inode %d: %v", n.inode, err)
	}
	return staleIfGone(err)
}

// commitAmongOthers tries again for as long as other clients change the file first.
func (fs *filesystem) commitAmongOthers(n *node, closing *handle) error {
	ctx, end := context.WithCancel(context.Background())
	defer end()
	place := newPrecedence(n.draft.size)
	for losses := 0; ; losses++ {
		err := fs.awaitPrecedence(ctx, place, n.draft.handle, losses)
		if err == nil {
			err = fs.commitOnce(n, closing)
		}
		if !errors.Is(err, meta.VersionMismatch) || losses+1 == maxCommits {
			return err
		}
		time.Sleep(rand.N(time.Duration(losses+1) * time.Millisecond))
	}
}

// commitOnce makes the blob durable, and then points the file at it, provided
// that the file has not changed meanwhile. blob.Store.Collect relies on that, and
// it is why no write that another client has saved can go unseen.
func (fs *filesystem) commitOnce(n *node, closing *handle) error {
	if n.locks.anyLost() {
		return errLockLost
	}
	err := fs.refresh(n)
	if err != nil {
		return err
	}
	for _, h := range n.handles {
		fs.anchorIfNeeded(h, n.draft.size)
	}
	attr, err := fs.rebase(n)
	if err != nil {
		return err
	}
	d := n.draft
	content := client.Content{Size: uint64(d.size)}
	if !d.blank {
		content, err = n.scratch.Put(fs.store, &attr, n.edits.HistoryAfter(fs.store, &attr, d.size, fs.datesOfSave(n)))
		if err != nil {
			return err
		}
	}
	var reply *meta.Reply
	flag := fs.flagOfSave(n, closing)
	sent := time.Now()
	misdated := false
	_, err = fs.store.Save(context.Background(), content, func() (_ *meta.Attr, err error) {
		n.whileSaving(func() { reply, err = fs.point(n, &attr, content, closing, flag) })
		n.noteSave(content, flag, err)
		if err != nil {
			return nil, err
		}
		misdated = !n.clock.check(sent, reply.Attr.Ctime)
		return &reply.Attr, nil
	})
	if errors.Is(err, meta.OutcomeUnknown) {
		n.edits.Doubt(content)
	}
	if err != nil {
		return err
	}
	n.scratch.Saved(content)
	n.fetched = content
	d = n.draftToSave()
	n.endSavedDraft(&reply.Attr)
	if denied := d.timesMissingFrom(&reply.Attr); denied != 0 && fs.shared {
		// The cell has dated the save itself, since its author is not the owner, or no longer.
		fs.correctMtime(n, d, meta.Request{Set: denied, Mtime: d.mtime, Atime: d.atime, IfVersion: reply.Attr.Version, As: fs.vetted()})
	}
	if misdated {
		fs.redate(n, d, reply.Attr.Version)
	}
	return nil
}

// point has the cell point a file, which has some attributes, at the stored contents of its draft.
func (fs *filesystem) point(n *node, attr *meta.Attr, content client.Content, closing *handle, flag meta.Flags) (*meta.Reply, error) {
	d := n.draftToSave()
	save := fs.through
	if d.handle == closing && fs.mayCloseEarly(closing) {
		save = fs.saveAndClose
	}
	request := meta.Request{
		Op: meta.OpSetAttr, Flags: flag, Set: meta.SetContent | meta.SetMtime | d.keep, IfVersion: attr.Version, As: d.author,
		Size: content.Size, Digest: content.Digest, Value: content.Locator, Mode: attr.Mode, Mtime: d.mtime, Atime: d.atime,
	}
	d.clearPrivilege(&request)
	reply, err := save(d.handle, request)
	// The author may not be the owner, or no longer. Only the owner may give the mode or the atime.
	for _, denied := range []meta.Set{meta.SetMode, meta.SetAtime} {
		if errors.Is(err, meta.NotPermitted) && request.Set&denied != 0 {
			request.Set &^= denied
			reply, err = save(d.handle, request)
		}
	}
	if err != nil {
		return nil, err
	}
	reply.Attr.Digest = content.Digest // a writer that may not read is shown neither
	reply.Attr.Locator = content.Locator
	n.observe(&reply.Attr)
	return reply, nil
}
