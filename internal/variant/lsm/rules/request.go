// Package rules is spec/SPEC.md as straight-line functions against a transaction.
//
// An operation lists its refusals in the order of its table, and the first that holds is the answer. It then makes its
// effects. Nothing here knows whether it runs as a guess or in the serial stage: it sees the state only through the transaction.
package rules

import (
	"bytes"
	"slices"
	"sync"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/live"
	"ledgerline/internal/variant/lsm/txn"
	"ledgerline/meta"
)

// Clock is the two times of a round, and the rules that it follows.
type Clock struct {
	Now       int64
	LeaseTime uint64
	Rules     meta.Rules
}

// ClockOf returns a round's clock.
func ClockOf(round *variant.Round) Clock { return Clock{round.WallTime, round.LeaseTime, round.Rules} }

// hasRules9 is false where §19 says how version 8 differs.
func (c Clock) hasRules9() bool { return c.Rules >= meta.Rules9 }

// Outcome is the result of one run of a call, beside the effects in its transaction.
type Outcome struct {
	Reply []byte
	// Numbered says that a write's number is in its reply or its records, so that they hold for that base only.
	Numbered bool
	// Timed says that the reply depends on the times or the rules, as it does if it asks whether a file has settled, is due, is sealed or was touched. No read depends on the clock otherwise.
	Timed bool
}

// request is one run of one call. It is reused, so a condition that the transaction keeps must not capture it.
type request struct {
	*txn.Tx
	Clock
	*meta.Call
	code  meta.Code
	reply layout.Writer
	heavy bool
	timed bool

	// The rest is for writes.
	seed     *[32]byte
	position int
	// n is the write's number. Only number reads it, and sets numbered.
	n          uint64
	numbered   bool
	charge     txn.Charge
	room       txn.Room
	disturbed  live.Disturbance
	eventBytes int
	// raised has, for a light write, the directories whose anchors it has raised.
	raised []uint64
	// overworked says that a light write would destroy, raise or climb too much.
	overworked bool
	// repeating says that its one event is being announced at further places.
	repeating bool
	// excused says that it runs although its caller has no room for a retry record.
	excused bool
	// continuing says that it runs although its ID has a retry record.
	continuing bool
	// audited is what isAudited says. Such a write counts what it has found.
	audited    bool
	foundCount int

	spare                *spare
	waysUsed, inodesUsed int
}

// spare holds the ways and inodes of a request's two paths, unless they are unusually deep or devious.
type spare struct {
	// path is the longest of the events of one broadcast.
	path   []byte
	inodes [2]inode
	ways   [2][48]ancestor
	// found has an audited write's subject or place, and then a rename's target.
	found [2]topic
}

var requests = sync.Pool{New: func() any { return &request{spare: new(spare)} }}

func newRequest(tx *txn.Tx, clock Clock, call *meta.Call, buffer []byte) *request {
	r := requests.Get().(*request)
	heavy := call.Flags&meta.Heavy != 0 || call.Op == meta.OpPin
	*r = request{Tx: tx, Clock: clock, Call: call, reply: append(buffer[:0], byte(meta.OK)), heavy: heavy, spare: r.spare}
	return r
}

// finish ends the use of the request.
func (r *request) finish() Outcome {
	defer requests.Put(r)
	return Outcome{Reply: r.encodedReply(), Numbered: r.numbered, Timed: r.timed}
}

func (r *request) encodedReply() []byte {
	if r.refused() {
		return append(r.reply[:0], byte(r.code))
	}
	return r.reply
}

// refuse is one row of a table of refusals.
func (r *request) refuse(code meta.Code, holds bool) {
	if holds && !r.refused() {
		r.code = code
	}
}

func (r *request) refused() bool { return r.code != meta.OK }

func (r *request) has(flag meta.Flags) bool { return r.Flags&flag != 0 }

func (r *request) number() uint64 {
	r.numbered = true
	return r.n
}

// Read answers a read. The reply overwrites the buffer.
func Read(tx *txn.Tx, clock Clock, call *meta.Call, buffer []byte) (Outcome, error) {
	r := newRequest(tx, clock, call, buffer)
	err := tx.Run(func() { operations[call.Op](r) })
	return r.finish(), err
}

