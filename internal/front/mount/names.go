package mount

import (
	"cmp"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"ledgerline/meta"
)

// permissionBits are those of a mode that are not its type.
const permissionBits = 0o7777

// ask sends a request about the call's node, as its caller.
func (fs *filesystem) ask(header *fuse.InHeader, request meta.Request) (*meta.Reply, error) {
	if request.At == 0 {
		request.At = header.NodeId
	}
	checked := []uint64{request.At, request.ToAt}
	if request.Op == meta.OpRename { // a directory that gets another parent is written too
		checked = append(checked, fs.tree.latestAt(place{request.At, request.Path}), fs.tree.latestAt(place{request.ToAt, request.ToPath}))
	}
	request.As = fs.as(header.Caller, checked...)
	if request.Path == "" {
		n := fs.nodes.get(request.At)
		return fs.reach(n, n.placeFor(header.Pid), request, fs.cell.do)
	}
	return fs.cell.do(&request)
}

// askForEntry sends a request whose reply gives the kernel a node.
func (fs *filesystem) askForEntry(header *fuse.InHeader, request meta.Request, out *fuse.EntryOut) fuse.Status {
	reply, err := fs.ask(header, request)
	fs.explainDefault(fs.nodes.get(cmp.Or(request.ToAt, header.NodeId)), err)
	if err == nil {
		v := fs.enter(&reply.Attr, header, cmp.Or(request.ToPath, request.Path), out)
		out.Attr = v.showForGood() // the kernel never ignores that of a link
	}
	return fs.status(err)
}

// enter gives the kernel a view that has a name in the call's directory.
func (fs *filesystem) enter(attr *meta.Attr, header *fuse.InHeader, name string, out *fuse.EntryOut) *view {
	if attr.Type == meta.TypeDirectory {
		fs.moves.beginIn(meta.CellOf(attr.Inode))
	}
	if n := fs.nodes.get(attr.Inode); n != nil && attr.Version < n.stored().Version {
		fs.observe(n, attr)
	}
	v := fs.nodes.remember(fs.located(fs.nodes.get(attr.Inode), attr), fs.needsOwnView(header.Pid, attr.Inode))
	if p := (place{header.NodeId, name}); attr.Type == meta.TypeDirectory {
		fs.tree.put(attr.Inode, p)
		fs.foundDirectories.put(header.Pid, foundDirectory{p, attr.Inode})
	} else {
		v.node.arrive(arrival{header.Pid, p})
		fs.noteFoundView(v, header.Pid)
		fs.noteNoDirectory(p, header.Pid)
	}
	out.NodeId, out.Generation = v.id, fs.nodes.generation
	out.Attr = fs.showInPassing(v)
	// Only a lookup tells which of several links a call came by, so the kernel must keep none of them.
	if !hasSeveralLinks(attr) {
		out.SetEntryTimeout(fs.Cache)
	}
	if !v.node.isBehind() { // or else a stat must ask, and so have the draft merged
		out.SetAttrTimeout(fs.attributeTime(v.node))
	}
	return v
}

func (fs *filesystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if fs.enterSought(header, name, out) {
		return fuse.OK
	}
	asked := time.Now()
	p, request := place{header.NodeId, name}, meta.Request{Op: meta.OpStat, Path: name}
	reply, err := fs.ask(header, request)
	if err == nil && fs.moves.beginIn(meta.CellOf(reply.Attr.Inode)) {
		reply, err = fs.ask(header, request) // it may have moved before the list was read
	}
	fs.turnedBack.lookedUp(header.Pid)
	if errors.Is(err, meta.NotFound) {
		fs.noteNoDirectory(p, header.Pid)
	}
	if err == nil {
		err = fs.refuseFalseLink(header.Pid, p, reply.Attr.Inode, asked)
	}
	if err != nil {
		return fs.status(err)
	}
	fs.finishMoveInto(reply.Attr.Inode, header.Pid)
	fs.expectRetry(reply.Attr.Inode, p, header.Pid)
	fs.enter(&reply.Attr, header, name, out)
	return fuse.OK
}

// noteVisit is called when the kernel asks for an inode's attributes, as it does at each step of a path.
func (fs *filesystem) noteVisit(inode uint64, thread uint32) {
	fs.sightings.refused.take(witness{thread, inode})
	fs.finishMoveInto(inode, thread)
}

func (fs *filesystem) Mkdir(_ <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.askForEntry(&in.InHeader, meta.Request{Op: meta.OpMkdir, Path: name, Mode: in.Mode & permissionBits}, out)
}

