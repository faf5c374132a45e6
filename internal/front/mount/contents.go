package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"ledgerline/blob"
	"ledgerline/internal/front/mount/contents"
	"ledgerline/meta"
)

// maxFileBytes bounds the time to hash a file, holes and all.
const maxFileBytes = 1 << 40

// load makes the scratch copy current, unless it holds a draft.
func (fs *filesystem) load(n *node) error {
	fs.dropIfLocked(n)
	if n.draft != nil {
		return nil
	}
	attr, err := fs.unveiled(n)
	if err != nil || n.scratch != nil && n.fetched == contentOf(&attr) {
		return err
	}
	scratch, attr, err := fs.fetchLatest(n)
	if err != nil {
		return err
	}
	n.retire()
	n.scratch = scratch
	n.fetched = contentOf(&attr)
	return nil
}

func (fs *filesystem) Read(_ <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	h := fs.handles.get(in.Fh)
	if h.pastPages && !isIntoPages(in) {
		status := fs.askAtEnd(h, in)
		if status != fuse.OK {
			return nil, status
		}
	}
	h.view.awaitComingSize()
	h.view.awaitForgetting()
	fs.takePages(h.view, contents.Extent{Start: int64(in.Offset), End: int64(in.Offset) + int64(in.Size)})
	for range maxSizeTries {
		count, mayShowZeros, err := fs.read(h, in, buffer)
		ready := true
		if mayShowZeros && isIntoPages(in) {
			ready, err = fs.lowerSizeTo(h.view, in.Offset+uint64(count), in.Pid)
		}
		if err != nil {
			return nil, fs.status(err)
		}
		if ready {
			return fuse.ReadResultData(buffer[:count]), fuse.OK
		}
	}
	return nil, fs.status(syscall.ESTALE)
}

// isIntoPages goes by the owner, which the kernel names for any other read.
func isIntoPages(in *fuse.ReadIn) bool { return in.ReadFlags&fuse.READ_LOCKOWNER == 0 }

// read also reports whether it has found an end that the kernel's size may lie beyond.
func (fs *filesystem) read(h *handle, in *fuse.ReadIn, buffer []byte) (count int, mayShowZeros bool, err error) {
	n := h.node
	n.work.Lock()
	defer n.work.Unlock()
	if n.locks.matching(func(l lock) bool { return l.handle == h }).anyLost() {
		fs.Log.Error("a read was refused", "error", errLockLost)
		return 0, false, syscall.ESTALE // SQLite takes EIO from a read to mean that the file is damaged
	}
	count, answered := h.readFormer(in, buffer)
	if answered {
		return count, false, nil
	}
	err = h.checkNotMisled(in.Pid, func(call systemCall) int64 { return call.furthestStart(int64(in.Offset)) })
	err = cmp.Or(err, h.checkPass(in.Pid, int64(in.Offset)))
	if err != nil {
		return 0, false, err
	}
	fs.notePageRequest(h, in.Pid)
	source, err := fs.sourceToRead(h.view, in.Pid)
	if err != nil {
		return 0, false, err
	}
	offset := int64(in.Offset)
	count, err = source.ReadAt(buffer[:in.Size], offset)
	if err != nil && err != io.EOF {
		return count, false, fs.staleIfReplaced(n, source, err)
	}
	if n.draft == nil && source == n.scratch {
		_ = fs.reckon(n, n.baseAttr()) // at worst the read does not count for a later write
	}
	fs.noteRead(h, contents.Extent{Start: offset, End: offset + int64(count)}, in.Pid)
	if isIntoPages(in) {
		h.view.fills.note(contents.Extent{Start: offset, End: offset + int64(in.Size)}, in.Pid)
		fs.rememberPages(h.view, h.view.pages.NoteRead, buffer[:count], offset)
		h.view.markKernelEnd()
		fs.lendIfAwaited(h, contents.Extent{Start: offset, End: offset + int64(count)}, in.Pid)
	}
	return count, err == io.EOF && h.view.showEnd(in.Offset+uint64(count)), nil
}

