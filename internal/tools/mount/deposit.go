package mount

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/client"
	"ledgerline/meta"
)

// This file is about files in a vault, which settle some time after the cell has closed their last writer's handle.

// handOverRest is the wait between two tries to leave a failed deposit unlocked.
const handOverRest = time.Second

// returnsToDeposit reports whether the process that made a file in a vault is opening it for the
// second time. Later times do not count, or else it would keep the file unlocked by polling it.
func (n *node) returnsToDeposit(caller fuse.Caller) bool {
	depositor := n.depositor.Load()
	return depositor != 0 && depositor == processOf(caller) && n.depositor.CompareAndSwap(depositor, 0)
}

// keepUnsettled trades a reader's handle in the cell for a writer's, unless the file has settled.
// A tool may check a deposit for longer than the settling time, and only then give it its name.
func (fs *filesystem) keepUnsettled(h *handle) {
	reader := h.id
	_, err := fs.openIn(h, h.session, meta.Request{Access: h.access | meta.Write, Flags: meta.Created, As: h.user})
	if err == nil {
		h.keepsUnsettled = true
		closeHandle(h.session, h.node.inode, reader)
	}
}

// mayBeInVault asks the cell once, and says yes if that fails.
func (fs *filesystem) mayBeInVault(n *node) bool {
	if known := n.vaulted.Load(); known != nil {
		return *known
	}
	reply, err := fs.reach(n, n.placeFor(anyThread), meta.Request{Op: meta.OpUsage}, fs.cell.do)
	if err != nil {
		return true
	}
	vaulted := reply.Vault.Inode != 0
	n.vaulted.Store(&vaulted)
	return vaulted
}

// isUnfilledDeposit reports whether a file is in a vault, and none of its contents have been saved.
func (fs *filesystem) isUnfilledDeposit(n *node) bool {
	attr := n.stored()
	return attr.Digest == meta.Digest{} && attr.Nlink > 0 && fs.mayBeInVault(n)
}

// progress is how far the writer of a file has got with saving it.
type progress struct {
	// saved has its last save that the cell confirmed, and any later ones that are in doubt.
	saved []client.Content
	// unfinished says that it has changed the file, or failed to, since its last save that succeeded.
	unfinished bool
	// setback is why its latest change failed, unless that asked for what no file can hold.
	setback error
	// reported says that the mount has tried to tell the cell of that, since the last save was sent.
	reported bool
}

// noteSent follows a save that the cell has confirmed, or may have taken.
func (p *progress) noteSent(content client.Content, confirmed bool) {
	if confirmed {
		p.saved = p.saved[:0]
	}
	p.saved = append(p.saved, content)
	p.reported = false
}

// isPartOfDeposit reports whether a file in a vault holds what a writer saved before it went on. It needs the work lock.
func (fs *filesystem) isPartOfDeposit(h *handle, attr *meta.Attr) bool {
	isStored := func(c client.Content) bool { return c.Size == attr.Size && (c.Digest == attr.Digest || isHidden(attr)) }
	return h.progress.unfinished && slices.ContainsFunc(h.progress.saved, isStored) && attr.Nlink > 0 && fs.mayBeInVault(h.node)
}

// noteChange follows a change of the contents, even one that failed. The cell hears
// of it before the writer does, since the mount may be dead or cut off by the time of the save. It needs the work lock.
func (fs *filesystem) noteChange(h *handle, err error) {
	if err == syscall.EOPNOTSUPP || err == syscall.EINVAL {
		return // the writer only learns what cannot be asked for
	}
	h.progress.unfinished = true
	if err != syscall.EFBIG {
		h.progress.setback = err
	}
	if !h.progress.reported {
		h.progress.reported = true
		fs.keepPartUnlocked(h)
	}
}

