package bolt

import (
	"errors"
	"io"
	"os"
	"slices"
	"unsafe"
)

// Every page of a mapping that a process has touched counts as its memory, and
// the kernel maps many at each touch. So only a bounded set of segments is used
// in bbolt's mapping. For the others it serves to find where in the file they lie,
// and their blocks are read from there. Indexes are copied into memory for as long
// as there is room.

const (
	// maxMappedStore is the size, as a multiple of Options.MemoryBytes, beyond which
	// nothing is mapped.
	maxMappedStore = 2
	// The cache of records has a byte for so many that do not fit in memory.
	bytesPerCachedByte = 16
)

// An extent is where bbolt has put a segment's two values.
type extent struct {
	blocksAt, indexAt int64
	blocks            []byte
	indexLen          int
}

// load returns the segment's body, from its file unless it is resident.
func (s *segment) load() (*segmentBody, error) {
	if body := s.body.Load(); body != nil {
		return body, nil
	}
	e := s.extent.Load()
	if e == nil {
		return s.locate()
	}
	index := make([]byte, e.indexLen)
	if err := s.file.readAt(index, e.indexAt); err != nil {
		return nil, err
	}
	body, err := s.parse(len(e.blocks), index)
	if err == nil {
		body.blocks, body.file, body.offset = e.blocks, s.file, e.blocksAt
	}
	return body, err
}

// locate is the first load. A segment of less than a page may be inline in its
// parent bucket, with no place of its own, and is used as bbolt returns it.
func (s *segment) locate() (body *segmentBody, err error) {
	f := s.file
	defer f.dropPages()
	err = guarded(func() (err error) {
		bucket := f.tx.Bucket(segmentBucket(s.number))
		blocks, index := bucket.Get(blocksKey), bucket.Get(indexKey)
		if len(blocks) < os.Getpagesize() {
			if body, err = s.parse(len(blocks), slices.Clone(index)); err == nil {
				body.blocks = blocks
			}
			return err
		}
		s.extent.Store(&extent{blocksAt: f.offsetOf(blocks), blocks: blocks, indexAt: f.offsetOf(index), indexLen: len(index)})
		body, err = s.load()
		return err
	})
	return body, err
}

func (s *segment) parse(blocksLen int, index []byte) (*segmentBody, error) {
	body, ok := s.parseIndex(blocksLen, index)
	if !ok {
		return nil, corrupt("segment %d of file %d is damaged", s.number, s.file.number)
	}
	return body, nil
}

func (f *file) offsetOf(value []byte) int64 {
	return int64(uintptr(unsafe.Pointer(unsafe.SliceData(value))) - f.db.Info().Data)
}

// dropPages gives back the pages of bbolt's mapping that have been touched.
func (f *file) dropPages() { adviseUnneeded(f.db.Info().Data, f.tx.Size()) }

func (f *file) readAt(dst []byte, offset int64) error {
	_, err := f.handle.ReadAt(dst, offset)
	if errors.Is(err, io.EOF) {
		return corrupt("file %d is cut short", f.number)
	}
	return err
}

// settle decides what of the disk runs is in memory. s.commitMu must be held.
func (s *store) settle(runs []*run) error {
	room, total := s.memoryBytes/100*residentPercent, measure(runs).bytes
	room -= s.records.want((total - room) / bytesPerCachedByte)
	room, err := s.keepIndexes(runs, room)
	if err != nil {
		return err
	}
	room = min(room, s.mappedBytes+heapCanSpare())
	// The kernel may not have all of a large store, and a page fault that waits
	// for the disk holds up its thread and the collector.
	if total > maxMappedStore*s.memoryBytes {
		room = 0
	}
	// Inodes come first, because a List needs many.
	left := mapSegments(runs, false, mapSegments(runs, true, room))
	s.reserveMapped(room - left)
	return nil
}

// keepIndexes makes the indexes of runs resident, newest first, until they fill
// the room, and lets go of the rest. It returns the room that is left.
func (s *store) keepIndexes(runs []*run, room int) (int, error) {
	for _, r := range runs {
		for _, segment := range r.segments {
			if room <= 0 || s.isStopping() {
				if body := segment.body.Swap(nil); body != nil {
					body.setMapped(false)
				}
				continue
			}
			body, err := segment.load()
			if err != nil {
				return 0, err
			}
			segment.body.Store(body)
			room -= len(body.index) + len(asBytes(body.signposts))
		}
	}
	return room, nil
}

// mapSegments has lookups use in place as many segments of one kind as fit in the
// room, and returns what is left. The newest come first, being small and much used.
func mapSegments(runs []*run, ofInodes bool, room int) int {
	for _, r := range runs {
		for _, segment := range r.segments {
			if body := segment.body.Load(); body != nil && body.file != nil && body.ofInodes == ofInodes {
				fits := len(body.blocks) <= room
				if body.setMapped(fits); fits {
					room -= len(body.blocks)
				}
			}
		}
	}
	return room
}

func (b *segmentBody) setMapped(mapped bool) {
	switch was := b.mapped.Swap(mapped); {
	case mapped && !was:
		adviseNeeded(b.file.fd, b.offset, len(b.blocks))
	case was && !mapped:
		start := b.offset &^ int64(os.Getpagesize()-1)
		adviseUnneeded(b.file.db.Info().Data+uintptr(start), b.offset-start+int64(len(b.blocks)))
	}
}

func (s *store) reserveMapped(bytes int) {
	takeFromHeap(bytes - s.mappedBytes)
	s.mappedBytes = bytes
}

// loadIndexes follows Open, which so reads almost nothing itself.
func (s *store) loadIndexes() {
	s.commitMu.Lock()
	defer s.commitMu.Unlock()
	if err := s.settle(s.view.Load().disk); err != nil {
		s.fail(err)
	}
}
