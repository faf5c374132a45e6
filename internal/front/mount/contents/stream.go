package contents

import (
	"context"
	"errors"
	"io"
	"syscall"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/meta"
)

// Write is WriteOnce for a draft, which it may move to a stream. It does so when a large one is appended to,
// if that has been written in order so far, or has no room in the temporary folder. Any other change brings it back.
func (c *Copy) Write(data []byte, offset int64, beginStream func() (*blob.Stream, error)) (int, error) {
	if offset != c.size || c.size < blob.LargeBytes || len(data) == 0 {
		return c.WriteOnce(data, offset)
	}
	if c.inOrder {
		err := c.moveToStream(beginStream)
		c.inOrder = err == blob.ErrTooManyStreams // any other failure would slow every write, and the scratch file will do
	}
	stream, isStream := c.stored.(*blob.Stream)
	if !isStream || stream.IsFull() {
		count, failure := c.WriteOnce(data, offset)
		if 0 < count && count < len(data) {
			more, _ := c.Write(data[count:], c.size, beginStream) // the next write meets its failure
			return count + more, nil
		}
		if !errors.Is(failure, syscall.ENOSPC) && !errors.Is(failure, syscall.EDQUOT) {
			return count, failure
		}
		err := c.moveToStream(beginStream)
		if err != nil {
			return 0, errors.Join(failure, err)
		}
		stream = c.stored.(*blob.Stream)
	}
	count, err := stream.Write(data)
	if err != nil {
		return 0, err
	}
	c.size += int64(count)
	return count, nil
}

// moveToStream changes nothing if it fails.
func (c *Copy) moveToStream(beginStream func() (*blob.Stream, error)) error {
	stream, err := beginStream()
	if err != nil {
		return err
	}
	_, err = io.CopyN(stream, io.NewSectionReader(c, 0, c.size), c.size)
	if err != nil {
		stream.Close()
		return err
	}
	c.reader().Close()
	*c = Copy{stored: stream, size: c.size}
	return nil
}

// Put is blob.Store.PutWithWrites for a draft.
func (c *Copy) Put(store *blob.Store, file *meta.Attr, history []byte) (client.Content, error) {
	if stream, isStream := c.stored.(*blob.Stream); isStream {
		return stream.PutWithWrites(file, history)
	}
	return store.PutWithWrites(context.Background(), file, c.reader(), c.size, history)
}

// Saved is called once the file points at what Put returned.
func (c *Copy) Saved(content client.Content) {
	if stream, isStream := c.stored.(*blob.Stream); isStream {
		c.stored = stream.Saved(context.Background(), content)
	}
}
