package mount

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/front/mount/contents"
	"ledgerline/meta"
)

const (
	// openToExecute is the flag with which the kernel opens a program.
	openToExecute = 0x20
	// maxCreates is how often a file is tried for whose name others keep making and removing.
	maxCreates = 64
)

// handle is an open file. The cell's handle keeps the inode when its last name
// goes, and lets its holder write whatever the mode becomes.
type handle struct {
	node   *node
	view   *view
	access meta.Access
	user   *meta.User
	// made says that it made the file.
	made bool
	// owner is the file's first, if this handle made it.
	owner uint32
	// keepsUnsettled says that it only reads, but has a writer's handle in the cell.
	keepsUnsettled bool
	// progress says how far it has got with a deposit. The work lock guards it.
	progress progress
	// place is the link that it was opened by.
	place place

	// id is the cell's handle in session. Once that is lost, or id is 0 after an early close or openByAnchor, the
	// inode is opened again if it still exists. There is no session if the inode was destroyed
	// while the cell had no handle for it. Both are changed under the node's work lock and its mu.
	session *client.Session
	id      uint64
	// lost is closed once id has ended with the session in its cell. The work lock guards it.
	lost <-chan struct{}
	// anchor is zero if it has none. It is changed as id is.
	anchor anchor
	// closing is that of its latest close which left something for the release to end.
	closing atomic.Pointer[closing]
	// closesEarly says that a save at a close may close the cell's handle too, and pause
	// is there from then until the file is released or opened again. The work lock guards both.
	closesEarly bool
	pause       *pause
	// mayMap says that it is open for reading and writing, and that the kernel has it. It is changed as id is.
	mayMap bool
	// carriesFor are the handles whose mappings' pages the kernel may send through this one, or nil until it has sent any. It uses
	// the handle that was last to get its first mapping, so none that is opened after that is among them. The work lock guards it.
	carriesFor []*handle
	sight
	// fetched covers what its own reads have asked for, and broken is nil unless its view has moved on under it. The node's mu guards both.
	fetched contents.Extents
	broken  *brokenPass
	// waits counts its calls of fstat at the end of any version, since the last read that the mount has heard of. The node's mu guards it.
	waits int
	// takesLocks says that it has had a lock. The work lock guards it.
	takesLocks bool
	// reader is the latest thread whose read through it the mount has heard of.
	reader atomic.Uint32
	// pastPages says that it reads a busy log. It is set during the open, under the work lock, which also guards former.
	pastPages bool
	former    formerDraft
	// leastEnd is at most any size that the kernel has gone by since the handle's last open, lock or fsync. The node's mu guards it.
	leastEnd uint64
	// unreported says that mappings have written since its last close or fsync. It is changed under the work lock.
	unreported atomic.Bool
	// openTick is when it was opened, by currentTick.
	openTick uint64
	// since is the number that its open has among the attempts.
	since uint64
	// mayBeClosed says that a close has followed its open, and every call that has changed the file through it.
	mayBeClosed atomic.Bool
	// released says that the kernel has released it.
	released atomic.Bool
	// finished says that its last read was at the end, or was of the whole file, as far as the mount has heard.
	finished atomic.Bool
	// answered says that one of its reads may have been answered.
	answered atomic.Bool
	// opener is the caller that opened it, or else is zero.
	opener fuse.Caller
	// process opened it, and may outlive that thread. It is 0 if the handle only writes, or /proc hides the caller.
	process uint32
	// writingOpener is the same for one that only writes.
	writingOpener uint32
	// besideWriteOnly says whether that has a write-only descriptor of the file. It is nil if nobody has looked since one was opened or released. The node's mu guards it.
	besideWriteOnly *bool
	// thread is the latest to have opened, written or synced it, and so is likely to have a descriptor of it.
	thread atomic.Uint32
	// changingUser is the uid that last wrote, truncated or allocated through it. The kernel lets one such call run at a time.
	changingUser atomic.Uint32
	polling
	// failure says why what was written through the handle is lost. The work lock guards it too.
	failure error
	// dropped says why changes were dropped under the locks that it has now, whoever wrote them.
	// The work lock guards it as well.
	dropped error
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

// Create opens the file if another client has just made it. The kernel would
// do that too after ESTALE, but only once, and the name may keep coming and going.
func (fs *filesystem) Create(_ <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	for range maxCreates {
		status := fs.create(in, name, out)
		if status != fuse.Status(syscall.EEXIST) || in.Flags&syscall.O_EXCL != 0 {
			return status
		}
		status = fs.openExisting(in, name, out)
		if status != fuse.ENOENT {
			return status
		}
	}
	return fuse.Status(syscall.ESTALE)
}

// openExisting leaves to the kernel what it has rules of its own for: all but
// regular files, and one where groups count that only the kernel knows.
func (fs *filesystem) openExisting(in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	status := fs.Lookup(nil, &in.InHeader, name, &out.EntryOut)
	if status != fuse.OK {
		return status
	}
	v := fs.nodes.view(out.NodeId)
	needsGroups := fs.guessesGroups(in.Caller) && out.Uid != in.Uid && out.Gid != in.Gid && (out.Mode>>3^out.Mode)&0o7 != 0
	status = fuse.Status(syscall.ESTALE)
	isFile := v.node.stored().Type == meta.TypeFile
	if isFile && fs.shared && isProtectedRegular(fs.nodes.get(in.NodeId).stored(), out.Uid, in.Uid, protectedRegular()) {
		status = fuse.EACCES
	} else if isFile && !needsGroups {
		request := fuse.OpenIn{InHeader: in.InHeader, Flags: in.Flags}
		request.NodeId = out.NodeId
		status = fs.Open(nil, &request, &out.OpenOut)
		if status == fuse.Status(syscall.ESTALE) {
			status = fuse.ENOENT
		}
	}
	if status != fuse.OK {
		fs.Forget(v.id, 1)
		return status
	}
	out.Attr = v.showForGood()
	return fuse.OK
}

func (fs *filesystem) create(in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	sent := time.Now()
	h := &handle{access: accessOf(in.Flags), user: fs.as(in.Caller, in.NodeId), place: place{in.NodeId, name}}
	flags := meta.AndOpen
	if h.writes() { // no other handle can say that the file is whole
		flags |= meta.Abandon
	}
	reply, session, err := fs.cell.attemptChange(&meta.Request{
		Op: meta.OpCreate, Flags: flags, At: in.NodeId, Path: name,
		Mode: in.Mode & permissionBits, Access: h.access, As: h.user,
	})
	if err != nil {
		fs.explainDefault(fs.nodes.get(in.NodeId), err)
		return fs.status(err)
	}
	h.view = fs.enter(&reply.Attr, &in.InHeader, name, &out.EntryOut)
	h.node = h.view.node
	h.node.clock.check(sent, reply.Attr.Ctime)
	h.session, h.id = session, reply.Handle
	h.lost = fs.cell.watch(h.session, reply)
	h.made = true
	h.noteOpener(in.Caller)
	h.owner = reply.Attr.UID
	inVault := reply.Vault.Inode != 0
	h.node.vaulted.Store(&inVault)
	if inVault {
		h.node.depositor.Store(processOf(in.Caller))
	}
	// A file in a vault could settle while it had no handle.
	h.closesEarly = !inVault
	h.attach()
	if h.writes() && inVault {
		h.noteMade()
	}
	out.Fh = fs.handOver(h)
	return fuse.OK
}

// Open does not ask the kernel to keep its pages, and so starts from the
// contents that the cell names now.
func (fs *filesystem) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	h, err := fs.open(fs.nodes.view(in.NodeId), in.Caller, accessOf(in.Flags))
	if err != nil {
		return fs.status(err)
	}
	if in.Flags&openToExecute != 0 && !fs.shared && !permits(fs.cell.client.User(), h.node.stored(), unix.X_OK) {
		_ = fs.release(h) // it has written nothing
		return fuse.EACCES
	}
	fs.expireAttributes(h.view)
	exposed, err := fs.sharesPagesWithWriters(h)
	if exposed {
		// The name now leads to another view. A reader that came by no name could read past the pages,
		// but a private mapping would still show those, and cannot be refused by itself.
		err = syscall.ESTALE
	}
	if err == nil && in.Flags&syscall.O_TRUNC != 0 {
		err = fs.resize(h, 0, byName)
	} else if err == nil {
		err = fs.startFromNewest(h, in.Pid)
		err = cmp.Or(err, fs.updateKernelForOpen(h, in))
	}
	if err != nil {
		return fs.status(cmp.Or(err, fs.release(h)))
	}
	if h.pastPages {
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
	out.Fh = fs.handOver(h)
	return fuse.OK
}

// startFromNewest has a new handle see all that was saved, or written on this machine, before its open began,
// once updateKernelForOpen has followed.
func (fs *filesystem) startFromNewest(h *handle, thread uint32) error {
	n := h.node
	fs.collectBeside(n, h.view)
	n.work.Lock()
	defer n.work.Unlock()
	err := fs.admit(h, thread)
	if err == nil {
		err = fs.catchUp(n)
		h.noteOpen()
		h.pastPages = h.readsBusyLog()
	}
	if err == nil && h.session != nil && !fs.shared && h.reads() && n.stored().Size < blob.LargeBytes {
		_, _ = fs.source(h.view) // a pause would end the handle that keeps the contents, and a read reports any failure
	}
	if err != nil || h.session != nil {
		return err
	}
	// No handle in the cell keeps its contents from being collected.
	source, err := fs.source(h.view)
	if err != nil {
		return err
	}
	return source.Localize()
}

// handOver returns the kernel's number for a handle.
func (fs *filesystem) handOver(h *handle) uint64 {
	h.node.work.Lock()
	defer h.node.work.Unlock()
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	if !h.view.has(mayMap) {
		h.view.mappableSince = h.view.outdatings
	}
	if !h.view.has(func(other *handle) bool { return other != h && other.writes() }) {
		h.view.fills = fills{} // no write is under way
	}
	h.mayMap = h.access == meta.Read|meta.Write
	h.since = fs.cell.attempts.skip()
	return fs.handles.add(h)
}

func (fs *filesystem) open(v *view, caller fuse.Caller, access meta.Access) (*handle, error) {
	n := v.node
	n.awaitFailedCloses()
	h := &handle{node: n, view: v, access: access, user: fs.as(caller, n.inode), opener: caller, place: n.placeFor(caller.Pid)}
	h.noteOpener(caller)
	err := fs.openInCell(h)
	if err == nil {
		fs.lookingAgain.take(caller.Pid)
	}
	if fs.openCameFirst(h, err) && !fs.shouldLookAgain(h) {
		n.observeGone()
	} else if err != nil {
		return nil, staleIfGone(err)
	}
	if h.writes() && fs.Cache > 0 && n.stored().Nlink == 0 && !fs.turnedBack.triesAgain(refusedOpen{caller.Pid, n.inode}) {
		// Some handle keeps the file, but the name that the kernel remembers is gone.
		closeHandle(h.session, n.inode, h.id)
		return nil, syscall.ESTALE
	}
	if h.writes() {
		fs.isDeposit(n) // it is asked now, since in an outage any file would count as one
	}
	h.attach()
	n.work.Lock()
	defer n.work.Unlock()
	fs.anchorIfNeeded(h, int64(n.stored().Size))
	return h, nil
}

func (fs *filesystem) openInCell(h *handle) error {
	depositing := h.node.returnsToDeposit(h.opener)
	if h.writes() {
		return fs.openAlone(h)
	}
	if fs.shared && !depositing {
		return fs.openByAnchor(h)
	}
	_, err := fs.cell.inSession(func(session *client.Session) (*meta.Reply, error) {
		reply, err := fs.openIn(h, session, meta.Request{Access: h.access, As: h.user})
		if err == nil && depositing {
			fs.keepUnsettled(h)
		}
		return reply, err
	})
	return err
}

func (h *handle) noteOpener(caller fuse.Caller) {
	h.thread.Store(caller.Pid)
	if h.reads() {
		h.process = processOf(caller)
	} else {
		h.writingOpener = processOf(caller)
	}
	h.openTick = currentTick()
}

// attach makes a handle one of its node's.
func (h *handle) attach() {
	n := h.node
	n.work.Lock()
	defer n.work.Unlock()
	h.noteAttached()
	n.addHandle(h)
}

func (h *handle) writes() bool { return h.access&meta.Write != 0 }

// reads is also true of a program that is being run.
func (h *handle) reads() bool { return h.access != meta.Write }

func (h *handle) setID(session *client.Session, id uint64) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	h.session = session
	h.id = id
}

