package mount

import (
	"io"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/internal/front/mount/contents"
	"ledgerline/meta"
)

// This file is about a log that this machine and another are appending to with no lock, so that merges keep moving its last lines.
// Its readers share a view with its writers, whose pages cannot keep a version for them. So they read past the
// pages, and one that has read lines which then move is given the rest of the draft as it was before that.

const (
	// busyTime is how long a file counts as such a log, after a merge has moved lines.
	busyTime = 10 * time.Second
	// maxEnds is how often a reader is shown the end of that draft. One that comes again is waiting for more, and gets ESTALE.
	maxEnds = 2
)

// formerDraft is the one that misled a handle.
type formerDraft struct {
	*contents.Copy
	// ends counts the reads that have found nothing more in it.
	ends int
}

func (h *handle) readsBusyLog() bool {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.access == meta.Read && time.Since(h.node.movedAt) < busyTime
}

// keepFormer takes the place of any earlier one. The draft may be nil. It needs the work lock.
func (h *handle) keepFormer(draft *contents.Copy) {
	h.former.Close()
	h.former = formerDraft{}
	if draft != nil && h.pastPages {
		h.former.Copy = draft.Share()
	}
}

// readFormer reports whether it has answered a read. It needs the work lock.
func (h *handle) readFormer(in *fuse.ReadIn, buffer []byte) (count int, answered bool) {
	h.node.mu.Lock()
	misled, movedFrom := h.misled, h.movedFrom
	h.node.mu.Unlock()
	if !misled {
		h.keepFormer(nil)
	}
	if h.former.Copy == nil || isIntoPages(in) || int64(in.Offset) <= movedFrom {
		return 0, false
	}
	count, err := h.former.ReadAt(buffer[:in.Size], int64(in.Offset))
	if count == 0 {
		h.former.ends++
	}
	return count, (err == nil || err == io.EOF) && h.former.ends <= maxEnds
}

// askAtEnd makes the request for the size with which the kernel begins any other read that passes the end.
func (fs *filesystem) askAtEnd(h *handle, in *fuse.ReadIn) fuse.Status {
	h.node.mu.Lock()
	passesEnd := in.Offset+uint64(in.Size) > h.view.attr().Size && !h.misled
	h.node.mu.Unlock()
	if !passesEnd {
		return fuse.OK
	}
	status := fs.GetAttr(nil, &fuse.GetAttrIn{InHeader: in.InHeader, Flags_: fuse.FUSE_GETATTR_FH, Fh_: in.Fh}, new(fuse.AttrOut))
	if status == fuse.Status(syscall.ESTALE) {
		return fuse.OK // the kernel has not taken the size, but this read does not go by that
	}
	return status
}
