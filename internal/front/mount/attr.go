package mount

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/meta"
)

const (
	// ownersOnly are the attributes that nobody but the owner or the superuser can set.
	ownersOnly = meta.SetMode | meta.SetUID | meta.SetGID | meta.SetAtime | meta.SetMtime
	// preferredBytes is the size of transfer that stat suggests to programs.
	preferredBytes = 128 << 10
)

var typeBits = map[meta.Type]uint32{
	meta.TypeFile: syscall.S_IFREG, meta.TypeDirectory: syscall.S_IFDIR, meta.TypeSymlink: syscall.S_IFLNK,
	meta.TypeFIFO: syscall.S_IFIFO, meta.TypeSocket: syscall.S_IFSOCK,
	meta.TypeCharDevice: syscall.S_IFCHR, meta.TypeBlockDevice: syscall.S_IFBLK,
}

func kernelAttr(attr meta.Attr) fuse.Attr {
	out := fuse.Attr{
		Ino: attr.Inode, Mode: typeBits[attr.Type] | attr.Mode, Nlink: uint32(attr.Nlink), Rdev: uint32(attr.Device),
		Owner: fuse.Owner{Uid: attr.UID, Gid: attr.GID}, Size: attr.Size, Blocks: (attr.Size + 511) / 512, Blksize: preferredBytes,
	}
	if attr.Type == meta.TypeFile && attr.Size == 0 {
		out.Blksize = maxTransferBytes // cp goes by its new file's, and a large copy's time goes to the number of writes
	}
	atime, mtime, ctime := time.Unix(0, attr.Atime), time.Unix(0, attr.Mtime), time.Unix(0, attr.Ctime)
	out.SetTimes(&atime, &mtime, &ctime)
	return out
}

// refresh asks the cell for a node's attributes.
func (fs *filesystem) refresh(n *node) error {
	reply, err := fs.reach(n, n.placeFor(anyThread), meta.Request{Op: meta.OpStat}, fs.cell.do)
	if errors.Is(err, meta.AccessDenied) {
		reply, err = fs.statByAnchor(n, err)
	}
	if err == nil {
		fs.observe(n, &reply.Attr)
	} else if errors.Is(err, meta.NotFound) {
		n.observeGone()
	}
	return staleIfGone(err)
}

// GetAttr shows a destroyed inode as it last was, with no links: it may be an
// open FIFO or a working directory, for which the cell holds no handle.
func (fs *filesystem) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	v := fs.nodes.view(in.NodeId)
	n := v.node
	if isApart(in.Pid) { // a read or a lock is waiting for this
		out.Attr = v.showToAsker(in.Pid)
		return fuse.OK
	}
	n.awaitFailedCloses()
	notices := v.notices.Load()
	byHandle := in.Flags()&fuse.FUSE_GETATTR_FH != 0 // as a read or a seek asks, and no stat
	if !byHandle {
		fs.collectBeside(n, nil) // they count for the times, and the close must not change those
	}
	fs.noteVisit(n.inode, in.Pid)
	suspected := fs.tree.suspicionOf(n.inode)
	err := fs.refresh(n)
	if isRefusal(err) && slices.ContainsFunc(n.openHandles(), func(h *handle) bool { return h.made }) {
		// The kernel asks within the open that made the file, and EAGAIN would say that this had changed nothing.
		err = fmt.Errorf("inode %d was made, and then: %v", n.inode, err)
	}
	if err != nil && err != syscall.ESTALE {
		return fs.status(err)
	}
	err = fs.vouchForParent(n, suspected, in.Pid)
	if err == nil {
		err = fs.vetQuestion(n, in.Pid)
	}
	if err != nil {
		return fs.status(err)
	}
	h := fs.handles.get(in.Fh())
	byOpenHandle := byHandle && h != nil
	if n.isBehind() && !(byOpenHandle && h.readsOnFromAppends(in.Pid)) {
		err = fs.mergeIfBehind(n)
		if err != nil {
			return fs.status(err)
		}
		fs.updateBeside(v, nil)
	}
	fs.followAppends(v)
	if byOpenHandle {
		err = cmp.Or(h.checkNotMisled(in.Pid, systemCall.readOffset), h.checkPass(in.Pid, -1))
		if err != nil && !h.pastPages { // that one's read is judged when it comes
			return fs.status(err)
		}
		fs.noteSizeRequest(h, in.Pid)
		h.noteEndReached()
	} else {
		err = fs.noteStat(v, in.Caller)
		if err != nil {
			return fs.status(err)
		}
	}
	given, err := fs.readyForSize(v, in.Pid, byHandle, notices)
	if err != nil {
		return fs.status(err)
	}
	if given {
		out.Attr = fs.showInPassing(v)
	} else {
		out.Attr = v.showForGood()
	}
	out.SetTimeout(fs.attributeTime(n))
	return fuse.OK
}