// Write runs one write of a round whose base is given. The reply overwrites the buffer.
func Write(tx *txn.Tx, round *variant.Round, base uint64, position int, buffer []byte) (Outcome, error) {
	r := newRequest(tx, ClockOf(round), &round.Writes[position], buffer)
	r.seed = &round.Seed
	r.position = position
	r.n = base + uint64(position)
	err := tx.Run(r.write)
	return r.finish(), err
}

var operations = [meta.LastOp + 1]func(*request){
	meta.OpStat:           (*request).stat,
	meta.OpReadlink:       (*request).readlink,
	meta.OpList:           (*request).list,
	meta.OpGetXattr:       (*request).getXattr,
	meta.OpListXattr:      (*request).listXattr,
	meta.OpGetLease:       (*request).getLease,
	meta.OpChanges:        (*request).changes,
	meta.OpUsage:          (*request).usage,
	meta.OpPlaces:         forAdministrators((*request).places),
	meta.OpMoves:          (*request).moves,
	meta.OpCreate:         (*request).makeInode,
	meta.OpMkdir:          (*request).makeInode,
	meta.OpMknod:          (*request).makeInode,
	meta.OpSymlink:        (*request).makeInode,
	meta.OpLink:           (*request).link,
	meta.OpUnlink:         (*request).remove,
	meta.OpRmdir:          (*request).remove,
	meta.OpRename:         (*request).rename,
	meta.OpSetAttr:        (*request).setAttr,
	meta.OpSetXattr:       (*request).changeXattr,
	meta.OpRemoveXattr:    (*request).changeXattr,
	meta.OpRetain:         (*request).retain,
	meta.OpHold:           (*request).hold,
	meta.OpUnhold:         (*request).unhold,
	meta.OpMakeVault:      (*request).makeVault,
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
	meta.OpSetQuota:       forOperators((*request).setQuota),
	meta.OpSetUsage:       forOperators((*request).setUsage),
	meta.OpSetShares:      forOperators((*request).setShares),
	meta.OpSetLongestTerm: forOperators((*request).setLongestTerm),
	meta.OpRevoke:         forOperators((*request).revoke),
	meta.OpPin:            forOperators((*request).protectPath),
	meta.OpTrash:          forAdministrators((*request).listTrash),
	meta.OpTrashXattr:     forAdministrators((*request).trashXattr),
	meta.OpDropTrash:      forOperators((*request).dropTrash),
	meta.OpSetGauge:       forOperators((*request).setGauge),
	meta.OpCache:          (*request).cache,
	meta.OpRenewCache:     (*request).renewCache,
	meta.OpReleaseCache:   (*request).releaseCache,
	meta.OpAudit:          (*request).readAudit,
	meta.OpSetAudit:       forOperators((*request).setAudit),
	meta.OpTrimAudit:      forOperators((*request).trimAudit),
}

// write is "What is common to writes" (§6).
func (r *request) write() {
	if r.Session == 0 || r.Op == meta.OpOpenSession {
		r.perform()
		return
	}
	slot := layout.RetryKey(r.Session, r.ID)
	admitted := r.AssumesAdmitted(r.Call) || r.admit(slot)
	if !admitted {
		return
	}
	r.perform()
	if r.keepsAnswer() {
		r.Put(slot, layout.Retry{ID: r.ID, LeaseTime: r.LeaseTime, Reply: r.encodedReply()}.Encode())
	}
}

func (r *request) keepsAnswer() bool {
	if r.continuing {
		return !r.refused()
	}
	if r.excused {
		return r.Op != meta.OpRenew && !r.refused()
	}
	return r.Op.NeedsID() && r.code != meta.NeedsHeavy && r.code != meta.PlaceNeeded && r.code != meta.Cached
}

// onlyKeepsOrGivesUp reports whether the write does nothing but keep or give up what its session holds.
func (r *request) onlyKeepsOrGivesUp() bool {
	return r.Op == meta.OpRenew || r.Op == meta.OpRelease || r.Op == meta.OpClose && !r.has(meta.AndSet)
}

