package pebble

import (
	"bytes"
	"sync"
)

// A scanner reads a span of a view.
type scanner struct {
	merger
	view *view
	end  []byte // nil for none
	// ofOwner says that the span is names of one owner, and that speed matters: filters,
	// mapped files and gaps are used. Otherwise all is read, and checked.
	ofOwner bool
	streak  streak
	value   []byte
}

var scanners = sync.Pool{New: func() any { return new(scanner) }}

// scan yields the records in [start, end), and reports whether yield wants more.
func (t *durableTier) scan(start, end []byte, yield func(key, value []byte) bool) (more bool, err error) {
	defer catch(&err)
	if bytes.Compare(start, firstKey) < 0 {
		start = firstKey
	}
	if end != nil && bytes.Compare(start, end) >= 0 {
		return true, nil
	}
	return t.scanSpan(start, end, false, yield), nil
}

// scanOwner yields the entries or xattrs of after's owner whose names are greater than
// after's, ascending. The arguments are valid only during the call. It throws.
func (t *durableTier) scanOwner(after key, yield func(name, value string) bool) {
	bounds := make([]byte, 0, 2*keyPrefixBytes+len(after.name)+1)
	start := append(after.append(bounds), 0)
	end := key{table: after.table, number: after.number + 1}.append(start[len(start):])
	t.scanSpan(start, end, true, func(k, value []byte) bool {
		return yield(borrow(k[keyPrefixBytes:]), borrow(value))
	})
}

func (t *durableTier) scanSpan(start, end []byte, ofOwner bool, yield func(key, value []byte) bool) bool {
	s := scanners.Get().(*scanner)
	s.view, s.end, s.ofOwner, s.streak.deletions = t.acquire(), end, ofOwner, 0
	defer s.close()
	for c := s.seek(start); c != nil && s.within(c.Key); {
		if c.Deleted {
			c = s.passDeletion(c.Key)
			continue
		}
		s.streak.end(c.Key, s.view.gaps)
		if !yield(c.Key, s.valueAt(c)) {
			return false
		}
		c = s.advance()
	}
	s.streak.end(end, s.view.gaps)
	return true
}

func (s *scanner) close() {
	s.reset()
	s.view.release()
	s.view = nil
	scanners.Put(s)
}

func (s *scanner) within(key []byte) bool { return s.end == nil || bytes.Compare(key, s.end) < 0 }

func (s *scanner) valueAt(c *cursor) []byte {
	if c.files == nil {
		return c.Value
	}
	s.value = appendUnpacked(s.value[:0], c.Key[0], c.Value)
	return s.value
}

func (s *scanner) passDeletion(key []byte) *cursor {
	if s.ofOwner {
		if beyond := s.streak.extend(key, s.view.gaps); beyond != nil {
			return s.seek(beyond)
		}
	}
	return s.advance()
}

// seek moves to the first change that is not below a key.
func (s *scanner) seek(key []byte) *cursor {
	s.reset()
	start, owner := boundOf(key), uint64(0)
	if s.ofOwner {
		owner = ownerHash(key)
	}
	for _, g := range s.view.generations() {
		if s.ofOwner && !g.mayHave(owner) {
			continue
		}
		for _, r := range g.runs {
			s.addRun(r.from(start))
		}
	}
	for i := range s.view.files.layers {
		l := &s.view.files.layers[i]
		files := l.files[l.reaching(start):]
		for ; len(files) > 0 && s.within(files[0].smallest.key); files = files[1:] {
			if throw(files[0].ready()); !s.ofOwner || files[0].filter.mayHave(owner) {
				s.addFiles(files, start, !s.ofOwner)
				break
			}
		}
	}
	return s.least()
}
