package badger

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"

	badgerdb "github.com/dgraph-io/badger/v4"

	"ledgerline/internal/variant"
)

func closedStore(t *testing.T) (dir string) {
	dir = t.TempDir()
	s := openIn(t, dir)
	check(t, errors.Join(s.Apply(1, xattrs(0, 100, 1, "v")), s.Flush(), s.Close()))
	return dir
}

func fileDigests(t *testing.T, dir string) map[string][sha256.Size]byte {
	digests := map[string][sha256.Size]byte{}
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && !entry.IsDir() {
			content, err = os.ReadFile(path)
		}
		digests[path] = sha256.Sum256(content)
		return err
	}))
	return digests
}

func flipBit(t *testing.T, path string, offset int) {
	content, err := os.ReadFile(path)
	check(t, err)
	content[offset] ^= 1
	check(t, os.WriteFile(path, content, 0o600))
}

func expectRefusal(t *testing.T, dir string, wanted error) {
	t.Helper()
	_, err := Open(variant.Options{Dir: dir, MemoryBytes: 64 << 20})
	if !errors.Is(err, wanted) || errors.Is(err, variant.ErrCorrupt) && errors.Is(err, variant.ErrForeignFormat) {
		t.Fatalf("Open gave %v, and not just: %v", err, wanted)
	}
}

func writeForeignMarks(t *testing.T, dir string) {
	db, err := badgerdb.OpenManaged(engineOptions(dir))
	check(t, err)
	txn := db.NewTransactionAt(db.MaxVersion(), true)
	check(t, txn.Set([]byte(marksKey), encoder{formatVersion + 1}.be64(1)))
	check(t, errors.Join(txn.CommitAt(db.MaxVersion()+1, nil), db.Close()))
}

func TestForeignFormat(t *testing.T) {
	for name, change := range map[string]func(t *testing.T, dir string){
		"format file": func(t *testing.T, dir string) {
			format := encoder(manifestHead).byte(formatVersion + 1).seal(0)
			check(t, os.WriteFile(filepath.Join(dir, formatFile), format, 0o600))
		},
		"manifest": func(t *testing.T, dir string) {
			flipBit(t, filepath.Join(dir, deltasFolder, badgerdb.ManifestFilename), len(manifestHead)-1)
		},
		"marks":           func(t *testing.T, dir string) { writeForeignMarks(t, filepath.Join(dir, deltasFolder)) },
		"single database": writeForeignMarks,
	} {
		t.Run(name, func(t *testing.T) {
			dir := closedStore(t)
			check(t, os.Remove(filepath.Join(dir, formatFile)))
			change(t, dir)
			before := fileDigests(t, dir)
			expectRefusal(t, dir, variant.ErrForeignFormat)
			if !maps.Equal(before, fileDigests(t, dir)) {
				t.Fatal("Open changed the files")
			}
		})
	}
}

func TestDamagedFormat(t *testing.T) {
	dir := closedStore(t)
	for name, length := range map[string]int{
		formatFile: len(ownFormat()),
		filepath.Join(basesFolder, badgerdb.ManifestFilename): len(manifestHead),
	} {
		for offset := range length {
			flipBit(t, filepath.Join(dir, name), offset)
			expectRefusal(t, dir, variant.ErrCorrupt)
			flipBit(t, filepath.Join(dir, name), offset)
		}
	}
	for length := range len(ownFormat()) {
		check(t, os.WriteFile(filepath.Join(dir, formatFile), make([]byte, length), 0o600))
		expectRefusal(t, dir, variant.ErrCorrupt)
	}
}

// This also fails if a release of Badger changes the head of its manifest.
func TestStoreWithoutFormatFile(t *testing.T) {
	for _, crashed := range []bool{false, true} {
		source := t.TempDir()
		s := openIn(t, source)
		check(t, errors.Join(s.Apply(1, xattrs(0, 100, 1, "v")), s.Flush()))
		dir := source
		if crashed {
			dir = t.TempDir()
			check(t, s.write(func() error { return os.CopyFS(dir, os.DirFS(source)) }))
		}
		check(t, s.Close())
		check(t, os.Remove(filepath.Join(dir, formatFile)))
		s = openIn(t, dir)
		got, err := scanAll(s)
		check(t, errors.Join(err, s.Close()))
		labelled, err := checkFormat(dir)
		check(t, err)
		if !labelled || !bytes.Equal(got, xattrs(0, 100, 1, "v")) {
			t.Fatalf("crashed: %t, labelled: %t, bytes of records: %d", crashed, labelled, len(got))
		}
	}
}