// openIn gets a handle its number in a session. The request gives the access, the flags and the user.
func (fs *filesystem) openIn(h *handle, session *client.Session, request meta.Request) (*meta.Reply, error) {
	reply, err := fs.sendOpen(h, session, request)
	if err == nil {
		h.setID(session, reply.Handle)
		h.lost = fs.cell.watch(session, reply)
	}
	return reply, err
}

func (fs *filesystem) sendOpen(h *handle, session *client.Session, request meta.Request) (*meta.Reply, error) {
	request.Op = meta.OpOpen
	reply, err := fs.reach(h.node, h.place, request, fs.cell.senderIn(session))
	if errors.Is(err, meta.OutcomeUnknown) {
		return nil, meta.NoMajority // OnLateOpen closes a writer's handle, and a reader's ends with the session
	} else if err == nil {
		fs.observe(h.node, &reply.Attr)
	}
	return reply, err
}

// ensureOpen opens a file again if the cell has no handle for it in the session.
func (fs *filesystem) ensureOpen(h *handle, session *client.Session) error {
	former, formerID := h.session, h.id
	if former == session && formerID != 0 && !isClosed(h.lost) {
		return nil
	}
	// The kernel's handle has been open throughout, whatever the owner and the mode are now.
	_, err := fs.openIn(h, session, meta.Request{Access: h.access, Flags: meta.Created, As: fs.vetted()})
	if err == nil && former == session {
		go closeHandle(session, h.node.inode, formerID) // the session remembers a lost handle until then
	}
	return err
}