// admit refuses a write, or repeats the answer that was kept for it, or else reports that it is to be performed. It must admit, with no excuse, all that live.Tables.Admits does.
func (r *request) admit(slot layout.Key) bool {
	session := r.ownSession()
	if r.refused() || !r.Op.NeedsID() {
		return !r.refused()
	}
	kept := layout.ParseRetry(r.Get(slot))
	if kept.ID == r.ID {
		r.continuing = r.continues(kept.Reply)
		if !r.continuing {
			r.reply = append(r.reply[:0], kept.Reply...)
		}
		return r.continuing
	}
	r.refuse(meta.StaleRequest, kept.ID > r.ID || r.ID <= session.Floor)
	if r.refused() {
		return false
	}
	if r.Unanswered != 0 {
		r.Free(r.Session, r.Unanswered)
	}
	lacksRoom := r.Get(slot) == nil && r.isOutOf(live.RetryUnits) || r.Is(&r.Caller, live.Overdrawn)
	r.excused = lacksRoom && r.onlyKeepsOrGivesUp()
	r.refuse(meta.Overloaded, lacksRoom && !r.excused)
	return !r.refused()
}

// continues reports whether the write is the next step of an Unhold that gave a reply (§6).
func (r *request) continues(reply []byte) bool {
	return r.Op == meta.OpUnhold && r.Cursor != 0 && bytes.HasSuffix(reply, layout.Writer{moreTag, cursorTag}.Uint(r.Cursor))
}

func (r *request) ownSession() layout.Session {
	session := layout.ParseSession(r.Get(layout.Sessions.Of(r.Session)))
	r.refuse(meta.SessionEnded, !session.IsLive())
	r.refuse(meta.AccessDenied, string(session.Name) != r.Caller.Name)
	return session
}

func (r *request) isOutOf(quota live.Quota) bool { return r.Is(&r.Caller, live.OutOf(quota)) }

// perform runs the operation between its fence and the refusals that are about its effects.
func (r *request) perform() {
	r.audited = r.isAudited()
	r.refuse(meta.AuditFull, r.audited && r.meetsFullBacklog())
	r.refuse(meta.LeaseLost, r.Lease != 0 && r.isFenced() && !r.holdsLease())
	if r.refused() {
		return
	}
	operations[r.Op](r)
	r.refuse(meta.NeedsHeavy, r.overworked || !r.heavy && r.eventBytes > meta.LightEventBytes)
	if !r.refused() {
		allowed := r.Charge(r.charge)
		r.refuse(meta.NoSpace, !allowed || !r.HasRoom(r.room))
		r.heedCacheLeases()
	}
	if r.refused() {
		r.Discard()
	}
	if r.audited {
		r.recordRefusal()
	}
	if r.code == meta.Cached {
		r.recall()
	}
}

func (r *request) isFenced() bool {
	return r.Op >= meta.OpCreate && r.Op <= meta.OpUnhold || r.Op == meta.OpMakeVault || r.Op == meta.OpClose && r.has(meta.AndSet)
}

// The bits of a mode.
const (
	toRead   = 4
	toWrite  = 2
	toSearch = 1

	othersWrite = 0o0002
	groupSearch = 0o0010
	sticky      = 0o1000
	setgid      = 0o2000
	setuid      = 0o4000
)

func inGroup(user *meta.User, gid uint32) bool {
	return user.GID == gid || slices.Contains(user.Groups, gid)
}

// permits reports whether a user may do all that is wanted (§4).
func permits(access layout.Access, user *meta.User, wanted uint32) bool {
	switch {
	case user.UID == 0:
		return true
	case user.UID == access.UID:
		return access.Mode>>6&wanted == wanted
	case inGroup(user, access.GID):
		return access.Mode>>3&wanted == wanted
	}
	return access.Mode&wanted == wanted
}

func (r *request) may(wanted uint32, access layout.Access) bool {
	return permits(access, &r.Caller.User, wanted)
}

func (r *request) isSuperuser() bool { return r.Caller.UID == 0 }

func (r *request) isOperator() bool { return live.IsOperator(&r.Caller) }

func (r *request) owns(access layout.Access) bool {
	return r.isSuperuser() || r.Caller.UID == access.UID
}

// maySetgid reports whether the caller may leave the setgid bit on an inode of a group.
func (r *request) maySetgid(gid uint32) bool { return r.isSuperuser() || inGroup(&r.Caller.User, gid) }
