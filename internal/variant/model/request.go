package model

import (
	"bytes"
	"crypto/sha256"
	"math/big"
	"slices"

	"ledgerline/meta"
)

// request is one call while it is carried out. The purge uses one without a call,
// for the effects that it shares with writes.
type request struct {
	*state
	meta.Call
	number   uint64 // N
	seed     [32]byte
	position uint32
	reply    encoder
	// told has the feeds that have this write's "changed", which each gets once. It is nil for other events.
	told map[uint64]bool

	// These measure the effects, for the last table of §6. No write touches two accounts.
	destroyedXattrs    uint64
	anchored           []uint64 // directories, each once
	disturbed          []uint64 // directories (§21), perhaps twice
	eventBytes, spread int
	charged            uint64 // the account
	fileRise, byteRise big.Int
	lacksRoom          bool
	ignoresLimits      bool
}

var operations = map[meta.Op]func(*request) meta.Code{
	meta.OpStat:           (*request).stat,
	meta.OpReadlink:       (*request).readlink,
	meta.OpList:           (*request).list,
	meta.OpGetXattr:       (*request).getXattr,
	meta.OpListXattr:      (*request).listXattr,
	meta.OpGetLease:       (*request).getLease,
	meta.OpChanges:        (*request).readChanges,
	meta.OpCreate:         (*request).create,
	meta.OpMkdir:          (*request).create,
	meta.OpMknod:          (*request).create,
	meta.OpSymlink:        (*request).create,
	meta.OpLink:           (*request).link,
	meta.OpUnlink:         (*request).unlink,
	meta.OpRmdir:          (*request).unlink,
	meta.OpRename:         (*request).rename,
	meta.OpSetAttr:        (*request).setAttr,
	meta.OpSetXattr:       (*request).setXattr,
	meta.OpRemoveXattr:    (*request).setXattr,
	meta.OpRetain:         (*request).retain,
	meta.OpHold:           (*request).hold,
	meta.OpUnhold:         (*request).unhold,
	meta.OpWatch:          (*request).watch,
	meta.OpUnwatch:        (*request).unwatch,
	meta.OpOpenSession:    (*request).openSession,
	meta.OpKeepAlive:      (*request).keepAlive,
	meta.OpCloseSession:   (*request).closeSession,
	meta.OpOpen:           (*request).open,
	meta.OpClose:          (*request).close,
	meta.OpNonce:          (*request).nonce,
	meta.OpAcquire:        (*request).acquire,
	meta.OpRenew:          (*request).renew,
	meta.OpRelease:        (*request).release,
	meta.OpUsage:          (*request).usage,
	meta.OpPlaces:         (*request).places,
	meta.OpMoves:          (*request).moves,
	meta.OpCache:          (*request).cache,
	meta.OpRenewCache:     (*request).renewCache,
	meta.OpReleaseCache:   (*request).releaseCache,
	meta.OpMakeVault:      forOperators((*request).makeVault),
	meta.OpSetQuota:       forOperators((*request).setQuota),
	meta.OpSetUsage:       forOperators((*request).setUsage),
	meta.OpSetShares:      forOperators((*request).setShares),
	meta.OpSetLongestTerm: forOperators((*request).setLongestTerm),
	meta.OpRevoke:         forOperators((*request).revoke),
	meta.OpPin:            forOperators((*request).pinPath),
	meta.OpTrash:          (*request).readTrash,
	meta.OpTrashXattr:     (*request).readTrashXattr,
	meta.OpDropTrash:      forOperators((*request).dropTrash),
	meta.OpSetGauge:       forOperators((*request).setGauge),
	meta.OpAudit:          (*request).readAudit,
	meta.OpSetAudit:       forOperators((*request).setAudit),
	meta.OpTrimAudit:      forOperators((*request).trimAudit),
}

func forOperators(operation func(*request) meta.Code) func(*request) meta.Code {
	return func(r *request) meta.Code {
		if !r.isOperator() {
			return meta.NotPermitted
		}
		return operation(r)
	}
}

func (r *request) flag(flag meta.Flags) bool { return r.Flags&flag != 0 }
func (r *request) isLight() bool             { return !r.flag(meta.Heavy) && r.Op != meta.OpPin }

func (r *request) random(k uint32) [32]byte {
	return sha256.Sum256(encoder{}.rest(string(r.seed[:])).be32(r.position).be32(k))
}

func (r *request) read() []byte {
	r.reply = meta.OK.Reply()
	code := operations[r.Op](r)
	if code != meta.OK {
		return code.Reply()
	}
	return r.reply
}

