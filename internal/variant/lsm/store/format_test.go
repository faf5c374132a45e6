package store

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"ledgerline/internal/core/variant"
)

// releasedName is spelled out, since the last release writes it and opens a store with no other.
const releasedName = "ledgerline pebble 2.3\n"

func closedStore(t *testing.T) variant.Options {
	options := newOptions(t, 64<<20)
	s := open(t, options)
	must(t, errors.Join(s.Apply(1, entries(0, 10, 1)), s.Flush(), s.Close()))
	return options
}

func contentsOf(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		var data []byte
		if err == nil && !entry.IsDir() {
			data, err = os.ReadFile(filepath.Join(dir, name))
		}
		files[name] = string(data)
		return err
	}))
	return files
}

func expectRefusal(t *testing.T, options variant.Options, want error) {
	t.Helper()
	before := contentsOf(t, options.Dir)
	_, err := Open(options)
	if !errors.Is(err, want) {
		t.Errorf("got %v, want %v", err, want)
	}
	if !maps.Equal(before, contentsOf(t, options.Dir)) {
		t.Errorf("the folder was changed, with %v", err)
	}
}

func writeName(t *testing.T, options variant.Options, name string) {
	must(t, os.WriteFile(filepath.Join(options.Dir, formatFile), []byte(name), 0o600))
}

func TestTheFormatFileIsThatOfTheLastRelease(t *testing.T) {
	found := contentsOf(t, closedStore(t).Dir)[formatFile]
	if found != releasedName {
		t.Errorf("got %q. A new name must wait for a switch of rules, and be made by withChecksum", found)
	}
}

func TestEveryWrongByteOfTheNameIsDamage(t *testing.T) {
	for at := range len(releasedName) {
		for flipped := 1; flipped < 256; flipped++ {
			name := []byte(releasedName)
			name[at] ^= byte(flipped)
			err := judgeName(string(name), false)
			if !errors.Is(err, variant.ErrCorrupt) {
				t.Fatalf("%q: %v", name, err)
			}
		}
	}
}

func TestACutGarbledOrLostNameIsDamage(t *testing.T) {
	options := closedStore(t)
	names := []string{"ledgerline pebble 2.1\n", "ledgXXXXXe pebble 2.3\n", releasedName + "x", "ledgerline pebble 3 00000000\n"}
	for length := range len(releasedName) {
		names = append(names, releasedName[:length])
	}
	for _, name := range names {
		writeName(t, options, name)
		expectRefusal(t, options, variant.ErrCorrupt)
	}
	must(t, os.Remove(filepath.Join(options.Dir, formatFile)))
	expectRefusal(t, options, variant.ErrCorrupt)
}

func TestAnotherFormatsNameBesideTreesLikeOursIsForeign(t *testing.T) {
	options := closedStore(t)
	// The first has the check value of CRC-32C, which pins the checksum for later releases.
	for _, name := range []string{"123456789 e3069283\n", withChecksum("ledgerline pebble 2.4"), "ledgerline pebble 3\n", "ledgerline pebble 3.0\n"} {
		writeName(t, options, name)
		expectRefusal(t, options, variant.ErrForeignFormat)
	}
}

func TestAFolderWithoutANameAndWithOtherFilesIsForeign(t *testing.T) {
	options := closedStore(t)
	must(t, os.Mkdir(filepath.Join(options.Dir, "engine-2"), 0o700))
	must(t, os.Remove(filepath.Join(options.Dir, formatFile)))
	expectRefusal(t, options, variant.ErrForeignFormat)

	options = newOptions(t, 64<<20)
	must(t, os.Mkdir(filepath.Join(options.Dir, liveKind.folder), 0o700))
	must(t, os.WriteFile(filepath.Join(options.Dir, liveKind.folder, "MANIFEST-000001"), nil, 0o600))
	expectRefusal(t, options, variant.ErrForeignFormat)
}

func TestAClaimThatACrashCutShortIsFinished(t *testing.T) {
	options := newOptions(t, 64<<20)
	writeName(t, options, releasedName[:7])
	must(t, open(t, options).Close())
}
