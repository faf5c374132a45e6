package sqlite

import "ledgerline/meta"

// create serves Create, Mkdir, Mknod and Symlink.
func (w *writer) create() meta.Code {
	var at site
	if code := w.locateVacancy(w.call.At, w.call.Path, &at); code != meta.OK {
		return code
	}
	if code := at.directory.guard(&w.call.Request); code != meta.OK {
		return code
	}
	in := w.describe(at.name)
	if isDevice(in.kind) && !isSuperuser(w.caller) {
		return meta.NotPermitted
	}
	in.number = w.draw()
	w.inherit(&in, &at.directory)
	w.seal(&in)
	w.stamp(&in)
	return w.enter(&at, &in)
}

// locateVacancy locates a place where the caller may add a name.
func (w *writer) locateVacancy(at uint64, path string, into *site) meta.Code {
	switch code := w.locate(at, path, into); {
	case code != meta.OK:
		return code
	case into.entry.exists():
		return meta.Exists
	case !into.directory.allow(w.caller, mayWrite):
		return meta.AccessDenied
	}
	return meta.OK
}

func isDevice(t meta.Type) bool { return t == meta.TypeCharDevice || t == meta.TypeBlockDevice }

// describe returns a new inode as far as the call determines it.
func (w *writer) describe(name string) inode {
	c := w.call
	in := inode{nlink: 1, mtime: w.round.WallTime, atime: w.round.WallTime}
	in.permissions = permissions{c.Mode, w.caller.UID, w.caller.GID}
	switch c.Op {
	case meta.OpCreate:
		in.kind, in.size, in.digest, in.locator = meta.TypeFile, c.Size, c.Digest, w.copyOf(c.Value)
	case meta.OpMkdir:
		in.kind, in.nlink, in.text = meta.TypeDirectory, 2, w.copyOf(name)
	case meta.OpSymlink:
		in.kind, in.mode, in.size, in.text = meta.TypeSymlink, 0o777, uint64(len(c.Value)), w.copyOf(c.Value)
	case meta.OpMknod:
		if in.kind = c.Type; isDevice(c.Type) {
			in.device = c.Device
		}
	}
	return in
}

func (w *writer) copyOf(s string) []byte { return w.keep(append(w.room(), s...)) }

// inherit gives a new inode what it takes from its directory.
func (w *writer) inherit(in, directory *inode) {
	in.parent = directory.number
	if directory.mode&setgid != 0 {
		if in.gid = directory.gid; in.isDirectory() {
			in.mode |= setgid
		}
	}
	if !in.isDirectory() {
		w.dropForeignSetgid(in)
	}
	if in.isDirectory() || in.kind == meta.TypeFile {
		in.retention.defaultMode = directory.retention.defaultMode
		in.retention.periodSeconds = directory.retention.periodSeconds
	}
}

func (w *writer) dropForeignSetgid(in *inode) {
	if !isSuperuser(w.caller) && !inGroup(w.caller, in.gid) {
		in.mode &^= setgid
	}
}

// enter gives a stamped inode a name that was vacant, and replies.
func (w *writer) enter(at *site, in *inode) meta.Code {
	w.putEntry(&at.directory, at.name, &in.node)
	w.stampForEntry(&at.directory)
	w.announce(meta.EventCreated, at.directory.number, at.name, in.number)
	return w.replyAttr(&in.node)
}

// putEntry puts an entry and counts it in its directory.
func (w *writer) putEntry(directory *inode, name string, n *node) {
	w.value = w.value[:0].uint(n.number).byte(byte(n.kind))
	w.putName(group{tableEntry, directory.number}, name, n.number, w.value)
	if directory.size++; n.isDirectory() {
		directory.nlink++
	}
}

// discount takes an entry that is deleted or replaced out of a directory's counts.
func (directory *inode) discount(n *node) {
	if directory.size--; n.isDirectory() {
		directory.nlink--
	}
}

func (w *writer) stampForEntry(directory *inode) {
	directory.mtime = w.round.WallTime
	w.stamp(directory)
}

func (w *writer) link() meta.Code {
	var in inode
	var at site
	if _, code := w.guardedSubject(&in); code != meta.OK {
		return code
	}
	switch code := w.locateVacancy(w.call.ToAt, w.call.ToPath, &at); {
	case code != meta.OK:
		return code
	case in.isDirectory():
		return meta.NotPermitted
	case in.nlink == 0:
		return meta.NotFound
	case in.nlink >= meta.MaxLinks:
		return meta.TooManyLinks
	case w.locked(&in):
		return meta.Retained
	case w.round.Rules >= meta.Rules2 && !in.ownedBy(w.caller):
		return meta.NotPermitted
	}
	w.draw()
	if w.listsParents(&in) {
		w.relist(&in, 0, at.directory.number)
	}
	in.nlink++
	w.stamp(&in)
	return w.enter(&at, &in)
}

// unlink serves Unlink and Rmdir.
func (w *writer) unlink() meta.Code {
	var at site
	if code := w.locate(w.call.At, w.call.Path, &at); code != meta.OK {
		return code
	}
	if !at.entry.exists() {
		return meta.NotFound
	}
	in := at.entry.decode()
	code := firstProblem(in.guard(&w.call.Request), w.checkRemovable(&at.directory, &in),
		checkReplaceable(&in, w.call.Op == meta.OpRmdir))
	if code != meta.OK {
		return code
	}
	w.draw()
	w.deleteName(group{tableEntry, at.directory.number}, at.name)
	at.directory.discount(&in.node)
	w.dropLink(&in, at.directory.number)
	w.stampForEntry(&at.directory)
	w.announce(meta.EventRemoved, at.directory.number, at.name, in.number)
	return meta.OK
}

func firstProblem(codes ...meta.Code) meta.Code {
	for _, code := range codes {
		if code != meta.OK {
			return code
		}
	}
	return meta.OK
}

func (w *writer) checkRemovable(directory, in *inode) meta.Code {
	switch {
	case !directory.allow(w.caller, mayWrite):
		return meta.AccessDenied
	case directory.mode&sticky != 0 && !directory.ownedBy(w.caller) && !in.ownedBy(w.caller):
		return meta.NotPermitted
	case w.locked(in):
		return meta.Retained
	}
	return meta.OK
}

// checkReplaceable checks that an inode about to lose its name is of the kind
// expected, and holds nothing.
func checkReplaceable(in *inode, wantDirectory bool) meta.Code {
	switch {
	case wantDirectory && !in.isDirectory():
		return meta.NotDirectory
	case !wantDirectory && in.isDirectory():
		return meta.IsDirectory
	case wantDirectory && in.size > 0:
		return meta.NotEmpty
	}
	return meta.OK
}

func (w *writer) dropLink(in *inode, directory uint64) {
	w.disturb(in)
	if in.nlink > 1 && w.listsParents(in) {
		w.relist(in, directory, 0)
	}
	if in.nlink--; in.isDirectory() {
		in.nlink = 0
	}
	if in.watched {
		in.watched = false
		w.globals.watches--
	}
	switch {
	case in.nlink > 0:
		w.stamp(in)
	case w.openInodes.get(in.number).handles > 0:
		w.openInodes.at(in.number).named = false
		w.stamp(in)
	default:
		w.destroy(in)
	}
}

func (w *writer) destroy(in *inode) {
	for _, name := range w.xattrNames(in) {
		w.deleteName(group{tableXattr, in.number}, name)
	}
	w.touches.note(in.number, pinOf(w.round.Number))
	w.delete(tableInode, in.number, "")
}