func (fs *filesystem) Mknod(_ <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	request := meta.Request{Op: meta.OpMknod, Path: name, Mode: in.Mode & permissionBits, Device: uint64(in.Rdev)}
	for kind, bits := range typeBits {
		if bits == in.Mode&syscall.S_IFMT {
			request.Type = kind
		}
	}
	if request.Type == meta.TypeFile {
		request.Op = meta.OpCreate
	}
	return fs.askForEntry(&in.InHeader, request, out)
}

func (fs *filesystem) Symlink(_ <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return fs.askForEntry(header, meta.Request{Op: meta.OpSymlink, Path: name, Value: target}, out)
}

func (fs *filesystem) Link(_ <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	inode := fs.nodes.get(in.Oldnodeid).inode
	err := fs.saveBeforeNaming(inode, in.Oldnodeid, in.NodeId)
	if err != nil {
		return fs.status(err)
	}
	return fs.askForEntry(&in.InHeader, meta.Request{Op: meta.OpLink, At: inode, ToAt: in.NodeId, ToPath: name}, out)
}

// Readlink needs no request, because a symlink's target never changes.
func (fs *filesystem) Readlink(_ <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	return []byte(fs.nodes.get(header.NodeId).stored().Text), fuse.OK
}

func (fs *filesystem) Unlink(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	fs.resumeBefore(header.NodeId)
	err := fs.askAboutName(header, meta.Request{Op: meta.OpUnlink, Path: name})
	if err == nil {
		fs.sightings.forget(place{header.NodeId, name})
	}
	return fs.status(err)
}

// foundDirectory is what a lookup has found at some place.
type foundDirectory struct {
	place place
	inode uint64
}

// noteNoDirectory follows a reply that shows the kernel a file at some place, or nothing.
func (fs *filesystem) noteNoDirectory(p place, thread uint32) {
	fs.foundDirectories.put(thread, foundDirectory{place: p})
	fs.tree.empty(p)
}

// directoryMeant returns the directory that the kernel has at some place for a thread's call, or 0.
func (fs *filesystem) directoryMeant(p place, thread uint32) uint64 {
	found, _ := fs.foundDirectories.take(thread)
	if found.place == p && thread != 0 { // another thread's lookup may have found a newer one since
		return found.inode
	}
	return fs.tree.latestAt(p)
}

// Rmdir removes only the directory that the kernel has looked up, since that is the one which it will
// take for dead. After ESTALE it looks the name up again.
func (fs *filesystem) Rmdir(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	p := place{header.NodeId, name}
	request := meta.Request{Op: meta.OpRmdir, Path: name}
	meant := fs.directoryMeant(p, header.Pid)
	if meta.CellOf(meant) == meta.CellOf(p.directory) { // a request can name no inode of another cell
		request.IfInode = meant
	}
	_, err := fs.ask(header, request)
	if errors.Is(err, meta.VersionMismatch) {
		err = syscall.ESTALE
	}
	if err == nil {
		fs.tree.remove(p)
	}
	return fs.status(err)
}

var renameFlags = map[uint32]meta.Flags{0: 0, unix.RENAME_NOREPLACE: meta.NoReplace, unix.RENAME_EXCHANGE: meta.Exchange}

func (fs *filesystem) Rename(_ <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	flags, known := renameFlags[in.Flags]
	if !known {
		return fuse.EINVAL
	}
	err := fs.saveBeforeRename(&in.InHeader, place{in.NodeId, from}, in.Newdir)
	if err == nil && flags == meta.Exchange {
		err = fs.saveBeforeRename(&in.InHeader, place{in.Newdir, to}, in.NodeId)
	}
	if err != nil {
		return fs.status(err)
	}
	fs.resumeBefore(in.NodeId)
	fs.resumeBefore(in.Newdir)
	err = fs.renameOverMeant(&in.InHeader, meta.Request{Op: meta.OpRename, Path: from, ToAt: in.Newdir, ToPath: to, Flags: flags})
	if err == nil {
		fs.sightings.forget(place{in.NodeId, from})
		fs.sightings.forget(place{in.Newdir, to})
		fs.tree.rename(place{in.NodeId, from}, place{in.Newdir, to}, flags == meta.Exchange)
	}
	return fs.status(err)
}

// renameOverMeant replaces only the directory that the kernel has looked up, for the same reason as Rmdir.
func (fs *filesystem) renameOverMeant(header *fuse.InHeader, request meta.Request) error {
	meant := fs.directoryMeant(place{request.ToAt, request.ToPath}, header.Pid)
	source := cmp.Or(fs.tree.latestAt(place{header.NodeId, request.Path}), header.NodeId)
	if request.Flags == 0 && meta.CellOf(meant) == meta.CellOf(source) { // a request can name no inode of another cell
		request.IfTarget = meant
	}
	err := fs.askAboutName(header, request)
	if errors.Is(err, meta.VersionMismatch) {
		return syscall.ESTALE
	}
	return err
}
