package store

import (
	"bytes"
	"os"
	"path/filepath"
	"sync/atomic"
)

// tailBytes take in the checksum with which nearly every write ends.
const tailBytes = 16

// imprint tells a file as the store left it from one that somebody else has shortened or replaced.
type imprint struct {
	file os.FileInfo
	end  atomic.Pointer[ending]
}

// ending is how far a file has been written.
type ending struct {
	bytes int64
	// tail is the last bytes that a hole would not read as, and lies at tailAt. It is empty if the store has written none.
	tail   string
	tailAt int64
}

func newImprint(file os.FileInfo, bytes int64) *imprint {
	made := &imprint{file: file}
	made.end.Store(&ending{bytes: bytes})
	return made
}

// extend follows each write. A file that was shortened before it has its full size again, around a hole, so only the former tail shows the loss.
func (i *imprint) extend(file *os.File, written []byte) error {
	former := i.end.Load()
	next := *former
	next.bytes += int64(len(written))
	solid := bytes.TrimRight(written, "\x00")
	if len(solid) > 0 {
		start := max(len(solid)-tailBytes, 0)
		next.tail = string(solid[start:])
		next.tailAt = former.bytes + int64(start)
	}
	i.end.Store(&next)
	return former.findIn(file)
}

func (e *ending) findIn(file *os.File) error {
	name := filepath.Base(file.Name())
	found := make([]byte, len(e.tail))
	_, err := file.ReadAt(found, e.tailAt)
	if err == nil && string(found) != e.tail {
		return corrupt(name, "has lost what was written to it")
	}
	return expected(name, err)
}
