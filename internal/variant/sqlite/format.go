package sqlite

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"ledgerline/internal/variant"
)

// The header of a SQLite database, as far as it names a format.
const (
	headerBytes    = 48
	headerTitle    = "SQLite format " // then a digit and a zero byte
	writeVersionAt = 18
	readVersionAt  = 19
	schemaFormatAt = 44

	ourTitleDigit   = 3
	ourFileVersion  = 1
	ourSchemaFormat = 4
	// The header has no checksum. So only a number a little above ours is taken for
	// a later format, and any other is left to be found as damage.
	highestLikelyFormat = 9
)

func foreign(what, how string) error {
	return fmt.Errorf("%w: %s: %s", variant.ErrForeignFormat, what, how)
}

func isLaterFormat(found, ours uint32) bool { return found > ours && found <= highestLikelyFormat }

// checkHeader refuses a database in a later format of SQLite's. A file that is
// missing or is no database at all passes, for whoever opens it to judge.
func checkHeader(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer file.Close()
	header, err := io.ReadAll(io.LimitReader(file, headerBytes))
	if err != nil {
		return err
	}
	const digitAt = len(headerTitle)
	if len(header) < headerBytes || string(header[:digitAt]) != headerTitle || header[digitAt+1] != 0 {
		return nil
	}
	switch {
	case isLaterFormat(uint32(header[digitAt]-'0'), ourTitleDigit):
		return foreign(path, string(header[:digitAt+1]))
	case header[writeVersionAt] != header[readVersionAt]: // SQLite always sets them together
		return damaged(path, "the two versions in its header differ")
	case isLaterFormat(uint32(header[readVersionAt]), ourFileVersion):
		return foreign(path, fmt.Sprintf("SQLite's file version %d", header[readVersionAt]))
	case isLaterFormat(binary.BigEndian.Uint32(header[schemaFormatAt:]), ourSchemaFormat):
		return foreign(path, "a later schema format of SQLite's")
	}
	return nil
}

// checkCatalogFormat refuses a foreign catalog. It only reads, whereas opening the
// catalog in earnest sets its journal mode and rolls back an unfinished commit.
func checkCatalogFormat(path string) error {
	if err := checkHeader(path); err != nil {
		return err
	}
	// A catalog that cannot be read may be new, or in the middle of a commit. If it
	// is damaged, opening it in earnest will say so.
	db, err := connect(path, forReading, "")
	if err != nil {
		return nil
	}
	defer db.close()
	_, _, err = readLayoutRow(db)
	if errors.Is(err, variant.ErrForeignFormat) {
		return err
	}
	return nil
}
