package rules

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"ledgerline/meta"
)

// This file has sessions and handles (§9).

func (t *task) deadlineFor(ttl uint64) uint64 { return t.leaseTime + ttl + meta.GraceMillis }

func (t *task) random(k uint32) [sha256.Size]byte {
	var input [40]byte
	copy(input[:], t.machine.seed[:])
	binary.BigEndian.PutUint32(input[32:], t.position)
	binary.BigEndian.PutUint32(input[36:], k)
	return sha256.Sum256(input[:])
}

// passesFence reports whether the write is not fenced, or still has its lease.
func (t *task) passesFence() bool {
	if t.Lease == 0 {
		return true
	}
	isFenced := t.changesNamespace() || t.Op == meta.OpMakeVault
	return !isFenced || t.ownLease().mode != 0
}

// changesNamespace says that the call is a write of §8, Retain, Hold, Unhold, or a Close with AndSet.
func (t *task) changesNamespace() bool {
	return t.Op >= meta.OpCreate && t.Op <= meta.OpUnhold || t.Op == meta.OpClose && t.has(meta.AndSet)
}

type openSession struct{ ofLedger }

func (openSession) run(t *task) meta.Code {
	if t.isOutOf(sessionQuota) {
		return meta.NoSpace
	}
	ttl := uint64(t.TTL)
	t.ledger.setSession(t.number, session{client: t.ledger.client(t.Caller.Name), ttl: ttl, deadline: t.deadlineFor(ttl)})
	t.reply = t.reply.byte(sessionSection).uint(t.number)
	return meta.OK
}

func (t *task) prolongSession(deadline uint64) {
	s := t.session(t.Session)
	if deadline > s.deadline {
		s.deadline = deadline
		t.ledger.setSession(t.Session, s)
	}
}

type keepAlive struct{ ofLedger }

func (keepAlive) run(t *task) meta.Code {
	t.prolongSession(t.deadlineFor(t.session(t.Session).ttl))
	return meta.OK
}

type closeSession struct{ alone }

func (closeSession) run(t *task) meta.Code {
	t.ledger.endSession(t.Session)
	return meta.OK
}

func (l *Ledger) endSession(number uint64) {
	s := l.sessions.rows.get(number)
	s.ttl = 0
	s.deadline = 0
	l.setSession(number, s)
}

type nonce struct{ ofLedger }

func (nonce) run(t *task) meta.Code {
	value := t.random(0)
	t.reply = t.reply.byte(valueSection).bytes(value[:])
	return meta.OK
}

type open struct{}

func (open) declare(f footprint) {
	f.onSubject()
	f.slowTo(inTurn)
}

func (open) run(t *task) meta.Code {
	i, code := t.guardedSubject()
	if code != meta.OK {
		return code
	}
	writes := t.Access&meta.Write != 0
	rights := uint32(bit(mayRead, t.Access&meta.Read != 0) | bit(mayWrite, writes))
	switch {
	case !t.may(&i.ownership, rights) && (!t.isCreator(&i.node) || t.isSealed(i)):
		return meta.AccessDenied
	case writes && i.isDirectory():
		return meta.IsDirectory
	case writes && t.isProtectedFromChange(i):
		return meta.Retained
	case writes && i.isMember && t.failsIfClosed(i):
		return meta.Conflict
	case t.isOutOf(handleQuota):
		return meta.NoSpace
	case t.LeaseMode != 0:
		code = t.mayGrant(i)
	}
	if code != meta.OK {
		return code
	}
	if t.audit.mode == meta.AuditOpens && i.isRegular() {
		t.bill.announce(meta.EventOpened, i)
	}
	t.open(i)
	return meta.OK
}

// open gives the session a handle, and a lease if it asks for one, and appends
// them to the reply after the inode's attributes.
func (t *task) open(i *inode) {
	key := handleKey{session: t.Session}
	for k := uint32(0); key.number == 0 || t.handle(key).inode != 0; k++ {
		drawn := t.random(k)
		key.number = binary.BigEndian.Uint64(drawn[:])
	}
	h := handle{inode: i.number, access: t.Access}
	if h.access&meta.Write != 0 && i.isMember {
		h.access |= inVault
	}
	if t.Op == meta.OpCreate {
		h.access |= fromCreate
	}
	if !i.isDirectory() {
		h.directory = i.directory
		h.name = strings.Clone(i.name)
	}
	t.ledger.setHandle(key, h)
	t.replyAttr(i)
	t.reply = t.reply.byte(handleSection).be64(key.number)
	if t.LeaseMode != 0 {
		t.grant(lease{inode: i.number})
	}
}

// A closing is what closing a handle will do to its inode. Most do nothing, and do not even read it.
type closing struct {
	key handleKey
	// doomed is an orphan to destroy, and deposit a file to stamp.
	doomed, deposit *inode
}

func (t *task) closingOf(key handleKey, h handle) closing {
	c := closing{key: key}
	switch {
	case t.isOrphan(h.inode):
		if t.opened(h.inode).handles == 1 {
			c.doomed = t.orphan(h.inode)
		}
	case h.access&inVault != 0:
		file := t.inodeOf(h)
		if file.state != fixed {
			c.deposit = file
		}
	}
	return c
}

// close deletes the handle, and destroys an orphan. It leaves the stamping of a deposit to its caller.
func (t *task) close(c closing) {
	t.ledger.setHandle(c.key, handle{})
	if c.doomed != nil {
		// The same write may have changed it since.
		last := t.orphan(c.doomed.number)
		t.destroy(last)
		t.unsave(last)
		t.ledger.setOrphan(c.doomed.number, false)
	}
}

type closeHandle struct{}

func (closeHandle) declare(f footprint) {
	f.slowTo(inTurn)
	h := f.ownHandle()
	if f.stage == preparing {
		f.stock.inode = h.inode
	}
	switch {
	case h.inode == 0:
		f.slowTo(byItself)
	case f.isOrphan(h.inode):
		f.onLargeXattrs(f.orphan(h.inode))
	case f.has(meta.AndSet):
		f.onSetAttr()
	case h.access&inVault != 0:
		f.onChange()
	}
}

func (op closeHandle) run(t *task) meta.Code {
	h := t.ownHandle()
	if h.inode == 0 {
		return meta.BadHandle
	}
	c := t.closingOf(handleKey{t.Session, t.Handle}, h)
	code := op.changeInode(t, c)
	if code != meta.OK {
		return code
	}
	t.close(c)
	if c.deposit != nil {
		// It is read again, since AndSet has changed another copy.
		t.finish(t.inodeOf(h))
	}
	if t.Lease != 0 && t.ownLease().mode != 0 {
		t.ledger.setLease(t.Lease, lease{})
	}
	return meta.OK
}

// changeInode meets the refusals that remain, and has the effects that come before the handle goes.
func (closeHandle) changeInode(t *task, c closing) meta.Code {
	switch {
	case t.has(meta.AndSet):
		// This stamps a deposit just as the closing would.
		i, code := t.guardedSubject()
		if code != meta.OK {
			return code
		}
		return setAttr{}.change(t, i, c.doomed != nil)
	case c.doomed != nil:
		t.bill.destroy(&c.doomed.node)
		return t.approve(c.doomed.account)
	case c.deposit != nil:
		t.bill.events = append(t.bill.events, closingEvent(c.deposit))
		t.restamp(c.deposit)
	}
	return meta.OK
}
