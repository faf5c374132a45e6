package mount

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/client"
	"ledgerline/internal/front/mount/contents"
	"ledgerline/meta"
)

// This file is about files in a vault, which settle some time after the cell has closed their last writer's handle.
// progress.go decides whether they may.

const (
	// depositRest is the wait between two tries to tell the cell whether a deposit is whole.
	depositRest = time.Second
	// takeoverTime is how long an open waits for another mount's writer. It outlasts the session of one that has died.
	takeoverTime = sessionTTL + 5*time.Second
)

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

// keepTrying repeats a try until it reports that it is done, or the mount ends.
func (fs *filesystem) keepTrying(try func() (done bool)) {
	for !fs.cell.closed.Load() && !try() {
		time.Sleep(depositRest)
	}
}

// openAlone opens a writer's handle in the cell. In a vault it waits for any other mount's, since only one can know that a deposit is whole.
func (fs *filesystem) openAlone(h *handle) error {
	writesInCell := func(other *handle) bool { return other.writes() || other.keepsUnsettled }
	deadline := time.Now().Add(takeoverTime - time.Duration(haste.Load()))
	for rest := releaseTime; ; rest = min(2*rest, longestRest) {
		request := meta.Request{Access: h.access, As: h.user}
		if !slices.ContainsFunc(h.node.openHandles(), writesInCell) {
			request.Flags = meta.IfClosed
		}
		_, err := fs.cell.inSession(func(session *client.Session) (*meta.Reply, error) { return fs.openIn(h, session, request) })
		if !errors.Is(err, meta.Conflict) {
			return err
		}
		if time.Now().After(deadline) {
			fs.Log.Error("a file in a vault was not opened for writing, since another client is writing it", "inode", h.node.inode)
			return syscall.EBUSY
		}
		time.Sleep(rest)
	}
}

// mayBuildOn reports whether some writers' changes may be laid over a saved version. In a vault that must be their own, or it would lock a
// mixture of two copies. A mount whose session has ended can meet another, and so can the one that took over from it. It needs the work lock.
func (fs *filesystem) mayBuildOn(n *node, version meta.Attr, writers ...*handle) bool {
	isOwn := slices.ContainsFunc(writers, func(h *handle) bool { return h.progress.hasSaved(version) })
	return isOwn || !fs.isDeposit(n)
}

// checkOwnDeposit comes before a writer's change, which may not be laid over what another client has saved since that writer began.
func (fs *filesystem) checkOwnDeposit(h *handle) error {
	n := h.node
	if n.deposit.replacedAt < h.progress.beganAt || slices.Contains(n.edits.writers, h) || fs.mayBuildOn(n, n.baseAttr()) {
		return nil
	}
	return fs.reportLoss(n, contents.ErrConflict)
}

// closeInCell closes the cell's handle, once the file has been detached.
func (fs *filesystem) closeInCell(h *handle) {
	if h.id == 0 || !h.writes() && !h.keepsUnsettled || !fs.mayBeInVault(h.node) {
		closeHandle(h.session, h.node.inode, h.id)
		return
	}
	done := fs.closeDeposit(h)
	if !done {
		go fs.keepTrying(func() bool { return fs.closeDeposit(h) })
	}
}

// closeDeposit reports whether it has closed a handle. That stays open, which keeps
// the file from settling, until the cell knows whether the file is whole.
func (fs *filesystem) closeDeposit(h *handle) bool {
	n := h.node
	n.work.Lock()
	err := fs.concludeDeposit(h)
	n.work.Unlock()
	if isUnanswered(err) {
		return false
	}
	n.whileClosing(func() {
		err = tryToClose(h.session, n.inode, h.id)
		_ = fs.refresh(n) // at worst the ctime advances
	})
	return !isUnanswered(err)
}
