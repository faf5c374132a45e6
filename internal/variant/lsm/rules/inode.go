package rules

import (
	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/live"
	"ledgerline/internal/variant/lsm/txn"
	"ledgerline/meta"
)

// ancestor is a directory on a way. Only its shape has been read, so the tally in its node must not be used.
type ancestor struct {
	txn.Waypoint
	// isRecent says that the node is whole, and was the directory's at some time since the transaction's pin. One from a trail is not.
	isRecent bool
	// isUnwatched says that the request has looked for its feeds, and found none.
	isUnwatched bool
}

// recentNode returns such a node for the last directory of a way.
func (r *request) recentNode(w way) []byte {
	if !w.last().isRecent {
		node := r.GetShape(w.key())
		r.Expect(node != nil)
		w.last().Node = node
		w.last().isRecent = true
	}
	return w.last().Node
}

// hadNoFiles reports whether the directory is known to have had only subdirectories at some time since the transaction's pin, which is all that its tally can show.
func (a *ancestor) hadNoFiles() bool {
	if !a.isRecent {
		return false
	}
	node := layout.ParseNode(a.Node)
	return node.Size == node.Subdirectories
}

// part returns the directory's node if it has a part, and otherwise the zero node. A trail may not have kept such a one.
func (a *ancestor) part(wanted layout.Parts) layout.Node {
	if a.Parts&wanted == 0 {
		return layout.Node{}
	}
	return layout.ParseNode(a.Node)
}

// way is directories from the root down (§4).
type way []ancestor

func (w way) last() *ancestor { return &w[len(w)-1] }

// near returns the near way (§11).
func (w way) near() way { return w[max(len(w)-meta.MaxSteps, 0):] }

// key returns where the last directory's node is.
func (w way) key() layout.Key {
	return layout.Directories.Named(w[:len(w)-1].directory(), w.last().Name)
}

// directory returns the number of the last directory, or 0.
func (w way) directory() uint64 {
	if len(w) == 0 {
		return 0
	}
	return w.last().Inode
}

func (w way) passes(directory uint64) bool {
	for i := range w {
		if w[i].Inode == directory {
			return true
		}
	}
	return false
}

// place is a name in the last directory of a way. The root and orphans have the zero place.
type place struct {
	way  way
	name string
}

func (p place) plain() layout.Place { return layout.Place{Directory: p.way.directory(), Name: p.name} }

// inode is a node together with the place by which it was found.
type inode struct {
	layout.Node
	place
	// handle is the access of the handle by which it was found, if any.
	handle meta.Access
	// gainsWriter says that the request opens it for writing.
	gainsWriter bool
	// These are as the request found them, and zero if it makes the inode.
	formerVersion uint64
	formerDigest  []byte
}

// newInode returns an inode that lasts as long as the request.
func (r *request) newInode(node []byte, at place) (i *inode) {
	if r.inodesUsed < len(r.spare.inodes) {
		i = &r.spare.inodes[r.inodesUsed]
		r.inodesUsed++
	} else {
		i = new(inode)
	}
	i.Parse(node)
	i.place = at
	i.handle = 0
	i.gainsWriter = false
	i.formerVersion = i.Version
	i.formerDigest = i.Digest
	return i
}

// into returns the way into a directory. It shares memory with the directory's own way.
func (i *inode) into() way { return append(i.way, newAncestor(i.name, i.Encode())) }

func newAncestor(name string, value []byte) ancestor {
	return ancestor{Waypoint: txn.Waypoint{Head: layout.ParseHead(value), Name: name, Node: value}, isRecent: true}
}

// entryKey returns the key of the entry that a node has at a place.
func entryKey(node *layout.Node, at layout.Place) layout.Key {
	if node.IsDirectory() {
		return layout.Directories.Named(at.Directory, at.Name)
	}
	return layout.Entries.Named(at.Directory, at.Name)
}

// homeKey returns where a node is (§2).
func homeKey(node *layout.Node, at layout.Place) layout.Key {
	switch {
	case node.IsOrphan():
		return layout.Orphans.Of(node.Inode)
	case node.IsShared():
		return layout.SharedFiles.Of(node.Inode)
	}
	return entryKey(node, at)
}

func backlinkKey(file *layout.Node, at layout.Place) layout.Key {
	if file.Prefix != 0 {
		at.Name = at.Name[:file.Prefix] + "/"
	}
	return layout.Backlink(file.Inode, at)
}

// behind returns the node of an entry, which for a stub takes another read.
func (r *request) behind(entry []byte) []byte {
	if layout.IsStub(entry) {
		return r.Must(layout.SharedFiles.Of(layout.InodeOf(entry)))
	}
	return entry
}

func (r *request) stamp(node *layout.Node) {
	node.Version = r.number()
	node.Ctime = r.Now
	if node.IsMember && !node.IsDirectory() {
		node.Since = r.LeaseTime
	}
}

// save stamps an inode and puts its node.
func (r *request) save(i *inode) {
	r.stamp(&i.Node)
	r.putNode(i)
}

