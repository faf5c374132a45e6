// Package blob keeps the contents of files, which the metadata service does not.
//
// A blob is one version of one file, and never changes. It is stored durably
// before the metadata points at it, and no byte is read before it has been checked
// against the voted digest or root, so the store need not be trusted. docs/developing/CONTENTS.md has the
// layout, and the argument that collection is safe.
package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"ledgerline/client"
	"ledgerline/meta"
)

var (
	// ErrCorrupt says that a blob is not what the cell voted for.
	ErrCorrupt = errors.New("the stored contents do not match the size and digest")
	// ErrForeign says that a file's contents lie in no store of this package.
	ErrForeign = errors.New("the locator was not made for this file")
)

// Meter is told the length of each piece of a blob that has been read. It may wait, or end the reading with an error.
type Meter func(bytes int) error

// backend is a place for blobs, by locator.
type backend interface {
	// prepare makes all that put needs for the locators beneath a folder, and closes that to other Unix users.
	prepare(ctx context.Context, folder string) error
	// hidesNames reports whether a user can be kept from a blob by not knowing its name.
	hidesNames() bool
	// find fails with fs.ErrNotExist if there is no such blob.
	find(ctx context.Context, locator string) error
	// ping is find with one try.
	ping(ctx context.Context, locator string) error
	// put returns once the blob is durable. A failure may leave part of it.
	put(ctx context.Context, locator string, data *io.SectionReader) error
	// replace is put for a blob that may be there. A failure leaves that as it was.
	replace(ctx context.Context, o origin, data *io.SectionReader) error
	// duplicate is put for data that another blob has. It fails if the store cannot do that by itself.
	duplicate(ctx context.Context, from, to string, size int64) error
	stage(ctx context.Context, locator string) (staging, error)
	get(ctx context.Context, locator string) (io.ReadCloser, error)
	// getRange fills a buffer, and fails with ErrCorrupt if the blob ends first.
	getRange(ctx context.Context, locator string, buffer []byte, offset int64) error
	// remove succeeds if there is no such blob.
	remove(ctx context.Context, locator string) error
	removeMany(ctx context.Context, locators []string) error
	// purge is remove, but also frees what that would only hide. It fails with errLocked if the store forbids that.
	purge(ctx context.Context, locator string) error
	// list yields the locators beneath a folder, and ends after an error.
	list(ctx context.Context, folder string) iter.Seq2[string, error]
	// listTop is list for those that are in no subfolder.
	listTop(ctx context.Context, folder string) iter.Seq2[string, error]
	// listAll is list, with what has been removed and not purged.
	listAll(ctx context.Context, folder string) iter.Seq2[string, error]
	// eachUpload visits the puts beneath a folder that are unfinished and that no listing shows, until a visit fails.
	eachUpload(ctx context.Context, folder string, visit func(locator string, abort func() error) error) error
	// sync makes blobs durable that something else has copied there.
	sync() error
	space() (totalBytes, freeBytes uint64, err error)
}

// Store is one cluster's share of a folder or a bucket. Any number of
// goroutines and machines may use it.
type Store struct {
	// assigned is the address that the cluster named, if the store was opened at one that the caller gave.
	assigned string
	// isCopy says that the folder is not at the place which the cluster has noted (place.go).
	isCopy atomic.Bool

	backend
	client *client.Client
	// cluster begins the locators that this store makes and may collect.
	cluster string
	// where is the address at which this machine reaches the store.
	where string
	// id is that of the assignment. An empty blob that is named after it shows this to be the cluster's store.
	id string
	// firstEdition is the one that was opened, and editions has each cell's latest that was found since (edition.go).
	firstEdition string
	editions     sync.Map
	// policy is what the assignment says of a bucket, and hasUntriedKeys that a user has yet to try her own on it (policy.go).
	policy         policyCheck
	hasUntriedKeys atomic.Bool
	tried          question[struct{}]

	// questions has a *cellQuestions for each cell.
	questions sync.Map
	// hasMarker has a *question for the ID in each marker's name.
	hasMarker sync.Map
	pinged    question[struct{}]
	sampled   question[bool]
	cache     pieceCache
	// lastRead names an object whose contents have lately arrived, or been stored (outage.go).
	lastRead atomic.Pointer[string]
	// finishing has the IDs of the marks that may have been finished through this Store.
	finishing sync.Map
	// streams counts those that are open.
	streams atomic.Int32

	mu sync.Mutex
	// tracers are by cell.
	tracers map[int]*tracer
	// unconfirmed has, for each new blob, an edition that is known to hold it.
	unconfirmed map[string]*string
	// latest has the last of those for each inode. No reply names it to a caller who may only write the file.
	latest map[uint64]*meta.Attr
}

