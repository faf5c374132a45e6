package mount

import (
	"syscall"

	"ledgerline/meta"
)

// This file is about setuid and setgid, which a write by anybody but root clears. The kernel does that only if the mode that it has is
// up to date, and the cell only if the save is in that user's name. So a draft remembers such a write until a chmod follows it here.

const privilegeBits = syscall.S_ISUID | syscall.S_ISGID

// withoutPrivilege leaves a setgid bit that means nothing, as the cell does.
func withoutPrivilege(mode uint32) uint32 {
	if mode&syscall.S_IXGRP == 0 {
		return mode &^ syscall.S_ISUID
	}
	return mode &^ privilegeBits
}

// isUnprivileged reports whether anybody but root has opened it, or made the latest call that changes the file through it.
func (h *handle) isUnprivileged() bool {
	return h.user != nil && (h.user.UID != 0 || h.changingUser.Load() != 0)
}

// clearPrivilege adds to a draft's save what the cell would leave out for root.
func (d *draft) clearPrivilege(save *meta.Request) {
	if mode := withoutPrivilege(save.Mode); d.dropsPrivilege && mode != save.Mode && d.author.UID == 0 {
		save.Set |= meta.SetMode
		save.Mode = mode
	}
}

// onlyDropsPrivilege recognises the kernel clearing setuid and setgid before a
// write, which it does in the name of a writer who need not be the owner.
func onlyDropsPrivilege(request meta.Request, attr meta.Attr) bool {
	return request.Set == meta.SetMode && request.Mode&^attr.Mode == 0 && (request.Mode^attr.Mode)&^privilegeBits == 0
}
