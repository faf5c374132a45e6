package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"ledgerline/internal/core/variant"
)

const (
	pagesName = "pages"

	extentBlocks = 32
	extentBytes  = extentBlocks * blockBytes
)

// extent is the position of extentBytes in the file of pages.
type extent uint32

func extentsFor(blocks int) int { return (blocks + extentBlocks - 1) / extentBlocks }

// pageFile is the one file that holds every area. It is written and read through the kernel's cache.
type pageFile struct {
	writing file
	written writtenPages
	reader  variant.Reader
	reading variant.File
	space   space
}

func openPageFile(f folder, options variant.Options) (*pageFile, error) {
	writing, err := f.open(pagesName)
	if err != nil {
		return nil, err
	}
	info, err := writing.Stat()
	if err != nil {
		return nil, errors.Join(err, writing.Close())
	}
	reading, err := options.Reader.Open(pagesName)
	if err != nil {
		return nil, errors.Join(err, writing.Close())
	}
	return &pageFile{
		writing: writing,
		written: writtenPages{dir: options.Dir, file: writing, leastBytes: info.Size()},
		reader:  options.Reader,
		reading: reading,
		space:   space{visitors: map[era]int{}},
	}, nil
}

func (p *pageFile) close() error { return errors.Join(p.reading.Close(), p.writing.Close()) }

// appendReads adds the reads that fill a buffer with an area's blocks, from the given one on.
func (p *pageFile) appendReads(reads []variant.Read, a *area, block int, buffer []byte) []variant.Read {
	for len(buffer) > 0 {
		offset, length := a.stretch(block, len(buffer))
		reads = append(reads, variant.Read{File: p.reading, Offset: offset, Into: buffer[:length]})
		buffer = buffer[length:]
		block += length / blockBytes
	}
	return reads
}

// stretch returns where a block is in the file, and how many of the wanted bytes lie together there.
func (a *area) stretch(block, wantedBytes int) (offset int64, length int) {
	block += a.skippedBlocks
	i := block / extentBlocks
	skipped := block % extentBlocks * blockBytes
	offset = int64(a.extents[i])*extentBytes + int64(skipped)
	length = extentBytes - skipped
	for ; length < wantedBytes && a.extents[i+1] == a.extents[i]+1; i++ {
		length += extentBytes
	}
	return offset, min(length, wantedBytes)
}

func (p *pageFile) read(reads []variant.Read) error {
	err := p.reader.Read(reads)
	if err != nil {
		return err
	}
	for _, read := range reads {
		if read.Filled < len(read.Into) {
			return fmt.Errorf("%w: the file of pages is too short", variant.ErrCorrupt)
		}
	}
	return nil
}

// write finds room for new areas, whose bytes follow each other in image.
func (p *pageFile) write(image []byte, areas ...*area) error {
	whole := area{extents: p.space.take(extentsFor(len(image) / blockBytes))}
	block := 0
	for _, a := range areas {
		a.extents = whole.extents[block/extentBlocks : extentsFor(block+a.blocks)]
		a.skippedBlocks = block % extentBlocks
		block += a.blocks
	}
	for done := 0; done < len(image); {
		offset, length := whole.stretch(done/blockBytes, len(image)-done)
		err := p.written.writeAt(image[done:done+length], offset)
		if err != nil {
			return err
		}
		done += length
	}
	return nil
}

// era counts the times that extents were retired.
type era uint64

// space knows which extents may be written.
//
// Each extent below end is in an area, in retired or in free. It moves from retired
// to free once nobody is left who entered in or before the era of its retirement.
type space struct {
	mu  sync.Mutex
	end extent
	// free is in ascending order.
	free     []extent
	retired  []retirement
	now      era
	visitors map[era]int
}

type retirement struct {
	era     era
	extents []extent
}

// occupy starts from the extents that are in use.
func (s *space) occupy(used []extent) {
	slices.Sort(used)
	for _, next := range used {
		for ; s.end < next; s.end++ {
			s.free = append(s.free, s.end)
		}
		s.end = next + 1
	}
}

// enter protects the extents of every layout that is published now or later, until leave.
func (s *space) enter() era {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.visitors[s.now]++
	return s.now
}

func (s *space) leave(entered era) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.visitors[entered]--
	if s.visitors[entered] == 0 {
		delete(s.visitors, entered)
	}
}

// retire takes extents that neither the published layout nor the catalog on disk has.
func (s *space) retire(extents []extent) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.retired = append(s.retired, retirement{s.now, extents})
	s.now++
}

// take prefers the lowest extents, which keeps the file short.
func (s *space) take(count int) []extent {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reclaim()
	reused := min(count, len(s.free))
	taken := append(make([]extent, 0, count), s.free[:reused]...)
	s.free = s.free[reused:]
	for ; len(taken) < count; s.end++ {
		taken = append(taken, s.end)
	}
	return taken
}

func (s *space) reclaim() {
	oldest := s.now
	for entered := range s.visitors {
		oldest = min(oldest, entered)
	}
	for len(s.retired) > 0 && s.retired[0].era < oldest {
		s.free = append(s.free, s.retired[0].extents...)
		slices.Sort(s.free)
		s.retired = s.retired[1:]
	}
}
