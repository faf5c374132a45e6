package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/lsm/lsm"
)

const (
	formatFile = "FORMAT"
	// format has no checksum, since the last release accepts only these very bytes. It is the only such name that
	// was ever written, and must remain so: the next must be made by withChecksum, or it may be taken for damage.
	format = "ledgerline pebble 2.3\n"
)

var (
	plainLine       = regexp.MustCompile(`^[ -~]*\n?$`)
	bareName        = regexp.MustCompile(`^ledgerline pebble [0-9]+(\.[0-9]+)*\n$`)
	checksummedName = regexp.MustCompile(`^(.*) [0-9a-f]{8}\n$`)
)

// withChecksum returns what a later format's file holds. That is one line, since the last release takes more for damage.
func withChecksum(name string) string {
	return fmt.Sprintf("%s %08x\n", name, crc32.Checksum([]byte(name), crc32.MakeTable(crc32.Castagnoli)))
}

// claimFolder writes the format's name in an empty folder, and checks it in any other.
func claimFolder(disk *lsm.Disk, dir string) error {
	path := filepath.Join(dir, formatFile)
	contents, err := os.ReadFile(path)
	found := string(contents)
	if found == format {
		return nil
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	others, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	others = slices.DeleteFunc(others, func(entry fs.DirEntry) bool { return entry.Name() == formatFile })
	// A crash while the folder was being claimed leaves at most the beginning of the name.
	if len(others) == 0 && strings.HasPrefix(format, found) {
		return errors.Join(disk.PutFile(path, []byte(format)), disk.Sync(dir))
	}
	return fmt.Errorf("%w: %s holds %q", judgeName(found, areOurTrees(dir, others)), path, found)
}

// judgeName says whether a name that is not ours, or the lack of one, is damage or another release's work.
func judgeName(found string, amongOurTrees bool) error {
	parts := checksummedName.FindStringSubmatch(found)
	switch {
	case parts != nil && found == withChecksum(parts[1]):
		return variant.ErrForeignFormat
	case isOneByteOff(found) || !plainLine.MatchString(found):
		return variant.ErrCorrupt
	case bareName.MatchString(found) || !amongOurTrees:
		// Wider damage hardly spells a version, and it makes no files. What may be sound is left alone.
		return variant.ErrForeignFormat
	default:
		return variant.ErrCorrupt
	}
}

func isOneByteOff(found string) bool {
	if len(found) != len(format) {
		return false
	}
	differing := 0
	for i := range len(format) {
		if found[i] != format[i] {
			differing++
		}
	}
	return differing == 1
}

// areOurTrees looks for a manifest too, since the stores of rules 1 to 3 had folders and no format file.
func areOurTrees(dir string, entries []fs.DirEntry) bool {
	hasManifest := false
	for _, entry := range entries {
		if !slices.ContainsFunc(kinds, func(k *kind) bool { return k.folder == entry.Name() }) {
			return false
		}
		hasManifest = hasManifest || lsm.HasManifest(filepath.Join(dir, entry.Name()))
	}
	return hasManifest || len(entries) == 0
}
