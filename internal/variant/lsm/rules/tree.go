package rules

import (
	"cmp"
	"slices"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/live"
	"ledgerline/meta"
)

// makeInode is Create, Mkdir, Mknod and Symlink.
func (r *request) makeInode() {
	at, existing := r.locateSource()
	if r.refused() {
		return
	}
	opens := r.Op == meta.OpCreate && r.has(meta.AndOpen)
	r.refuse(meta.Exists, existing != nil)
	r.refuse(meta.AccessDenied, !r.may(toWrite, at.way.last().Access))
	r.guardDirectory(at.way)
	r.refuse(meta.NotPermitted, r.makesDevice() && !r.isSuperuser())
	r.refuse(meta.NoSpace, opens && (r.isOutOf(live.Handles) || r.LeaseMode != 0 && r.isOutOf(live.Leases)))
	r.refuse(meta.Retained, at.way.defaultOfLast().mode != 0)
	if r.refused() {
		return
	}
	made := &inode{Node: r.newNode(at), place: at, gainsWriter: opens && r.Access&meta.Write != 0}
	r.charge.Account = r.accountAt(at.way)
	r.charge.Gained = made.Charge()
	r.needRoom(r.Caller.UID, r.charge.Account)
	r.moveUsed(footprint{}, footprintOf(&made.Node))
	r.attach(&made.Node, at)
	r.announce(meta.EventCreated, made, at)
	r.replyAttr(made)
	if opens {
		r.grantHandle(made)
		r.replyVault(at.way)
	}
}

// guardDirectory reads the directory's tally only if it must, since that conflicts with every neighbour.
func (r *request) guardDirectory(w way) {
	node := layout.Node{Inode: w.directory()}
	if r.IfVersion != 0 {
		node = layout.ParseNode(r.Must(w.key()))
	}
	r.guard(&node)
}

func (r *request) makesDevice() bool {
	return r.Op == meta.OpMknod && (r.Type == meta.TypeCharDevice || r.Type == meta.TypeBlockDevice)
}

func (r *request) newNode(at place) layout.Node {
	node := layout.Node{
		Access:  layout.Access{Mode: r.Mode, UID: r.Caller.UID, GID: r.Caller.GID},
		Inode:   r.number(),
		Version: r.number(),
		Ctime:   r.Now,
		Mtime:   r.Now,
		Atime:   r.Now,
	}
	switch r.Op {
	case meta.OpCreate:
		node.Type = meta.TypeFile
		r.setContent(&node)
		if int(r.Prefix) < len(at.name) {
			node.Prefix = uint64(r.Prefix)
		}
	case meta.OpMkdir:
		node.Type = meta.TypeDirectory
	case meta.OpMknod:
		node.Type = r.Type
		if r.makesDevice() {
			node.Device = r.Device
		}
	case meta.OpSymlink:
		node.Type = meta.TypeSymlink
		node.Mode = 0o777
		node.Target = []byte(r.Value)
		node.Size = uint64(len(r.Value))
	}
	r.inherit(&node, at.way)
	return node
}

// inherit gives a new node what it takes from its directory.
func (r *request) inherit(node *layout.Node, w way) {
	directory := w.last()
	if directory.Mode&setgid != 0 {
		node.GID = directory.GID
	}
	if node.IsDirectory() {
		node.Mode |= directory.Mode & setgid
	} else if !r.maySetgid(node.GID) {
		node.Mode &^= setgid
	}
	if w.isInVault() {
		node.IsMember = true
		node.Since = r.LeaseTime
		if r.makesPlaceholder() || r.has(meta.Abandon) && !node.IsDirectory() {
			node.State = layout.Abandoned
			node.IsStandIn = r.hasRules9() && r.makesPlaceholder()
		}
	}
}

// makesPlaceholder reports whether the request makes a file such as tar puts where a symlink is to be (§8).
func (r *request) makesPlaceholder() bool {
	return r.Op == meta.OpCreate && r.Mode == 0 && r.Size == 0 && r.Digest == meta.Digest{}
}

// locateSource locates a request's first path.
func (r *request) locateSource() (place, *inode) {
	at, found := r.locate(r.At, r.hint(), r.Path)
	if r.audited && !r.refused() {
		r.noteFound(topicAt(at, found))
	}
	return at, found
}

// locateTarget locates a request's second path. A guess does so even after a refusal, which
// a write that is still on its way may take back, so that a second run need not fetch.
func (r *request) locateTarget() (place, *inode) {
	earlier := r.code
	if r.IsGuess() {
		r.code = meta.OK
	}
	to, target := r.locate(r.ToAt, layout.Place{}, r.ToPath)
	r.code = cmp.Or(earlier, r.code)
	return to, target
}

