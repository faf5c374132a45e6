package blob

import (
	"context"
	"errors"
	"io"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

var errShareHangs = errors.New("the file system of the store's folder has stopped answering")

// servedTypes are the file systems whose calls wait for a server.
var servedTypes = []uint32{
	unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC, unix.V9FS_MAGIC, unix.FUSE_SUPER_MAGIC,
}

// networkShare bounds the calls on a folder whose server may hang.
//
// An fsync shows no progress, and may rightly take long. So a call is given up only once the server has left a statfs
// unanswered for stallTime. No system call can be taken back, so it runs on, and no further one is begun until that answer has come.
type networkShare struct {
	backend
	mu sync.Mutex
	// askedAt is zero unless a statfs is under way.
	askedAt time.Time
}

// bounded leaves a folder on a local disk as it is.
func (f *folder) bounded() backend {
	var system unix.Statfs_t
	if unix.Statfs(f.path, &system) != nil || !slices.Contains(servedTypes, uint32(system.Type)) {
		f.sharesDisk = !isWholeDisk(f.path, &system)
		return f
	}
	return &networkShare{backend: f}
}

func (s *networkShare) hangs() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.askedAt.IsZero() && time.Since(s.askedAt) > stallTime
}

func (s *networkShare) askServer() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.askedAt.IsZero() {
		return
	}
	s.askedAt = time.Now()
	go func() {
		_, _, _ = s.backend.space() // an error is an answer too
		s.mu.Lock()
		defer s.mu.Unlock()
		s.askedAt = time.Time{}
	}()
}

// obtain makes a call that may outlast it, and so must use nothing of its caller's. Undo gets a result that comes too late.
func obtain[T any](s *networkShare, call func() (T, error), undo func(T)) (none T, _ error) {
	if s.hangs() {
		return none, errShareHangs
	}
	answers, left := make(chan answer[T]), make(chan struct{})
	defer close(left)
	go func() {
		value, err := call()
		select {
		case answers <- answer[T]{value: value, err: err}:
		case <-left:
			if err == nil && undo != nil {
				undo(value)
			}
		}
	}()
	return awaitAnswer(s, answers)
}

func awaitAnswer[T any](s *networkShare, answers <-chan answer[T]) (none T, _ error) {
	for !s.hangs() {
		select {
		case a := <-answers:
			return a.value, a.err
		case <-time.After(stallTime / 30):
			s.askServer()
		}
	}
	return none, errShareHangs
}

func (s *networkShare) do(call func() error) error {
	_, err := obtain(s, func() (struct{}, error) { return struct{}{}, call() }, nil)
	return err
}

func (s *networkShare) fill(buffer []byte, read func([]byte) (int, error)) (int, error) {
	own := make([]byte, len(buffer))
	count, err := obtain(s, func() (int, error) { return read(own) }, nil)
	return copy(buffer, own[:count]), err
}

func (s *networkShare) find(ctx context.Context, locator string) error {
	return s.do(func() error { return s.backend.find(ctx, locator) })
}

func (s *networkShare) ping(ctx context.Context, locator string) error { return s.find(ctx, locator) }

func (s *networkShare) put(ctx context.Context, locator string, data *io.SectionReader) error {
	lent := &lentData{data: data}
	defer lent.takeBack()
	return s.do(func() error { return s.backend.put(ctx, locator, io.NewSectionReader(lent, 0, data.Size())) })
}

func (s *networkShare) get(ctx context.Context, locator string) (io.ReadCloser, error) {
	file, err := obtain(s, func() (io.ReadCloser, error) { return s.backend.get(ctx, locator) }, func(late io.ReadCloser) { late.Close() })
	if err != nil {
		return nil, err
	}
	return blobOnShare{file, s}, nil
}

func (s *networkShare) getRange(ctx context.Context, locator string, buffer []byte, offset int64) error {
	_, err := s.fill(buffer, func(own []byte) (int, error) { return len(own), s.backend.getRange(ctx, locator, own, offset) })
	return err
}

func (s *networkShare) removeMany(ctx context.Context, locators []string) error {
	own := slices.Clone(locators)
	return s.do(func() error { return s.backend.removeMany(ctx, own) })
}

