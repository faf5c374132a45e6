package warden

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/wire"
)

func TestNoFlippedBitMakesANoteTellOfAnotherLife(t *testing.T) {
	const cell = "cell-0"
	dir, life := t.TempDir(), &wire.Life{At: 1799594637855, BeganAt: 1799000000000, RecoveredThrough: 121}
	path := filepath.Join(dir, lifeDir, cell)
	err := NoteLife(dir, cell, life)
	if err != nil || !proto.Equal(NotedLife(cell, dir), life) {
		t.Fatalf("the note tells of %v, and its writing gave %v", NotedLife(cell, dir), err)
	}
	sound, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * len(sound) {
		damaged := slices.Clone(sound)
		damaged[bit/8] ^= 1 << (bit % 8)
		err = os.WriteFile(path, damaged, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		if noted := NotedLife(cell, dir); noted.At != 0 && !proto.Equal(noted, life) {
			t.Fatalf("the note %q tells of %v", damaged, noted)
		}
	}
}
