package blob

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sys/unix"

	"ledgerline/client"
	"ledgerline/internal/reserve"
)

// AddressVariable gives the address of the store on a machine that reaches it at another than the cluster names.
const AddressVariable = "LEDGERLINE_STORE"

// writeRest spares a sound folder's disk a sync at every trial.
const writeRest = time.Minute

// ErrTakesNoSaves says that a machine which should be able to save in the store cannot.
var ErrTakesNoSaves = errors.New("the store takes no saves from this machine")

var errIsCopy = errors.New("is a copy of the store that was set; if it has taken that one's place, run `ledgerline store set`")

// Trial tries a cluster's store, one time after another. Its zero value is ready.
type Trial struct {
	// bucket is the store, if it is one and has been reached. To open it again would run a credential_process again.
	bucket *Store
	// wroteAt is when a folder last took a trial's bytes.
	wroteAt time.Time
}

// TrySaving finds out whether the store would take a save now, and leaves nothing there. It fails with ErrTakesNoSaves if it would not.
// Any other error says why this machine cannot tell, as when it has no keys. A cluster whose store is closed or not set passes.
func (t *Trial) TrySaving(ctx context.Context, c *client.Client) (isBucket bool, err error) {
	a, err := assignmentOrNone(ctx, c, 0)
	if err != nil || a.ID == "" || a.checkOpen() != nil {
		return false, err
	}
	given := os.Getenv(AddressVariable)
	where := cmp.Or(given, a.Where)
	isBucket = bucketForm.MatchString(where)
	if isBucket {
		err = tryServer(ctx, where)
	}
	if err != nil {
		return isBucket, err
	}
	s, err := t.open(ctx, c, a, given)
	switch {
	case err == nil && s.IsCopy() && given == "":
		return isBucket, fmt.Errorf("%s %w", s.where, errIsCopy)
	case err == nil:
		err = s.trySaving(ctx)
		if err == nil {
			err = t.tryWriting(s)
		}
	case isBucket && !errors.Is(err, ErrWrongStore) && !errors.Is(err, errNoBucket), errors.Is(err, fs.ErrPermission):
		return isBucket, err
	case !isBucket && given == "" && !a.shouldBeHere():
		return isBucket, fmt.Errorf("this machine has no folder %s", where)
	}
	if err != nil {
		return isBucket, fmt.Errorf("%w: %v", ErrTakesNoSaves, err)
	}
	return isBucket, nil
}

// open takes the bucket of the last trial for as long as that shows the cluster's marker.
func (t *Trial) open(ctx context.Context, c *client.Client, a assignment, given string) (*Store, error) {
	s := t.bucket
	if s != nil && s.where == cmp.Or(given, a.Where) && s.checkMarker(ctx, cmp.Or(a.Edition, a.ID)) == nil {
		s.locateBy(ctx, a)
		return s, nil
	}
	t.bucket = nil
	s, err := a.open(ctx, c, given)
	if err == nil && bucketForm.MatchString(s.where) {
		t.bucket = s
	}
	return s, err
}

// tryServer needs no keys, and makes one try, so that a server which is down is known at once.
func tryServer(ctx context.Context, where string) error {
	address, err := parseBucketAddress(where)
	if err != nil {
		return err
	}
	transport, err := minio.DefaultTransport(address.Scheme == "https")
	if err != nil {
		return err
	}
	defer transport.CloseIdleConnections()
	request := &http.Request{Method: http.MethodHead, URL: address, Header: http.Header{}}
	answer, err := transport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return fmt.Errorf("%w: %s: %v", ErrTakesNoSaves, where, err)
	}
	answer.Body.Close()
	if answer.StatusCode >= http.StatusInternalServerError && answer.StatusCode != http.StatusNotImplemented {
		return fmt.Errorf("%w: %s answers %s", ErrTakesNoSaves, where, answer.Status)
	}
	return nil
}

// shouldBeHere tells a folder whose disk is away from one that this machine never had.
func (a assignment) shouldBeHere() bool {
	_, err := os.Lstat(a.Where)
	return !errors.Is(err, fs.ErrNotExist) || a.Home.Folders[localMachine] != "" || a.Place.Host != "" && a.Place.Host == hostName()
}

func (s *Store) trySaving(ctx context.Context) error {
	if b, isBucket := s.backend.(*bucket); isBucket {
		return b.trySaving(ctx, s.cluster)
	}
	_, err := onFolder(s.backend, func(f *folder) (struct{}, error) { return struct{}{}, f.trySaving(s.cluster) })
	return err
}

// tryWriting finds what only a write shows of a folder: a quota, or a disk that fails.
func (t *Trial) tryWriting(s *Store) error {
	if time.Since(t.wroteAt) < writeRest {
		return nil
	}
	_, err := onFolder(s.backend, func(f *folder) (struct{}, error) { return struct{}{}, f.tryWriting(s.cluster) })
	if err == nil {
		t.wroteAt = time.Now()
	}
	return err
}

// tryWriting uses a file with no name, since a copying of the store would see a name vanish.
func (f *folder) tryWriting(cluster string) error {
	probe := newProbe(cluster) + leftSuffix
	dir, err := f.parent(probe)
	if err != nil {
		return err
	}
	defer dir.Close()
	file, err := openIn(dir, ".", unix.O_WRONLY|unix.O_TMPFILE, blobMode)
	if errors.Is(err, errors.ErrUnsupported) { // as on a share, where it has a name for a moment
		file, err = openIn(dir, filepath.Base(probe), unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, blobMode)
		defer removeIn(dir, filepath.Base(probe)) // or else a collection does
	}
	if err != nil {
		return err
	}
	block := make([]byte, blockBytes)
	rand.Read(block) // so that no file system can do without storing it
	_, err = file.Write(block)
	return cmp.Or(err, file.Sync(), file.Close())
}

// trySaving asks the file system, and writes nothing.
func (f *folder) trySaving(cluster string) error {
	dir := filepath.Join(f.path, cluster)
	var system syscall.Statfs_t
	err := unix.Access(dir, unix.W_OK)
	if err == nil {
		err = syscall.Statfs(dir, &system)
	}
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", f.path, err)
	case system.Flags&unix.ST_RDONLY != 0:
		return fmt.Errorf("%s: %w", f.path, unix.EROFS)
	case system.Blocks > 0 && system.Bavail == 0:
		return fmt.Errorf("%s: %w", f.path, unix.ENOSPC)
	case system.Files > 0 && system.Ffree == 0:
		return fmt.Errorf("%s: its disk has no inodes left", f.path)
	case f.wouldTakeReserve(&system, reserve.Space{Bytes: blockBytes, Files: 1}):
		return fmt.Errorf("%s: %w", f.path, errReserve)
	}
	return nil
}

// trySaving sends one part of an upload and gives that up, since Object Lock would keep an object.
func (b *bucket) trySaving(ctx context.Context, cluster string) error {
	probe := newProbe(cluster) + leftSuffix
	upload, err := b.beginParts(ctx, probe)
	if codeOf(err) == minio.NotImplemented {
		defer tidy(ctx, func(ctx context.Context) error { return b.purge(ctx, probe) })
		return b.put(ctx, probe, oneByte())
	}
	if err != nil {
		return err
	}
	defer tidy(ctx, upload.abort)
	return upload.sendPart(ctx, 0, oneByte())
}
