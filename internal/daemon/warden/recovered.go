package warden

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/daemon/osdisk"
)

// A machine that misses a recovery keeps the old log, and a monitor that has lost its disk could not
// tell that from the new one. So a recovery is noted away from the data too, as a founding is.

// recoveredDir holds a file for each cell that has been recovered, with the time of its last recovery.
const recoveredDir = "recovered"

// LastRecovery returns the time that a folder of orders has noted for a cell, or 0.
func LastRecovery(dir, cell string) (recoveredAt uint64, err error) {
	if dir == "" {
		return 0, nil
	}
	path := filepath.Join(dir, recoveredDir, cell)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err == nil {
		recoveredAt, err = strconv.ParseUint(string(text), 10, 64)
	}
	if err != nil {
		return 0, fmt.Errorf("reading the note of a recovery in %s: %w", path, err)
	}
	return recoveredAt, nil
}

// NoteRecovery notes a recovery in a folder of orders, in the place of any other. A time of 0 is none.
func NoteRecovery(dir, cell string, recoveredAt uint64) error {
	noted, err := LastRecovery(dir, cell)
	if recoveredAt == 0 || err == nil && noted == recoveredAt {
		return nil
	}
	return disk.Replace(osdisk.Dir(dir), recoveredDir+"/"+cell, strconv.AppendUint(nil, recoveredAt, 10))
}
