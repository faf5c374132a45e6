package model

import "ledgerline/meta"

// create is Create, Mkdir, Mknod and Symlink.
func (r *request) create() meta.Code {
	p, code := r.locate(r.At, r.Path)
	opens := r.Op == meta.OpCreate && r.flag(meta.AndOpen)
	switch {
	case code != meta.OK:
		return code
	case r.entry(p) != nil:
		return meta.Exists
	case !r.may(writeBit, p.directory):
		return meta.AccessDenied
	case r.guardFails(p.directory):
		return meta.VersionMismatch
	case r.makesDevice() && !r.isSuperuser():
		return meta.NotPermitted
	case opens && r.isOutOf(handles):
		return meta.NoSpace
	case opens && r.LeaseMode != 0 && r.isOutOf(leases):
		return meta.NoSpace
	case p.directory.hasDefault():
		return meta.Retained
	}
	r.needRoom(r.Caller.UID, r.accountOf(p))
	made := r.enter(r.newNode(p), p)
	r.countFootprint(&made.node, +1)
	r.addBytes(r.accountOf(p), made.charge(), 0)
	r.announce(meta.EventCreated, made)
	r.record(meta.EventCreated, made, &made.node)
	if opens {
		r.giveHandle(made)
		r.replyVault(p)
	} else {
		r.replyAttr(made)
	}
	return meta.OK
}

func (r *request) makesDevice() bool {
	return r.Op == meta.OpMknod && (r.Type == meta.TypeCharDevice || r.Type == meta.TypeBlockDevice)
}

func (r *request) newNode(p place) node {
	n := node{number: r.number, uid: r.Caller.UID, gid: r.Caller.GID, mtime: r.now, atime: r.now}
	inherited := p.directory.mode & setgidBit
	if inherited != 0 {
		n.gid = p.directory.gid
	}
	if p.enclosingVault() != nil {
		n.membership = membership{member: true, since: r.leaseTime}
	}
	if n.member && r.Op != meta.OpMkdir && r.flag(meta.Abandon) {
		n.state = abandoned
	}
	n.mode = r.permittedMode(r.Mode, n.gid)
	switch r.Op {
	case meta.OpCreate:
		n.kind = meta.TypeFile
		n.size = r.Size
		n.digest = r.Digest
		n.locator = r.Value
		// GNU tar makes such a file to stand in for a symlink, until all else is unpacked.
		if n.member && r.Mode == 0 && r.Size == 0 && r.Digest == (meta.Digest{}) {
			n.state = abandoned
			n.isStandIn = !r.isBeforeVersion9()
		}
		if int(r.Prefix) < len(p.name) {
			n.prefix = uint64(r.Prefix)
		}
	case meta.OpMkdir:
		n.kind = meta.TypeDirectory
		n.mode = r.Mode | inherited
	case meta.OpMknod:
		n.kind = r.Type
		if r.makesDevice() {
			n.device = r.Device
		}
	case meta.OpSymlink:
		n.kind = meta.TypeSymlink
		n.mode = 0o777
		n.size = uint64(len(r.Value))
		n.target = r.Value
	}
	return n
}

func (r *request) link() meta.Code {
	subject, code := r.guarded()
	if code != meta.OK {
		return code
	}
	p, code := r.locate(r.ToAt, r.ToPath)
	switch {
	case code != meta.OK:
		return code
	case r.entry(p) != nil:
		return meta.Exists
	case !r.may(writeBit, p.directory):
		return meta.AccessDenied
	case subject.isDirectory():
		return meta.NotPermitted
	case subject.isOrphan():
		return meta.NotFound
	case subject.enclosingVault() != nil || p.enclosingVault() != nil:
		return meta.NotPermitted
	case r.accountOf(subject.place) != r.accountOf(p):
		return meta.CrossVolume
	case subject.nlink() >= meta.MaxLinks:
		return meta.TooManyLinks
	case r.protectedFromChange(subject) || r.lasts(subject.retention):
		return meta.Retained
	case !r.owns(subject):
		return meta.NotPermitted
	case p.directory.hasDefault():
		return meta.Retained
	}
	r.needRoom(r.Caller.UID, r.accountOf(p))
	r.raiseGauge(meta.GaugeUsed, uint64(subject.uid), meta.RoomUnit)
	r.disturb(subject)
	r.delete(subject.backKey())
	subject.prefix = 0
	subject.links = subject.nlink() + 1
	r.put(subject.backKey(), nil)
	r.put(subject.entryKey(), encodeStub(subject.number))
	linked := r.enter(subject.node, p)
	r.arrive(linked.number, p)
	r.announce(meta.EventCreated, linked)
	r.record(meta.EventCreated, &inode{subject.node, p}, &linked.node)
	r.replyAttr(r.current(subject))
	return meta.OK
}

// unlink is Unlink and Rmdir.
func (r *request) unlink() meta.Code {
	p, code := r.locate(r.At, r.Path)
	if code != meta.OK {
		return code
	}
	i := r.entry(p)
	switch {
	case i == nil:
		return meta.NotFound
	case r.guardFails(i):
		return meta.VersionMismatch
	case r.checkTake(i) != meta.OK:
		return r.checkTake(i)
	case r.protectedFromRemoval(i):
		return meta.Retained
	case r.Op == meta.OpUnlink && i.isDirectory():
		return meta.IsDirectory
	case r.Op == meta.OpRmdir && !i.isDirectory():
		return meta.NotDirectory
	case i.hasEntries():
		return meta.NotEmpty
	case r.flag(meta.IfClosed) && r.hasWriter(i.number):
		return meta.Conflict
	}
	r.announce(meta.EventRemoved, i)
	r.remove(i)
	return meta.OK
}