func (fs *filesystem) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	h := fs.handles.get(in.Fh)
	offset := int64(in.Offset)
	if in.WriteFlags&fuse.WRITE_CACHE != 0 {
		h.view.writingBack.RLock()
		fs.writePages(h, data, offset)
		h.view.writingBack.RUnlock()
		if slices.ContainsFunc(h.node.viewsWith((*handle).reads), (*view).needsUpdate) {
			go fs.updateKernel(h.node) // it may wait for these very pages
		}
		return uint32(len(data)), fuse.OK
	}
	var count int
	var displaced, overtaken bool
	pages := contents.Extent{Start: offset, End: offset + int64(len(data))}
	defer h.view.hasPages.Store(true)
	continues := h.beginPart(in)
	h.changingUser.Store(in.Uid)
	h.view.expectGap(in.Offset)
	lock := func(*node) {
		fs.lockToWrite(h.view)
		// The kernel has put the bytes in its pages, whatever becomes of them here, unless it names an owner.
		if in.WriteFlags&fuse.WRITE_LOCKOWNER == 0 {
			overtaken = h.view.fills.mayHaveOvertaken(pages, in.Pid)
			note := h.view.pages.NoteWrite
			if overtaken {
				note = h.view.pages.NoteDoubtfulWrite
			}
			fs.rememberPages(h.view, note, data, offset)
		}
	}
	err := fs.edit(h, in.Offset+uint64(len(data)), lock, func(_ *node, d *draft) (effect, error) {
		written, err := fs.writePart(h, d, in, data, continues)
		count = int(written.End - written.Start)
		displaced = err == nil && written.Start != offset
		return effect{end: in.Offset + uint64(count), displaced: displaced}, err
	})
	if count < len(data) {
		fs.rescuePages(h.view, pages)
	} else if overtaken {
		fs.dropOvertaken(h.view, pages)
	}
	if err != nil {
		fs.breakOffDeposit(h, err)
	} else if count < len(data) {
		_ = h.noteFailedChange(syscall.ENOSPC)
	}
	if in.Offset/idleBytes != (in.Offset+uint64(count))/idleBytes {
		go fs.dropIdlePages(h.view) // it may wait for this write's pages
	}
	if displaced {
		fs.giveSizeAfterChange(h.view) // or else every further append would be too
	}
	if displaced && in.Flags&syscall.O_APPEND == 0 {
		h.view.expectRest(in.Offset + uint64(count))
	}
	return uint32(count), fs.status(err)
}

// writePart puts one request of a write in the draft, and returns where. Continues is as from beginPart.
func (fs *filesystem) writePart(h *handle, d *draft, in *fuse.WriteIn, data []byte, continues bool) (written contents.Extent, err error) {
	n, v := h.node, h.view
	appends, err := h.isAppend(in, d, continues)
	if err != nil {
		return written, err
	}
	start := int64(in.Offset)
	if appends {
		start = d.size
	}
	before, unseen := v.latestPart(), h.unseenByCall(continues)
	undoes := !appends && unseen.Overlaps(contents.Extent{Start: start, End: start + int64(len(data))})
	var count int
	switch {
	case undoes && !continues:
		err = v.refuseUnseen()
	case undoes, appends && before.cut && before.end != start:
		err = fs.abandon(n, contents.ErrConflict) // the call will report its earlier parts as written
	case appends && !before.cut: // after a cut its beginning may be saved, so it must not move
		count, err = fs.appendTo(n, d, data)
		v.noteAppend(contents.Extent{Start: start, End: d.size})
	default:
		count, err = fs.writeAt(n, d, data, start)
	}
	if err != nil {
		return written, err
	}
	written = contents.Extent{Start: start, End: start + int64(count)}
	h.progress.noteWritten(written)
	v.endPart(part{handle: h, thread: in.Pid, next: in.Offset + uint64(count), end: written.End, unseen: unseen, inPlace: !appends})
	return written, nil
}

// writeAt changes nothing if it fails, and returns a short count if only a part had room.
func (fs *filesystem) writeAt(n *node, d *draft, data []byte, offset int64) (int, error) {
	err := n.edits.Prepare(n.scratch, contents.Extent{Start: offset, End: offset + int64(len(data))})
	if err != nil {
		return 0, err
	}
	count, err := fs.writeDraft(n, data, offset)
	if err != nil {
		return 0, err
	}
	written := contents.Extent{Start: offset, End: offset + int64(count)}
	n.edits.Overwrite(d.size, written)
	d.size = max(d.size, written.End)
	d.blank = false
	return count, nil
}

// appendTo ignores the kernel's idea of the end, which may be older than the open.
func (fs *filesystem) appendTo(n *node, d *draft, data []byte) (int, error) {
	count, err := fs.writeDraft(n, data, d.size)
	if err != nil {
		return 0, err
	}
	d.size += int64(count)
	d.blank = false
	n.edits.Append(int64(count))
	return count, nil
}

func (fs *filesystem) writeDraft(n *node, data []byte, offset int64) (int, error) {
	if n.scratch.Size() >= blob.LargeBytes && fs.outgrewQuota(n) {
		return fs.writeBeyondQuota(n, data, offset)
	}
	return n.scratch.Write(data, offset, fs.streamOf(n))
}

// streamOf returns a function that begins a stream for a node's draft.
func (fs *filesystem) streamOf(n *node) func() (*blob.Stream, error) {
	return func() (*blob.Stream, error) {
		attr := n.stored()
		if attr.Nlink == 0 { // it may be destroyed already
			return nil, errors.New("a file without a name is not streamed")
		}
		return fs.store.Stream(context.Background(), &attr)
	}
}