func (r *request) link() {
	file := r.guardedSubject()
	to, existing := r.locateTarget()
	if r.refused() {
		return
	}
	r.charge.Account = r.accountAt(to.way)
	r.refuse(meta.Exists, existing != nil)
	r.refuse(meta.AccessDenied, !r.may(toWrite, to.way.last().Access))
	r.refuse(meta.NotPermitted, file.IsDirectory())
	r.refuse(meta.NotFound, file.IsOrphan())
	r.refuse(meta.NotPermitted, file.IsMember || to.way.isInVault())
	r.refuse(meta.CrossVolume, r.accountAt(file.way) != r.charge.Account)
	r.refuse(meta.TooManyLinks, file.Nlink() >= meta.MaxLinks)
	r.refuse(meta.Retained, r.isProtectedFromChange(file) || r.lasts(file.Retention))
	r.refuse(meta.NotPermitted, !r.owns(file.Access))
	r.refuse(meta.Retained, to.way.defaultOfLast().mode != 0)
	if r.refused() {
		return
	}
	if file.Prefix != 0 {
		r.Drop(backlinkKey(&file.Node, file.plain()))
		file.Prefix = 0
		r.Insert(backlinkKey(&file.Node, file.plain()), []byte{})
	}
	if !file.IsShared() {
		r.Vacant(layout.SharedFiles.Of(file.Inode))
		r.Put(entryKey(&file.Node, file.plain()), layout.Stub(file.Inode))
	}
	r.needRoom(r.Caller.UID, r.charge.Account)
	r.disturbCovering(file)
	r.setLinks(file, file.Nlink()+1)
	r.save(file)
	r.attach(&file.Node, to)
	r.RecordArrival(file.Inode, to.way.directory())
	r.announce(meta.EventCreated, file, to)
	r.replyAttr(file)
}

// refuseTaking has the cases in which the caller may not take an entry.
func (r *request) refuseTaking(i *inode) {
	directory := i.way.last().Access
	r.refuse(meta.AccessDenied, !r.may(toWrite, directory))
	r.refuse(meta.NotPermitted, directory.Mode&sticky != 0 && !r.owns(directory) && !r.owns(i.Access))
	r.refuse(meta.NotPermitted, !r.isOperator() && r.isVolume(i))
	r.refuse(meta.NotPermitted, !r.isOperator() && i.isForward())
	r.refuse(meta.VersionMismatch, r.Cursor != 0 && i.Version >= r.Cursor && i.isForward())
}

func (i *inode) isForward() bool {
	return i.Type == meta.TypeSymlink && len(i.way) == 1 && meta.IsForwardTarget(string(i.Target))
}

// refuseMismatch has the refusals of removing an inode as if it were a directory, or as if it were not.
func (r *request) refuseMismatch(i *inode, asDirectory bool) {
	r.refuse(meta.NotDirectory, asDirectory && !i.IsDirectory())
	r.refuse(meta.IsDirectory, !asDirectory && i.IsDirectory())
	r.refuse(meta.NotEmpty, i.IsDirectory() && i.Size > 0)
}

// refuseUnclosed is the refusal of IfClosed, for an inode or nil.
func (r *request) refuseUnclosed(i *inode) {
	r.refuse(meta.Conflict, r.has(meta.IfClosed) && i != nil && r.hasWriter(i))
}

// guardTarget is guard for what a rename finds at its new place, which may be nil.
func (r *request) guardTarget(target *inode) {
	r.refuse(meta.VersionMismatch, r.IfTarget != 0 && (target == nil || target.Inode != r.IfTarget))
	r.refuse(meta.VersionMismatch, r.IfTargetVersion != 0 && (target == nil || target.Version != r.IfTargetVersion))
}

// remove is Unlink and Rmdir.
func (r *request) remove() {
	_, doomed := r.locateSource()
	r.refuse(meta.NotFound, doomed == nil)
	if r.refused() {
		return
	}
	r.guard(&doomed.Node)
	r.refuseTaking(doomed)
	r.refuse(meta.Retained, r.isProtectedFromRemoval(doomed))
	r.refuseMismatch(doomed, r.Op == meta.OpRmdir)
	r.refuseUnclosed(doomed)
	if r.refused() {
		return
	}
	r.charge.Account = r.accountAt(doomed.way)
	r.announce(meta.EventRemoved, doomed, doomed.place)
	r.removeEntry(doomed)
}

// move is an inode that moves, and where to.
type move struct {
	*inode
	to place
}