// keepPartUnlocked keeps a part of a deposit from settling, until the next save. Contents that another
// writer has saved since are left alone. Rules 5 refuse the request. It needs the work lock.
func (fs *filesystem) keepPartUnlocked(h *handle) {
	for range maxCommits {
		attr := h.node.stored()
		if h.session == nil || !fs.isPartOfDeposit(h, &attr) {
			return
		}
		_, err := fs.through(h, meta.Request{Op: meta.OpSetAttr, Flags: meta.Abandon, IfVersion: attr.Version, As: h.user})
		if !errors.Is(err, meta.VersionMismatch) || fs.refresh(h.node) != nil {
			return // the release tries once more
		}
	}
}

// finishDeposit comes before a close or an fsync. If a writer's last changes were refused, or saved as parts, the call has nothing to save,
// and would succeed although the file could never settle. So the same contents are saved again, with the same times.
// After a setback those may be only a part, so they stay unlocked and the close fails. It needs the work lock.
func (fs *filesystem) finishDeposit(h *handle, isClosing bool) error {
	if h.node.draft != nil || h.failure != nil || !fs.isPartOfDeposit(h, new(h.node.stored())) {
		return nil
	}
	if h.progress.setback != nil {
		if isClosing {
			return h.progress.setback
		}
		return nil
	}
	return fs.editLocked(h, 1, func(_ *node, d *draft) (effect, error) {
		d.repeats, d.keep = true, meta.SetMode|meta.SetMtime
		return effect{}, nil
	})
}

// breakOffDeposit follows a write that failed. Otherwise the close would save the part before it, and the vault would lock that.
func (fs *filesystem) breakOffDeposit(h *handle, why error) {
	n := h.node
	n.work.Lock()
	defer n.work.Unlock()
	if h.failure != nil || !fs.isUnfilledDeposit(n) && !fs.isPartOfDeposit(h, new(n.stored())) {
		return
	}
	_ = fs.abandon(n, why)
	h.failure = why
	go fs.updateKernel(n) // the write may hold a page
}

// closeInCell closes the cell's handle, once the file has been detached.
func (fs *filesystem) closeInCell(h *handle) {
	n := h.node
	if h.id == 0 || !h.writes() && !h.keepsUnsettled || !fs.mayBeInVault(n) {
		closeHandle(h.session, n.inode, h.id)
		return
	}
	if n.failed.Load() && fs.isUnfilledDeposit(n) {
		fs.closeFailedDeposit(h)
		return
	}
	n.whileClosing(func() {
		closeHandle(h.session, n.inode, h.id)
		_ = fs.refresh(n) // at worst the ctime advances
	})
}

// closeFailedDeposit leaves the file unlocked, so that the deposit can be repeated. Until that has been
// arranged the handle stays open, which keeps the file from settling, and the session's end would do the rest.
func (fs *filesystem) closeFailedDeposit(h *handle) {
	if fs.closeThroughLastSession(h) {
		return
	}
	go func() {
		for done := false; !done; done = fs.closeThroughLastSession(h) {
			select {
			case <-h.lost:
				return
			case <-time.After(handOverRest):
			}
		}
	}()
}

// closeThroughLastSession reports whether it has closed a handle. The cell leaves a file without contents unlocked if its
// last writer's session ends, as when a mount dies (spec/SPEC.md §13). So a session is opened to be that last writer.
func (fs *filesystem) closeThroughLastSession(h *handle) bool {
	last, err := fs.cell.client.OpenSession(context.Background(), sessionTTL)
	if err != nil {
		return false
	}
	defer last.Close(context.Background()) // it expires otherwise
	request := meta.Request{Op: meta.OpOpen, Access: meta.Write, Flags: meta.Created, As: fs.vetted()}
	_, err = fs.reach(h.node, h.place, request, senderOf(last))
	if err != nil && !errors.Is(err, meta.Retained) && !errors.Is(err, meta.NotFound) {
		return false
	}
	closeHandle(h.session, h.node.inode, h.id)
	return true
}
