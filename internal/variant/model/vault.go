package model

import (
	"slices"
	"time"

	"ledgerline/meta"
)

func seconds(n uint64) int64 { return int64(n) * int64(time.Second) }

func millis(n int64) int64 { return n * int64(time.Millisecond) }

// enclosingVault returns the vault that a place is in, or nil.
func (p place) enclosingVault() *inode {
	for d := p.directory; d != nil; d = d.directory {
		if d.isVault {
			return d
		}
	}
	return nil
}

func (p place) vaultNumber() uint64 {
	v := p.enclosingVault()
	if v == nil {
		return 0
	}
	return v.number
}

func (r *request) makeVault() meta.Code {
	subject, code := r.guarded()
	switch {
	case code != meta.OK:
		return code
	case !subject.isDirectory():
		return meta.NotDirectory
	case subject.isOrphan():
		return meta.NotFound
	case subject.isVault || subject.member:
		return meta.Exists
	case subject.number == meta.Root:
		return meta.Invalid
	case subject.hasEntries():
		return meta.NotEmpty
	case r.isLocked(subject):
		return meta.Retained
	}
	n := subject.node
	n.vault = vault{true, r.RetainMode, r.Period, uint64(r.TTL)}
	n.retention = retention{}
	n.inherited = defaultRetention{}
	r.pin(subject.place, +1)
	r.change(subject, n)
	return meta.OK
}

func (s *state) pin(p place, change int) {
	for _, d := range p.nearWay() {
		d = s.current(d)
		d.pins += uint64(change)
		s.save(d)
	}
}

func (s *state) isOld(member *inode) bool {
	return member.since+member.enclosingVault().settleMillis <= s.leaseTime
}

func (i *inode) isMemberFile() bool { return i.member && !i.isDirectory() }

func (s *state) isSettled(file *inode) bool {
	return file.state == fixed || file.state != abandoned && s.isOld(file) && !s.hasWriter(file.number)
}

// retentionUntil is what a vault gives a file whose period ends at this time.
func (v vault) retentionUntil(end int64) retention {
	if v.vaultMode == 0 {
		return retention{}
	}
	return retention{v.vaultMode, end}
}

// termMillis is how long a file stays locked after its last stamp.
func (v vault) termMillis() int64 { return int64(v.settleMillis) + 1000*int64(v.periodSeconds) }

// firstEnd is when the period of a settled file ends by wall time.
func (i *inode) firstEnd() int64 { return i.ctime + millis(i.enclosingVault().termMillis()) }

// remainderMillis is what lease time leaves of it.
func (s *state) remainderMillis(file *inode) int64 {
	return int64(file.since) + file.enclosingVault().termMillis() - int64(s.leaseTime)
}

func (s *state) wasFreeAtSwitch(file *inode) bool {
	wasOld := int64(file.since+file.enclosingVault().settleMillis) <= s.gauge(meta.GaugeSwitchedAt, 0)
	return wasOld && file.firstEnd() <= s.switched()
}

// lastEnd is later if an outage may have used up some of that period before the file settled.
func (s *state) lastEnd(file *inode) int64 {
	first := file.firstEnd()
	remainder := s.remainderMillis(file)
	last := s.now + millis(remainder)
	if remainder > 0 && last-first >= millis(meta.EndSlackMillis) && !s.wasFreeAtSwitch(file) {
		return last
	}
	return first
}

// dueEnd is when the vault's period of a fixed file ends, if the cell runs from now on.
func (s *state) dueEnd(file *inode) int64 { return s.now + millis(int64(file.due-s.leaseTime)) }

// isKeptByDue reports whether a fixed file has some of its period left, though its own retention has ended.
func (s *state) isKeptByDue(i *inode) bool {
	return !s.lasts(i.retention) && i.due > s.leaseTime && s.dueEnd(i)-i.retention.until >= millis(meta.EndSlackMillis)
}

// dueOf is the part due that an inode has once it is fixed.
func (s *state) dueOf(i *inode) uint64 {
	v := i.enclosingVault()
	switch {
	case !i.isMemberFile() || i.state == fixed || v.vaultMode == 0 || s.isBeforeVersion9():
		return i.due
	case !s.isSettled(i):
		return s.leaseTime + 1000*v.periodSeconds
	case s.wasFreeAtSwitch(i):
		return 0
	}
	return i.since + uint64(v.termMillis())
}

// isSealed reports whether a file's mode binds its owner.
func (s *state) isSealed(i *inode) bool {
	switch {
	case i.isDirectory() || s.isBeforeVersion9():
		return false
	case i.member:
		return s.isSettled(i)
	}
	return i.hasHold() || i.retention.mode != 0
}

func (s *state) effectiveRetention(i *inode) retention {
	switch {
	case s.isKeptByDue(i):
		return i.enclosingVault().retentionUntil(s.dueEnd(i))
	case !i.isMemberFile() || i.state == fixed || !s.isSettled(i):
		return i.retention
	case i.firstEnd() > s.now:
		return i.enclosingVault().retentionUntil(i.firstEnd())
	}
	return i.enclosingVault().retentionUntil(s.lastEnd(i))
}

// dueRetention is the retention that an inode has in its node once it is fixed.
func (s *state) dueRetention(i *inode) retention {
	if !i.isMemberFile() || i.state == fixed {
		return i.retention
	}
	v := i.enclosingVault()
	if s.isSettled(i) {
		return v.retentionUntil(s.lastEnd(i))
	}
	return v.retentionUntil(s.now + seconds(v.periodSeconds))
}

// fix fixes the way of a member, and returns its node, fixed. Any other node stays as it is.
func (s *state) fix(i *inode) node {
	n := i.node
	if !n.member {
		return n
	}
	n.retention = s.dueRetention(i)
	n.due = s.dueOf(i)
	n.state = fixed
	for d := i.directory; d.member; d = d.directory {
		above := s.current(d)
		above.state = fixed
		s.save(above)
	}
	return n
}

func (i *inode) hasHold() bool { return len(i.holds) > 0 }

func (i *inode) isUnderHold() bool { return slices.ContainsFunc(i.way(), (*inode).hasHold) }

func (s *state) isFrozen(file *inode) bool {
	covers := func(d *inode) bool { return d.hasHold() && d.holdNumber > max(file.number, file.filled) }
	isEmpty := file.kind == meta.TypeFile && file.size == 0
	return s.isSettled(file) || !isEmpty && slices.ContainsFunc(file.way(), covers)
}

func (r *request) protectedFromChange(i *inode) bool {
	switch {
	case i.isVault || i.member && i.isDirectory():
		return false
	case i.member:
		return r.isFrozen(i)
	}
	return r.isLocked(i)
}

func (r *request) protectedFromMoving(i *inode) bool {
	switch {
	case i.isVault:
		return true
	case i.member && i.isDirectory():
		return i.state == fixed || r.isOld(i) || i.isUnderHold()
	case i.member:
		return r.isFrozen(i)
	}
	return i.hasHold() || r.inForce(i.retention) || i.pins > 0 || r.isAnchored(i)
}

func (r *request) protectedFromRemoval(i *inode) bool {
	switch {
	case i.isVault:
		return i.hasHold() || !r.isOperator() || r.Op == meta.OpRename
	case i.member && i.isDirectory():
		return i.hasHold() || i.isUnderHold()
	case i.member:
		return r.isLocked(i) || r.isFrozen(i) && i.isUnderHold()
	}
	return i.hasHold() || r.inForce(i.retention)
}
