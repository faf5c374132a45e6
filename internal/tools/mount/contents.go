package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"ledgerline/client"
	"ledgerline/meta"
)

const (
	// maxFileBytes bounds the time to hash a file, holes and all.
	maxFileBytes = 1 << 40
	// maxCommits is how often a draft is stored for a file that others keep changing.
	maxCommits = 64
)

// load makes the scratch copy current. Contents that are missing may have been
// replaced and collected, so it tries again if the file has moved on.
func (fs *filesystem) load(n *node) error {
	for {
		attr := n.stored()
		if n.draft != nil || n.scratch != nil && n.fetched == contentOf(&attr) {
			return nil
		}
		err := fs.fetch(n, &attr)
		if err == nil {
			return nil
		}
		if err := fs.refresh(n); err != nil {
			return err
		}
		if now := n.stored(); contentOf(&now) == contentOf(&attr) {
			return err
		}
	}
}

func (fs *filesystem) fetch(n *node, attr *meta.Attr) error {
	scratch, err := fs.store.Fetch(context.Background(), attr)
	if err == nil {
		n.discard()
		n.scratch, n.fetched = scratch, contentOf(attr)
	}
	return err
}

func (fs *filesystem) Read(_ <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	n := fs.handles.get(in.Fh).node
	n.work.Lock()
	defer n.work.Unlock()
	if err := fs.load(n); err != nil {
		return nil, fs.status(err)
	}
	count, err := n.scratch.ReadAt(buffer[:in.Size], int64(in.Offset))
	if err != nil && err != io.EOF {
		return nil, fs.status(err)
	}
	return fuse.ReadResultData(buffer[:count]), fuse.OK
}

func (fs *filesystem) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	return uint32(len(data)), fs.status(fs.edit(fs.handles.get(in.Fh), in.Offset+uint64(len(data)), func(n *node, d *draft) error {
		offset := int64(in.Offset)
		if in.Flags&syscall.O_APPEND != 0 {
			offset = d.size // the kernel's idea of the end may be older than the open
		}
		d.size, d.blank = max(d.size, offset+int64(len(data))), false
		_, err := n.scratch.WriteAt(data, offset)
		return err
	}))
}

// Fallocate reserves room in the scratch copy, but not in the store.
func (fs *filesystem) Fallocate(_ <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	end := in.Offset + in.Length
	return fs.status(fs.edit(fs.handles.get(in.Fh), end, func(n *node, d *draft) error {
		if in.Mode&unix.FALLOC_FL_KEEP_SIZE == 0 {
			d.size = max(d.size, int64(end))
		}
		return unix.Fallocate(int(n.scratch.Fd()), in.Mode, int64(in.Offset), int64(in.Length))
	}))
}

func (fs *filesystem) resize(h *handle, size int64) error {
	return fs.edit(h, uint64(size), func(n *node, d *draft) error {
		d.size, d.blank = size, d.blank || size == 0
		return n.scratch.Truncate(size)
	})
}

// truncate resizes a file by name, and so stores it at once.
func (fs *filesystem) truncate(n *node, caller fuse.Caller, size int64) error {
	h, err := fs.open(n, caller, meta.Write, 0)
	if err != nil {
		return err
	}
	if err = fs.resize(h, size); err == nil {
		err = fs.sync(n)
	}
	return cmp.Or(err, fs.release(h))
}

// edit applies a change that reaches up to the offset end to the draft, which
// it starts if need be. A change that ends at 0 needs none of the old contents.
func (fs *filesystem) edit(h *handle, end uint64, change func(*node, *draft) error) (err error) {
	if end > maxFileBytes {
		return syscall.EFBIG
	}
	n := h.node
	n.work.Lock()
	defer n.work.Unlock()
	// The cell decides when the draft is stored. This only tells the writer sooner.
	if n.looksLocked() && fs.refresh(n) == nil && n.looksLocked() {
		return meta.Retained
	}
	if end == 0 && n.draft == nil {
		err = fs.fetch(n, &meta.Attr{})
	} else {
		err = fs.load(n)
	}
	if err != nil {
		return err
	}
	now := time.Now().UnixNano()
	d := draft{size: int64(n.fetched.Size), blank: n.fetched.Digest == meta.Digest{}, mtime: now, ctime: now, handle: h, author: h.user}
	if n.draft != nil {
		d.size, d.blank = n.draft.size, n.draft.blank
	}
	if err = change(n, &d); err == nil {
		n.setDraft(&d)
	} else if n.draft == nil {
		n.discard() // part of the change may be in the copy
	}
	return err
}

func (fs *filesystem) sync(n *node) error {
	n.work.Lock()
	defer n.work.Unlock()
	return fs.commit(n)
}

// commit stores the draft, if there is one. After a failure the draft stays and
// may yet be stored, so a refusal by the cell is not reported as one.
func (fs *filesystem) commit(n *node) error {
	if n.draft == nil || n.draft.handle == nil || n.draft.handle.session == nil {
		return nil
	}
	err := fs.commitOnce(n, n.draft)
	for try := 1; try < maxCommits && errors.Is(err, meta.VersionMismatch); try++ {
		time.Sleep(rand.N(time.Duration(try) * time.Millisecond))
		err = fs.commitOnce(n, n.draft)
	}
	if isRefusal(err) {
		return fmt.Errorf("storing inode %d: %v", n.inode, err)
	}
	return staleIfGone(err)
}

// commitOnce makes the blob durable, and then points the file at it, provided
// that the file has not changed meanwhile: blob.Store.Collect relies on that.
func (fs *filesystem) commitOnce(n *node, d *draft) (err error) {
	if err := fs.refresh(n); err != nil {
		return err
	}
	attr := n.stored()
	if attr.Nlink == 0 {
		return nil // nobody can open it again, so the draft need never leave this machine
	}
	content := client.Content{Size: uint64(d.size)}
	if !d.blank {
		if content, err = fs.store.Put(context.Background(), &attr, n.scratch, d.size); err != nil {
			return err
		}
	}
	reply, err := fs.through(d.handle, meta.Request{
		Op: meta.OpSetAttr, Set: meta.SetContent | d.keep, IfVersion: attr.Version, As: d.author,
		Size: content.Size, Digest: content.Digest, Value: content.Locator, Mode: attr.Mode, Mtime: d.mtime,
	})
	if err != nil {
		return err
	}
	n.observe(&reply.Attr)
	n.fetched = content
	n.setDraft(nil)
	return nil
}
