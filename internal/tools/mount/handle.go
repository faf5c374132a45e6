package mount

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/client"
	"ledgerline/meta"
)

// openToExecute is the flag with which the kernel opens a program.
const openToExecute = 0x20

// handle is an open file. The cell's handle keeps the inode when its last name
// goes, and lets its holder write whatever the mode becomes.
type handle struct {
	node   *node
	access meta.Access
	user   *meta.User
	// process opened it. It is known only if the first contents will seal the file.
	process uint32
	// place is the link that it was opened by, as far as this mount has seen it move. The node's mu guards it.
	place place

	// id is the cell's handle in session. Once that is lost, the inode is opened
	// again if it still exists. There is no session if the inode was destroyed
	// while being opened. Both are changed under the node's work lock and its mu.
	session *client.Session
	id      uint64
	// failure says why what was written through the handle is lost. The work lock guards it too.
	failure error
}

func accessOf(flags uint32) meta.Access {
	switch mode := flags & syscall.O_ACCMODE; {
	case flags&openToExecute != 0:
		return 0 // a program need not be readable
	case mode == syscall.O_WRONLY:
		return meta.Write
	case mode == syscall.O_RDONLY && flags&syscall.O_TRUNC == 0:
		return meta.Read
	}
	return meta.Read | meta.Write
}

func (fs *filesystem) Create(_ <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	reply, err := fs.ask(&in.InHeader, meta.Request{Op: meta.OpCreate, Path: name, Mode: in.Mode & permissionBits})
	if errors.Is(err, meta.Exists) && in.Flags&syscall.O_EXCL == 0 {
		err = syscall.ESTALE // another client came first, and the kernel will open its file
	}
	if err != nil {
		return fs.status(err)
	}
	n := fs.enter(&reply.Attr, &in.InHeader, name, &out.EntryOut)
	h, err := fs.open(n, in.Caller, accessOf(in.Flags), meta.Created)
	if err != nil {
		fs.Forget(n.inode, 1)
		if isRefusal(err) {
			return fuse.EIO // the file was made all the same
		}
		return fs.status(err)
	}
	out.Fh = fs.handles.add(h)
	return fuse.OK
}

// Open does not ask the kernel to keep its pages, and so starts from the
// contents that the cell names now.
func (fs *filesystem) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	h, err := fs.open(fs.nodes.get(in.NodeId), in.Caller, accessOf(in.Flags), 0)
	if err != nil {
		return fs.status(err)
	}
	if fs.Cache > 0 {
		fs.server.InodeNotify(in.NodeId, -1, 0) // a cached size would cut the new contents short
	}
	if in.Flags&syscall.O_TRUNC != 0 {
		err = fs.resize(h, 0)
	} else {
		h.node.work.Lock()
		err = fs.catchUp(h.node)
		h.node.work.Unlock()
		fs.dropOutdatedPages(h.node)
	}
	if err != nil {
		return fs.status(errors.Join(err, fs.release(h)))
	}
	out.Fh = fs.handles.add(h)
	return fuse.OK
}

func (fs *filesystem) open(n *node, caller fuse.Caller, access meta.Access, flags meta.Flags) (*handle, error) {
	h := &handle{node: n, access: access, user: fs.as(caller), place: n.placeFor(caller.Pid)}
	_, err := fs.cell.inSession(func(session *client.Session) (*meta.Reply, error) { return fs.openIn(h, session, flags) })
	if errors.Is(err, meta.NotFound) && fs.shared && (fs.Cache == 0 || !h.writes()) {
		// The file lost its last name after this very call had found it, so the
		// open counts as having come first. A name from a cache proves less, and
		// must not lead a writer to a file that is gone.
		n.observeGone()
	} else if err != nil {
		return nil, staleIfGone(err)
	}
	if h.writes() && n.stored().DefaultMode != 0 {
		h.process = processOf(caller)
	}
	n.work.Lock()
	defer n.work.Unlock()
	n.addHandle(h)
	return h, nil
}

func (h *handle) writes() bool { return h.access&meta.Write != 0 }

