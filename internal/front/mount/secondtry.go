package mount

import "time"

// This file is about an open that admit has refused to a caller outside the mount's PID namespace. The kernel tries
// once more, but all such callers have the number 0, so the mount cannot tell that try from another's first. For a while it gives each
// of their lookups a view of its own instead. Nobody has that open, so it keeps no version and needs no refusal.

// secondTryTime is ample for the kernel to walk a path again.
const secondTryTime = 5 * time.Second

func (fs *filesystem) noteRefusal(open refusedOpen) {
	if open.thread == 0 {
		fs.unseenRefusals.put(open.inode, time.Now())
	}
}

func (fs *filesystem) needsOwnView(thread uint32, inode uint64) bool {
	if thread != 0 {
		return false
	}
	refused, found := fs.unseenRefusals.get(inode)
	return found && time.Since(refused) < secondTryTime
}

// isOnlyOf reports whether no other handle is open on the view.
func (v *view) isOnlyOf(h *handle) bool {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	return !v.has(func(other *handle) bool { return other != h })
}
