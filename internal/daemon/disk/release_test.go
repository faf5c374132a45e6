package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestReleaseShrinksOnlyFilesWithoutAName(t *testing.T) {
	dir, outside := t.TempDir(), filepath.Join(t.TempDir(), "another node's")
	contents := make([]byte, 2*leastHeldBytes)
	own := filepath.Join(dir, "own")
	if err := errors.Join(os.WriteFile(own, contents, 0o600), os.WriteFile(outside, contents, 0o600),
		os.Link(outside, filepath.Join(dir, "hard")), os.Symlink(outside, filepath.Join(dir, "soft"))); err != nil {
		t.Fatal(err)
	}
	witness, err := os.Open(own)
	if err != nil {
		t.Fatal(err)
	}
	defer witness.Close()
	held := holdLargeFiles(dir)
	if err := os.RemoveAll(dir); err != nil {
		t.Fatal(err)
	}
	release(held)
	if info, err := witness.Stat(); err != nil || info.Size() != 0 {
		t.Errorf("the wiped file was not shrunk: %v", err)
	}
	if info, err := os.Stat(outside); err != nil || info.Size() != int64(len(contents)) {
		t.Errorf("a file outside the folder was harmed: %v", err)
	}
}
