package badger

import "runtime/metrics"

// A read from Badger's files costs several times a lookup in memory, even when
// the kernel has the block. So as many runs as fit are resident: in memory, whole.
// Inodes come first, since a List needs a hundred from anywhere while a
// directory's entries lie together. They may fill the last of the room, which
// makes other chapters give way when they are next replaced or reviewed.

const (
	// One review looks at so many chapters, and reads up to so many bytes.
	reviewedChapters = 1024
	readInBytes      = 32 << 20
	// roomToReadIn keeps a full memory from trading one chapter for another.
	roomToReadIn = 16 * chapterBytes
)

// heapWatch yields the room of resident runs to the rest of the process, as when
// the tables of sessions are full, before the collector has to run without a pause.
type heapWatch struct{ collections uint64 }

func (h *heapWatch) adjust(x *index, maxBytes int64) {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/gomemlimit:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	if collections := samples[0].Value.Uint64(); collections != h.collections {
		spare := int64(samples[1].Value.Uint64()/5*4) - int64(samples[2].Value.Uint64())
		x.roomBytes.Store(min(x.residentBytes.Load()+spare, maxBytes))
		h.collections = collections
	}
}

func (x *index) hasRoom(c *chapter, bytes int) bool {
	room := x.roomBytes.Load()
	if !c.holdsInodes() {
		room -= room / 64
	}
	return x.residentBytes.Load()+int64(bytes) <= room
}

// admit accounts for a chapter, after dropping the copies for which there is no room.
func (x *index) admit(c *chapter) {
	if !x.hasRoom(c, c.residentBytes()) {
		c.base.resident, c.delta.resident = nil, nil
	}
	x.account(c, 1)
}

func (r *run) isOut() bool { return r.resident == nil && r.changes > 0 }

func (r *run) readIn() (blocks []byte, err error) {
	if !r.isOut() {
		return r.resident, nil
	}
	return r.read(nil, 0, len(r.blocks.list))
}

// review makes chapters resident where there is room, as there is after Open, and
// has them give way where there is none. It returns the place at which to go on.
func (w *writer) review(place int) (int, error) {
	chapters, read := w.index.contents.Load().chapters, 0
	for range min(reviewedChapters, len(chapters)) {
		place = (place + 1) % len(chapters)
		switch c := chapters[place].Load(); {
		case c.base.resident != nil && !w.index.hasRoom(c, 0):
			w.index.edit(c.fence, func(*chapter) {})
		case (c.base.isOut() || c.delta.isOut()) && w.index.hasRoom(c, roomToReadIn):
			base, err := c.base.readIn()
			if err != nil {
				return place, err
			}
			delta, err := c.delta.readIn()
			if err != nil {
				return place, err
			}
			w.index.edit(c.fence, func(c *chapter) { c.base.resident, c.delta.resident = base, delta })
			if read += len(base) + len(delta); read >= readInBytes {
				return place, nil
			}
		}
	}
	return place, nil
}