// reopenAll gives every open file a handle in a new session, which keeps it if its name goes later.
func (fs *filesystem) reopenAll() {
	for refused := true; refused && !fs.cell.closed.Load(); {
		refused = false
		for _, h := range fs.handles.all() {
			refused = isRefusal(fs.reopen(h)) || refused
		}
	}
}

func (fs *filesystem) reopen(h *handle) error {
	n := h.node
	n.work.Lock()
	defer n.work.Unlock()
	if h.session == nil || h.id == 0 && !h.writes() && h.anchor.holds() || !slices.Contains(n.handles, h) || fs.cell.closed.Load() {
		return nil
	}
	_, err := fs.cell.inSession(func(session *client.Session) (*meta.Reply, error) {
		return nil, fs.ensureOpen(h, session)
	})
	if err == nil {
		fs.anchorIfNeeded(h, int64(n.stored().Size))
	}
	return err
}

// through sends a request through a handle.
func (fs *filesystem) through(h *handle, request meta.Request) (*meta.Reply, error) {
	return fs.cell.inSession(func(session *client.Session) (*meta.Reply, error) {
		err := fs.ensureOpen(h, session)
		if err != nil {
			return nil, err
		}
		request.At = h.node.inode
		request.HintAt, request.HintName = h.place.directory, h.place.name // for the cache
		request.Handle = h.id
		if request.Set != 0 {
			return fs.cell.change(session, &request, h.node.authors()...)
		}
		return fs.cell.senderIn(session)(&request)
	})
}