// Fallocate reserves room in the scratch copy, but not in the store.
func (fs *filesystem) Fallocate(_ <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	h := fs.handles.get(in.Fh)
	h.changingUser.Store(in.Uid)
	err := fs.allocate(h, in)
	if err == nil && fs.Sync {
		err = fs.saveChange(h, nil)
	}
	return fs.status(err)
}

func (fs *filesystem) allocate(h *handle, in *fuse.FallocateIn) error {
	end := in.Offset + in.Length
	h.view.endWriting() // the kernel has locked the inode
	h.view.expectGap(end)
	err := fs.takeInNewest(h.node)
	if err != nil {
		return h.noteFailedChange(err)
	}
	zeroes := in.Mode&(unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_ZERO_RANGE) != 0
	if zeroes {
		defer fs.dropZeroedPages(h.view, contents.Extent{Start: int64(in.Offset), End: int64(end)})
	}
	return fs.edit(h, end, fs.lockBetweenWrites, func(n *node, d *draft) (effect, error) {
		var zeroed contents.Extent
		if zeroes {
			zeroed = contents.Extent{Start: int64(in.Offset), End: min(int64(end), d.size)}
		}
		err := n.scratch.Localize() // unlike the allocation, this changes nothing if it fails
		if err == nil && zeroed.Start < zeroed.End && h.hasNotSeen(zeroed) {
			err = h.view.refuseUnseen()
		}
		if err == nil {
			err = n.edits.Prepare(n.scratch, zeroed)
		}
		if err != nil {
			return effect{}, err
		}
		err = n.scratch.Allocate(in.Mode, int64(in.Offset), int64(in.Length))
		if err == syscall.EOPNOTSUPP || err == syscall.EINVAL {
			return effect{}, err
		}
		n.edits.Overwrite(d.size, zeroed)
		if err != nil {
			// It may have got part of the way. Growth can be taken back, and zeros cannot.
			if n.scratch.Truncate(d.size) != nil || zeroed.Start < zeroed.End {
				return effect{}, fmt.Errorf("allocating in inode %d: %v", n.inode, err)
			}
			return effect{}, err
		}
		if in.Mode&unix.FALLOC_FL_KEEP_SIZE != 0 {
			return effect{}, nil
		}
		if int64(end) > d.size {
			n.edits.Resize(d.size, int64(end))
			d.size = int64(end)
		}
		return effect{end: end}, nil
	})
}

// origin is how a truncation came to its file.
type origin int

const (
	// byName is for one that opened the file just now, and so means whatever that holds.
	byName origin = iota
	// byDescriptor is for one that means the version which its descriptor shows.
	byDescriptor
)

func (fs *filesystem) resize(h *handle, size int64, from origin) error {
	var err error
	if from == byDescriptor {
		err = fs.takeInNewest(h.node)
	} else {
		err = fs.mergeIfBehind(h.node) // the open has asked the cell
	}
	if err != nil {
		return h.noteFailedChange(err)
	}
	return fs.edit(h, uint64(size), fs.lockBetweenWrites, func(n *node, d *draft) (effect, error) {
		if from == byDescriptor && size < d.size && h.mayCutUnseen(size) {
			return effect{}, h.view.refuseUnseen()
		}
		err := n.scratch.Truncate(size)
		if err != nil {
			return effect{}, err
		}
		n.noteCut(size)
		if size == 0 {
			h.noteEmptied()
		}
		n.edits.Resize(d.size, size)
		d.size = size
		d.blank = d.blank || size == 0
		return effect{end: uint64(size), resized: true}, nil
	})
}

// truncate resizes a file by name, and so stores it at once.
func (fs *filesystem) truncate(v *view, caller fuse.Caller, size int64) error {
	h, err := fs.open(v, caller, meta.Write)
	if err != nil {
		return err
	}
	err = fs.resize(h, size, byName)
	if err == nil {
		err = fs.saveChange(h, new(closer))
	}
	return cmp.Or(err, fs.release(h))
}

// truncateOpen resizes a file through a descriptor.
func (fs *filesystem) truncateOpen(h *handle, size int64) error {
	err := fs.resize(h, size, byDescriptor)
	if err != nil || !fs.Sync {
		return err
	}
	return fs.saveChange(h, nil)
}

// saveChange is save within the call that has made a change, for which Linux sends no fsync.
func (fs *filesystem) saveChange(h *handle, by *closer) error {
	err := fs.save(h, by)
	if err != nil {
		return fs.withdraw(h, err)
	}
	return nil
}

