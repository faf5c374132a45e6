package blob

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"ledgerline/meta"
)

// This file is about the list of writes that a mount stores beside a blob which it has changed in place.
// Only other mounts read it, to find conflicts. The contents never depend on it, so a copy of the store need not have it.

const (
	// writesSuffix follows the blob's name.
	writesSuffix = ".writes"
	// writesSign begins the random part of the name of a blob that has such a list, so that no other costs a request
	// for one.
	writesSign = "W777"
	// randomLetters is the length of that part.
	randomLetters = 16
	// maxWritesBytes bounds what is read of a list.
	maxWritesBytes = 8 << 20
)

func newRandomPart(withWrites bool) string {
	for {
		text := rand.Text()
		if withWrites {
			text = writesSign + text
		}
		if strings.HasPrefix(text, writesSign) == withWrites {
			return text[:randomLetters]
		}
	}
}

// hasWrites is also true of one in a million of the names that older programs made.
func hasWrites(name string) bool {
	parts := strings.Split(path.Base(name), "-")
	return len(parts) > 2 && strings.HasPrefix(parts[2], writesSign)
}

// putWrites adds a digest, since the cell holds none for the list.
func (s *Store) putWrites(ctx context.Context, o origin) error {
	digest := sha256.Sum256(o.writes)
	stored, beside := slices.Concat(digest[:], o.writes), o.beside(writesSuffix)
	return s.put(ctx, beside.name, beside.key.encrypt(bytes.NewReader(stored), int64(len(stored))))
}

// Writes returns what PutWithWrites stored with a file's contents, or nil if they were stored without.
func (s *Store) Writes(ctx context.Context, file *meta.Attr) ([]byte, error) {
	o, isOwn := blobOf(file)
	if !isOwn || !hasWrites(o.name) {
		return nil, nil
	}
	beside := o.beside(writesSuffix)
	object, err := s.get(ctx, beside.name)
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", beside.name, err)
	}
	defer object.Close()
	stored, err := io.ReadAll(beside.contents(object, maxWritesBytes))
	if err == nil && (len(stored) < sha256.Size || sha256.Sum256(stored[sha256.Size:]) != [sha256.Size]byte(stored)) {
		err = ErrCorrupt
	}
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", beside.name, err)
	}
	return stored[sha256.Size:], nil
}