func (r *request) putNode(i *inode) { r.Put(homeKey(&i.Node, i.plain()), i.Encode()) }

// saveAndReply is how every write of one inode's attributes ends.
func (r *request) saveAndReply(i *inode) {
	r.disturbCovering(i)
	r.save(i)
	r.announceChange(i)
	r.replyAttr(i)
}

// amend changes the last directory of a way without stamping it.
func (r *request) amend(w way, change func(*layout.Node)) {
	node := layout.ParseNode(r.Must(w.key()))
	change(&node)
	r.Put(w.key(), node.Encode())
}

// attach makes an entry for a node at an empty place, with the record that leads back there.
func (r *request) attach(node *layout.Node, at place) {
	entry := layout.Stub(node.Inode)
	if !node.IsShared() {
		entry = node.Encode()
	}
	r.Insert(entryKey(node, at.plain()), entry)
	if node.IsDirectory() {
		r.Insert(layout.Parents.Of(node.Inode), at.plain().Encode())
	} else {
		r.Insert(backlinkKey(node, at.plain()), []byte{})
	}
	r.count(node, at, +1)
}

// detach undoes attach.
func (r *request) detach(i *inode) {
	r.disturbCovering(i)
	r.Delete(entryKey(&i.Node, i.plain()))
	if i.IsDirectory() {
		r.Remove(layout.Parents.Of(i.Inode), i.plain().Encode())
	} else {
		r.Drop(backlinkKey(&i.Node, i.plain()))
	}
	r.count(&i.Node, i.place, -1)
}

// count adds an entry to its directory's tally and to the write's charge, or takes one away.
func (r *request) count(node *layout.Node, at place, entries int) {
	subdirectories := 0
	if node.IsDirectory() {
		subdirectories = entries
	}
	r.Touch(at.way.key(), r.recentNode(at.way), entries, subdirectories)
	r.charge.Files += int64(entries)
	r.disturbed.Add(at.way.directory())
}

// removeEntry is the effect of Unlink and Rmdir (§8). The write's account has been set.
func (r *request) removeEntry(i *inode) {
	r.detach(i)
	if i.Links > 1 {
		r.putTrash(r.byCaller(meta.Unlinked, r.charge.Account), &i.Node, i.plain())
		r.setLinks(i, i.Links-1)
		r.save(i)
		return
	}
	if i.IsShared() {
		r.Delete(layout.SharedFiles.Of(i.Inode))
	}
	if i.IsVault {
		r.pin(i.way, -1)
	}
	if i.IsDirectory() {
		r.endFeeds(i.Inode)
	}
	if r.isVolume(i) {
		r.Delete(layout.Accounts.Of(i.Inode))
	}
	if !r.isOpenMoreThan(0, i.Inode) {
		r.destroy(r.byCaller(meta.Destroyed, r.charge.Account), &i.Node, i.plain())
		return
	}
	r.putTrash(r.byCaller(meta.Unlinked, r.charge.Account), &i.Node, i.plain())
	orphan := i.Node
	orphan.Prefix = 0
	orphan.Links = 0
	orphan.IsMember = false
	orphan.IsVault = false
	orphan.Filled = 0
	orphan.Due = 0
	orphan.IsStandIn = false
	orphan.Account = r.charge.Account
	r.stamp(&orphan)
	r.Insert(layout.Orphans.Of(i.Inode), orphan.Encode())
}

func (r *request) setLinks(file *inode, links uint64) {
	taken := footprintOf(&file.Node)
	file.Links = links
	r.moveUsed(taken, footprintOf(&file.Node))
}

func (r *request) isOpenMoreThan(handles int, number uint64) bool {
	return r.Unusually(func(t *live.Tables) bool { return t.HandlesOn(number) > handles })
}

// destroy finishes the destruction of an inode whose node has been deleted.
func (r *request) destroy(record layout.Trashed, node *layout.Node, at layout.Place) {
	r.charge.Lost += node.Charge()
	r.weighXattrs(node)
	r.moveUsed(footprintOf(node), footprint{})
	r.putTrash(record, node, at)
}

// weighXattrs keeps a light write from doing away with an inode that has many large xattrs.
func (r *request) weighXattrs(node *layout.Node) {
	r.overworked = r.overworked || !r.heavy && node.LargeXattrs > meta.LightXattrs
}

func (r *request) deleteXattrs(node *layout.Node) {
	if r.overworked {
		return
	}
	for large := r.scanSome(layout.Xattrs.Of(node.Inode), node.LargeXattrs); large.Valid(); large.Next() {
		r.Drop(large.Key)
		r.Drop(layout.XattrValues.Named(node.Inode, large.Key.Name()))
	}
}

// scanSome scans a family that has so many records, and so spares the store the search for none.
func (r *request) scanSome(from layout.Key, count uint64) txn.Cursor {
	if count == 0 {
		return txn.Cursor{}
	}
	return r.Scan(from, batchFor(count))
}

// batchFor asks for one record more than are expected, which shows that they end.
func batchFor(count uint64) int {
	if count == 0 {
		return 0
	}
	return int(count) + 1
}
