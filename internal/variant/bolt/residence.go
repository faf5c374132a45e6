package bolt

import (
	"errors"
	"io"
	"os"
	"slices"
	"unsafe"
)

// Every page of a mapping that a process has touched counts as its memory, and
// the kernel maps many at each touch. So bbolt's mapping mostly serves to find
// where in the file a segment lies. Its blocks are then read from there, and
// its index is copied into memory for as long as there is room. Only a bounded
// set of segments is looked up in the mapping itself, which is quicker.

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
	body, ok := parseIndex(blocksLen, index)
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

// keepIndexes makes the indexes of runs resident, newest first, until they fill
// their share of memory, and lets go of the rest. s.commitMu must be held.
func (s *store) keepIndexes(runs []*run) error {
	room := s.memoryBytes / indexShare
	for _, r := range runs {
		for _, segment := range r.segments {
			if room <= 0 || s.isStopping() {
				if body := segment.body.Swap(nil); body != nil && body.mapped.Swap(false) {
					body.file.dropPages()
				}
				continue
			}
			body, err := segment.load()
			if err != nil {
				return err
			}
			segment.body.Store(body)
			room -= len(body.index) + len(asBytes(body.signposts))
		}
	}
	s.chooseMapped(runs)
	return nil
}

// chooseMapped picks the segments that lookups use in place: the newest of
// inodes, of which a List needs many. It picks none in a store so large that the
// kernel may not have them, because a page fault that waits for the disk holds
// up its thread and the collector. s.commitMu must be held.
func (s *store) chooseMapped(runs []*run) {
	most, total := s.memoryBytes/mappedShare, 0
	if measure(runs).bytes > s.memoryBytes {
		most = 0
	}
	for _, r := range runs {
		for _, segment := range r.segments {
			body := segment.body.Load()
			if body == nil || body.file == nil || segment.last[0] != tableInode {
				continue
			}
			chosen := total+segment.bytes <= most
			if chosen {
				total += segment.bytes
			}
			if body.mapped.Swap(chosen) && !chosen {
				body.file.dropPages()
			}
		}
	}
	s.reserveMapped(total)
}

func (s *store) reserveMapped(bytes int) {
	takeFromHeap(bytes - s.mappedBytes)
	s.mappedBytes = bytes
}

// loadIndexes follows Open, which so reads almost nothing itself.
func (s *store) loadIndexes() {
	s.commitMu.Lock()
	defer s.commitMu.Unlock()
	if err := s.keepIndexes(s.view.Load().disk); err != nil {
		s.fail(err)
	}
}