// Flush is called for every close, even of a copy of a descriptor or of one that a child process only inherited.
func (fs *filesystem) Flush(_ <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	if isApart(in.Pid) {
		return fuse.OK // it only gives up its copy of a descriptor of this process
	}
	h := fs.handles.get(in.Fh)
	h.view.endWritingBy(in.Pid)
	h.mayBeClosed.Store(true)
	if h.writes() && h.reads() {
		fs.closedMappers.Store(h, nil)
	}
	var err error
	if h.writes() {
		err = fs.save(h, fs.closerOf(h, in.Caller))
		fs.updateKernel(h.node)
	}
	// Any close of a file ends the process's fcntl locks on it.
	unlocked := fs.unlockAll(h, lockOwner{meta.Fcntl, in.LockOwner})
	fs.noteClose(h, err != nil)
	fs.takeBackLent(h.view)
	return fs.status(cmp.Or(err, unlocked))
}

func (fs *filesystem) Fsync(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	h := fs.handles.get(in.Fh)
	h.view.endWriting()              // the kernel has locked the inode
	fs.collectBeside(h.node, h.view) // the kernel has sent those of this view
	h.thread.Store(in.Pid)
	hadDraft := h.node.hasDraft()
	err := fs.save(h, nil)
	loss := fs.losses.takeOf(h.node.inode)
	if hadDraft && loss == syscall.ESTALE {
		loss = syscall.EIO // ESTALE would say that what this call has saved was dropped
	}
	err = cmp.Or(err, loss)
	if err == nil {
		fs.acceptSynced(h)
	}
	fs.updateKernel(h.node)
	h.setLeastEnd(h.view.leastKernelSize())
	return fs.status(err)
}