func (fs *filesystem) SetAttr(_ <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	v := fs.nodes.view(in.NodeId)
	n := v.node
	v.endWriting() // the kernel has locked the inode
	if n.stored().Type == meta.TypeDirectory {
		fs.resumeBeforeSetAttr(n.inode)
	}
	request := setAttrRequest(in)
	size, resize := in.GetSize()
	var err error
	if resize {
		request.Set &^= meta.SetMtimeNow // the new contents bring their own
		v.expectGap(size)
		v.truncating.Store(true)
		defer v.truncating.Store(false)
		v.changing.Add(1) // the kernel writes back no page until it has the reply
		defer v.changing.Add(-1)
	}
	if request.Set&setsMtime != 0 && !resize {
		fs.collectBeside(n, nil) // they came first, and must not undo it later
	}
	if request.Set != 0 || !resize {
		err = fs.setAttr(v, &in.InHeader, request)
	}
	if resize && err == nil {
		if number, isOpen := in.GetFh(); isOpen {
			h := fs.handles.get(number)
			h.changingUser.Store(in.Caller.Uid)
			err = fs.truncateOpen(h, int64(size))
		} else {
			err = fs.truncate(v, in.Caller, int64(size))
		}
	}
	if resize && err == nil {
		out.Attr = v.showResized()
	} else {
		if !resize && v.mayBeMapped() {
			fs.updateView(v) // so that the reply seldom brings a size
		}
		out.Attr = v.showForGood()
	}
	out.SetTimeout(fs.attributeTime(n))
	return fs.status(err)
}

var setBits = map[uint32]meta.Set{
	fuse.FATTR_MODE: meta.SetMode, fuse.FATTR_UID: meta.SetUID, fuse.FATTR_GID: meta.SetGID,
	fuse.FATTR_ATIME: meta.SetAtime, fuse.FATTR_ATIME_NOW: meta.SetAtimeNow,
	fuse.FATTR_MTIME: meta.SetMtime, fuse.FATTR_MTIME_NOW: meta.SetMtimeNow,
}

// setAttrRequest covers everything but the size.
func setAttrRequest(in *fuse.SetAttrIn) meta.Request {
	request := meta.Request{
		Op: meta.OpSetAttr, Mode: in.Mode & permissionBits, UID: in.Owner.Uid, GID: in.Owner.Gid,
		Atime: cellTime(in.Atime, in.Atimensec), Mtime: cellTime(in.Mtime, in.Mtimensec),
	}
	for bit, set := range setBits {
		if in.Valid&bit != 0 {
			request.Set |= set
		}
	}
	// The kernel gives both for "now", which takes less permission than a chosen time.
	if request.Set&meta.SetAtimeNow != 0 {
		request.Set &^= meta.SetAtime
	}
	if request.Set&meta.SetMtimeNow != 0 {
		request.Set &^= meta.SetMtime
	}
	return request
}

// setAttr does not store its caller's draft first, since programs that copy set the owner, mode and times between the last write and the close.
func (fs *filesystem) setAttr(v *view, header *fuse.InHeader, request meta.Request) error {
	n := v.node
	if fs.shared && n.hasDraft() {
		err := fs.saveBeforeSetter(n, header.Uid)
		if err != nil {
			return err
		}
	}
	n.work.Lock()
	defer n.work.Unlock()
	n.alias.translate(&request)
	request.As = fs.asSetter(header.Caller, n, &request)
	deferred, err := fs.timesOfDraft(n, &request)
	request.Set &^= deferred
	if err == nil && (request.Set != 0 || deferred == 0) {
		err = fs.sendAttributes(n, header, &request)
	}
	if err != nil {
		return err
	}
	request.Set |= deferred
	n.applyToDraft(&request, deferred)
	if request.Set&(setsAtime|setsMtime) != 0 {
		fs.askAfterChange(n)
	}
	if request.Set&setsMtime != 0 {
		v.showNewMtime()
	}
	return nil
}

// sendAttributes leaves in the request the user who was allowed to set them.
func (fs *filesystem) sendAttributes(n *node, header *fuse.InHeader, request *meta.Request) error {
	p, hadNoMode := n.placeFor(header.Pid), n.stored().Mode == 0
	reply, err := fs.reach(n, p, *request, fs.cell.do)
	if errors.Is(err, meta.NotPermitted) && fs.shared && onlyDropsPrivilege(*request, n.stored()) {
		request.As, request.IfVersion = superuser, n.stored().Version
		reply, err = fs.reach(n, p, *request, fs.cell.do)
	}
	if fs.isOpenOnlyHere(n, err) {
		n.setAttributesHere(request)
		return nil
	}
	if err != nil {
		return staleIfGone(err)
	}
	fs.observe(n, &reply.Attr)
	if request.Set&(meta.SetMtimeNow|meta.SetAtimeNow) == meta.SetMtimeNow {
		fs.markTouch(n, p, &reply.Attr, request.As)
	}
	if hadNoMode && request.Set&meta.SetMode != 0 {
		fs.noteFirstMode(n)
	}
	return nil
}
