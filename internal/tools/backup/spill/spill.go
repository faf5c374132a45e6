// Package spill sorts more changes than fit in memory. It writes sorted runs to
// a scratch file that has no name, and so cannot outlive the process.
package spill

import (
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"io"
	"os"
	"slices"

	"ledgerline/internal/core/record"
)

const (
	usualRunBytes = 16 << 20
	// A merge holds one chunk each of at most fanIn runs.
	fanIn      = 128
	chunkBytes = 64 << 10
)

// Scratch is where sorters spill.
type Scratch struct {
	Dir string
	// RunBytes is how much a sorter gathers in memory, and 0 for the usual amount.
	RunBytes int
}

// Sorter orders changes by key. Of several to one key, the last added wins.
// It keeps the first error of its disk for Add and Each to return.
type Sorter struct {
	scratch Scratch
	pending record.Batch
	// runs are oldest first. Each is chunks: a length, and a batch.
	runs []*io.SectionReader
	// New runs go to the last of files, which is size bytes long.
	files []*os.File
	size  int64
	err   error
}

// Sorter returns an empty sorter, which must be closed.
func (s Scratch) Sorter() *Sorter { return &Sorter{scratch: s} }

// Close frees the sorter's disk space.
func (s *Sorter) Close() {
	for _, file := range s.files {
		file.Close()
	}
	s.files, s.runs, s.pending = nil, nil, nil
}

// Add copies a change. It never takes longer than sorting and writing one run.
func (s *Sorter) Add(c record.Change) error {
	if s.pending.Add(c); len(s.pending) >= cmp.Or(s.scratch.RunBytes, usualRunBytes) {
		s.spill()
	}
	return s.err
}

// Put adds a record.
func (s *Sorter) Put(key, value []byte) error { return s.Add(record.Change{Key: key, Value: value}) }

// Underlay takes over another sorter's changes, as if they had been added first.
func (s *Sorter) Underlay(older *Sorter) {
	older.spill()
	s.spill()
	s.runs, s.err = append(older.runs, s.runs...), cmp.Or(s.err, older.err)
	if len(s.files) == 0 {
		s.size = older.size
	}
	s.files = append(older.files, s.files...)
	*older = Sorter{scratch: older.scratch}
}

// Each visits the winning changes in order, deletions too. They are valid during the call.
func (s *Sorter) Each(visit func(record.Change) error) error {
	s.spill()
	s.pending = nil
	for s.err == nil && len(s.runs) > fanIn {
		fewer := s.scratch.Sorter()
		for group := range slices.Chunk(s.runs, fanIn) {
			fewer.writeRun(func(add func(record.Change) error) error { return merge(group, add) })
		}
		s.Close()
		*s = *fewer
	}
	if s.err != nil {
		return s.err
	}
	return merge(s.runs, visit)
}

func (s *Sorter) spill() {
	if len(s.pending) == 0 {
		return
	}
	s.writeRun(func(add func(record.Change) error) error {
		for c := range s.pending.Sorted().All() {
			add(c) // the sorter keeps the error
		}
		return nil
	})
	s.pending = s.pending[:0]
}

func (s *Sorter) writeRun(fill func(add func(record.Change) error) error) {
	if s.err == nil && len(s.files) == 0 {
		s.err = s.createFile()
	}
	if s.err != nil {
		return
	}
	file, start := s.files[len(s.files)-1], s.size
	chunk := make(record.Batch, 4, 2*chunkBytes)
	flush := func() {
		binary.BigEndian.PutUint32(chunk, uint32(len(chunk)-4))
		if s.err == nil {
			_, s.err = file.WriteAt(chunk, s.size)
		}
		s.size, chunk = s.size+int64(len(chunk)), chunk[:4]
	}
	err := fill(func(c record.Change) error {
		if chunk.Add(c); len(chunk) >= chunkBytes {
			flush()
		}
		return s.err
	})
	flush()
	s.runs, s.err = append(s.runs, io.NewSectionReader(file, start, s.size-start)), cmp.Or(s.err, err)
}

func (s *Sorter) createFile() error {
	file, err := s.scratch.File()
	if err != nil {
		return err
	}
	s.files, s.size = append(s.files, file), 0
	return nil
}

// File returns an empty file that has no name.
func (s Scratch) File() (*os.File, error) {
	file, err := os.CreateTemp(s.Dir, ".ledgerline-scratch-")
	if err != nil {
		return nil, err
	}
	err = os.Remove(file.Name())
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// cursor is a place in a run.
type cursor struct {
	record.Change
	age    int
	run    *io.SectionReader
	offset int64
	rest   record.Batch
}

// advance leaves the change before it valid, since every chunk gets new memory.
func (c *cursor) advance() (more bool, err error) {
	for len(c.rest) == 0 {
		if c.offset == c.run.Size() {
			return false, nil
		}
		var length [4]byte
		if _, err := c.run.ReadAt(length[:], c.offset); err != nil {
			return false, err
		}
		c.rest = make(record.Batch, binary.BigEndian.Uint32(length[:]))
		if _, err := io.ReadFull(io.NewSectionReader(c.run, c.offset+4, int64(len(c.rest))), c.rest); err != nil {
			return false, err
		}
		c.offset += 4 + int64(len(c.rest))
	}
	if c.Change, c.rest, more = c.rest.Next(); !more {
		err = io.ErrUnexpectedEOF
	}
	return more, err
}

// cursors is a heap with the least key on top, and of equal keys the newest.
type cursors []*cursor

func (h cursors) Len() int      { return len(h) }
func (h cursors) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *cursors) Push(c any)   { *h = append(*h, c.(*cursor)) }

func (h cursors) Less(i, j int) bool {
	return cmp.Or(bytes.Compare(h[i].Key, h[j].Key), h[i].age-h[j].age) < 0
}

func (h *cursors) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func merge(runs []*io.SectionReader, visit func(record.Change) error) error {
	var open cursors
	for i, run := range runs {
		c := &cursor{run: run, age: len(runs) - i}
		if more, err := c.advance(); err != nil {
			return err
		} else if more {
			heap.Push(&open, c)
		}
	}
	for last := []byte(nil); len(open) > 0; {
		top := open[0]
		if !bytes.Equal(top.Key, last) {
			if err := visit(top.Change); err != nil {
				return err
			}
		}
		last = top.Key
		if more, err := top.advance(); err != nil {
			return err
		} else if more {
			heap.Fix(&open, 0)
		} else {
			heap.Pop(&open)
		}
	}
	return nil
}
