package mount

import (
	"cmp"
	"errors"
	"math"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/meta"
)

const (
	blockBytes = 4096
	// nominalInodes stands for the limit on files where none is set.
	nominalInodes = 1 << 40
)

// StatFs describes the volume that a node is in. Where that has no limit on bytes, the room is the store's.
func (fs *filesystem) StatFs(_ <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	reply, err := fs.ask(header, meta.Request{Op: meta.OpUsage})
	if isGone(err) { // it may be a working directory that was removed
		reply, err = fs.ask(header, meta.Request{Op: meta.OpUsage, At: meta.Root})
	}
	if err != nil {
		return fs.status(err)
	}
	total, free, err := fs.store.Space()
	if err != nil {
		return fs.status(err)
	}
	usage := reply.Usage
	usage.Unmark()
	available := free
	if usage.ByteLimit != 0 {
		total = usage.ByteLimit
		free = roomLeft(usage.ByteLimit, usage.Bytes)
		available = min(available, free)
	}
	files := usage.FileLimit
	if files == 0 {
		files = nominalInodes
	}
	*out = fuse.StatfsOut{
		Bsize: blockBytes, Frsize: blockBytes, NameLen: meta.MaxName, Files: files, Ffree: roomLeft(files, usage.Files),
		Blocks: total / blockBytes, Bfree: free / blockBytes, Bavail: available / blockBytes,
	}
	return fuse.OK
}

// outgrewQuota reports whether a draft has become too large to be saved. It needs the work lock.
func (fs *filesystem) outgrewQuota(n *node) bool {
	e, size := n.edits, uint64(n.scratch.Size())
	if size > e.room && !e.isTooLarge {
		e.room = math.MaxUint64
		reply, err := fs.reach(n, n.placeFor(anyThread), meta.Request{Op: meta.OpUsage}, fs.cell.do)
		if err == nil && reply.Usage.ByteLimit != 0 { // a failure is the save's to report
			e.room = e.Base().Size + min(roomLeft(reply.Usage.ByteLimit, reply.Usage.Bytes), maxFileBytes)
		}
		e.isTooLarge = size > e.room
	}
	return size > e.room
}

// writeBeyondQuota keeps such a draft in the temporary folder, since a stream would take room in the store that its volume does not have.
// If that is full, the draft is streamed after all, for as long as it could be saved once other files have gone.
func (fs *filesystem) writeBeyondQuota(n *node, data []byte, offset int64) (int, error) {
	count, failure := n.scratch.WriteOnce(data, offset)
	isFull := failure == nil && count < len(data) || errors.Is(failure, syscall.ENOSPC) || errors.Is(failure, syscall.EDQUOT)
	if !isFull {
		return count, failure
	}
	reply, err := fs.reach(n, n.placeFor(anyThread), meta.Request{Op: meta.OpUsage}, fs.cell.do)
	if err != nil {
		return count, failure
	}
	limit := cmp.Or(reply.Usage.ByteLimit, math.MaxUint64)
	if uint64(n.scratch.Size()) > limit {
		return count, failure
	}
	n.edits.room = limit
	more, err := n.scratch.Write(data[count:], offset+int64(count), fs.streamOf(n))
	if count > 0 {
		err = nil // the next write meets it
	}
	return count + more, err
}

// roomLeft allows for a figure that is over its limit, or below zero after a count that was not exact.
func roomLeft(limit uint64, used int64) uint64 { return limit - min(limit, uint64(max(used, 0))) }