func (h *handle) setID(session *client.Session, id uint64) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	h.session = session
	h.id = id
}

func (fs *filesystem) openIn(h *handle, session *client.Session, flags meta.Flags) (*meta.Reply, error) {
	request := meta.Request{Op: meta.OpOpen, Access: h.access, Flags: flags, As: h.user}
	reply, err := fs.reach(h.node, h.currentPlace(), request, senderOf(session))
	if errors.Is(err, meta.OutcomeUnknown) {
		return nil, meta.NoMajority // at worst the session holds a handle that nobody uses
	} else if err == nil {
		h.setID(session, reply.Handle)
		h.node.observe(&reply.Attr)
	}
	return reply, err
}

// through sends a write through a handle. A change to a file with other links
// tries the handle's place first, so that it is announced there.
func (fs *filesystem) through(h *handle, request meta.Request) (*meta.Reply, error) {
	return fs.cell.inSession(func(session *client.Session) (*meta.Reply, error) {
		if h.session != session {
			if _, err := fs.openIn(h, session, meta.Created); err != nil {
				return nil, err
			}
		}
		p := h.currentPlace()
		if h.node.goesByPlace(p, request.Op) {
			reply, err := byPlace(h.node, p, request, senderOf(session))
			if !needsAnotherWay(err) {
				return reply, err
			}
		}
		byHandle := request
		byHandle.At = h.node.inode
		byHandle.Handle = h.id
		return session.Do(context.Background(), &byHandle)
	})
}

// Flush is called for every close, even of a descriptor that a child process
// only inherited. Such a close must not seal a file that is half written.
func (fs *filesystem) Flush(_ <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	h := fs.handles.get(in.Fh)
	var err error
	if h.writes() && (h.process == 0 || h.process == processOf(in.Caller)) {
		err = fs.sync(h)
		fs.dropOutdatedPages(h.node)
	}
	// Any close of a file ends the process's fcntl locks on it.
	return fs.status(cmp.Or(err, fs.unlockAll(h, lockOwner{meta.Fcntl, in.LockOwner})))
}

func (fs *filesystem) Fsync(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	h := fs.handles.get(in.Fh)
	defer fs.dropOutdatedPages(h.node)
	return fs.status(fs.sync(h))
}

func (fs *filesystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	if h := fs.handles.take(in.Fh); h != nil {
		if err := fs.release(h); err != nil {
			fs.Log.Error("a file was closed, and its changes could not be stored", "inode", h.node.inode, "error", err)
		}
	}
}

func (fs *filesystem) release(h *handle) error {
	err := cmp.Or(fs.unlockHandle(h), fs.detach(h))
	closeHandle(h.session, h.node.inode, h.id)
	return err
}

// detach stores what was written after the last close, as through a mapping.
// If that fails, the draft passes to another writer or else is lost.
func (fs *filesystem) detach(h *handle) (err error) {
	n := h.node
	n.work.Lock()
	defer n.work.Unlock()
	n.removeHandle(h)
	if n.draft != nil && n.draft.handle == h {
		err = fs.commit(n)
	}
	if n.edits != nil {
		n.edits.writers = slices.DeleteFunc(n.edits.writers, func(other *handle) bool { return other == h })
	}
	if n.draft != nil && n.draft.handle == h {
		d := *n.draft
		d.handle = nil
		if heir := slices.IndexFunc(n.handles, (*handle).writes); heir >= 0 {
			d.handle, err = n.handles[heir], nil
		}
		n.setDraft(&d)
	}
	if err != nil {
		n.outdatings++
	}
	if err != nil || len(n.handles) == 0 {
		n.discard()
	}
	return err
}

// closeHandle cannot report a failure, after which the handle ends with its session.
func closeHandle(session *client.Session, inode, id uint64) {
	if session == nil {
		return
	}
	_, _ = persist(func() (*meta.Reply, error) {
		reply, err := session.Do(context.Background(), &meta.Request{Op: meta.OpClose, At: inode, Handle: id})
		if errors.Is(err, meta.SessionEnded) {
			return nil, nil
		}
		return reply, err
	})
}
