package mount

import (
	"cmp"
	"errors"
	"io"
	"os"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"ledgerline/client"
	"ledgerline/meta"
)

// This file is about a descriptor that only reads, while another client saves its file. The kernel has one set
// of pages for all of a file's descriptors, so such a one reads past them, and keeps the version that it began.

// reader is what a handle has read past the kernel's pages. The node's work lock guards it.
type reader struct {
	// begun says that it has read a part of the scratch copy, or of kept.
	begun bool
	// finished says that its last read was at the end, or was of the whole file. One at the start then begins anew.
	finished bool
	// kept is the version that it began, once the scratch copy has moved on. Otherwise it is nil.
	kept     *os.File
	keptSize int64
	// unlike are the latest contents that have proved not to begin with kept.
	unlike client.Content
	// failure says why its version could not be kept.
	failure error
	// askedAt is when it last asked the cell whether the file has grown.
	askedAt time.Time
}

// beginAnew lets a reader go on with whatever the scratch copy holds next.
func (r *reader) beginAnew() {
	if r.kept != nil {
		r.kept.Close()
	}
	*r = reader{askedAt: r.askedAt}
}

// readsPastPages is false on a kernel that could not then map the file.
func (fs *filesystem) readsPastPages(h *handle) bool {
	return h.access == meta.Read && fs.server.KernelSettings().Flags64()&fuse.CAP_DIRECT_IO_ALLOW_MMAP != 0
}

// refreshReaders follows a lock or a change on this machine, which all its descriptors must see. It needs the work lock.
func (n *node) refreshReaders() {
	for _, h := range n.handles {
		h.reader.beginAnew()
	}
}

// retire gives up a scratch copy that another client's save has outdated. It needs the work lock.
func (n *node) retire() {
	for _, h := range n.handles {
		r := &h.reader
		if !r.begun || r.kept != nil {
			continue
		}
		fd, err := unix.FcntlInt(n.scratch.Fd(), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			r.failure = syscall.ESTALE
			continue
		}
		r.kept = os.NewFile(uintptr(fd), n.scratch.Name())
		r.keptSize = int64(n.fetched.Size)
	}
	n.discard()
	n.outdatings++
}

// readOneVersion needs the work lock.
func (fs *filesystem) readOneVersion(h *handle, buffer []byte, offset int64) (int, error) {
	r := &h.reader
	if r.finished && offset == 0 {
		r.beginAnew()
	}
	source, err := fs.sourceFor(h, offset+int64(len(buffer)))
	if err != nil {
		return 0, err
	}
	count, err := source.ReadAt(buffer, offset)
	if err != nil && err != io.EOF {
		return 0, err
	}
	r.begun = true
	r.finished = err == io.EOF && (count == 0 || offset == 0)
	return count, nil
}

// sourceFor returns the copy for a read up to some end. It moves on to a newer
// version only if that begins with all of the reader's own, as a growing log does.
func (fs *filesystem) sourceFor(h *handle, end int64) (*os.File, error) {
	n, r := h.node, &h.reader
	size := r.keptSize
	if r.kept == nil {
		size = n.copySize()
	}
	if end > size && time.Since(r.askedAt) >= fs.Cache {
		err := fs.refresh(n)
		if err != nil && err != syscall.ESTALE {
			return nil, err
		}
		r.askedAt = time.Now()
	}
	attr := n.stored()
	if n.draft == nil && n.scratch != nil && n.fetched != contentOf(&attr) {
		n.retire()
	}
	if r.kept != nil && (end <= r.keptSize || int64(attr.Size) <= r.keptSize || r.unlike == contentOf(&attr)) {
		return r.kept, nil
	}
	err := fs.load(n)
	if err != nil || r.kept == nil {
		return n.scratch, cmp.Or(err, r.failure)
	}
	err = checkSame(r.kept, n.scratch, extent{0, r.keptSize})
	if errors.Is(err, errConflict) || n.copySize() < r.keptSize {
		r.unlike = n.fetched
		return r.kept, nil
	}
	if err == nil {
		r.beginAnew()
	}
	return n.scratch, err
}

// copySize is the size of the scratch copy, or of the one that would be fetched. It needs the work lock.
func (n *node) copySize() int64 {
	switch {
	case n.draft != nil:
		return n.draft.size
	case n.scratch != nil:
		return int64(n.fetched.Size)
	}
	return int64(n.stored().Size)
}
