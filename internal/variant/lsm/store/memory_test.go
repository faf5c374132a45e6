package store

import (
	"bytes"
	"testing"

	"ledgerline/internal/variant/lsm/layout"
)

func TestTheFileCacheFollowsTheStoreAndNotTheSetting(t *testing.T) {
	s := open(t, newOptions(t, 64<<30))
	defer s.Close()
	_, err := s.Lend()
	must(t, err)
	fitting := s.files.Load().bytes()
	if fitting > 65<<20 {
		t.Errorf("an empty store has a cache of %d bytes", fitting)
	}
	s.files.Store(new(newFileCache(fitting / 4)))
	must(t, s.Apply(1, entries(0, 10, 1)))
	if s.files.Load().bytes() != fitting {
		t.Errorf("a cache that was too small has %d bytes, want %d", s.files.Load().bytes(), fitting)
	}
}

func TestADirectoryThatWasNotPreloadedIsUnknown(t *testing.T) {
	cache := newDirectoryCache(64 << 20)
	last := layout.Directories.Named(1, "a")
	next := layout.Directories.Named(1, "b")
	goesOn := cache.preload(last, []byte{1}, true)
	value, _ := cache.find(last, last.Hash())
	_, known := cache.find(next, next.Hash())
	if goesOn || known || !bytes.Equal(value, []byte{1}) {
		t.Errorf("goes on: %t; the last is %x; the next is known to be missing: %t", goesOn, value, known)
	}
}
