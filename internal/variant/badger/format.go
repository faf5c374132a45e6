package badger

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	badgerdb "github.com/dgraph-io/badger/v4"

	"ledgerline/internal/variant"
)

// Badger changes files as it opens them, and no checksum covers the version at
// the head of its manifest. So the format file repeats that head and our own
// version under a checksum, and is read first. A release that changes either
// must replace the format file before it writes anything else.
const (
	formatFile = "FORMAT"

	manifestMagic = "Bdgr"
	manifestHead  = manifestMagic + "\x00\x00\x00\x08"

	basesFolder  = "bases"
	deltasFolder = "deltas"
)

func ownFormat() []byte { return encoder(manifestHead).byte(formatVersion).seal(0) }

// checkFormat refuses a store in another format, and changes no file. It reports
// whether the store has a format file.
func checkFormat(dir string) (labelled bool, err error) {
	format, err := os.ReadFile(filepath.Join(dir, formatFile))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, checkUnlabelled(dir)
	case err != nil:
		return false, err
	case len(format) <= crc32.Size || !isIntact(format):
		return false, fmt.Errorf("%w: the format file has a bad checksum", variant.ErrCorrupt)
	case !bytes.Equal(format, ownFormat()):
		return false, fmt.Errorf("%w: the format file says %x", variant.ErrForeignFormat, format)
	}
	return true, nil
}

// checkUnlabelled is checkFormat for a store that is new, or older than the format file.
func checkUnlabelled(dir string) error {
	_, err := os.Stat(filepath.Join(dir, badgerdb.ManifestFilename))
	if err == nil {
		return fmt.Errorf("%w: it is a single database", variant.ErrForeignFormat)
	}
	return errors.Join(checkDatabase(filepath.Join(dir, basesFolder)), checkDatabase(filepath.Join(dir, deltasFolder)))
}

// checkDatabase looks only for another format. Damage is left for openEngine to find.
func checkDatabase(dir string) error {
	manifest, err := os.ReadFile(filepath.Join(dir, badgerdb.ManifestFilename))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case len(manifest) < len(manifestHead) || !bytes.HasPrefix(manifest, []byte(manifestMagic)):
		return nil
	case !bytes.HasPrefix(manifest, []byte(manifestHead)):
		return fmt.Errorf("%w: a manifest begins with %x", variant.ErrForeignFormat, manifest[:len(manifestHead)])
	}
	db, err := badgerdb.OpenManaged(engineOptions(dir).WithReadOnly(true))
	if err != nil {
		return nil // After a crash, Badger opens a database only for writing.
	}
	e := &engine{db: db, version: db.MaxVersion()}
	err = e.readMarks()
	if errors.Is(err, variant.ErrForeignFormat) {
		return errors.Join(err, db.Close())
	}
	return db.Close()
}

// writeFormat makes the format file, which a crash leaves whole or absent.
func writeFormat(dir string) error {
	path := filepath.Join(dir, formatFile)
	draft, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = draft.Write(ownFormat())
	err = errors.Join(err, draft.Sync(), draft.Close())
	if err != nil {
		return err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(os.Rename(draft.Name(), path), folder.Sync(), folder.Close())
}
