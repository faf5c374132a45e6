package mount

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/front/mount/contents"
	"ledgerline/meta"
)

// This file is about what happens to an open file when another client saves it.

// fetchLatest returns a copy of the contents that the cell last showed, and the
// attributes that name them. Contents that are missing may have been replaced
// and collected, so it tries again if the file has moved on.
func (fs *filesystem) fetchLatest(n *node) (*contents.Copy, meta.Attr, error) {
	for {
		attr, err := fs.unveiled(n)
		if err != nil {
			return nil, attr, err
		}
		if isHidden(&attr) {
			return nil, attr, meta.AccessDenied
		}
		scratch, failure := contents.Open(fs.store, &attr)
		if failure == nil {
			return scratch, attr, nil
		}
		err = fs.refresh(n)
		if err != nil {
			return nil, attr, err
		}
		now := n.stored()
		if contentOf(&now) == contentOf(&attr) {
			return nil, attr, failure
		}
	}
}

// errSuperseded says that contents were replaced and collected just now, and that the node knows of newer ones.
var errSuperseded = errors.New("other clients keep replacing the file")

// historyOf returns that of some contents. It may fail with errSuperseded.
func (fs *filesystem) historyOf(n *node, attr *meta.Attr) (contents.History, error) {
	history, err := contents.HistoryOf(fs.store, attr)
	if err != nil || !history.IsLost(attr) {
		return history, err
	}
	err = fs.refresh(n)
	if err == nil && contentOf(new(n.stored())) != contentOf(attr) {
		err = errSuperseded
	}
	return history, err
}

// fetchNewer is fetchLatest for a merge.
func (fs *filesystem) fetchNewer(n *node) (contents.Newer, meta.Attr, error) {
	for {
		latest, attr, err := fs.fetchLatest(n)
		if err != nil {
			return contents.Newer{}, attr, err
		}
		history, err := fs.historyOf(n, &attr)
		if err == nil {
			return contents.Newer{Copy: latest, Content: contentOf(&attr), History: history, BeginStream: fs.streamOf(n)}, attr, nil
		}
		latest.Close()
		if err != errSuperseded {
			return contents.Newer{}, attr, err
		}
	}
}

// isCollected tells contents that the store no longer has from those that it has only failed to give.
func isCollected(failure error) bool { return errors.Is(failure, os.ErrNotExist) }

// staleIfReplaced gives ESTALE for a piece that a copy could not fetch, if the file has left those
// contents behind. They may rightly be gone then, and no piece of newer ones can stand in. It needs the work lock.
func (fs *filesystem) staleIfReplaced(n *node, source *contents.Copy, failure error) error {
	if !errors.Is(failure, blob.ErrPieceGone) {
		return failure
	}
	if source == n.scratch && fs.refresh(n) != syscall.ESTALE && contentOf(new(n.stored())) == n.base() {
		return failure
	}
	fs.Log.Error("a file was replaced while it was open, and its former contents cannot be fetched", "inode", n.inode, "error", failure)
	return syscall.ESTALE
}

// base names the saved contents that the scratch copy holds, or that its draft is to replace. It needs the work lock.
func (n *node) base() client.Content {
	if n.edits != nil {
		return n.edits.Base()
	}
	return n.fetched
}