// Put stores new contents for a file durably. The caller must point the file at
// them with IfVersion set to file.Version, and Put them again if that fails with
// meta.VersionMismatch: once the version has moved on, they may be collected.
// It does so through Save, or else calls Confirm or Withdraw itself.
func (s *Store) Put(ctx context.Context, file *meta.Attr, data io.ReaderAt, size int64) (client.Content, error) {
	return s.PutWithWrites(ctx, file, data, size, nil)
}

// PutWithWrites is Put for a mount. Unless writes is nil, Writes will return it for these contents.
func (s *Store) PutWithWrites(ctx context.Context, file *meta.Attr, data io.ReaderAt, size int64, writes []byte) (client.Content, error) {
	content, err := s.putOnce(ctx, file, data, size, writes)
	if errors.Is(err, errLeftBehind) {
		return s.putOnce(ctx, file, data, size, writes)
	}
	return content, err
}

func (s *Store) putOnce(ctx context.Context, file *meta.Attr, data io.ReaderAt, size int64, writes []byte) (_ client.Content, err error) {
	withPieces := false
	if size >= LargeBytes {
		withPieces, err = s.takesRoots(ctx, file.Inode)
	}
	if err != nil {
		return client.Content{}, err
	}
	o, err := s.newOrigin(ctx, file, withPieces, writes)
	if err != nil {
		return client.Content{}, err
	}
	hashing := &digesting{data: data, hasher: newHasher(withPieces)}
	err = s.put(ctx, o.name, o.key.encrypt(hashing, size))
	if err == nil {
		err = hashing.checkRead(size)
	}
	if err != nil {
		return client.Content{}, fmt.Errorf("storing %s: %w", o.name, err)
	}
	return s.finishPut(ctx, o, uint64(size), hashing.hasher.digest(), hashing.hasher.hashes())
}

// Confirm is called with the reply that pointed a file at what Put stored. It fails with meta.OutcomeUnknown
// if the cluster may have been given a store without that meanwhile, or the save can leave no trace there.
func (s *Store) Confirm(ctx context.Context, file *meta.Attr) error {
	err := s.checkStillStored(ctx, file)
	if err == nil {
		err = s.leaveTrace(ctx, file)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", meta.OutcomeUnknown, err)
	}
	return nil
}

// Withdraw is called with the outcome of the only request to point a file at what Put stored. If the cell has turned that
// down, it removes the blob. No collection could, since the file keeps the version that the blob was to replace.
func (s *Store) Withdraw(ctx context.Context, content client.Content, outcome error) {
	var code meta.Code
	if !errors.As(outcome, &code) || errors.Is(outcome, meta.OutcomeUnknown) || !slices.Contains(verdicts, code) {
		return
	}
	if name := nameOf(content.Locator); s.takeUnconfirmed(name) != nil { // no other is surely the caller's own
		tidy(ctx, func(ctx context.Context) error { return removeBlob(ctx, name, s.discard) })
	}
}

// verdicts are the answers which show that a save has not been made, and never will be.
var verdicts = []meta.Code{meta.NoSpace, meta.Retained, meta.AccessDenied, meta.NotPermitted, meta.IsDirectory, meta.Invalid}

// Fetch returns a private, nameless copy of a file's contents, all of which has
// been checked against its digest. A file with no digest holds only zeros.
// Contents that the file has left behind since may be gone.
func (s *Store) Fetch(ctx context.Context, file *meta.Attr) (*os.File, error) {
	scratch, err := NewScratch()
	if err != nil {
		return nil, err
	}
	err = s.FetchTo(ctx, scratch, file, nil)
	if err != nil {
		scratch.Close()
		return nil, err
	}
	return scratch, nil
}

