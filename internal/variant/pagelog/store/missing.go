package store

import "slices"

// checkEvery is the most checkpoints that may pass before the loss of a file is noticed (variant.Store).
const checkEvery = 4

// neededFiles names the files that Open needs, or will after the next commit. Each joins them after it has
// been made, and leaves them for good before the store removes or renames it.
func (s *Store) neededFiles() []string {
	names := append(s.segments.names(), manifestName)
	for _, number := range *s.journals.needed.Load() {
		names = append(names, number.name(journalSuffix))
	}
	return names
}

// checkFiles fails if somebody else has deleted, shortened or replaced a needed file, which reads and writes through its
// descriptor might never show. It holds no lock while it asks the disk, so laps and commits go on meanwhile.
func (s *Store) checkFiles() error {
	for _, name := range s.neededFiles() {
		err := s.disk.Check(name)
		if err != nil && slices.Contains(s.neededFiles(), name) {
			return err
		}
	}
	return nil
}
