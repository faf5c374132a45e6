package bolt

import (
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/bbolt"

	"ledgerline/internal/variant"
)

func TestAForeignFormatIsToldFromDamage(t *testing.T) {
	const anyRun = "*" + fileSuffix
	const sound, damaged = true, false
	cases := []struct {
		name, files string
		edit        func(t *testing.T, path string)
		want        error
	}{
		{"a later manifest", manifestName, setManifestVersion(formatVersion+1, sound), variant.ErrForeignFormat},
		{"an earlier manifest", manifestName, setManifestVersion(formatVersion-1, sound), variant.ErrForeignFormat},
		{"a damaged version in the manifest", manifestName, setManifestVersion(formatVersion+1, damaged), variant.ErrCorrupt},
		{"a later bbolt", manifestName, raiseMetaField(versionAt, sound, 0, 1), variant.ErrForeignFormat},
		{"a later bbolt in the first page", manifestName, raiseMetaField(versionAt, sound, 0), variant.ErrForeignFormat},
		{"a later bbolt in the second page", manifestName, raiseMetaField(versionAt, sound, 1), variant.ErrForeignFormat},
		{"a later bbolt in a run", anyRun, raiseMetaField(versionAt, sound, 0, 1), variant.ErrForeignFormat},
		{"another magic number", manifestName, raiseMetaField(magicAt, sound, 0, 1), variant.ErrForeignFormat},
		{"a damaged version of bbolt", manifestName, raiseMetaField(versionAt, damaged, 0, 1), variant.ErrCorrupt},
		{"a damaged magic number in a run", anyRun, raiseMetaField(magicAt, damaged, 0, 1), variant.ErrCorrupt},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			dir := t.TempDir()
			s := openSmall(t, dir)
			must(t, s.Apply(1, randomBatch(rand.New(rand.NewPCG(3, 4)), make(map[string]string))))
			must(t, s.Flush())
			must(t, s.Close())
			paths, err := filepath.Glob(filepath.Join(dir, c.files))
			must(t, err)
			c.edit(t, paths[0])
			must(t, os.WriteFile(filePath(dir, 999), []byte("not named by the manifest"), 0o600))

			before := readFiles(t, dir)
			_, err = reopenAndRead(dir)
			if !errors.Is(err, c.want) || errors.Is(err, variant.ErrCorrupt) && errors.Is(err, variant.ErrForeignFormat) {
				t.Fatalf("got %v, want only %v", err, c.want)
			}
			if !maps.Equal(readFiles(t, dir), before) {
				t.Fatal("the files have changed")
			}
		})
	}
}

// setManifestVersion leaves no list of free pages, which tempts bbolt to write one.
func setManifestVersion(version byte, mendChecksum bool) func(*testing.T, string) {
	return func(t *testing.T, path string) {
		db, err := bbolt.Open(path, 0o600, &bbolt.Options{NoFreelistSync: true})
		must(t, err)
		must(t, db.Update(func(tx *bbolt.Tx) error {
			bucket := tx.Bucket(manifestBucket)
			value := slices.Clone(bucket.Get(manifestKey))
			body, _ := checked(value)
			body[0] = version
			if mendChecksum {
				value = withChecksum(body)
			}
			return bucket.Put(manifestKey, value)
		}))
		must(t, db.Close())
	}
}

func raiseMetaField(at int, mendChecksum bool, pages ...int) func(*testing.T, string) {
	return func(t *testing.T, path string) {
		whole, err := os.ReadFile(path)
		must(t, err)
		for _, number := range pages {
			page := whole[number*os.Getpagesize():]
			if binary.NativeEndian.Uint64(page[metaChecksumAt:]) != metaChecksum(page) {
				t.Fatal("bbolt's meta page is not laid out as expected")
			}
			page[at]++
			if mendChecksum {
				binary.NativeEndian.PutUint64(page[metaChecksumAt:], metaChecksum(page))
			}
		}
		must(t, os.WriteFile(path, whole, 0o600))
	}
}

func readFiles(t *testing.T, dir string) map[string]string {
	entries, err := os.ReadDir(dir)
	must(t, err)
	files := make(map[string]string)
	for _, entry := range entries {
		whole, err := os.ReadFile(filepath.Join(dir, entry.Name()))
		must(t, err)
		files[entry.Name()] = string(whole)
	}
	return files
}
