package model

import (
	"cmp"

	"ledgerline/meta"
)

// The writes of §6 that add, remove and move entries.

// create is Create, Mkdir, Mknod and Symlink.
func (r *request) create() meta.Code {
	place, code := r.locate(r.At, r.Path)
	if code != meta.OK {
		return code
	}
	if code := cmp.Or(
		failIf(place.inode != nil, meta.Exists),
		r.need(write, place.directory),
		r.guard(place.directory),
		failIf(r.Op == meta.OpMknod && isDevice(r.Type) && !r.superuser(), meta.NotPermitted),
	); code != meta.OK {
		return code
	}
	r.draw()
	made := r.newInode(place)
	r.stamp(made)
	r.setEntry(place, made)
	r.announce(meta.EventCreated, place, made)
	r.replyAttr(made)
	return meta.OK
}

func isDevice(t meta.Type) bool { return t == meta.TypeCharDevice || t == meta.TypeBlockDevice }

func (r *request) newInode(place spot) *inode {
	parent := place.directory
	i := &inode{
		Inode: r.number, Mode: r.Mode, UID: r.Caller.UID, GID: r.Caller.GID, Nlink: 1, Parent: parent.Inode,
		Atime: r.round.WallTime, Mtime: r.round.WallTime,
	}
	if parent.Mode&setgid != 0 {
		i.GID = parent.GID
	}
	if r.Op != meta.OpMkdir && !r.superuser() && !r.inGroup(i.GID) {
		i.Mode &^= setgid
	}
	switch r.Op {
	case meta.OpCreate:
		i.Type, i.Size, i.Digest, i.Locator = meta.TypeFile, r.Size, r.Digest, r.Value
		i.DefaultMode, i.DefaultPeriod = parent.DefaultMode, parent.DefaultPeriod
		r.seal(i)
	case meta.OpMkdir:
		i.Type, i.Nlink, i.Text = meta.TypeDirectory, 2, place.name
		i.DefaultMode, i.DefaultPeriod = parent.DefaultMode, parent.DefaultPeriod
		i.Mode |= parent.Mode & setgid
	case meta.OpMknod:
		if i.Type = r.Type; isDevice(i.Type) {
			i.Device = r.Device
		}
	case meta.OpSymlink:
		i.Type, i.Mode, i.Text, i.Size = meta.TypeSymlink, 0o777, r.Value, uint64(len(r.Value))
	}
	return i
}

// setEntry makes a located name lead to an inode, or to none if that is nil,
// and stamps the directory for it.
func (r *request) setEntry(place spot, to *inode) {
	directory := r.inode(place.directory.Inode) // afresh: a rename may have stamped it already
	entry := entryKey(directory.Inode, place.name)
	if place.inode != nil {
		directory.Size--
	}
	if isDirectory(place.inode) {
		directory.Nlink--
	}
	if to == nil {
		r.delete(entry)
	} else {
		r.put(entry, encoder{}.uint(to.Inode).byte(byte(to.Type)))
		directory.Size++
	}
	if isDirectory(to) {
		directory.Nlink++
	}
	directory.Mtime = r.round.WallTime
	r.stamp(directory)
}

func (r *request) link() meta.Code {
	s, code := r.guardedSubject()
	place, placeCode := r.locate(r.ToAt, r.ToPath)
	if code := cmp.Or(code, placeCode); code != meta.OK {
		return code
	}
	if code := cmp.Or(
		failIf(place.inode != nil, meta.Exists),
		r.need(write, place.directory),
		failIf(isDirectory(s.inode), meta.NotPermitted),
		failIf(s.inode.Nlink == 0, meta.NotFound),
		failIf(s.inode.Nlink == meta.MaxLinks, meta.TooManyLinks),
		r.unlocked(s.inode),
		failIf(r.round.Rules >= meta.Rules2 && !r.owns(s.inode), meta.NotPermitted),
	); code != meta.OK {
		return code
	}
	r.draw()
	s.inode.Nlink++
	if r.tracksParents(s.inode) {
		r.relist(s.inode, 0, place.directory.Inode)
	}
	r.stamp(s.inode)
	r.setEntry(place, s.inode)
	r.announce(meta.EventCreated, place, s.inode)
	r.replyAttr(s.inode)
	return meta.OK
}

// remove is Unlink and Rmdir.
func (r *request) remove() meta.Code {
	place, code := r.locate(r.At, r.Path)
	if code := cmp.Or(code, failIf(place.inode == nil, meta.NotFound)); code != meta.OK {
		return code
	}
	if code := cmp.Or(r.guard(place.inode), r.removable(place), fits(r.Op == meta.OpRmdir, place.inode)); code != meta.OK {
		return code
	}
	r.draw()
	r.setEntry(place, nil)
	r.dropLink(place)
	r.announce(meta.EventRemoved, place, place.inode)
	return meta.OK
}

// fits checks an inode that is about to lose its name: it must be an empty
// directory if a directory is expected, and otherwise no directory.
func fits(expectDirectory bool, victim *inode) meta.Code {
	return cmp.Or(
		failIf(expectDirectory && !isDirectory(victim), meta.NotDirectory),
		failIf(!expectDirectory && isDirectory(victim), meta.IsDirectory),
		failIf(isDirectory(victim) && victim.Size > 0, meta.NotEmpty),
	)
}

func (r *request) dropLink(entry spot) {
	i := entry.inode
	if isDirectory(i) {
		i.Nlink = 0
	} else {
		i.Nlink--
	}
	if r.tracksParents(i) {
		r.relist(i, entry.directory.Inode, 0)
	}
	if i.Watched {
		i.Watched = false
		r.globals.watches--
	}
	if i.Nlink == 0 && r.inodeHandles[i.Inode] == 0 {
		r.destroy(i)
	} else {
		r.stamp(i)
	}
}

func (m *machine) destroy(i *inode) {
	m.delete(key(inodeTable, i.Inode))
	for _, xattr := range m.keys(key(xattrTable, i.Inode)) {
		m.delete(xattr)
	}
}
