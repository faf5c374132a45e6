package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"ledgerline/meta"
)

// A copy can take the store's address, marker and all, while saves are under way, and at a different moment on each machine.
// So an Assign at the same address begins an edition before it reads anything: it leaves a new marker, and names that in every cell.
// A save that is confirmed under the former edition is in time to be inspected. Any other must find the
// new marker, and reads its blob back unless it began to store that after it had found the marker.

// maxUnconfirmed bounds the blobs whose editions a store remembers. Confirm reads the others back.
const maxUnconfirmed = 1 << 14

// errLeftBehind says that a new blob went to a store whose address a copy has taken.
var errLeftBehind = errors.New("the store was replaced by a copy that lacks it")

// checkEdition fails unless this machine reaches the store and the edition that an inode's cell names now.
func (s *Store) checkEdition(ctx context.Context, inode uint64) (assignment, error) {
	a, err := s.ownAssignment(ctx, inode)
	if err != nil {
		return a, err
	}
	id := cmp.Or(a.Edition, s.id)
	asking, _ := s.hasMarker.LoadOrStore(id, new(question[struct{}]))
	_, err = asking.(*question[struct{}]).ask(ctx, func(ctx context.Context) (struct{}, error) { return struct{}{}, s.checkMarker(ctx, id) })
	if err == nil {
		s.editions.Store(meta.CellOf(inode), a.Edition)
	}
	return a, err
}

// CheckCurrent fails with ErrWrongStore if an inode's cell has been given another store, or a copy has taken
// the address and this machine still reaches the old disk. A blob that is intact there may be lost in the cluster's.
func (s *Store) CheckCurrent(ctx context.Context, inode uint64) error {
	a, err := s.ownAssignment(ctx, inode)
	if err == nil && a.Edition != s.editionFor(inode) {
		_, err = s.checkEdition(ctx, inode)
	}
	return err
}

// editionFor returns the latest of an inode's cell whose marker this machine has found.
func (s *Store) editionFor(inode uint64) string {
	edition, _ := s.editions.LoadOrStore(meta.CellOf(inode), s.firstEdition)
	return edition.(string)
}

// checkStored fails unless the cluster's store is open, and has a file's new blob. That is known if its edition
// is still the one given, which may be nil. It returns the present one.
func (s *Store) checkStored(ctx context.Context, file *meta.Attr, storedIn *string) (edition string, err error) {
	a, err := s.checkEdition(ctx, file.Inode)
	if err == nil {
		err = a.checkOpen()
	}
	if err != nil || storedIn != nil && *storedIn == a.Edition {
		return a.Edition, err
	}
	err = s.Check(ctx, file, nil)
	switch {
	case IsSilence(err):
		return "", err
	case err != nil:
		return "", fmt.Errorf("%w: %v", errLeftBehind, err)
	}
	return a.Edition, s.sync()
}

// checkStillStored is checkStored for a blob that a file has been pointed at since.
func (s *Store) checkStillStored(ctx context.Context, file *meta.Attr) error {
	if stored := s.takeLatest(file.Inode); stored != nil && isUnnamed(file) {
		file = stored
	}
	o, isBlob := blobOf(file)
	storedIn := s.takeUnconfirmed(o.name)
	a, err := s.ownAssignment(ctx, file.Inode)
	if err != nil {
		return err
	}
	if isUnnamed(file) && a.Edition != s.firstEdition {
		return errors.New("the store has been set again, and the new blob's name is no longer known")
	}
	if !isBlob || storedIn != nil && *storedIn == a.Edition {
		return a.checkOpen()
	}
	_, err = s.checkStored(ctx, file, storedIn)
	return err
}

// isUnnamed reports whether attributes keep the name of their blob from the caller.
func isUnnamed(file *meta.Attr) bool {
	return file.Digest == meta.HiddenDigest || file.Locator == meta.WithheldLocator
}

func (s *Store) noteUnconfirmed(stored *meta.Attr, edition string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unconfirmed) == maxUnconfirmed {
		clear(s.unconfirmed) // most are of saves that were given up
	}
	if len(s.latest) == maxUnconfirmed {
		clear(s.latest)
	}
	s.unconfirmed[nameOf(stored.Locator)] = &edition
	s.latest[stored.Inode] = stored
}

func (s *Store) takeLatest(inode uint64) *meta.Attr {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer delete(s.latest, inode)
	return s.latest[inode]
}

func (s *Store) takeUnconfirmed(name string) (edition *string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer delete(s.unconfirmed, name)
	return s.unconfirmed[name]
}
