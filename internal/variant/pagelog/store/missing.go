package store

import (
	"errors"
	"os"
	"slices"
)

// checkEvery is the most checkpoints that may pass before a deleted file is noticed (variant.Store).
const checkEvery = 4

// neededFiles names the files that Open needs, or will after the next commit. Each joins them after it has
// been made, and leaves them for good before the store removes or renames it.
func (s *Store) neededFiles() []string {
	names := append(s.segments.names(), manifestName)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range s.standing.journals {
		names = append(names, e.file.name(journalSuffix))
	}
	if s.journal != nil {
		names = append(names, s.journal.number.name(journalSuffix))
	}
	return names
}

// checkFiles fails if somebody else has deleted a needed file, which reads and writes through its descriptor
// would never show. It holds no lock while it asks the disk, so laps and commits go on meanwhile.
func (s *Store) checkFiles() error {
	needed := s.neededFiles()
	listed, err := s.disk.List()
	if err != nil {
		return expected("the folder", err)
	}
	for _, name := range needed {
		_, ok := slices.BinarySearch(listed, name)
		if ok {
			continue
		}
		// A listing can miss a name that is being replaced, as the manifest is. Opening cannot.
		file, err := s.disk.Open(name)
		if err == nil {
			_ = file.Close() // nothing was written
			continue
		}
		if !errors.Is(err, os.ErrNotExist) || slices.Contains(s.neededFiles(), name) {
			return expected(name, err)
		}
	}
	return nil
}
