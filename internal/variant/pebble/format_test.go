package pebble

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"ledgerline/internal/variant"
)

// describeFiles returns the time and contents of everything under a folder.
func describeFiles(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		check(t, err)
		info, err := entry.Info()
		check(t, err)
		var content []byte
		if !entry.IsDir() {
			content, err = os.ReadFile(path)
		}
		files[path] = fmt.Sprint(info.ModTime(), sha256.Sum256(content))
		return err
	}))
	return files
}

type tierChange func(t *testing.T, dir string)

func withMark(mark []byte) tierChange {
	return func(t *testing.T, dir string) {
		h := newHealth()
		defer h.close()
		d, _, err := openDatabase(dir, &pebble.Options{}, newPacedFS(nil), h)
		check(t, err)
		path, err := d.stage("mark", 0, nil, func(file *sstable.Writer) error { return file.Set(markKey, mark) })
		check(t, err)
		check(t, d.db.Ingest(context.Background(), []string{path}))
		check(t, d.close())
	}
}

func withEngineMarker(value string) tierChange {
	return func(t *testing.T, dir string) {
		paths, err := filepath.Glob(filepath.Join(dir, "marker.format-version.*"))
		check(t, err)
		check(t, os.Rename(paths[0], filepath.Join(dir, "marker.format-version.000099."+value)))
	}
}

// flipMarkVersion changes the version where it lies, so its block's checksum fails.
func flipMarkVersion(t *testing.T, dir string) {
	mark := encodeMark(0x0123456789abcdef)
	withMark(mark)(t, dir)
	paths, err := filepath.Glob(filepath.Join(dir, "*.sst"))
	check(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		check(t, err)
		i := bytes.Index(content, mark)
		if i >= 0 {
			content[i] ^= 1
			check(t, os.WriteFile(path, content, 0o600))
			return
		}
	}
	t.Fatal("no file holds the mark")
}

func TestForeignFormatIsToldFromDamage(t *testing.T) {
	cases := []struct {
		name    string
		change  tierChange
		foreign bool
	}{
		{"older mark", withMark([]byte{formatVersion - 1, 0, 0, 0, 0, 0, 0, 0, 5}), true},
		{"newer mark", withMark([]byte{formatVersion + 1, 5}), true},
		{"older engine", withEngineMarker("005"), true},
		{"next engine", withEngineMarker((engineFormat + 1).String()), true},
		{"unknown engine", withEngineMarker("999"), true},
		{"empty mark", withMark(nil), false},
		{"short mark", withMark([]byte{formatVersion, 5}), false},
		{"flipped mark", flipMarkVersion, false},
		{"garbled engine marker", withEngineMarker("0x!"), false},
	}
	for _, tier := range tiers {
		for _, c := range cases {
			t.Run(tier+"/"+c.name, func(t *testing.T) {
				dir := t.TempDir()
				applyAndClose(t, dir, 1, 5)
				c.change(t, filepath.Join(dir, tier))
				before := describeFiles(t, dir)
				_, err := openStore(dir)
				if errors.Is(err, variant.ErrForeignFormat) != c.foreign || errors.Is(err, variant.ErrCorrupt) == c.foreign {
					t.Fatalf("Open returned %v", err)
				}
				if c.foreign && !maps.Equal(before, describeFiles(t, dir)) {
					t.Fatal("Open changed the files")
				}
			})
		}
	}
}
