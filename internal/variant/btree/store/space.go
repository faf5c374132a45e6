package store

import (
	"cmp"
	"slices"
	"sync"
)

// A run is consecutive blocks of the file of leaves.
type run struct{ start, blocks int64 }

func (r run) end() int64 { return r.start + r.blocks }

func byStart(a, b run) int { return cmp.Compare(a.start, b.start) }

// space knows which blocks are free. It is not stored, since the root file implies it.
type space struct {
	mu sync.Mutex
	// holes are the free runs below end, ascending. Some may have been used up.
	holes []run
	end   int64
	// length is the most that end has been since the file was last cut off.
	length int64
	// No hole before firstFit[n] has n blocks.
	firstFit [2 * cutBlocks]int
}

func (s *space) restore(extents []*extent) {
	used := make([]run, len(extents))
	for i, e := range extents {
		used[i] = e.run
	}
	slices.SortFunc(used, byStart)
	for _, r := range used {
		if r.start > s.end {
			s.holes = append(s.holes, run{s.end, r.start - s.end})
		}
		s.end = r.end()
	}
	s.length = s.end
}

func (s *space) fileBlocks() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.end
}

// measure returns the length of the file, and how much of it is in use, in blocks.
func (s *space) measure() (length, used int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	used = s.end
	for _, hole := range s.holes {
		used -= hole.blocks
	}
	return s.length, used
}

// allocate takes the first hole that is large enough, so that the end of the file tends to empty.
func (s *space) allocate(blocks int64) run {
	s.mu.Lock()
	defer s.mu.Unlock()
	class := min(blocks, int64(len(s.firstFit)-1))
	for s.firstFit[class] < len(s.holes) && s.holes[s.firstFit[class]].blocks < class {
		s.firstFit[class]++
	}
	for i := s.firstFit[class]; i < len(s.holes); i++ {
		hole := s.holes[i]
		if hole.blocks >= blocks {
			s.holes[i] = run{hole.start + blocks, hole.blocks - blocks}
			return run{hole.start, blocks}
		}
	}
	s.end += blocks
	s.length = max(s.length, s.end)
	return run{s.end - blocks, blocks}
}

// reclaim frees extents that no root file names.
func (s *space) reclaim(extents []*extent) {
	s.mu.Lock()
	defer s.mu.Unlock()
	free := slices.DeleteFunc(s.holes, func(hole run) bool { return hole.blocks == 0 })
	for _, e := range extents {
		e.reclaimed.Store(true)
		free = append(free, e.run)
	}
	slices.SortFunc(free, byStart)
	s.holes = free[:0]
	clear(s.firstFit[:])
	for _, r := range free {
		last := len(s.holes) - 1
		if last >= 0 && s.holes[last].end() == r.start {
			s.holes[last].blocks += r.blocks
		} else {
			s.holes = append(s.holes, r)
		}
	}
	last := len(s.holes) - 1
	if last >= 0 && s.holes[last].end() == s.end {
		s.end = s.holes[last].start
		s.holes = s.holes[:last]
	}
}

// cutOff has at most so many free blocks cut off the end of the file, and reports whether more are left. Nothing is allocated meanwhile.
func (s *space) cutOff(blocks int64, truncate func(size int64) error) (more bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.length = max(s.length-blocks, s.end)
	return s.length > s.end, truncate(s.length * blockBytes)
}
