package mount

import (
	"errors"
	"math"
	"slices"

	"ledgerline/client"
	"ledgerline/meta"
)

// This file is for a cell that still follows rules 7, which refuse the flags Whole and Resume. There a deposit counts as whole once it
// has been saved without Abandon. Each request tries rules 8 first, so the cell may switch at any moment.

// lacksRules8 is for the answer to a request that is valid but for such a flag.
func lacksRules8(err error) bool { return errors.Is(err, client.ErrOlderRules) }

// followsRules7 asks a file's cell. The answer may be out of date at once.
func (fs *filesystem) followsRules7(n *node) (bool, error) {
	_, err := fs.usageOf(n, meta.WithHistory)
	if lacksRules8(err) {
		return true, nil
	}
	return false, err
}

// checkLockedWhole is for a file that has refused saveOwnSize. If it is still a part, only a hold above it has frozen it, and it will not settle.
func (fs *filesystem) checkLockedWhole(n *node) error {
	isPart, err := fs.isPart(n)
	if isPart {
		return meta.Retained
	}
	return err
}

// partUnderRules8 is Abandon, with a flag that has no effect on a save but to make rules 7 refuse it.
const partUnderRules8 = meta.Abandon | meta.Resume

// mayHaveJoinedOtherMount reports whether a draft patches or extends a file that another mount may be depositing, as rules 7 allow.
// Its fsync must then leave the file unmarked, so that its close has nothing to say. That would undo the mark of the other, if it had given up.
func (fs *filesystem) mayHaveJoinedOtherMount(n *node) bool {
	hasBegunFile := func(h *handle) bool { return !h.released.Load() && (h.made || h.progress.filled == math.MaxInt64) }
	return !fs.Sync && n.setbackOfDraft() == nil && !slices.ContainsFunc(n.deposit.writers, hasBegunFile)
}

// saveOwnSize ends a part, by giving the file the size that it has. Its mode and mtime stay, if the mount may set those. It needs the work lock.
func (fs *filesystem) saveOwnSize(h *handle, attr meta.Attr) (err error) {
	request := meta.Request{
		Op: meta.OpSetAttr, Set: meta.SetSize | meta.SetMode | meta.SetMtime, IfVersion: attr.Version, As: h.user,
		Size: attr.Size, Mode: attr.Mode, Mtime: attr.Mtime,
	}
	if fs.shared && h.user.UID != attr.UID {
		request.As = fs.vetted()
	}
	h.node.whileClosing(func() {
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
			h.node.observe(&reply.Attr)
		}
	})
	return err
}

// mayLoseBlank reports whether a writer has finished a file of which no bytes are stored. Rules 7 take that for a part if its session ends.
func (h *handle) mayLoseBlank() bool {
	attr := h.node.stored()
	return attr.Digest == meta.Digest{} && h.isWhole() && h.progress.hasSaved(attr)
}
