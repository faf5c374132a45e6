package store

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/variant"
)

// listingDisk has a test's function in the place of List.
type listingDisk struct {
	*memoryDisk
	list func() ([]string, error)
}

func (d *listingDisk) List() ([]string, error) { return d.list() }

func TestItsOwnRemovalsAreNoLoss(t *testing.T) {
	memory := newMemoryDisk()
	disk := &listingDisk{memory, memory.List}
	s, err := Open(Options{Disk: disk, Reader: memoryReader{memory}, MemoryBytes: 1 << 30})
	must(t, err)
	removed := 0
	// A whole lap passes during each check, and the listing misses the manifest.
	disk.list = func() ([]string, error) {
		needed := s.neededFiles()
		must(t, s.withLog(s.sweep))
		names, err := memory.List()
		removed += len(slices.DeleteFunc(needed, func(name string) bool { return slices.Contains(names, name) }))
		return slices.DeleteFunc(names, func(name string) bool { return name == manifestName }), err
	}
	const checks = 3
	for number := range uint64(checks * checkEvery) {
		must(t, s.Apply(number+1, drawCheckpoint(1)))
	}
	must(t, s.Close())
	if removed == 0 {
		t.Fatal("no lap removed a file during a check")
	}
}

func TestADeletedFolderIsDamage(t *testing.T) {
	dir := t.TempDir()
	s, err := Open(Options{Disk: Folder(dir), Reader: memoryReader{newMemoryDisk()}, MemoryBytes: 4 << 20})
	must(t, err)
	defer s.Close()
	must(t, os.RemoveAll(dir))
	err = s.Apply(1, drawCheckpoint(1))
	if !errors.Is(err, variant.ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}

// TestADeletedFileIsNoticed does not count on Close, whose lap would write the lost records again.
func TestADeletedFileIsNoticed(t *testing.T) {
	for _, suffix := range []string{segmentSuffix, journalSuffix, manifestName} {
		disk := newMemoryDisk()
		s := mustOpen(t, disk)
		must(t, s.Load(drawLoad(5)))
		must(t, s.Apply(1, drawLoad(10)))
		must(t, s.Flush())
		names, err := disk.List()
		must(t, err)
		victim := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, suffix) })]
		s.commitMu.Lock() // so that no commit brings the manifest back
		err = disk.Remove(victim)
		for number := uint64(2); number < 2+checkEvery && err == nil; number++ {
			err = s.Apply(number, nil)
		}
		s.commitMu.Unlock()
		if !errors.Is(err, variant.ErrCorrupt) {
			t.Errorf("without %s: %v", victim, err)
		}
		_ = s.Close() // it fails for the same loss
	}
}