// withdraw keeps a change that could not be saved from being saved later. If it cannot be
// told apart from others' in the draft, the error that it returns says that it may take effect.
func (fs *filesystem) withdraw(h *handle, why error) error {
	n := h.node
	n.work.Lock()
	defer n.work.Unlock()
	switch {
	case h.failure != nil:
		return why
	case n.draft == nil || n.edits.changes > 1:
		return fmt.Errorf("storing inode %d: %v", n.inode, why)
	}
	fs.loseDraft(n)
	go fs.updateKernel(n) // the kernel writes back no page until a truncation is answered
	return why
}

// change changes the scratch copy, and a draft to match.
type change func(*node, *draft) (effect, error)

// edit applies a change that reaches up to the offset end to the draft, which
// it starts if need be. A change that ends at 0 needs none of the old contents. Lock takes the work lock.
func (fs *filesystem) edit(h *handle, end uint64, lock func(*node), apply change) error {
	h.mayBeClosed.Store(false)
	h.view.changing.Add(1)
	defer h.view.changing.Add(-1)
	fs.collectBeside(h.node, h.view)
	defer fs.updateKernelInChange(h.view)
	lock(h.node)
	defer h.node.work.Unlock()
	err := fs.saveBeforeWriter(h)
	if err != nil {
		h.noteChange(err)
		return err
	}
	err = fs.editLocked(h, end, apply)
	if err == nil {
		h.progress.killedEarly = false // another process does the writing
	}
	return err
}

func (fs *filesystem) editLocked(h *handle, end uint64, apply change) (err error) {
	defer func() { h.noteChange(err) }()
	n := h.node
	if h.failure != nil {
		return h.failure
	}
	err = fs.mayChange(n, h.user)
	if err == nil {
		err = asFailedSave(n, fs.takeBackWhole(h))
	}
	if err != nil {
		return err
	}
	if end > maxFileBytes {
		return syscall.EFBIG
	}
	mayRetry := true
	for try := 0; mayRetry && try < maxCommits; try++ {
		mayRetry, err = fs.editOnce(h, end == 0, apply)
	}
	return err
}

// editOnce may be tried again if a new draft's base was replaced and collected before it could be fetched.
func (fs *filesystem) editOnce(h *handle, emptying bool, apply change) (mayRetry bool, err error) {
	n := h.node
	d := draft{handle: h, author: h.user, dropsPrivilege: h.isUnprivileged()}
	var broken passes
	if n.edits == nil {
		broken = fs.passesOfKept(h, toWrite, n.viewsWith(anyHandle)...)
		err = fs.beginEdits(n, emptying)
		if err != nil {
			return err == errSuperseded, err
		}
		n.deposit.meet(n.baseAttr())
	}
	if !emptying {
		err = fs.checkOwnDeposit(h)
	}
	if err != nil {
		if n.draft == nil {
			n.discard()
		}
		return false, err
	}
	d.base = n.edits.Base()
	if n.draft == nil {
		d.size = int64(n.edits.Base().Size)
		d.blank = n.edits.Base().Digest == meta.Digest{}
	} else {
		d.size = n.draft.size
		d.blank = n.draft.blank
		d.atime = n.draft.atime
		d.dropsPrivilege = d.dropsPrivilege || n.draft.dropsPrivilege
		d.keep = n.draft.keep & meta.SetAtime
	}
	n.edits.addWriters(h)
	done, failure := apply(n, &d)
	err = fs.staleIfReplaced(n, n.scratch, failure)
	if err == nil {
		broken.breakOff()
		h.view.publish(&d, done)
		n.edits.changes++
		fs.askAfterChange(n)
	} else if n.draft == nil {
		n.discard() // part of the change may be in the copy
		mayRetry = err != failure
	}
	return mayRetry, err
}

// mayChange refuses a user's change of the draft that could not be saved. It needs the work lock.
func (fs *filesystem) mayChange(n *node, user *meta.User) error {
	if n.locks.anyLost() || fs.cell.leases.permit(user) == errLockLost {
		return errLockLost // any process may be working for the holder, as under flock(1)
	}
	return fs.refuseIfLocked(n)
}

// beginEdits readies the scratch copy for a new draft.
func (fs *filesystem) beginEdits(n *node, emptying bool) error {
	if !emptying {
		err := fs.load(n)
		if err == nil {
			err = fs.reckon(n, n.baseAttr())
		}
		if err == nil {
			n.edits = &edits{Edits: contents.NewEdits(n.fetched)}
		}
		return err
	}
	attr, err := fs.unveiled(n)
	if err == nil {
		err = fs.reckon(n, attr)
	}
	if err != nil {
		return err
	}
	scratch, err := contents.Empty()
	if err != nil {
		return err
	}
	n.retire()
	n.scratch = scratch
	n.edits = &edits{Edits: contents.NewEdits(contentOf(&attr))}
	return nil
}
