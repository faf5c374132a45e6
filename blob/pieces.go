package blob

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"ledgerline/client"
	"ledgerline/meta"
)

// Beside a large blob lie its piece hashes: the SHA-256 of each piece, in order. Their root is in the
// voted locator, so a reader can check any piece by itself. They can be made again from the blob, so nothing depends on them but speed.
const (
	pieceBytes = 1 << 20
	// LargeBytes is the size from which contents are read by ranges, and can be streamed. Smaller ones arrive whole in milliseconds.
	LargeBytes = 8 << 20
	// hashesSuffix follows the blob's name.
	hashesSuffix = ".hashes"
)

// ErrHashes says that a blob is intact, but can only be read whole until RemakeHashes is called.
var ErrHashes = errors.New("its piece hashes are missing or damaged")

// beside is for an object that goes with a blob. It has a key of its own, since one key stream over two texts would give both away.
func (o origin) beside(suffix string) origin {
	o.name += suffix
	if o.key != "" {
		o.key += key(suffix)
	}
	return o
}

func (o origin) hashesOrigin() origin { return o.beside(hashesSuffix) }

func (o origin) storedHashes(hashes []byte) *io.SectionReader {
	return o.hashesOrigin().key.encrypt(bytes.NewReader(hashes), int64(len(hashes)))
}

// getHashes returns a file's piece hashes, checked against its root.
func (s *Store) getHashes(ctx context.Context, o origin, file *meta.Attr) ([]byte, error) {
	beside := o.hashesOrigin()
	stored, err := s.get(ctx, beside.name)
	if err != nil {
		return nil, err
	}
	defer stored.Close()
	hashes, err := io.ReadAll(beside.contents(stored, (file.Size/pieceBytes+1)*sha256.Size))
	if err != nil {
		return nil, err
	}
	if uint64(len(hashes)) != (file.Size+pieceBytes-1)/pieceBytes*sha256.Size {
		return nil, ErrCorrupt
	}
	err = s.checkRoot(ctx, o, file, hashes)
	if err != nil {
		return nil, err
	}
	return hashes, nil
}

// finishPut follows the storing of a new blob. It adds the piece hashes unless they are nil, and returns what to point the file at.
func (s *Store) finishPut(ctx context.Context, o origin, size uint64, digest meta.Digest, hashes []byte) (_ client.Content, err error) {
	if hashes != nil {
		o.root, err = s.rootOver(ctx, o.inode, hashes, size, digest)
	}
	if o.root != "" {
		err = s.put(ctx, o.hashesOrigin().name, o.storedHashes(hashes))
	}
	if err == nil && o.writes != nil {
		err = s.putWrites(ctx, o)
	}
	var edition string
	stored := &meta.Attr{Inode: o.inode, Size: size, Digest: digest, Locator: o.locator()}
	if err == nil {
		// The folder may have been unmounted or replaced, or the cluster given another store, since the blob was begun.
		edition, err = s.checkStored(ctx, stored, &o.edition)
	}
	if err != nil {
		tidy(ctx, func(ctx context.Context) error { return removeBlob(ctx, o.name, s.remove) })
		return client.Content{}, fmt.Errorf("storing %s: %w", o.name, err)
	}
	s.noteUnconfirmed(stored, edition)
	if size > 0 {
		s.lastRead.Store(&o.name)
	}
	return client.Content{Size: size, Digest: digest, Locator: o.locator()}, nil
}

// companionsOf names the objects that go with a blob.
func companionsOf(name string) (names []string) {
	if isLarge(name) {
		names = append(names, name+hashesSuffix)
	}
	if hasWrites(name) {
		names = append(names, name+writesSuffix)
	}
	return names
}

// removeBlob removes its companions first, so that no failure leaves them alone.
func removeBlob(ctx context.Context, name string, remove func(context.Context, string) error) error {
	for _, companion := range companionsOf(name) {
		err := remove(ctx, companion)
		if err != nil {
			return err
		}
	}
	return remove(ctx, name)
}
