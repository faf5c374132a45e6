package mount

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/meta"
)

// This file is about files in a vault, which settle some time after the cell has closed their last writer's handle.
// progress.go decides whether they may.

// depositRest is the wait between two tries to tell the cell whether a deposit is whole.
const depositRest = time.Second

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

// isDeposit reports whether a vault may come to lock a file.
func (fs *filesystem) isDeposit(n *node) bool { return n.stored().Nlink > 0 && fs.mayBeInVault(n) }

// isBlank reports whether no bytes of a file are stored. The cell takes such a file for a part if a writer's session ends.
func isBlank(attr meta.Attr) bool { return attr.Digest == meta.Digest{} }

// keepTrying repeats a try in the background, until it reports that it is done or the mount ends.
func (fs *filesystem) keepTrying(try func() (done bool)) {
	go func() {
		for done := false; !done; done = fs.cell.closed.Load() || try() {
			time.Sleep(depositRest)
		}
	}()
}

// closeInCell closes the cell's handle, once the file has been detached.
func (fs *filesystem) closeInCell(h *handle) {
	if h.id == 0 || !h.writes() && !h.keepsUnsettled || !fs.mayBeInVault(h.node) {
		closeHandle(h.session, h.node.inode, h.id)
	} else if !fs.closeDeposit(h) {
		fs.keepTrying(func() bool { return fs.closeDeposit(h) })
	}
}

// closeDeposit reports whether it has closed a handle. That stays open, which keeps
// the file from settling, until the cell knows whether the file is whole.
func (fs *filesystem) closeDeposit(h *handle) bool {
	n := h.node
	n.work.Lock()
	var err error
	if h.progress.hasGoneOn() {
		err = fs.refresh(n) // another's save may have taken the mark away
	}
	if !isUnanswered(err) {
		err = cmp.Or(fs.markPart(h), fs.keepBlankWhole(h))
	}
	mustNotLapse := h.hasLeftBlank() && !h.mayHaveLapsed()
	n.work.Unlock()
	if isUnanswered(err) {
		return false
	}
	if n.failed.Load() && isBlank(n.stored()) && fs.isDeposit(n) {
		return isClosed(h.lost) || fs.closeThroughLastSession(h)
	}
	n.whileClosing(func() {
		err = tryToClose(h.session, n.inode, h.id)
		_ = fs.refresh(n) // at worst the ctime advances
	})
	return !isUnanswered(err) && !(mustNotLapse && h.mayBeLost())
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
	return !isUnanswered(tryToClose(h.session, h.node.inode, h.id)) // a later try needs a last writer again
}
