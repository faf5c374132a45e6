package osdisk

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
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
	held := holdLargeFiles(t.Context(), dir)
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

// An executor can nest folders more deeply than its warden can hold them open, or name them.
func TestWipeRemovesFoldersOfAnyDepth(t *testing.T) {
	const descriptors = 128
	dir := t.TempDir()
	for range 3 * descriptors {
		outer := filepath.Join(dir, "outer")
		nest := filepath.Join(dir, "nest")
		err := errors.Join(os.MkdirAll(nest, 0o700), os.Mkdir(outer, 0o700),
			os.Rename(nest, filepath.Join(outer, strings.Repeat("n", 255))), os.Rename(outer, nest))
		if err != nil {
			t.Fatal(err)
		}
	}
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	if err == nil {
		err = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptors, Max: limit.Max})
	}
	if err != nil {
		t.Fatal(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)

	err = Dir(dir).Wipe()
	left, _ := os.ReadDir(dir)
	if err != nil || len(left) > 0 {
		t.Fatalf("%v is left; out of descriptors: %v; error: %.200v", left, errors.Is(err, syscall.EMFILE), err)
	}
}
