package executor

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/osdisk"
)

// A warden reads the file that a decommissioned liar has left, and all its machine's nodes die with it.
func TestALiarsStateFileCostsItsReaderLittleMemory(t *testing.T) {
	const emptyKey, allowedBytes = "\x12\x00", 64 << 20
	body := append([]byte{stateFileVersion}, bytes.Repeat([]byte(emptyKey), 4<<20)...)
	digest := wire.Hash(body)
	contents := slices.Concat(digest[:], body)
	for name, size := range map[string]int{"millions of empty keys": len(contents), "a hole of 400 MB": 400 << 20} {
		dir := t.TempDir()
		path := filepath.Join(dir, stateFileName)
		err := errors.Join(os.WriteFile(path, contents, 0o600), os.Truncate(path, int64(size)))
		if err != nil {
			t.Fatal(err)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _ = NewestProven(osdisk.Dir(dir), func([]byte) (*node.Peer, error) { return nil, errors.New("unknown") })
		runtime.ReadMemStats(&after)
		if taken := after.TotalAlloc - before.TotalAlloc; taken > allowedBytes {
			t.Errorf("%s took %d MB", name, taken>>20)
		}
	}
}
