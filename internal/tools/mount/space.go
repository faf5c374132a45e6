package mount

import (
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

// roomLeft allows for a figure that is over its limit, or below zero after a count that was not exact.
func roomLeft(limit uint64, used int64) uint64 { return limit - min(limit, uint64(max(used, 0))) }
