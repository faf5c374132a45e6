package pebble

import (
	"os"
	"path/filepath"
	"testing"
)

// Ingesting links a staged file, and removes its first name.
func TestRemoveSparesALinkedFile(t *testing.T) {
	const sizeBytes = 3*removalStepBytes + 1
	fs, dir := newPacedFS(nil), t.TempDir()
	staged, ingested := filepath.Join(dir, "staged"), filepath.Join(dir, "1.sst")
	check(t, os.WriteFile(staged, make([]byte, sizeBytes), 0o600))
	check(t, os.Link(staged, ingested))
	file, err := os.Open(ingested)
	check(t, err)
	defer file.Close()
	leftAfter := func(path string) int64 {
		check(t, fs.Remove(path))
		info, err := file.Stat()
		check(t, err)
		return info.Size()
	}
	if left := leftAfter(staged); left != sizeBytes {
		t.Errorf("removing one name of two left %d bytes of %d", left, sizeBytes)
	}
	if left := leftAfter(ingested); left > removalStepBytes {
		t.Errorf("the last step freed %d bytes", left)
	}
}