// rebase lays the draft over the contents that the cell last showed, and returns
// the attributes that name those. If that would undo a write, the draft is lost.
func (fs *filesystem) rebase(n *node) (meta.Attr, error) {
	attr, err := fs.unveiled(n)
	if err != nil {
		return attr, err
	}
	n.edits.Recognize(contentOf(&attr))
	if n.edits.Base() == contentOf(&attr) {
		return attr, nil
	}
	if !fs.mayBuildOn(n, attr, n.edits.writers...) || n.edits.IsWhole() {
		return attr, fs.abandon(n, contents.ErrConflict)
	}
	newer, attr, err := fs.fetchNewer(n)
	if err != nil {
		return attr, err
	}
	touched := fs.lastTouch(n)
	d, old := *n.draft, n.baseAttr()
	appended := n.edits.Appended(d.size)
	d.size, err = n.edits.LayOver(newer, n.scratch, d.size)
	if err != nil {
		newer.Close()
		if errors.Is(err, contents.ErrConflict) {
			return attr, fs.abandon(n, err)
		}
		return attr, err
	}
	d.blank = d.blank && attr.Digest == meta.Digest{}
	d.base = n.edits.Base()
	var moved contents.Extent
	if n.edits.Appended(d.size) != appended {
		moved = appended
	}
	changes := contents.Differences(n.scratch, newer.Copy)
	for _, written := range newer.History.WrittenSince(contentOf(&old), newer.Content) {
		changes.Cover(written)
	}
	n.noteMerge(&attr, changes, d.size, moved)
	if !newer.History.ReachesBackTo(&old) {
		fs.passesOfMerged(n, newer.Copy, newer.History.Replaces(&old, &attr)).breakOff()
	}
	n.scratch.Close()
	n.scratch = newer.Copy
	n.setMergedDraft(&d, newer.History, touched)
	n.outdate()
	return attr, nil
}

// isBehind reports whether the cell has shown other contents than the draft began with.
func (n *node) isBehind() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.isBehindLocked()
}

func (n *node) isBehindLocked() bool {
	return n.draft != nil && !n.saving && n.draft.base != contentOf(&n.attr)
}

// mergeIfBehind keeps a draft from hiding the contents that the cell last showed. updateKernel must come after it.
func (fs *filesystem) mergeIfBehind(n *node) error {
	if !n.isBehind() {
		return nil
	}
	n.work.Lock()
	defer n.work.Unlock()
	return fs.catchUp(n)
}

// takeInNewest comes before a change whose meaning depends on the size.
func (fs *filesystem) takeInNewest(n *node) error {
	err := fs.refresh(n)
	if err != nil && err != syscall.ESTALE && !errors.Is(err, meta.AccessDenied) { // the save reports those two, if they matter
		return err
	}
	return fs.mergeIfBehind(n)
}

// errInDoubt gives EIO. Any other error would have the writers repeat changes that may be in the file.
var errInDoubt = errors.New("an earlier save, whose outcome is unknown, may have stored some of them")

// abandon drops a draft that must never be saved, and returns the error that
// its writers get from now until they close the file.
func (fs *filesystem) abandon(n *node, why error) error {
	if n.edits != nil && n.edits.IsInDoubt() {
		why = fmt.Errorf("%w (%v)", errInDoubt, why)
	}
	failure := fs.reportLoss(n, why)
	if n.edits != nil {
		for _, h := range n.edits.writers {
			h.failure = failure
		}
	}
	fs.loseDraft(n)
	return failure
}

// reportLoss tells the log and the holders of locks that changes were dropped, and returns the error for their writers.
func (fs *filesystem) reportLoss(n *node, why error) error {
	fs.Log.Error("changes to a file were dropped, and will not be saved", "inode", n.inode, "why", why)
	failure := fmt.Errorf("the changes to inode %d were dropped: %v", n.inode, why)
	switch {
	case errors.Is(why, errInDoubt):
		failure = fmt.Errorf("the changes to inode %d cannot be saved: %w", n.inode, why)
	case errors.Is(why, contents.ErrConflict), why == syscall.ESTALE:
		failure = syscall.ESTALE
	case errors.Is(why, meta.Retained):
		failure = meta.Retained
	}
	for _, l := range n.locks.matching(lock.guardsWrites) {
		l.handle.dropped = failure
	}
	return failure
}

// catchUp makes what is read next through a view that follows start from the contents that
// the cell last showed, once updateKernel has followed. It needs the work lock.
func (fs *filesystem) catchUp(n *node) (err error) {
	fs.dropIfLocked(n)
	n.retireIfReplaced()
	if n.draft != nil {
		_, err = fs.rebase(n)
		if n.draft == nil {
			err = nil // the failure is its writers'
		}
	}
	return err
}
