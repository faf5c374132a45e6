package intake

import (
	"strings"

	"ledgerline/internal/core/voter"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// room is what the last view said of the cell's disks and memory.
type room struct{ short, nearlyFull, allButFull, shortOfMemory, outOfMemory bool }

func roomIn(view *wire.View) room {
	return room{
		short: len(view.ShortOfSpace()) > 0, nearlyFull: len(view.NearlyFull()) > 0,
		allButFull: view.IsAllButFull(), shortOfMemory: len(view.ShortOfMemory()) > 0, outOfMemory: len(view.OutOfMemory()) > 0,
	}
}

// refusal returns nil if there is room for a request.
func (room room) refusal(who *Conn, r voter.Request) *meta.Refusal {
	switch {
	case !room.allows(who, r):
		return &disksFull
	case room.shortOfMemory && addsHolding(who, r) && (room.outOfMemory || !isOperators(who, who.RequestIn(r))):
		return &memoryFull
	}
	return nil
}

func isOperators(who *Conn, r *meta.Request) bool {
	return who.caller.Admin && (r.As == nil || r.As.UID == 0)
}

// addsHolding leaves out an administrator's sessions, which her commands need.
func addsHolding(who *Conn, r voter.Request) bool {
	switch r.Op {
	case meta.OpOpenSession:
		return !who.caller.Admin
	case meta.OpCreate:
		return who.RequestIn(r).Flags&meta.AndOpen != 0
	}
	return r.Op == meta.OpOpen || r.Op == meta.OpAcquire || r.Op == meta.OpCache
}

// allows keeps users from the disks' reserve. It lists what they may do, so that a new kind of write is
// refused until somebody has shown it to be bounded. An administrator who acts for a user, as a shared
// mount does, counts as that user. She has half of the reserve for anything, and the rest only to get out of it.
// A removal takes room until its record in the trash is dropped, so the last quarter is kept for dropping.
func (room room) allows(who *Conn, r voter.Request) bool {
	if !room.short || r.Op.IsRead() {
		return true
	}
	request := who.RequestIn(r)
	if isOperators(who, request) {
		removes := r.Op == meta.OpUnlink || r.Op == meta.OpRmdir
		return !(room.nearlyFull && fills(request) || room.allButFull && removes)
	}
	switch r.Op {
	case meta.OpOpenSession, meta.OpKeepAlive, meta.OpCloseSession, meta.OpRenew, meta.OpRelease, meta.OpReleaseCache, meta.OpUnwatch:
		return true
	case meta.OpOpen:
		return request.Access&meta.Write == 0 // a mount reads through a handle
	case meta.OpClose:
		return request.Flags&meta.AndSet == 0
	case meta.OpUnlink, meta.OpRmdir, meta.OpRemoveXattr:
		return !room.nearlyFull // a removal's events can be larger than what it frees
	}
	return false
}

// fills reports whether a write stores more of the archive. A forward or a setting is part of removing and collecting.
func fills(r *meta.Request) bool {
	switch r.Op {
	case meta.OpCreate, meta.OpMkdir, meta.OpMknod, meta.OpLink:
		return true
	case meta.OpSymlink:
		return !meta.IsForwardTarget(r.Value)
	case meta.OpSetXattr:
		isNote := strings.HasPrefix(r.Name, meta.OwnXattrPrefix) || strings.HasPrefix(r.Name, meta.ShownXattrPrefix)
		return r.Name != meta.StoreXattr && r.Name != meta.HomesXattr && !isNote
	case meta.OpSetAttr, meta.OpClose:
		return r.Set&(meta.SetContent|meta.SetSize) != 0 // the former contents stay in the trash
	}
	return false
}
