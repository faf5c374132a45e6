package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/background"
	"ledgerline/internal/daemon/pagecache"
)

// checkingDisk has a test's function in the place of Check.
type checkingDisk struct {
	*memoryDisk
	check func(name string) error
}

func (d *checkingDisk) Check(name string) error { return d.check(name) }

func TestItsOwnRemovalsAreNoLoss(t *testing.T) {
	memory := newMemoryDisk()
	disk := &checkingDisk{memory, memory.Check}
	s, err := Open(Options{Disk: disk, Reader: memoryReader{memory}, MemoryBytes: 1 << 30})
	must(t, err)
	removed := 0
	// A whole lap passes before each file is checked.
	disk.check = func(name string) error {
		must(t, s.withLog(s.sweep))
		err := memory.Check(name)
		if err != nil {
			removed++
		}
		return err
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
	s, err := Open(Options{Disk: Folder(dir, background.Alone()), Reader: memoryReader{newMemoryDisk()}, MemoryBytes: 4 << 20})
	must(t, err)
	defer s.Close()
	must(t, os.RemoveAll(dir))
	for number := uint64(1); number <= checkEvery && err == nil; number++ {
		err = s.Apply(number, drawCheckpoint(number))
	}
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
		s.logMu.Lock() // so that no commit brings the manifest back
		err = disk.Remove(victim)
		for number := uint64(2); number < 2+checkEvery && err == nil; number++ {
			err = s.Apply(number, nil)
		}
		s.logMu.Unlock()
		if !errors.Is(err, variant.ErrCorrupt) {
			t.Errorf("without %s: %v", victim, err)
		}
		_ = s.Close() // it fails for the same loss
	}
}

func TestItsOwnWritesAndRenamesAreNoLoss(t *testing.T) {
	disk := Folder(t.TempDir(), background.Alone())
	replace := func() error {
		file, err := disk.Create(draftName)
		if err != nil {
			return err
		}
		_, early := file.Write([]byte("early"))
		renamed := disk.Rename(draftName, manifestName)
		_, late := file.Write([]byte("late"))
		return errors.Join(early, renamed, late, file.Close())
	}
	must(t, replace())
	done := make(chan error, 1)
	go func() {
		var err error
		for range 500 {
			err = errors.Join(err, replace())
		}
		done <- err
	}()
	var err error
	for len(done) == 0 && err == nil {
		err = disk.Check(manifestName)
	}
	must(t, errors.Join(err, <-done))
}

func TestALossThatLeavesTheSizeIsNoticed(t *testing.T) {
	dir := t.TempDir()
	disk := Folder(dir, background.Alone())
	name := fileNumber(1).name(journalSuffix)
	file, err := disk.Create(name)
	must(t, err)
	defer file.Close()
	_, err = file.Write([]byte("newer\x00\x00"))
	must(t, err)
	must(t, disk.Check(name))
	must(t, os.WriteFile(filepath.Join(dir, name), []byte("older\x00\x00"), 0o600))
	err = disk.Check(name)
	if !errors.Is(err, variant.ErrCorrupt) {
		t.Errorf("with an older copy written over it: %v", err)
	}
	must(t, os.Truncate(filepath.Join(dir, name), 0))
	_, err = file.Write([]byte("more"))
	if !errors.Is(err, variant.ErrCorrupt) {
		t.Errorf("a write beyond a hole: %v", err)
	}
}

// The store goes on writing to the file that has lost its name.
func TestNoManifestListsWhatACopyLacks(t *testing.T) {
	dir := t.TempDir()
	open := func() (*Store, error) {
		return Open(Options{Disk: Folder(dir, background.Alone()), Reader: pagecache.New(dir), MemoryBytes: 1 << 30})
	}
	s, err := open()
	must(t, err)
	must(t, s.Apply(1, put("e1", "before")))
	must(t, s.Flush())
	names, err := filepath.Glob(filepath.Join(dir, "*"+journalSuffix))
	must(t, err)
	for _, name := range names {
		data, err := os.ReadFile(name)
		must(t, errors.Join(err, os.Remove(name), os.WriteFile(name, data, 0o600)))
	}
	must(t, s.Apply(2, put("e2", "after")))
	if err := s.Flush(); !errors.Is(err, variant.ErrCorrupt) {
		t.Errorf("the flush gave %v", err)
	}
	_ = s.Close() // it fails for the same loss
	s, err = open()
	must(t, err)
	state, err := contents(s)
	must(t, errors.Join(err, s.Close()))
	if oldest, _ := s.Marks(); oldest != 1 || state["e1"] != "before" {
		t.Errorf("it opened at %d with %q", oldest, state)
	}
}
