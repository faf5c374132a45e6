package gateway

import (
	"ledgerline/internal/core/voter"
	"ledgerline/meta"
)

// growsTheTree reports whether a request adds a user's records that no bound on her name limits.
// An administrator who acts for a user, as a shared mount does, counts as that user.
func growsTheTree(who *identity, r voter.Request) bool {
	switch r.Op {
	case meta.OpCreate, meta.OpMkdir, meta.OpMknod, meta.OpSymlink, meta.OpLink, meta.OpSetXattr:
	default:
		return false
	}
	if !who.admin {
		return true
	}
	var request meta.Request
	_ = request.Decode(string(r.Call[len(who.encoded):])) // it has passed the check
	return request.As != nil && request.As.UID != 0
}
