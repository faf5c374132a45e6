package pebble

import (
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"ledgerline/internal/variant"
)

// engineFormat is the version of Pebble's files that the view can read.
const engineFormat = pebble.FormatTableFormatV6

// refuseForeignFormat looks at databases without changing a file. It passes over
// those that are absent or damaged, since another may still be foreign. Opening
// them, under their locks, then creates them or reports the damage.
func refuseForeignFormat(dirs ...string) error {
	for _, dir := range dirs {
		err := checkEngineFormat(dir)
		if err == nil {
			err = checkMarkFormat(dir)
		}
		err = classify(err)
		if err != nil && !errors.Is(err, variant.ErrCorrupt) {
			return fmt.Errorf("%s: %w", dir, err)
		}
	}
	return nil
}

// checkEngineFormat accepts the versions below ours that Pebble supports, because it
// creates a database by stepping through them, and a crash can interrupt that.
func checkEngineFormat(dir string) error {
	marker, err := atomicfs.ReadMarker(vfs.Default, dir, "format-version")
	if err != nil {
		return err
	}
	number, err := strconv.ParseUint(marker, 10, 64)
	if err != nil || number == 0 {
		return errors.New("the engine's format marker is missing or malformed")
	}
	version := pebble.FormatMajorVersion(number)
	if version < pebble.FormatMinSupported || version > engineFormat {
		return fmt.Errorf("%w: version %d of Pebble's files", variant.ErrForeignFormat, number)
	}
	return nil
}

func checkMarkFormat(dir string) error {
	db, err := pebble.Open(dir, &pebble.Options{
		ReadOnly: true,
		FS:       locklessFS{vfs.Default},
		Logger:   quietLogger{},
		// The default would panic. The read returns the error as well.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	if err != nil {
		return err
	}
	_, err = readMark(db)
	return errors.Join(err, db.Close())
}

// locklessFS keeps Pebble from rewriting its lock file, as it does even to read.
type locklessFS struct{ vfs.FS }

func (locklessFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
