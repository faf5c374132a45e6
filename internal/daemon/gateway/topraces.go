package gateway

import (
	"bytes"
	"strings"

	"ledgerline/internal/core/intake"
	"ledgerline/internal/core/voter"
	"ledgerline/meta"
)

// maxResettles is how often a write is checked again for an answer that settlePaths may have caused, but that may be its own too.
const maxResettles = 8

// heedRace passes on the answer to a checked write, unless it may be due to a change since the check.
func (r heldRequest) heedRace(sent voter.Request, reply []byte) {
	who, code := r.write.who, intake.CodeOf(reply)
	own := who.conn.RequestIn(r.Request)
	isGuarded := own.IfInode|own.IfVersion|own.IfTarget|own.IfTargetVersion|own.Cursor != 0
	isChanged := !bytes.Equal(sent.Call, r.Call)
	takesName := own.Op == meta.OpUnlink || own.Op == meta.OpRename
	lostRace := takesName && (code == meta.VersionMismatch && !isGuarded || code == meta.Exists && own.Flags&meta.NoReplace == 0)
	// If a second check has read what the first did, it is the client's guard that fails.
	mayHaveLost := takesName && code == meta.VersionMismatch && !bytes.Equal(sent.Call, r.failed) ||
		r.rechecks < maxResettles && mayBeOfSettling(code, own, who.conn.RequestIn(sent))
	switch {
	case own.Session != 0 && lostRace:
		// The cell would only repeat its answer. A retry gets that too, and so comes here as well.
		r.To.Deliver(r.Tag, meta.Conflict.Reply())
	case own.Session != 0 || !isChanged || !lostRace && !mayHaveLost:
		r.To.Deliver(r.Tag, reply)
	case r.rechecks == maxRechecks:
		r.To.Deliver(r.Tag, intake.KeepsChanging.Reply())
	default:
		r.write.Request, r.failed = own, sent.Call
		r.rechecks++
		go who.gateway.checkAndConclude([]heldRequest{r})
	}
}

func mayBeOfSettling(code meta.Code, own, sent *meta.Request) bool {
	isDoomed := strings.HasSuffix(sent.Path, "/.") || strings.HasSuffix(sent.ToPath, "/.")
	return code == meta.Loop && sent.Flags&^own.Flags&meta.Direct != 0 || code == meta.Invalid && isDoomed
}
