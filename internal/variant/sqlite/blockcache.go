package sqlite

import (
	"sync"
	"sync/atomic"
	"unsafe"
)

// blockCache holds checked copies of blocks, so that most lookups reach neither
// SQLite nor the kernel. It belongs to the store and takes in blocks as they are
// written, so a standby is warm before it is promoted. Scans and merges never
// use it. It is safe for concurrent use.
type blockCache struct {
	region *region
	frames []blockFrame // frame 0 is never used

	lock  sync.Mutex
	taken uint32   // the highest frame that has ever been used
	free  []uint32 // the frames of runs that are gone
	hand  uint32   // the frame last considered for eviction
}

// blockFrame holds one block. Nobody waits to read or to evict it: a reader that
// cannot have the lock goes to SQLite, and eviction moves on.
type blockFrame struct {
	sync.RWMutex
	run    uint64 // 0 if it is free
	row    uint32
	length uint32
	used   atomic.Bool // since the hand last passed
	data   [blockBytes]byte
	_      [64]byte // or all the locks would compete for a few sets of the processor's cache
}

func (f *blockFrame) block() block { return f.data[:f.length] }

func newBlockCache(bytes int) (*blockCache, error) {
	const frameSize = int(unsafe.Sizeof(blockFrame{}))
	n := max(bytes/frameSize, 2)
	r, err := mapRegion(n * frameSize)
	if err != nil {
		return nil, err
	}
	return &blockCache{region: r, frames: unsafe.Slice((*blockFrame)(unsafe.Pointer(&r.bytes[0])), n)}, nil
}

// get returns a block's frame locked for reading, or nil. The block was last put
// in the frame of that number, which may have been given to another since.
func (c *blockCache) get(number uint32, run uint64, row int) *blockFrame {
	f := &c.frames[number]
	if number == 0 || !f.TryRLock() {
		return nil
	}
	if f.run != run || f.row != uint32(row) {
		f.RUnlock()
		return nil
	}
	if !f.used.Load() {
		f.used.Store(true)
	}
	return f
}

// expect fetches a frame's lock and its block's index, and reports whether there is
// such a frame.
func (c *blockCache) expect(number uint32) bool {
	f := &c.frames[number]
	expectBytes(unsafe.Pointer(f), int(unsafe.Offsetof(f.data))+usualIndexBytes)
	return number != 0
}

// put copies a block into a frame, and returns its number. It returns 0 if the
// number is 0, the frame is busy or the block is too long.
func (c *blockCache) put(number uint32, run uint64, row int, block []byte) uint32 {
	f := &c.frames[number]
	if number == 0 || len(block) > len(f.data) || !f.TryLock() {
		return 0
	}
	defer f.Unlock()
	f.run, f.row, f.length = run, uint32(row), uint32(copy(f.data[:], block))
	return number
}

// spare returns a frame that holds nothing, or 0.
func (c *blockCache) spare() (number uint32) {
	c.lock.Lock()
	defer c.lock.Unlock()
	if n := len(c.free); n > 0 {
		number, c.free = c.free[n-1], c.free[:n-1]
	} else if int(c.taken)+1 < len(c.frames) {
		c.taken++
		number = c.taken
	}
	return number
}

// victim returns a spare frame, or the next in turn if it was not used since its
// last turn, or else 0. A cache that mostly hits therefore copies few blocks in.
func (c *blockCache) victim() uint32 {
	if number := c.spare(); number != 0 {
		return number
	}
	c.lock.Lock()
	defer c.lock.Unlock()
	if c.hand = c.hand%c.taken + 1; c.frames[c.hand].used.Swap(false) {
		return 0
	}
	return c.hand
}

// release frees a frame, if it still holds a block of the run.
func (c *blockCache) release(number uint32, run uint64) {
	if number == 0 {
		return
	}
	f := &c.frames[number]
	f.Lock()
	defer f.Unlock()
	if f.run == run {
		f.run = 0
		c.lock.Lock()
		defer c.lock.Unlock()
		c.free = append(c.free, number)
	}
}

// preload fills the block cache from the runs that Open found, until it is full.
func (s *store) preload() {
	for from, more := []byte(nil), true; more; {
		select {
		case <-s.closing:
			return
		default:
		}
		v := s.acquire()
		i := v.partFor(from)
		from = v.span(i).end
		more = from != nil
		for _, r := range v.shelves[i].runs {
			more = r.preload() && more
		}
		v.release()
	}
}

// preload reports whether the cache took all of the run. It leaves an error for
// whoever needs the block to meet.
func (r *run) preload() bool {
	var block []byte
	for row := range r.parts() {
		if r.frames[row].Load() != 0 {
			continue
		}
		var err error
		if block, err = r.read(int64(row), block); err != nil {
			return false
		}
		frame := r.cache.spare()
		if frame == 0 {
			return false
		}
		r.frames[row].Store(r.cache.put(frame, r.id, row, block))
	}
	return true
}
