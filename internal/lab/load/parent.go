package load

import (
	"slices"

	"ledgerline/meta"
)

// linkDirs is where a file's further names are. It is guarded by the file's lock.
//
// A name is entered before its link is sent, and taken out once it surely does not
// exist. So unless it has overflowed, it is exact while no write is in flight.
type linkDirs struct {
	dirs  [meta.MaxParents - 1]dirID
	count uint8
	// overflowed says that the file may have had more names at once than the service lists.
	overflowed bool
	// old says that a link was asked for while the service may have followed the first rules.
	old bool
	// handedOn says that a link may have been removed from beside the first name.
	// The service cannot tell the two apart, and hands the role of parent on.
	handedOn bool
}

func (l *linkDirs) add(dir dirID) {
	if int(l.count) == len(l.dirs) {
		l.overflowed = true
		return
	}
	l.dirs[l.count] = dir
	l.count++
}

func (l *linkDirs) remove(dir dirID) {
	i := slices.Index(l.dirs[:l.count], dir)
	if i >= 0 {
		l.count--
		l.dirs[i] = l.dirs[l.count]
	}
}

// touchLinkDirs returns those of a locked file, for writing.
func (ns *Namespace) touchLinkDirs(f *file) *linkDirs {
	d := ns.touch(f)
	if d.linkDirs == 0 {
		d.linkDirs = ns.linkDirs.extend(1)
	}
	return ns.linkDirs.at(d.linkDirs)
}

// forgetLink notes that a link surely does not exist, since it was refused.
func (ns *Namespace) forgetLink(l hardLink) {
	f := ns.lock(l.file)
	defer ns.unlock(l.file)
	ns.touchLinkDirs(f).remove(l.dir)
}

// noteUnlinked notes that a link was removed, by a request that was sent when its file was as before.
func (ns *Namespace) noteUnlinked(l hardLink, before file) {
	f := ns.lock(l.file)
	defer ns.unlock(l.file)
	links := ns.touchLinkDirs(f)
	links.remove(l.dir)
	raced := before.state == moving || f.turn != before.turn
	links.handedOn = links.handedOn || raced || l.dir == before.dir
}

// mayBeParent reports whether SPEC §12 lets a quiet, locked file have a parent
// other than the directory of its first name.
func (ns *Namespace) mayBeParent(f *file, parent uint64) bool {
	d := ns.peek(f)
	links := ns.linkDirs.at(d.linkDirs)
	switch {
	case d.linked == 0 || f.state == present && !links.handedOn:
		return false
	case parent == 0:
		// The list empties only if some link was never in it.
		return links.old || links.overflowed
	case links.overflowed || f.state == absent && d.links == 0:
		// The directories of such names, and of removed ones, are not remembered.
		return true
	}
	return slices.ContainsFunc(links.dirs[:links.count], func(dir dirID) bool { return ns.dir(dir).inode.Load() == parent })
}