func (s *networkShare) remove(ctx context.Context, locator string) error {
	return s.removeMany(ctx, []string{locator})
}

func (s *networkShare) purge(ctx context.Context, locator string) error {
	return s.remove(ctx, locator)
}

func (s *networkShare) prepare(ctx context.Context, folder string) error {
	return s.do(func() error { return s.backend.prepare(ctx, folder) })
}

func (s *networkShare) duplicate(ctx context.Context, from, to string, size int64) error {
	return s.do(func() error { return s.backend.duplicate(ctx, from, to, size) })
}

func (s *networkShare) sync() error { return s.do(s.backend.sync) }

func (s *networkShare) list(ctx context.Context, folder string) iter.Seq2[string, error] {
	return s.listing(s.backend.list(ctx, folder))
}

func (s *networkShare) listTop(ctx context.Context, folder string) iter.Seq2[string, error] {
	return s.listing(s.backend.listTop(ctx, folder))
}

func (s *networkShare) listAll(ctx context.Context, folder string) iter.Seq2[string, error] {
	return s.listing(s.backend.listAll(ctx, folder))
}

// listing has names read aside, a little ahead of their receiver.
func (s *networkShare) listing(names iter.Seq2[string, error]) iter.Seq2[string, error] {
	const ahead = 1024
	return func(yield func(string, error) bool) {
		if s.hangs() {
			yield("", errShareHangs)
			return
		}
		answers, left := make(chan answer[string], ahead), make(chan struct{})
		defer close(left)
		go func() {
			defer close(answers)
			for name, err := range names {
				select {
				case answers <- answer[string]{value: name, err: err}:
				case <-left:
					return
				}
			}
		}()
		for {
			name, err := awaitAnswer(s, answers)
			if name == "" && err == nil || !yield(name, err) || err != nil {
				return
			}
		}
	}
}

func (s *networkShare) space() (totalBytes, freeBytes uint64, err error) {
	both, err := obtain(s, func() (both [2]uint64, err error) {
		both[0], both[1], err = s.backend.space()
		return both, err
	}, nil)
	return both[0], both[1], err
}

func (s *networkShare) stage(ctx context.Context, locator string) (staging, error) {
	staged, err := obtain(s, func() (staging, error) { return s.backend.stage(ctx, locator) }, func(late staging) { tidy(ctx, late.discard) })
	if err != nil {
		return nil, err
	}
	return stagingOnShare{staged, s}, nil
}

// lentData keeps a put that was given up from reading its caller's data.
type lentData struct {
	mu   sync.Mutex
	data io.ReaderAt
}

func (l *lentData) ReadAt(buffer []byte, offset int64) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.data == nil {
		return 0, errShareHangs
	}
	return l.data.ReadAt(buffer, offset)
}

func (l *lentData) takeBack() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.data = nil
}

type blobOnShare struct {
	file  io.ReadCloser
	share *networkShare
}

func (b blobOnShare) Read(buffer []byte) (int, error) { return b.share.fill(buffer, b.file.Read) }

func (b blobOnShare) Close() error { return b.share.do(b.file.Close) }

// stagingOnShare may have a part written late, which then has the same bytes as its repetition.
// A late publish could cut off what follows it, so that step is never given up once it has begun.
type stagingOnShare struct {
	staging
	share *networkShare
}

func (s stagingOnShare) putPart(ctx context.Context, index int, offset int64, data []byte) error {
	return s.share.do(func() error { return s.staging.putPart(ctx, index, offset, data) })
}

func (s stagingOnShare) publish(ctx context.Context, size int64) error {
	_, _, err := s.share.space()
	if err == errShareHangs {
		return err
	}
	return s.staging.publish(ctx, size)
}

func (s stagingOnShare) saveAs(ctx context.Context, name string, size int64) error {
	return s.share.do(func() error { return s.staging.saveAs(ctx, name, size) })
}

func (s stagingOnShare) discard(ctx context.Context) error {
	return s.share.do(func() error { return s.staging.discard(ctx) })
}
