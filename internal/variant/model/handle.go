package model

import (
	"encoding/binary"
	"slices"

	"ledgerline/meta"
)

func (r *request) open() meta.Code {
	subject, code := r.guarded()
	if code != meta.OK {
		return code
	}
	reads := r.Access&meta.Read != 0
	writes := r.Access&meta.Write != 0
	barred := reads && !r.may(readBit, subject) || writes && !r.may(writeBit, subject)
	switch {
	case barred && !(r.owns(subject) && r.flag(meta.Created) && !r.isSealed(subject)):
		return meta.AccessDenied
	case writes && subject.isDirectory():
		return meta.IsDirectory
	case writes && r.protectedFromChange(subject):
		return meta.Retained
	case writes && r.flag(meta.IfClosed) && subject.member && r.hasWriter(subject.number):
		return meta.Conflict
	case r.isOutOf(handles):
		return meta.NoSpace
	case r.LeaseMode != 0 && r.checkGrantable(subject) != meta.OK:
		return r.checkGrantable(subject)
	}
	r.giveHandle(subject)
	if r.isAudited() && subject.kind == meta.TypeFile {
		r.record(meta.EventOpened, subject, &subject.node)
	}
	return meta.OK
}

// giveHandle has the effects of Open, and replies with attr, the handle and any lease.
func (r *request) giveHandle(i *inode) {
	h := handle{inode: i.number, access: r.Access}
	if i.member && r.Access&meta.Write != 0 {
		h.access |= deposit
	}
	if r.Op == meta.OpCreate {
		h.access |= maker
	}
	if !i.isDirectory() && !i.isOrphan() {
		h.directory = i.directory.number
		h.name = i.name
	}
	number := r.newHandleNumber()
	r.put(key(handleTable, r.Session, number), h.encode())
	r.replyAttr(i)
	r.reply = r.section(handleTag).be64(number)
	if r.LeaseMode != 0 {
		r.grant(lease{inode: i.number})
	}
}

// accessByHandle is the access of the handle by which the subject was found, or 0.
func (r *request) accessByHandle(i *inode) meta.Access {
	h, _ := r.handle(r.Session, r.Handle)
	if h.inode != i.number {
		return 0
	}
	return h.access
}

func (r *request) newHandleNumber() uint64 {
	for k := uint32(0); ; k++ {
		random := r.random(k)
		number := binary.BigEndian.Uint64(random[:])
		if number != 0 && !r.has(key(handleTable, r.Session, number)) {
			return number
		}
	}
}

func (r *request) close() meta.Code {
	k := key(handleTable, r.Session, r.Handle)
	if !r.has(k) {
		return meta.BadHandle
	}
	if r.flag(meta.AndSet) {
		code := r.setAttr()
		if code != meta.OK {
			return code
		}
	}
	unsettled := r.closeHandle(k)
	if unsettled != nil {
		if unsettled.state == plain && !r.hasWriter(unsettled.number) {
			unsettled.state = closed
		}
		if !r.flag(meta.AndSet) {
			r.recordClosing(unsettled)
		}
		r.stamp(unsettled, r.number)
	}
	if r.holdsLease() {
		r.delete(key(leaseTable, r.Lease))
	}
	return meta.OK
}

// closeHandle closes a handle (§9), but returns the file that this stamps, or nil,
// since a write and the purge come by the number differently.
func (r *request) closeHandle(k string) *inode {
	h := decodeHandle(decoder(r.need(k)))
	r.delete(k)
	i := r.inode(h.inode)
	switch {
	case i.isOrphan() && !r.isOpen(i.number):
		r.discard(meta.Destroyed, i)
		r.destroy(i)
	case !i.isOrphan() && h.access&deposit != 0 && i.state != fixed:
		return i
	}
	return nil
}

// abandon keeps a file from settling if its deposit broke off before it had contents.
func (s *state) abandon(file *inode) {
	isEmpty := file.digest == meta.Digest{} && file.locator == ""
	if file.kind == meta.TypeFile && isEmpty && file.state != closed {
		file.state = abandoned
		file.isStandIn = false
		s.save(file)
	}
}

// stateByWriter returns the state that a SetAttr leaves, in which a writer may say whether its deposit is whole (§8).
// It is given the subject after the write's other effects.
func (r *request) stateByWriter(file *inode) byte {
	byWriter := r.accessByHandle(file)&meta.Write != 0
	saves := r.given(setsContents)
	switch {
	case file.kind != meta.TypeFile || !file.member || file.state == fixed:
	case r.flag(meta.Abandon) && saves:
		return abandoned
	case !byWriter:
	case r.flag(meta.Whole):
		return closed
	case r.flag(meta.Abandon) && r.Set == 0 && (file.state == plain || r.flag(meta.Resume)):
		return abandoned
	}
	return file.state
}

// checkHolders refuses to start at an orphan that only ended sessions hold (§5).
func (r *request) checkHolders(i *inode) meta.Code {
	if !i.isOrphan() {
		return meta.OK
	}
	holders := slices.Collect(r.members(key(holderIndex, i.number)))
	switch {
	case r.isLight() && len(holders) > meta.LightHolders:
		return meta.NeedsHeavy
	case len(holders) > meta.HeavyHolders:
	case !slices.ContainsFunc(holders, func(number uint64) bool { return !r.session(number).isEnded() }):
		return meta.NotFound
	}
	return meta.OK
}