// write is the first table of §6, "What is common to writes".
func (r *request) write() []byte {
	if r.Session == 0 || r.Op == meta.OpOpenSession {
		return r.attempt()
	}
	kept, isTaken := read(r.state, retryKey(r.Session, r.ID), decodeRetry)
	switch {
	case r.checkSession() != meta.OK:
		return r.checkSession().Reply()
	case r.Op == meta.OpKeepAlive || r.Op == meta.OpCloseSession:
		return r.attempt()
	case isTaken && kept.id == r.ID && r.continues(kept):
		return r.attemptNextStep()
	case isTaken && kept.id == r.ID:
		return []byte(kept.reply)
	case kept.id > r.ID || r.ID <= r.session(r.Session).floor:
		return meta.StaleRequest.Reply()
	}
	r.freeRetries()
	isOver := r.lacksRetryUnits()
	tendsWhatIsHeld := r.Op == meta.OpRenew || r.Op == meta.OpRelease || r.Op == meta.OpClose && !r.flag(meta.AndSet)
	if isOver && !tendsWhatIsHeld {
		return meta.Overloaded.Reply()
	}
	reply := r.attempt()
	code := meta.Code(reply[0])
	if isOver && (r.Op == meta.OpRenew || code != meta.OK) {
		return reply
	}
	if code != meta.NeedsHeavy && code != meta.PlaceNeeded && code != meta.Cached {
		r.keep(reply)
	}
	return reply
}

// freeRetries raises the floor with the same write, so that a late duplicate of one whose record has gone never runs.
func (r *request) freeRetries() {
	if r.Unanswered == 0 {
		return
	}
	s := r.session(r.Session)
	s.floor = max(s.floor, r.Unanswered-1)
	r.saveSession(r.Session, s)
	answered := r.answered()
	for _, id := range answered[:min(len(answered), meta.FreeRetries)] {
		r.delete(retryKey(r.Session, id))
	}
}

// answered returns the IDs of the session's retry records that are below Unanswered, ascending.
func (r *request) answered() (ids []uint64) {
	if r.Unanswered == 0 {
		return nil
	}
	for _, value := range r.scan(key(retryTable, r.Session)) {
		id := decodeRetry(decoder(value)).id
		if id < r.Unanswered {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// lacksRetryUnits is the last two rows of the table.
func (r *request) lacksRetryUnits() bool {
	if r.indexed(retryUnits.totalKey()) < meta.SpareRetries {
		return false
	}
	needsSlot := !r.has(retryKey(r.Session, r.ID))
	return needsSlot && r.isOutOf(retryUnits) || !r.isOperator() && r.hasUsed(retryUnits, 2)
}

func (r *request) keep(reply []byte) {
	r.put(retryKey(r.Session, r.ID), retry{r.ID, r.leaseTime, string(reply)}.encode())
}

// continues reports whether the write is the next step of the Unhold whose reply is kept.
func (r *request) continues(kept retry) bool {
	ending := encoder{}.byte(moreTag).byte(cursorTag).uint(r.Cursor)
	return r.Op == meta.OpUnhold && r.Cursor != 0 && bytes.HasSuffix([]byte(kept.reply), ending)
}

func (r *request) attemptNextStep() []byte {
	reply := r.attempt()
	if meta.Code(reply[0]) == meta.OK {
		r.keep(reply)
	}
	return reply
}

// attempt carries a write out, and undoes it if its effects are refused.
func (r *request) attempt() []byte {
	if r.meetsFullBacklog() {
		return meta.AuditFull.Reply()
	}
	if r.isFenced() && r.Lease != 0 && !r.holdsLease() {
		return meta.LeaseLost.Reply()
	}
	before := len(r.log)
	earlierEvents := r.events
	r.reply = meta.OK.Reply()
	code := operations[r.Op](r)
	if code == meta.OK {
		code = r.checkEffects()
	}
	if code == meta.OK {
		code = r.passCacheLeases()
	}
	if code != meta.OK {
		r.undo(before)
		r.events = earlierEvents
		r.recordRefusal(code)
		if code == meta.Cached {
			r.recall()
		}
		return code.Reply()
	}
	r.updateAccount()
	r.recordOrder()
	return r.reply
}

func (r *request) checkEffects() meta.Code {
	switch {
	case r.isLight() && len(r.anchored) > meta.LightAnchors:
		return meta.NeedsHeavy
	case r.isLight() && r.destroyedXattrs > meta.LightXattrs:
		return meta.NeedsHeavy
	case r.isLight() && r.eventBytes > meta.LightEventBytes:
		return meta.NeedsHeavy
	case r.isLight() && r.spread > meta.LightSteps:
		return meta.NeedsHeavy
	case r.passesLimit() && !r.ignoresLimits || r.lacksRoom:
		return meta.NoSpace
	}
	return meta.OK
}

func (r *request) isFenced() bool {
	switch r.Op {
	case meta.OpMakeVault:
		return true
	case meta.OpClose:
		return r.flag(meta.AndSet)
	}
	return r.Op >= meta.OpCreate && r.Op <= meta.OpUnhold
}
