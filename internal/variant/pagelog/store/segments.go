package store

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/pagelog/text"
)

// segments are the files of the log that are open for reading. Any number of goroutines may use them.
type segments struct {
	reader  variant.Reader
	buffers sync.Pool // of *[]byte, each of bufferBlocks
	loans   sync.Pool

	mu   sync.Mutex
	open map[fileNumber]*segmentFile
}

// segmentFile is closed when users, which counts its place in the map and each read in flight, falls to 0.
type segmentFile struct {
	variant.File
	users int
	// closed is called after that.
	closed func()
}

const (
	bufferBlocks = 64
	// gapBytes cost about as much to read as one more read does.
	gapBytes = 4 << 10
)

func (s *segments) add(number fileNumber) error {
	name := number.name(segmentSuffix)
	file, err := s.reader.Open(name)
	if err != nil {
		return expected(name, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open[number] = &segmentFile{File: file, users: 1}
	return nil
}

func (s *segments) remove(number fileNumber, closed func()) {
	s.mu.Lock()
	file := s.open[number]
	file.closed = closed
	delete(s.open, number)
	s.mu.Unlock()
	s.release(file)
}

func (s *segments) names() (names []string) {
	s.mu.Lock()
	numbers := slices.Collect(maps.Keys(s.open))
	s.mu.Unlock()
	for _, number := range numbers {
		names = append(names, number.name(segmentSuffix))
	}
	return names
}

func (s *segments) acquire(number fileNumber) *segmentFile {
	s.mu.Lock()
	defer s.mu.Unlock()
	file := s.open[number]
	if file != nil {
		file.users++
	}
	return file
}

func (s *segments) release(file *segmentFile) {
	s.mu.Lock()
	file.users--
	unused := file.users == 0
	s.mu.Unlock()
	if unused {
		_ = file.Close() // it was only read
		file.closed()
	}
}

// stretch is one read, of some neighbouring parts. Those are a row of a loan's order.
type stretch struct {
	segment     fileNumber
	start, end  int64
	first, last int
}

// join sorts some parts, and joins those that lie close together.
func (l *loan) join(parts []part) {
	l.order = l.order[:0]
	for i := range parts {
		l.order = append(l.order, i)
	}
	slices.SortFunc(l.order, func(i, j int) int { return cmp.Compare(parts[i].position(), parts[j].position()) })
	l.stretches = l.stretches[:0]
	for position, i := range l.order {
		a := parts[i]
		next := stretch{a.segment, int64(a.offset), int64(a.offset) + int64(a.bytes), position, position}
		if position > 0 {
			last := &l.stretches[len(l.stretches)-1]
			if last.segment == a.segment && next.start <= last.end+gapBytes && next.end-last.start <= bufferBlocks*variant.BlockBytes {
				last.end = next.end
				last.last = position
				continue
			}
		}
		l.stretches = append(l.stretches, next)
	}
}

func wholeBlocks(bytes int64) int64 {
	return (bytes + variant.BlockBytes - 1) / variant.BlockBytes * variant.BlockBytes
}

// read is loan.read with pages that are valid for good.
func (s *segments) read(addresses []address) ([]page, error) {
	loan := s.newLoan()
	defer loan.end()
	pages, err := loan.read(addresses)
	for i, p := range pages {
		pages[i] = page(strings.Clone(string(p)))
	}
	return pages, err
}

// read returns the checked contents of each address, from one batch of reads. They are valid until the loan
// ends. It leaves empty those whose segment has been cleaned away since the index named it.
func (l *loan) read(addresses []address) ([]page, error) {
	l.parts = l.parts[:0]
	for _, a := range addresses {
		l.parts = append(l.parts, a.part)
	}
	for _, a := range addresses {
		if a.isSupplemented() {
			l.parts = append(l.parts, a.supplement)
		}
	}
	read, err := l.readParts(l.parts)
	if err != nil {
		return nil, err
	}
	pages, supplements := read[:len(addresses)], read[len(addresses):]
	for i, a := range addresses {
		if a.isSupplemented() {
			pages[i] = l.concatenate(pages[i], supplements[0])
			supplements = supplements[1:]
		}
	}
	return pages, nil
}

// concatenate returns nothing if either is missing.
func (l *loan) concatenate(first, second page) page {
	if first == "" || second == "" {
		return ""
	}
	return page(text.Of(append(append(l.memory(len(first) + len(second))[:0], first...), second...)))
}

func (l *loan) readParts(parts []part) ([]page, error) {
	s := l.segments
	l.join(parts)
	batch := l.batch[:0]
	wanted := l.stretches[:0]
	for _, next := range l.stretches {
		file := s.acquire(next.segment)
		if file != nil {
			l.files = append(l.files, file)
			wanted = append(wanted, next)
			batch = append(batch, variant.Read{File: file.File, Offset: next.start, Into: l.memory(int(next.end - next.start))})
		}
	}
	l.batch = batch
	err := s.reader.Read(batch)
	if err != nil {
		return nil, err
	}
	pages := make([]page, len(parts))
	for r, read := range batch {
		for _, i := range l.order[wanted[r].first : wanted[r].last+1] {
			start := int(int64(parts[i].offset) - read.Offset)
			end := start + int(parts[i].bytes)
			contents, ok := verified(read.Into[start:end])
			if !ok || end > read.Filled {
				return nil, corrupt(parts[i].segment.name(segmentSuffix), "is short or has a wrong checksum")
			}
			pages[i] = page(text.Of(contents))
		}
	}
	return pages, nil
}

// loan is the files and buffers that some reads hold.
type loan struct {
	segments *segments
	files    []*segmentFile
	buffers  []*[]byte
	spare    []byte

	// These are room for one batch.
	parts     []part
	order     []int
	stretches []stretch
	batch     []variant.Read
}

func (s *segments) newLoan() *loan {
	l, ok := s.loans.Get().(*loan)
	if !ok {
		l = &loan{segments: s}
	}
	return l
}

func (l *loan) memory(bytes int) []byte {
	if bytes > bufferBlocks*variant.BlockBytes {
		return l.segments.reader.Buffer(bytes/variant.BlockBytes + 1)[:bytes]
	}
	if bytes > len(l.spare) {
		buffer, ok := l.segments.buffers.Get().(*[]byte)
		if !ok {
			buffer = new(l.segments.reader.Buffer(bufferBlocks))
		}
		l.buffers = append(l.buffers, buffer)
		l.spare = *buffer
	}
	taken := l.spare[:bytes]
	l.spare = l.spare[bytes:]
	return taken
}

func (l *loan) end() {
	for _, file := range l.files {
		l.segments.release(file)
	}
	for _, buffer := range l.buffers {
		l.segments.buffers.Put(buffer)
	}
	clear(l.batch)
	l.files = slices.Delete(l.files, 0, len(l.files))
	l.buffers = slices.Delete(l.buffers, 0, len(l.buffers))
	l.spare = nil
	l.segments.loans.Put(l)
}
