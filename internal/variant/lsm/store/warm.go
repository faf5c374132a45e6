package store

import (
	"unsafe"

	"ledgerline/internal/variant/lsm/warm"
)

// These ask for what a lookup of a key's hash will need. Each of a kind follows a pointer in what the one before has asked for.

// WarmDirectoryPage asks for the head of a key's page in the cache of directories.
func (s *Store) WarmDirectoryPage(hash uint64) { warm.Line(s.directories.pageOf(hash).Load()) }

// WarmDirectorySlot asks for where that page would have a key.
func (s *Store) WarmDirectorySlot(hash uint64) {
	p := s.directories.pageOf(hash).Load()
	warm.Line(&p.slots[p.home(hash)])
}

// WarmDirectory asks for a cached directory whose name has so many bytes.
func (s *Store) WarmDirectory(hash uint64, nameBytes int) {
	const usualOtherBytes = 32
	p := s.directories.pageOf(hash).Load()
	for at := p.home(hash); ; at = p.after(at) {
		slot := p.slots[at].Load()
		if slot == 0 {
			return
		}
		if uint32(slot>>tagShift) == uint32(hash) {
			item := p.items[slot&offsetMask-1:]
			warm.List(item[:min(len(item), nameBytes+usualOtherBytes)])
			return
		}
	}
}

// WarmFileSet asks for where the cache of files would have a key.
func (s *Store) WarmFileSet(hash uint64) {
	set, _ := s.files.Load().locate(hash)
	warm.ObjectToWrite(set)
}

// WarmFile asks for a cached file. It takes no lock, since a wrong hint does no harm, and a set's slots never move.
//
//go:norace
func (s *Store) WarmFile(hash uint64) {
	set, tag := s.files.Load().locate(hash)
	slots := set.slots
	for at := range filesInSet {
		if set.tags[at] == tag && slots != nil {
			// Indexing would load the first slot, to check for nil.
			warm.Object((*[fileSlotBytes]byte)(unsafe.Add(unsafe.Pointer(slots), at*fileSlotBytes)))
		}
	}
}