// Release answers at once. Nobody waits for its answer, but until then it holds one
// of the few places for requests in the background, which reads and mappings need too.
func (fs *filesystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	done := make(chan struct{})
	number := fs.releases.add(&done) // first, so that the file is always in one table or the other
	h := fs.handles.take(in.Fh)
	leave := func() {
		fs.releases.take(number)
		close(done)
	}
	if h == nil {
		leave()
		return
	}
	endAttempt := fs.beginRelease(h)
	finish := sync.OnceFunc(func() {
		endAttempt()
		leave()
	})
	h.released.Store(true)
	h.view.endWritingIf(func(latest part) bool { return latest.handle == h })
	fs.nodes.retain(h.view) // a new node for the file would know nothing of its locks and its draft
	go func() {
		defer finish()
		defer fs.Forget(h.view.id, 1)
		unlocked := fs.unlockHandle(h)
		unsaved := fs.saveUnreported(h)
		if unsaved != nil {
			outcome := make(chan error, 1)
			defer fs.retries.take(fs.retries.add(&outcome))
			defer func() { outcome <- unsaved }()
			finish() // a syncfs makes a try of its own
			unsaved = fs.keepSaving(h, unsaved)
		}
		err := cmp.Or(unlocked, fs.release(h))
		if err != nil {
			fs.Log.Error("a file was closed, and its changes could not be stored", "inode", h.node.inode, "error", err)
		}
		fs.updateKernel(h.node)
		fs.dropIdlePages(h.view)
	}()
}

func (fs *filesystem) finishReleases() {
	for _, done := range fs.releases.all() {
		<-*done
	}
}

func (fs *filesystem) release(h *handle) error {
	err := cmp.Or(fs.unlockHandle(h), fs.detach(h))
	fs.closedMappers.Delete(h)
	h.endClosing()
	fs.closeAnchor(h.anchor, h.node.inode)
	fs.closeInCell(h)
	return err
}

// detach stores what was written after the last close, as through a mapping.
// If that fails, the draft passes to another writer or else is lost.
func (fs *filesystem) detach(h *handle) (err error) {
	n := h.node
	fs.lockToSaveIf(n, h.writes())
	defer n.work.Unlock()
	n.removeHandle(h)
	h.view.restIfClosed()
	h.keepFormer(nil)
	successor := slices.IndexFunc(n.handles, (*handle).writes)
	h.noteRelease()
	fs.dropIfGivenUp(h)
	if n.draft != nil && n.draft.handle == h {
		h.closesEarly = false
		err = fs.commit(n, h)
	}
	fs.endPause(h)
	if n.edits != nil {
		n.edits.writers = slices.DeleteFunc(n.edits.writers, func(other *handle) bool { return other == h })
	}
	if n.draft != nil && n.draft.handle == h {
		d := *n.draft
		d.handle = nil
		if successor >= 0 {
			d.handle, err = n.handles[successor], nil
		}
		n.setDraft(&d)
	}
	if err != nil && n.draft != nil {
		_ = fs.abandon(n, err) // no writer is left, but a reader's lock may have guarded it
	}
	if err != nil {
		n.outdate()
	}
	if err != nil || len(n.handles) == 0 {
		n.discard()
	}
	return err
}

// closeHandle goes on in the background until the cell answers, since a session may outlast an outage.
func closeHandle(session *client.Session, inode, id uint64) {
	err := tryToClose(session, inode, id)
	if isUnanswered(err) && !isClosed(session.Lost()) {
		time.AfterFunc(depositRest, func() { closeHandle(session, inode, id) })
	}
}

func tryToClose(session *client.Session, inode, id uint64) error {
	if id == 0 {
		return nil
	}
	_, err := persist(func() (*meta.Reply, error) {
		reply, err := session.Do(context.Background(), &meta.Request{Op: meta.OpClose, At: inode, Handle: id})
		if errors.Is(err, meta.SessionEnded) {
			return nil, nil
		}
		return reply, err
	})
	return err
}
