package blob_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"ledgerline/blob"
	"ledgerline/client"
)

func TestADamagedOrMissingBlobIsRepairedFromAReplica(t *testing.T) {
	eachBackend(t, func(t *testing.T, where string) {
		ctx, a, second := t.Context(), newArchive(t, where), t.TempDir()
		text := strings.Repeat("deed ", 200_000)
		file := a.write("/f", text)
		name, _, _ := strings.Cut(file.Locator, "+")
		stored := a.Stored(ctx, name)
		replica := must(a.OpenReplica(ctx, second))
		must(0, os.MkdirAll(filepath.Dir(filepath.Join(second, name)), 0o700))
		for want, damage := range map[error][]byte{blob.ErrCorrupt: append(stored[:len(stored):len(stored)], 0), fs.ErrNotExist: nil} {
			a.Overwrite(ctx, name, damage)
			must(0, os.WriteFile(filepath.Join(second, name), stored[1:], 0o600))
			if err := a.Repair(ctx, file, replica); !errors.Is(err, blob.ErrCorrupt) {
				t.Errorf("a repair from a bad replica gave %v", err)
			}
			if err := a.Check(ctx, file, nil); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
			must(0, os.WriteFile(filepath.Join(second, name), stored, 0o600))
			must(0, a.Repair(ctx, file, replica))
			a.holds(file, text)
		}
	})
}

func TestManySavesAtOnceAreEachTheirOwn(t *testing.T) {
	a := newArchive(t, t.TempDir())
	var saves sync.WaitGroup
	for i := range 200 {
		saves.Go(func() {
			text := fmt.Sprint("deed ", i)
			a.holds(a.write(fmt.Sprint("/", i), text), text)
		})
	}
	saves.Wait()
}

func TestContentsThatEndEarlyAreNotStored(t *testing.T) {
	a := newArchive(t, t.TempDir())
	file := must(a.session.Create(t.Context(), "/f", 0o644, client.Content{}))
	_, err := a.Put(t.Context(), file, strings.NewReader("short"), 6)
	if !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("got %v", err)
	}
}