// FetchTo is Fetch into an empty file, which must not be used if it fails. The meter may be nil.
func (s *Store) FetchTo(ctx context.Context, to *os.File, file *meta.Attr, meter Meter) (err error) {
	if file.Digest != (meta.Digest{}) {
		var o origin
		o, err = s.originOf(ctx, file)
		if err == nil {
			err = s.copyChecked(ctx, to, o, file.Size, file.Digest, meter)
		}
	}
	if err == nil {
		err = to.Truncate(int64(file.Size))
	}
	if err != nil {
		return fmt.Errorf("the contents of inode %d, at %q: %w", file.Inode, nameOf(file.Locator), err)
	}
	return nil
}

// NewScratch returns an empty file with no name, in the temporary folder.
func NewScratch() (*os.File, error) {
	scratch, err := os.CreateTemp("", "ledgerline-")
	if err != nil {
		return nil, err
	}
	err = os.Remove(scratch.Name())
	if err != nil {
		return nil, errors.Join(err, scratch.Close())
	}
	return scratch, nil
}

// ScratchCopy is NewScratch for a file of some size that begins with as much of data as fits. It has holes for runs of zeros.
func ScratchCopy(data io.ReaderAt, size int64) (*os.File, error) {
	scratch, err := NewScratch()
	if err != nil {
		return nil, err
	}
	_, err = copySparse(scratch, io.NewSectionReader(data, 0, size))
	if err == nil {
		err = scratch.Truncate(size)
	}
	if err != nil {
		scratch.Close()
		return nil, err
	}
	return scratch, nil
}

// originOf is ownOrigin for a blob that is to be read. It opens a file whose locator is withheld, which the audit log records.
func (s *Store) originOf(ctx context.Context, file *meta.Attr) (o origin, err error) {
	file, err = s.located(ctx, file)
	if err != nil {
		return origin{}, err
	}
	return ownOrigin(file)
}

func (s *Store) located(ctx context.Context, file *meta.Attr) (*meta.Attr, error) {
	if file.Locator != meta.WithheldLocator {
		return file, nil
	}
	return s.client.OpenToRead(ctx, file, "")
}

// ownOrigin returns that of a file's blob.
func ownOrigin(file *meta.Attr) (origin, error) {
	if file.Digest == meta.HiddenDigest {
		return origin{}, fmt.Errorf("%w: the caller may not see them", meta.AccessDenied)
	}
	// Whoever has learnt a locator must not have root's mount read it, by giving
	// it to a file of their own. A restored file has another cluster's, but keeps its number.
	o, ok := parseLocator(file.Locator)
	if !ok || o.inode != file.Inode {
		return origin{}, ErrForeign
	}
	return o, nil
}

// copyChecked may leave the copy short of the zeros at its end.
func (s *Store) copyChecked(ctx context.Context, to *os.File, o origin, size uint64, digest meta.Digest, meter Meter) error {
	stored, err := s.get(ctx, o.name)
	if err != nil {
		return err
	}
	defer stored.Close()
	sum := checksum{newHasher(false), meter}
	_, err = copySparse(to, io.TeeReader(o.contents(stored, size), sum))
	return cmp.Or(err, sum.compare(size, digest))
}

// contents reads a byte more than there should be, if there is one.
func (o origin) contents(stored io.Reader, size uint64) io.Reader {
	return io.LimitReader(o.key.decrypt(stored), int64(min(size+1, math.MaxInt64)))
}

// PutCopy is Put for contents that lie in the store already. Their locator is another file's, or the path of
// any object beneath the store's address. It fails with ErrCorrupt unless they have that size and digest.
func (s *Store) PutCopy(ctx context.Context, file *meta.Attr, source client.Content) (client.Content, error) {
	o, isBlob := parseLocator(source.Locator)
	if !isBlob {
		o = origin{name: source.Locator}
	}
	if !fs.ValidPath(o.name) {
		return client.Content{}, fmt.Errorf("%w: the locator is no relative path beneath %s", meta.Invalid, s.where)
	}
	scratch, err := NewScratch()
	if err != nil {
		return client.Content{}, err
	}
	defer scratch.Close()
	err = s.copyChecked(ctx, scratch, o, source.Size, source.Digest, nil)
	if err == nil {
		err = scratch.Truncate(int64(source.Size))
	}
	if err != nil {
		return client.Content{}, fmt.Errorf("reading %q in %s: %w", o.name, s.where, err)
	}
	return s.Put(ctx, file, scratch, int64(source.Size))
}

// Space returns the size of the store and how much of it is free.
func (s *Store) Space() (totalBytes, freeBytes uint64, err error) { return s.space() }
