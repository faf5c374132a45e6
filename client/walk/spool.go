package walk

import (
	"bufio"
	"bytes"
	"io"
	"os"
)

// spoolBytes is how much of a spool is kept in memory.
const spoolBytes = 1 << 20

// spool is a record that is only appended to and scanned. Most of a long one lies in a temporary file that has no name.
type spool struct {
	file *os.File
	// stored is the length of the part in the file, and recent is the rest.
	stored int64
	recent []byte
	// isInMemory says that the file could not be made or written, which is no reason to fail.
	isInMemory bool
}

func (s *spool) size() int64 { return s.stored + int64(len(s.recent)) }

// spill follows each addition to recent.
func (s *spool) spill() {
	if len(s.recent) >= spoolBytes && !s.isInMemory {
		s.isInMemory = s.store() != nil
	}
}

func (s *spool) store() (err error) {
	if s.file == nil {
		s.file, err = os.CreateTemp("", "ledgerline-walk-")
		if err != nil {
			return err
		}
		_ = os.Remove(s.file.Name()) // it serves as well with a name
	}
	_, err = s.file.Write(s.recent)
	if err == nil {
		s.stored += int64(len(s.recent))
		s.recent = nil // a reader may still have it
	}
	return err
}

// from reads what follows an offset. Later additions do not disturb it, and it does not show them.
func (s *spool) from(offset int64) io.Reader {
	if offset >= s.stored {
		return bytes.NewReader(s.recent[offset-s.stored:])
	}
	return bufio.NewReader(io.MultiReader(io.NewSectionReader(s.file, offset, s.stored-offset), bytes.NewReader(s.recent)))
}

func (s *spool) close() {
	if s.file != nil {
		s.file.Close()
	}
}
