package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"

	"ledgerline/meta"
)

// ErrAway says that the store as a whole did not answer, or is no longer the cluster's. That says nothing of any blob.
var ErrAway = errors.New("the store is away")

// ErrUnreadable says that the store fails to give one object while it gives others, as one does that has found it rotten.
var ErrUnreadable = errors.New("the store cannot read it")

const (
	// witnessedReads is how often a read is repeated while the store keeps coming and going.
	witnessedReads = 3
	// pingGap is far shorter than an outage that uses up a read's tries.
	pingGap = 100 * time.Millisecond
	// sampledObjects is how many are tried as a witness. Some may be empty, or bad themselves.
	sampledObjects = 32
)

// readOrBlame fails with ErrAway if a read's failure may not be its object's own. It is that only
// if the bytes came and were wrong, or if it happens again while the store answers for another object throughout.
func (s *Store) readOrBlame(ctx context.Context, inode uint64, read func() error) error {
	err := read()
	for tries, witnessed := 0, false; err != nil && ctx.Err() == nil && !errors.Is(err, ErrNoAnswer) && !errors.Is(err, ErrCold); tries++ {
		_, away := s.checkEdition(ctx, inode)
		switch {
		case errors.Is(away, ErrNoAnswer):
			return away
		case away != nil:
			return fmt.Errorf("%w: %w", ErrAway, away)
		case errors.Is(err, ErrCorrupt):
			return err
		case witnessed && (isServersFault(err) || errors.Is(err, syscall.EIO)):
			return fmt.Errorf("%w: %w", ErrUnreadable, err)
		case witnessed:
			return err
		case tries == witnessedReads:
			return fmt.Errorf("%w again and again: %v", ErrAway, err)
		}
		if s.mayLackAllContents(err) {
			witnessed = answersDuring(ctx, func(ctx context.Context) bool { return s.givesContents(ctx, inode) }, func() { err = read() })
		} else {
			witnessed = answersDuring(ctx, s.givesMarker, func() { err = read() })
			witnessed = witnessed && !s.mayLackAllContents(err)
		}
	}
	return err
}

// isServersFault tells a bucket's failure to read from one of the caller's own, such as that of her meter or her keys.
func isServersFault(err error) bool {
	answer, _ := errors.AsType[minio.ErrorResponse](err)
	return answer.StatusCode >= http.StatusInternalServerError || errors.Is(err, io.ErrUnexpectedEOF)
}

// readNote reads one of the store's own objects. It fails with ErrUnreadable if that alone is lost.
func (s *Store) readNote(ctx context.Context, name string, read func(io.Reader) error) error {
	try := func() error {
		stored, err := s.get(ctx, name)
		if err != nil {
			return err
		}
		defer stored.Close()
		return read(stored)
	}
	err := try()
	if isServersFault(err) || errors.Is(err, syscall.EIO) {
		return s.readOrBlame(ctx, meta.Root, try)
	}
	return err
}

// mayLackAllContents reports whether a read has failed as all do when a bucket's server has its names, and cannot reach its disks.
// The marker is no witness against that, since it is empty.
func (s *Store) mayLackAllContents(err error) bool {
	_, isBucket := s.backend.(*bucket)
	answer, _ := errors.AsType[minio.ErrorResponse](err)
	isAboutObject := errors.Is(err, fs.ErrNotExist) || isRefusal(answer) && answer.StatusCode < http.StatusInternalServerError
	return isBucket && !isAboutObject
}

func (s *Store) givesMarker(ctx context.Context) bool {
	_, err := s.pinged.ask(ctx, func(ctx context.Context) (struct{}, error) { return struct{}{}, s.ping(ctx, markerOf(s.cluster, s.id)) })
	return err == nil
}

// givesContents reports whether a bucket sends a byte of the object that it last sent or took, or else of one of the first that it lists.
// A user's keys may list none, and then the files beside an inode serve.
func (s *Store) givesContents(ctx context.Context, inode uint64) bool {
	gives, _ := s.sampled.ask(ctx, func(ctx context.Context) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, stallTime/3)
		defer cancel()
		last := s.lastRead.Load()
		if last != nil && s.givesAny(ctx, []string{*last}) {
			return true, nil
		}
		var names []string
		for name, err := range s.list(ctx, s.cluster) {
			if err != nil || len(names) == sampledObjects {
				break
			}
			names = append(names, name)
		}
		if len(names) == 0 {
			names = s.blobsBeside(ctx, inode)
		}
		return s.givesAny(ctx, names), nil
	})
	return gives
}

func (s *Store) blobsBeside(ctx context.Context, inode uint64) (names []string) {
	reply, err := s.client.Do(ctx, &meta.Request{Op: meta.OpStat, At: inode})
	if err == nil {
		reply, err = s.client.Do(ctx, &meta.Request{Op: meta.OpList, At: reply.Attr.Parent, Limit: sampledObjects})
	}
	if err != nil {
		return nil
	}
	for _, file := range reply.Page.All() {
		if o, isBlob := blobOf(file); isBlob {
			names = append(names, strings.Clone(o.name))
		}
	}
	return names
}

// givesAny asks for all at once, since some may hang, and for each only once.
func (s *Store) givesAny(ctx context.Context, names []string) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		tries sync.WaitGroup
		gives atomic.Bool
	)
	for _, name := range names {
		tries.Go(func() {
			err := s.backend.(*bucket).getFirstByte(ctx, name)
			if err == nil {
				s.lastRead.Store(&name)
				gives.Store(true)
				cancel()
			}
		})
	}
	tries.Wait()
	return gives.Load()
}

func (b *bucket) getFirstByte(ctx context.Context, locator string) error {
	var options minio.GetObjectOptions
	_ = options.SetRange(0, 0) // that is a valid one
	body, _, _, err := b.s3.GetObject(ctx, b.name, b.prefix+locator, options)
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.CopyN(io.Discard, body, 1)
	return err
}

// answersDuring reports whether a witness answered each time, from before a call until after it.
func answersDuring(ctx context.Context, answers func(context.Context) bool, call func()) bool {
	steady, done := answers(ctx), make(chan struct{})
	go func() {
		defer close(done)
		call()
	}()
	for ended := false; steady && !ended; {
		began := time.Now()
		select {
		case <-done:
			ended = true
		case <-time.After(pingGap):
		}
		steady = time.Since(began) < stallTime/3 && answers(ctx) // a process that was stopped has witnessed nothing
	}
	<-done
	return steady
}

// IsSilence reports whether an error of Check or Repair says nothing of the blob.
func IsSilence(err error) bool { return errors.Is(err, ErrAway) || errors.Is(err, ErrNoAnswer) }
