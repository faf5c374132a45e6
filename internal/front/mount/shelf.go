package mount

import (
	"fmt"
	"os"
	"strings"

	"ledgerline/blob"
)

// shelf keeps the names of a long listing in the temporary folder, in numbered batches. Only the last batch may grow.
type shelf struct {
	// file is nil until a batch is put.
	file *os.File
	// ends has where each batch ends in it.
	ends []int64
	// failure is why it lacks a batch. That stops no listing which only goes forward.
	failure error
}

func (s *shelf) startOf(batch int) int64 {
	if batch == 0 {
		return 0
	}
	return s.ends[batch-1]
}

func (s *shelf) put(batch int, names []string) {
	if s.file == nil && s.failure == nil {
		s.file, s.failure = blob.NewScratch()
	}
	if s.failure != nil || batch < len(s.ends)-1 {
		return
	}
	start := s.startOf(batch)
	count, err := s.file.WriteAt([]byte(strings.Join(names, "/")), start)
	s.ends = append(s.ends[:batch], start+int64(count))
	s.failure = err
}

func (s *shelf) get(batch int) ([]string, error) {
	var text []byte
	err := s.failure
	if err == nil {
		text = make([]byte, s.ends[batch]-s.startOf(batch))
		_, err = s.file.ReadAt(text, s.startOf(batch))
	}
	if err != nil {
		return nil, fmt.Errorf("going back in a long listing: %w", err)
	}
	return strings.Split(string(text), "/"), nil
}

func (s *shelf) clear() {
	if s.file != nil {
		s.file.Close()
	}
	*s = shelf{}
}
