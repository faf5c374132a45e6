package store

// These load into the processor's cache what a lookup of a key's hash will need. The results mean nothing, but the caller must keep them.
// The second of each pair follows a pointer in what the first has loaded.

const lineBytes = 64

// GlimpseDirectorySlot loads where the cache of directories would have a key.
func (s *Store) GlimpseDirectorySlot(hash uint64) uint64 {
	p := s.directories.shardOf(hash).page.Load()
	return p.slots[p.home(hash)].Load()
}

// GlimpseDirectory loads two lines of a cached directory. The second may be of an item that is being written, but nothing depends on its bytes.
//
//go:norace
func (s *Store) GlimpseDirectory(hash uint64) uint64 {
	p := s.directories.shardOf(hash).page.Load()
	for at := p.home(hash); ; at = p.after(at) {
		slot := p.slots[at].Load()
		if slot == 0 {
			return 0
		}
		if uint32(slot>>tagShift) == uint32(hash) {
			start := int(slot&offsetMask - 1)
			return uint64(p.items[start] + p.items[min(start+lineBytes, len(p.items)-1)])
		}
	}
}

// GlimpseFileSet loads where the cache of files would have a key. Like GlimpseFile it takes no lock, since that would wait for the loads before it.
//
//go:norace
func (s *Store) GlimpseFileSet(hash uint64) uint64 {
	set, _ := s.files.Load().locate(hash)
	return uint64(set.tags[0])
}

// GlimpseFile loads a cached file. The record may be being replaced, which does no harm: nothing depends on its bytes, and a set's slots never move.
//
//go:norace
func (s *Store) GlimpseFile(hash uint64) uint64 {
	set, tag := s.files.Load().locate(hash)
	slots := set.slots
	for at := range filesInSet {
		if set.tags[at] == tag && slots != nil {
			return uint64(slots[at][0] + slots[at][lineBytes] + slots[at][2*lineBytes])
		}
	}
	return 0
}
