package mount

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/internal/front/mount/contents"
)

// maxRestoredBytes bounds what the writes through one descriptor may store between two of its syncs. Each stores
// the whole file, so a copy of 1 GiB would otherwise put 512 GiB in a store that others need. Only tests change it.
var maxRestoredBytes uint64 = 1 << 30

// writeThrough serves a mount that Linux does not tell of syncfs. That call then succeeds at any moment, so
// nothing may be unsaved once the call that changed it has returned (journal/a-mount-that-hears-no-syncfs.md).
type writeThrough struct {
	*filesystem
	// tallies has a *tally for the number of each handle that has written since it was opened or synced.
	tallies sync.Map
}

// tally counts a descriptor's writes.
type tally struct {
	mu sync.Mutex
	// storedBytes is the sum of the file's sizes before each save.
	storedBytes uint64
	// call is the latest write, and takenBytes count its parts for as long as more are to come.
	call       systemCall
	takenBytes uint64
}

// refuseMappings has the kernel answer a shared mmap with ENODEV, since it would keep what is written there to itself.
func refuseMappings(flags uint32, out *fuse.OpenOut) {
	if flags&syscall.O_ACCMODE == syscall.O_RDWR {
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
}

func (w *writeThrough) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	status := w.filesystem.Create(cancel, in, name, out)
	if status != fuse.OK {
		return status
	}
	status = w.finishOpen(in.Flags, &out.OpenOut)
	if status != fuse.OK {
		w.Forget(out.NodeId, 1)
	}
	return status
}

func (w *writeThrough) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	status := w.filesystem.Open(cancel, in, out)
	if status != fuse.OK {
		return status
	}
	return w.finishOpen(in.Flags, out)
}

func (w *writeThrough) finishOpen(flags uint32, out *fuse.OpenOut) fuse.Status {
	refuseMappings(flags, out)
	if flags&syscall.O_TRUNC == 0 {
		return fuse.OK
	}
	h := w.handles.get(out.Fh)
	status := w.saveChange(h)
	if status == fuse.EIO {
		_ = w.withdraw(h, syscall.EIO) // or else the release would empty the file
	}
	if status != fuse.OK {
		w.Release(nil, &fuse.ReleaseIn{Fh: out.Fh})
	}
	return status
}

// Read does what the kernel does for a descriptor that has its pages: it asks for the size before it reads past the end.
func (w *writeThrough) Read(cancel <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	if !isIntoPages(in) && in.Offset+uint64(in.Size) > w.handles.get(in.Fh).view.size() {
		v := w.nodes.view(in.NodeId)
		err := w.refresh(v.node)
		if err != nil && err != syscall.ESTALE {
			return nil, w.status(err)
		}
		w.followAppends(v)
	}
	return w.filesystem.Read(cancel, in, buffer)
}

func (v *view) size() uint64 {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	return v.attr().Size
}

func (w *writeThrough) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	h := w.handles.get(in.Fh)
	entry, _ := w.tallies.LoadOrStore(in.Fh, new(tally))
	t := entry.(*tally)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.storedBytes > maxRestoredBytes {
		w.Log.Error("a write is refused with EFBIG, since its file is too large to be saved at each write; use `ledgerline put`, or mount with --ignore-syncfs", "inode", h.node.inode)
		w.breakOffDeposit(h, syscall.EFBIG)
		return 0, fuse.Status(syscall.EFBIG)
	}
	size := h.view.size()
	count, status := w.filesystem.Write(cancel, in, data)
	if in.WriteFlags&fuse.WRITE_LOCKOWNER != 0 { // it went past the pages, which older kernels then keep
		h.node.outdate()
	}
	goesOn, isCertain := t.countPart(in, count)
	if goesOn {
		return count, status
	}
	if turn := h.node.currentWriting(); !isCertain && turn != nil && turn.view == h.view {
		turn.cut()
	} else {
		h.view.endWriting()
	}
	t.storedBytes += size
	saved := w.saveChange(h) // also after a failure, since the call then reports its earlier parts as written
	if saved == fuse.OK {
		return count, status
	}
	w.breakOffDeposit(h, syscall.Errno(saved))
	return 0, cmp.Or(status, saved)
}

// countPart reports whether the kernel will send more of a call, after a part of which some bytes were taken.
func (t *tally) countPart(in *fuse.WriteIn, taken uint32) (goesOn, isCertain bool) {
	call, total, end := callOf(in.Pid), uint64(taken), in.Offset+uint64(taken)
	if call == t.call {
		total += t.takenBytes
	}
	t.call, t.takenBytes = call, 0
	length := min(call.writeLength(), 1<<31-uint64(contents.PageBytes)) // Linux writes no more at once
	switch {
	case taken < in.Size:
		return false, true
	case length < total: // the kernel mostly parts a call where a request is full, or a page ends
		return false, in.Size <= maxTransferBytes-uint32(contents.PageBytes) && end%uint64(contents.PageBytes) != 0
	case length > total && end < call.sizeLimit():
		t.takenBytes = total
	}
	return t.takenBytes > 0, true
}

func (w *writeThrough) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	status := w.filesystem.SetAttr(cancel, in, out)
	if status != fuse.OK {
		return status
	}
	if number, isOpen := in.GetFh(); isOpen && in.Valid&fuse.FATTR_SIZE != 0 { // a truncation by name is saved already
		return w.saveChange(w.handles.get(number))
	}
	n := w.nodes.get(in.NodeId)
	if in.Valid&fuse.FATTR_MTIME == 0 || !n.hasDraft() {
		return fuse.OK
	}
	w.lockBetweenWrites(n) // the time is in the draft of another call's change
	defer n.work.Unlock()
	go w.updateKernel(n)
	return w.status(w.savePart(n))
}

func (w *writeThrough) Fallocate(cancel <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	status := w.filesystem.Fallocate(cancel, in)
	if status != fuse.OK {
		return status
	}
	return w.saveChange(w.handles.get(in.Fh))
}

// saveChange is for a call that has changed a file through a handle, and has not been answered.
// Only EIO says that a call may take effect, so after any other failure its change is dropped.
func (w *writeThrough) saveChange(h *handle) fuse.Status {
	n := h.node
	h.view.changing.Add(1)
	defer h.view.changing.Add(-1)
	defer w.updateKernelInChange(h.view)
	w.lockBetweenWrites(n)
	defer n.work.Unlock()
	if h.failure != nil {
		return w.status(h.failure)
	}
	status := w.status(w.savePart(n))
	if status == fuse.OK {
		return status
	}
	w.noteChange(h, syscall.Errno(status))
	switch {
	case status == fuse.EIO, n.draft == nil:
	case !slices.Equal(n.edits.writers, []*handle{h}):
		return w.status(fmt.Errorf("storing inode %d together with another writer's change: %v", n.inode, status))
	case n.edits.changes > 1: // the kernel reports a call's earlier parts as written
		_ = w.abandon(n, syscall.Errno(status))
		h.failure = syscall.Errno(status)
	default:
		w.loseDraft(n)
	}
	return status
}

// savePart is commit for a writer who may go on, so a vault must wait for the close or an fsync.
func (w *writeThrough) savePart(n *node) error {
	n.savingEarly = true
	defer func() { n.savingEarly = false }()
	return w.commit(n, nil)
}

func (w *writeThrough) Fsync(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	w.tallies.Delete(in.Fh)
	return w.filesystem.Fsync(cancel, in)
}

func (w *writeThrough) Release(cancel <-chan struct{}, in *fuse.ReleaseIn) {
	w.tallies.Delete(in.Fh)
	w.filesystem.Release(cancel, in)
}