func (r *request) rename() {
	from, source := r.locateSource()
	to, target := r.locateTarget()
	if r.audited && !r.refused() {
		r.noteFound(topicAt(to, target))
	}
	r.refuse(meta.NotFound, source == nil)
	if r.refused() {
		return
	}
	r.guard(&source.Node)
	r.guardTarget(target)
	r.refuse(meta.Exists, target != nil && r.has(meta.NoReplace))
	r.refuse(meta.NotFound, target == nil && r.has(meta.Exchange))
	isSame := target != nil && target.Inode == source.Inode
	r.refuseFinishing(source, isSame)
	if r.refused() || isSame {
		return
	}
	moves := []move{{source, to}}
	if r.has(meta.Exchange) {
		moves = append(moves, move{target, from})
	}
	r.charge.Account = r.accountAt(from.way)
	r.refuseRename(moves, target)
	if r.refused() {
		return
	}
	if target != nil && !r.has(meta.Exchange) {
		r.announce(meta.EventRemoved, target, to)
		r.removeEntry(target)
	}
	for _, m := range moves {
		r.tellFeeds(meta.EventMovedFrom, m.inode, m.place)
		r.tellFeeds(meta.EventMovedTo, m.inode, m.to)
		r.detach(m.inode)
	}
	crosses := from.way.directory() != to.way.directory()
	for _, m := range moves {
		origin := m.place
		m.place = m.to
		m.Prefix = 0
		r.stamp(&m.Node)
		if crosses && m.IsDirectory() {
			m.Opened = r.Now
		}
		r.finishFile(m.inode)
		if r.isLogOn() {
			r.record(meta.EventMovedFrom, m.inode, origin)
			r.record(meta.EventMovedTo, m.inode, m.to)
		}
		if m.IsShared() {
			r.putNode(m.inode)
		}
		r.attach(&m.Node, m.to)
		if m.IsDirectory() {
			r.Foretell(entryKey(&m.Node, m.to.plain()), m.Encode())
		}
	}
	for _, m := range moves {
		r.protect(m.inode, m.to.way)
		if crosses && m.IsDirectory() {
			r.RecordMove(m.Inode)
		}
		r.RecordArrival(m.Inode, m.to.way.directory())
	}
}

// refuseFinishing has the rows of Rename that say what Whole, AndRetain and AndHold may be asked of.
func (r *request) refuseFinishing(source *inode, isSame bool) {
	if !r.has(meta.Whole | meta.AndRetain | meta.AndHold) {
		return
	}
	var digest meta.Digest
	copy(digest[:], source.Digest)
	r.refuse(meta.Invalid, isSame || source.IsDirectory() || source.Nlink() > 1)
	r.refuse(meta.NotPermitted, r.has(meta.Whole|meta.AndRetain) && !r.owns(source.Access))
	r.refuse(meta.NotPermitted, r.has(meta.AndHold) && !r.isOperator())
	r.refuse(meta.VersionMismatch, r.has(meta.Whole) && source.Type == meta.TypeFile && (r.Size != source.Size || r.Digest != digest))
}

// finishFile has the effects of those three flags on a file that has been stamped at its new place. The caller puts the node.
func (r *request) finishFile(file *inode) {
	if r.has(meta.Whole) && file.IsMember {
		file.State = layout.Closed
	}
	if r.has(meta.AndRetain) {
		r.giveRetention(file)
	}
	if r.has(meta.AndHold) {
		r.addHold(file)
	}
}

// refuseRename has the rows of Rename that follow "the same inode".
func (r *request) refuseRename(moves []move, target *inode) {
	source := moves[0].inode
	to := moves[0].to.way
	crosses := source.way.directory() != to.directory()
	crossing := func(matches func(move) bool) bool { return crosses && slices.ContainsFunc(moves, matches) }
	sourceVault, _ := source.way.vault()
	targetVault, _ := to.vault()

	r.refuse(meta.Invalid, to.passes(source.Inode))
	if target != nil && source.way.passes(target.Inode) {
		r.refuse(meta.Invalid, r.has(meta.Exchange))
		r.refuse(meta.NotEmpty, true)
	}
	r.refuse(meta.CrossVolume, r.charge.Account != r.accountAt(to) || sourceVault != targetVault)
	r.refuse(meta.CrossVolume, crossing(func(m move) bool { return r.isVolume(m.inode) }))
	r.refuseTaking(source)
	isHidden := r.has(meta.Hidden) && r.isOperator() && !crosses && to.directory() == meta.Root
	r.refuse(meta.Retained, !isHidden && r.isProtectedFromMoving(source))
	switch {
	case target == nil:
		r.refuse(meta.AccessDenied, !r.may(toWrite, to.last().Access))
	case r.has(meta.Exchange):
		r.refuseTaking(target)
		r.refuse(meta.Retained, r.isProtectedFromMoving(target))
	default:
		r.refuseTaking(target)
		r.refuse(meta.Retained, r.isProtectedFromRemoval(target))
		r.refuseMismatch(target, source.IsDirectory())
	}
	r.refuse(meta.AccessDenied, crossing(func(m move) bool { return m.IsDirectory() && !r.may(toWrite, m.Access) }))
	r.refuse(meta.CrossVolume, sourceVault != 0 && crossing(func(m move) bool { return m.IsDirectory() }))
	r.refuse(meta.CrossVolume, crossing(func(m move) bool { return m.to.way.defaultOfLast().mode != 0 }))
	r.refuseUnclosed(target)
	if r.has(meta.AndRetain) {
		r.refuseRetention(source)
	}
}
