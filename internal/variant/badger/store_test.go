package badger

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openIn(t *testing.T, dir string) *store { return openWith(t, dir, 64<<20) }

func openWith(t *testing.T, dir string, memoryBytes int64) *store {
	t.Helper()
	s, err := Open(variant.Options{Dir: dir, MemoryBytes: memoryBytes})
	check(t, err)
	return s.(*store)
}

func deletions(records record.Batch) (b record.Batch) {
	for c := range records.All() {
		b.Delete(c.Key)
	}
	return b
}

// xattrs returns a record with the value for every stride-th inode in a range.
func xattrs(from, to, stride uint64, value string) (b record.Batch) {
	for number := from; number < to; number += stride {
		b.Put(encoder{xattrTable}.be64(number).byte('a'), []byte(value))
	}
	return b
}

func scanAll(s variant.Store) (b record.Batch, err error) {
	err = s.Scan(nil, nil, func(key, value []byte) bool {
		b.Put(key, value)
		return true
	})
	return b, err
}

// A large checkpoint sets off a fold that splits its chapter. A small one follows
// while that is under way, and Flush must find it in all the pieces.
func TestFlushDuringSplit(t *testing.T) {
	const records = 20_000
	s := openIn(t, t.TempDir())
	defer s.Close()
	for i := range uint64(20) {
		check(t, s.Apply(2*i+1, xattrs(i*records, (i+1)*records, 1, "old")))
		check(t, s.Apply(2*i+2, xattrs(i*records, (i+1)*records, 1000, "new")))
		check(t, s.Flush())
		if left := s.index.patchBytes.Load(); left != 0 {
			t.Fatalf("%d bytes of patches are only in memory after Flush", left)
		}
	}
}

func TestRemovedChaptersStayRemoved(t *testing.T) {
	dir := t.TempDir()
	s := openIn(t, dir)
	check(t, errors.Join(s.Apply(1, xattrs(0, 50_000, 1, "v")), s.Flush(), s.Apply(2, deletions(xattrs(100, 50_000, 1, ""))), s.Flush(), s.Close()))
	s = openIn(t, dir)
	defer s.Close()
	got, err := scanAll(s)
	check(t, err)
	if chapters := s.index.count(); chapters > 11 || !bytes.Equal(got, xattrs(0, 100, 1, "v")) {
		t.Fatalf("%d chapters and %d bytes of records remain", chapters, len(got))
	}
}

func TestOpenAfterCrashInCreatingLog(t *testing.T) {
	dir := t.TempDir()
	check(t, openIn(t, dir).Close())
	for _, name := range []string{"00007.mem", "000007.vlog"} {
		check(t, os.WriteFile(filepath.Join(dir, "bases", name), nil, 0o600))
	}
	check(t, openIn(t, dir).Close())
}

// Badger checks the newest file of its log when it opens, and cuts it short. So
// damage there must be told by Open, and damage in an older file by a read.
func TestDamagedBlock(t *testing.T) {
	for _, isNewest := range []bool{true, false} {
		dir := t.TempDir()
		s := openIn(t, dir)
		check(t, errors.Join(s.Apply(1, xattrs(0, 5000, 1, "precious")), s.Flush(), s.Close()))
		if !isNewest {
			check(t, openIn(t, dir).Close())
		}
		path := filepath.Join(dir, "bases", "000001.vlog")
		log, err := os.ReadFile(path)
		check(t, err)
		log[bytes.Index(log, []byte("precious"))] ^= 1
		check(t, os.WriteFile(path, log, 0o600))
		if isNewest {
			_, err = Open(variant.Options{Dir: dir, MemoryBytes: 64 << 20})
		} else {
			s = openIn(t, dir)
			_, err = scanAll(s)
			s.Close()
		}
		if !errors.Is(err, variant.ErrCorrupt) {
			t.Fatalf("damage in the newest file (%t) gave %v", isNewest, err)
		}
	}
}
