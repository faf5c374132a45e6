package sqlite

import (
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"ledgerline/internal/variant"
)

func readFiles(t *testing.T, dir string) map[string]string {
	t.Helper()
	entries, err := os.ReadDir(dir)
	must(t, err)
	files := map[string]string{}
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(dir, entry.Name()))
		must(t, err)
		files[entry.Name()] = string(data)
	}
	return files
}

func TestForeignFormatIsNotDamage(t *testing.T) {
	type change func(t *testing.T, dir string)
	overwrite := func(name string, at int, text string) change {
		return func(t *testing.T, dir string) {
			data := []byte(readFiles(t, dir)[name])
			copy(data[at:], text)
			must(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
		}
	}
	run := func(sql string) change {
		return func(t *testing.T, dir string) {
			db, err := connect(filepath.Join(dir, catalogName), forWriting, sql)
			must(t, err)
			db.close()
		}
	}
	version := func(number int64) change {
		return func(t *testing.T, dir string) {
			db, err := connect(filepath.Join(dir, catalogName), forWriting, "DELETE FROM layout")
			must(t, err)
			defer db.close()
			s, err := db.prepare("INSERT INTO layout VALUES (?, ?)")
			must(t, err)
			defer s.finalize()
			must(t, s.insert(number, appendChecksum(0, number, []byte("some other layout"))))
			// SQLite would remove this journal, if it were allowed to write.
			must(t, os.WriteFile(filepath.Join(dir, catalogName+"-journal"), []byte("unfinished"), 0o600))
		}
	}
	for name, c := range map[string]struct {
		change change
		want   error
	}{
		"later catalog":         {version(catalogVersion + 1), variant.ErrForeignFormat},
		"earlier catalog":       {version(catalogVersion - 1), variant.ErrForeignFormat},
		"write-ahead log":       {run("PRAGMA journal_mode = WAL"), variant.ErrForeignFormat},
		"later title":           {overwrite(catalogName, 0, "SQLite format 4"), variant.ErrForeignFormat},
		"later file version":    {overwrite(catalogName, 18, "\x03\x03"), variant.ErrForeignFormat},
		"later schema format":   {overwrite(catalogName, 47, "\x05"), variant.ErrForeignFormat},
		"later run":             {overwrite(runPath("", 1), 18, "\x03\x03"), variant.ErrForeignFormat},
		"damaged version":       {run("UPDATE layout SET version = 5"), variant.ErrCorrupt},
		"damaged title":         {overwrite(catalogName, 0, "SQLite format s"), variant.ErrCorrupt},
		"damaged write version": {overwrite(catalogName, 18, "\x03"), variant.ErrCorrupt},
		"damaged read version":  {overwrite(catalogName, 19, "\x03"), variant.ErrCorrupt},
		"damaged schema format": {overwrite(catalogName, 47, "\xfb"), variant.ErrCorrupt},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			s := openSmall(t, dir)
			must(t, s.Apply(1, randomChanges(rand.New(rand.NewPCG(2, 2)), 300, map[string]string{})))
			must(t, errors.Join(s.Flush(), s.Close()))
			must(t, os.WriteFile(runPath(dir, 999), []byte("looks like debris"), 0o600))
			c.change(t, dir)
			before := readFiles(t, dir)
			_, err := Open(variant.Options{Dir: dir, MemoryBytes: 64 << 20})
			isForeign := errors.Is(err, variant.ErrForeignFormat)
			if !errors.Is(err, c.want) || isForeign && errors.Is(err, variant.ErrCorrupt) {
				t.Fatalf("got %v, want only %v", err, c.want)
			}
			if isForeign && !maps.Equal(before, readFiles(t, dir)) {
				t.Error("Open changed the files")
			}
		})
	}
}
