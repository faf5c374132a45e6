package blob

import (
	"context"
	"errors"
	"io"
	"math"
	"os"
	"path"
	"sync/atomic"
)

// folderPartBytes spreads the cost of handing a part between threads. With 2 MiB a copy took half as long again.
const folderPartBytes = 8 << 20

// stagedFile is a staging in a folder.
type stagedFile struct {
	folder *folder
	name   string
	file   *os.File
	// hasFailed says that the disk may lack some bytes. Linux tells of that only once, and NFS perhaps in a later write.
	hasFailed atomic.Bool
}

func (f *folder) stage(_ context.Context, name string) (staging, error) {
	top, err := os.Stat(f.path)
	if err != nil {
		return nil, err
	}
	dir, err := f.parent(name)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	file, err := createIn(dir, path.Base(name), top)
	if err != nil {
		return nil, err
	}
	err = f.checkRoom(file, 0)
	if err != nil {
		return nil, errors.Join(err, file.Close(), removeIn(dir, path.Base(name)))
	}
	return &stagedFile{folder: f, name: name, file: file}, nil
}

func (s *stagedFile) note(err error) error {
	if err != nil {
		s.hasFailed.Store(true)
	}
	return err
}

func (s *stagedFile) partBytes() int { return folderPartBytes }

func (s *stagedFile) putPart(_ context.Context, _ int, offset int64, data []byte) error {
	defer beginWriteback(s.file, offset, int64(len(data)))
	return s.note(writeSparse(sparing{s.file, s.folder}, data, offset))
}

func (s *stagedFile) publish(_ context.Context, size int64) error {
	return s.note(s.file.Truncate(size)) // it may end in a hole
}

func (s *stagedFile) growsOncePublished() bool { return true }

func (s *stagedFile) locate(offset int64) (string, int64, int64) {
	return s.name, offset, math.MaxInt64
}

func (s *stagedFile) saveAs(ctx context.Context, name string, size int64) error {
	err := s.note(s.file.Sync())
	if s.hasFailed.Load() {
		return errors.Join(errors.New("the disk may lack a part of what was staged"), err)
	}
	err = s.folder.duplicate(ctx, s.name, name, size)
	if err == nil && s.isAt(name) || err != nil && s.isAt(s.name) {
		return err
	}
	// A copy has taken the folder's address, with as much as was staged when it was made.
	err = s.folder.remove(ctx, name)
	if err != nil {
		return err
	}
	return s.folder.put(ctx, name, io.NewSectionReader(s.file, 0, size))
}

// isAt reports whether a name leads to the very file that was written.
func (s *stagedFile) isAt(name string) bool {
	found, err := s.folder.openBlob(name)
	if err != nil {
		return false
	}
	defer found.Close()
	there, thereErr := found.Stat()
	written, writtenErr := s.file.Stat()
	return thereErr == nil && writtenErr == nil && os.SameFile(there, written)
}

func (s *stagedFile) discard(ctx context.Context) error {
	return errors.Join(s.file.Close(), s.folder.remove(ctx, s.name))
}
