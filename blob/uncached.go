package blob

import (
	"context"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// A read that is to prove what the store holds must not be answered by this machine's cache. A share keeps pages between
// opens for as long as a file's size and times stay, and rot changes neither.

// getUncached is get for such a read.
func (s *Store) getUncached(ctx context.Context, name string) (io.ReadCloser, error) {
	stored, err := s.get(ctx, name)
	if err != nil {
		return nil, err
	}
	err = dropPages(stored)
	if err != nil {
		stored.Close()
		return nil, err
	}
	return stored, nil
}

// uncache comes before any other kind of read, which meets the same failure itself.
func (s *Store) uncache(ctx context.Context, name string) {
	if _, isBucket := s.backend.(*bucket); isBucket {
		return
	}
	stored, err := s.getUncached(ctx, name)
	if err == nil {
		stored.Close()
	}
}

// dropPages fails only if a share hangs. A file system that refuses these calls has no pages to drop.
func dropPages(stored io.ReadCloser) error {
	switch b := stored.(type) {
	case blobOnShare:
		return b.share.do(func() error { return dropPages(b.file) })
	case *os.File:
		// The kernel keeps dirty pages, which a copy that has just been made has.
		_ = unix.SyncFileRange(int(b.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		_ = unix.Fadvise(int(b.Fd()), 0, 0, unix.FADV_DONTNEED)
	}
	return nil
}
