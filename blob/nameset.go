package blob

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"os"
	"sync"
)

const (
	// nameKeyBytes are too many for two names to share.
	nameKeyBytes = 16
	// A table's slots are read a row at a time. Its first row overflows when it is about two thirds full.
	rowBytes = 4 << 10
	// Each table has tableGrowth times the rows of the one before, so a search reads few.
	tableGrowth = 4
)

// namesInMemory is how many a nameSet holds before it needs a file. Only tests change it.
var namesInMemory = 1 << 20

type nameKey [nameKeyBytes]byte

// nameSet remembers any number of names in bounded memory, most in hash tables in a temporary file. It forgets those for which
// that has no room, so it only serves to spare work. Its zero value is empty. Any number of goroutines may use it, and it must be closed.
type nameSet struct {
	mu sync.Mutex
	// salt keeps a user from choosing names that fill one row.
	salt  string
	first map[nameKey]bool
	file  *os.File
	// tables lie one after the other in the file, which is sparse. Only the last gains names.
	tables []nameTable
	row    [rowBytes]byte
}

type nameTable struct{ start, rows int64 }

func (t nameTable) rowOf(key nameKey) (offset int64) {
	return t.start + int64(binary.BigEndian.Uint64(key[:])%uint64(t.rows))*rowBytes
}

// keyOf needs mu, as does search.
func (s *nameSet) keyOf(name string) nameKey {
	if s.first == nil {
		s.salt, s.first = rand.Text(), map[nameKey]bool{}
	}
	sum := sha256.Sum256([]byte(s.salt + name))
	return nameKey(sum[:])
}

// search also returns the offset of a free slot for a key that is absent, or -1 if the last table has none.
func (s *nameSet) search(key nameKey) (has bool, free int64) {
	if s.first[key] {
		return true, -1
	}
	free = -1
	for _, t := range s.tables {
		read, _ := s.file.ReadAt(s.row[:], t.rowOf(key)) // the file ends after its last name
		clear(s.row[read:])
		free = -1
		for at := 0; at < rowBytes && free < 0; at += nameKeyBytes {
			slot := s.row[at:][:nameKeyBytes]
			if bytes.Equal(slot, key[:]) {
				return true, -1
			}
			if nameKey(slot) == (nameKey{}) {
				free = t.rowOf(key) + int64(at)
			}
		}
	}
	return false, free
}

func (s *nameSet) has(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	has, _ := s.search(s.keyOf(name))
	return has
}

func (s *nameSet) add(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := s.keyOf(name)
	if len(s.first) < namesInMemory {
		s.first[key] = true
		return
	}
	has, free := s.search(key)
	if !has && s.file == nil {
		s.file, _ = NewScratch() // the next name tries again
	}
	if has || s.file == nil {
		return
	}
	if free < 0 {
		next := nameTable{rows: int64(namesInMemory)*tableGrowth*nameKeyBytes/rowBytes + 1}
		if len(s.tables) > 0 {
			last := s.tables[len(s.tables)-1]
			next = nameTable{last.start + last.rows*rowBytes, last.rows * tableGrowth}
		}
		s.tables = append(s.tables, next)
		free = next.rowOf(key)
	}
	_, _ = s.file.WriteAt(key[:], free) // or else it is forgotten
}

func (s *nameSet) isEmpty() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.first) == 0
}

func (s *nameSet) close() {
	if s.file != nil {
		s.file.Close()
	}
}
