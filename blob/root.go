package blob

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"

	"ledgerline/meta"
)

// A root is the word of an administrator, or of the S3 front end, that some piece hashes and a digest belong to the same bytes. Gateways take one from
// nobody else, but those of release 0.4.0 took any locator, and a backup may hold such a one. So a root also covers
// its cell's salt, which was drawn when no such gateway was left. The salt is no secret. It only could not be known in time.

// ErrNoAnswer says that a file's cell did not give its salt, its store or its era. That says nothing of the blob.
var ErrNoAnswer = errors.New("the file's cell did not answer")

// saltFor returns that of a file's cell, or nothing.
func (s *Store) saltFor(ctx context.Context, inode uint64) (string, error) {
	a, err := s.askAssignment(ctx, inode)
	if err != nil {
		return "", fmt.Errorf("%w: %v", ErrNoAnswer, err) // the code must not pass for an answer about the file
	}
	return a.Salt, nil
}

// takesRoots reports whether this client may give a file a locator with a root.
func (s *Store) takesRoots(ctx context.Context, inode uint64) (bool, error) {
	if !s.client.GivesRoots() {
		return false, nil
	}
	salt, err := s.saltFor(ctx, inode)
	return salt != "", err
}

// rootOver returns none in a cell without a salt. It covers the size and the
// digest too, so that a root vouches for no file whose size a user has set since.
func (s *Store) rootOver(ctx context.Context, inode uint64, hashes []byte, size uint64, digest meta.Digest) (string, error) {
	salt, err := s.saltFor(ctx, inode)
	if salt == "" {
		return "", err
	}
	root := sha256.New()
	root.Write([]byte(salt))
	root.Write(binary.BigEndian.AppendUint64(nil, size))
	root.Write(digest[:])
	root.Write(hashes)
	return hex.EncodeToString(root.Sum(nil)), nil
}

// checkRoot is for a blob whose locator has one.
func (s *Store) checkRoot(ctx context.Context, o origin, file *meta.Attr, hashes []byte) error {
	root, err := s.rootOver(ctx, o.inode, hashes, file.Size, file.Digest)
	if err == nil && root != o.root {
		return fmt.Errorf("%w: the locator's root is that of other contents", ErrCorrupt)
	}
	return err
}
