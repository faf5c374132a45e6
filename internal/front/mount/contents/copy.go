// Package contents keeps the contents of open files: a copy of each version that is in use, and the record
// of how a draft differs from the version that it began with. It knows nothing of FUSE, and leaves all locking to its caller.
package contents

import (
	"context"
	"os"

	"golang.org/x/sys/unix"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/meta"
)

// Copy is a private copy of a file's contents. Large ones stay in the store until they are changed,
// and go there as they are written if that is from start to end (stream.go).
type Copy struct {
	// Exactly one of scratch and stored has the bytes. The second is a *blob.Stream if they are not saved yet.
	scratch *os.File
	stored  client.ContentsReader
	size    int64
	// inOrder says that the scratch file was empty, and has only been appended to since.
	inOrder bool
	// sharers counts its owners beyond the first.
	sharers int
}

// Empty returns a copy of no bytes.
func Empty() (*Copy, error) {
	scratch, err := blob.NewScratch()
	if err != nil {
		return nil, err
	}
	return &Copy{scratch: scratch, inOrder: true}, nil
}

// Open returns a copy of what a file points at.
func Open(store *blob.Store, file *meta.Attr) (*Copy, error) {
	reader, err := store.Read(context.Background(), file)
	if err != nil {
		return nil, err
	}
	if scratch, isWhole := reader.(*os.File); isWhole {
		return &Copy{scratch: scratch, size: int64(file.Size), inOrder: file.Size == 0}, nil
	}
	c := &Copy{stored: reader, size: int64(file.Size)}
	_, err = reader.ReadAt(make([]byte, 1), c.size-1) // contents that have been collected must fail here, while newer ones can still stand in
	if err != nil {
		reader.Close()
		return nil, err
	}
	return c, nil
}

// Size returns its length in bytes.
func (c *Copy) Size() int64 { return c.size }

func (c *Copy) reader() client.ContentsReader {
	if c.scratch != nil {
		return c.scratch
	}
	return c.stored
}

// ReadAt is that of io.ReaderAt. Like every method that needs bytes from the store, it may fail with blob.ErrPiece.
func (c *Copy) ReadAt(buffer []byte, offset int64) (int, error) {
	return c.reader().ReadAt(buffer, offset)
}

// IsLocal reports whether it needs nothing from the store.
func (c *Copy) IsLocal() bool { return c.scratch != nil }

// Localize brings all of it into a scratch file, after which it needs no blob. It changes nothing if it fails.
func (c *Copy) Localize() error {
	if c.scratch != nil {
		return nil
	}
	return c.localizeAs(c.size)
}

// localizeAs fetches no more than a new size leaves.
func (c *Copy) localizeAs(size int64) error {
	scratch, err := blob.ScratchCopy(c.stored, size)
	if err != nil {
		return err
	}
	c.stored.Close()
	*c = Copy{scratch: scratch, size: size, inOrder: size == 0, sharers: c.sharers}
	return nil
}

// WriteOnce changes nothing if it fails, and returns a short count if only a part had room.
func (c *Copy) WriteOnce(data []byte, offset int64) (int, error) {
	err := c.Localize()
	if err != nil {
		return 0, err
	}
	count, err := unix.Pwrite(int(c.scratch.Fd()), data, offset)
	if err != nil {
		return 0, os.NewSyscallError("writing to the scratch copy", err)
	}
	c.inOrder = c.inOrder && offset == c.size
	c.size = max(c.size, offset+int64(count))
	return count, nil
}

// Truncate cuts it short, or adds zeros.
func (c *Copy) Truncate(size int64) error {
	if _, isStream := c.stored.(*blob.Stream); isStream && size == c.size {
		return nil // some copiers end so
	}
	if c.scratch == nil {
		return c.localizeAs(size)
	}
	err := c.scratch.Truncate(size)
	if err == nil {
		c.inOrder = c.inOrder && size == c.size || size == 0
		c.size = size
	}
	return err
}

// Allocate is fallocate(2), whose bare errno it returns. It may fail after it has got part of the way.
func (c *Copy) Allocate(mode uint32, offset, length int64) error {
	err := c.Localize()
	if err != nil {
		return err
	}
	err = unix.Fallocate(int(c.scratch.Fd()), mode, offset, length)
	if err == nil && mode&unix.FALLOC_FL_KEEP_SIZE == 0 {
		c.inOrder = false
		c.size = max(c.size, offset+length)
	}
	return err
}

// Share adds an owner, who must close it too. Nobody may change it while it has several.
func (c *Copy) Share() *Copy {
	c.sharers++
	return c
}

// Close does nothing for nil.
func (c *Copy) Close() {
	switch {
	case c == nil:
	case c.sharers > 0:
		c.sharers--
	default:
		c.reader().Close()
	}
}
