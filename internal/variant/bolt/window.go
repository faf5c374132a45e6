package bolt

import "slices"

// A window holds some consecutive blocks of one segment in a file.
type window struct {
	body   *segmentBody // nil if it holds none
	blocks blockRange
	data   []byte
}

func (w *window) holds(b *segmentBody, block int) bool {
	return w.body == b && w.blocks.low <= block && block < w.blocks.high
}

// frame empties the window, sizes it for some blocks, and returns where they lie.
func (w *window) frame(b *segmentBody, blocks blockRange) (offset int64) {
	from, to := b.blockStart(blocks.low), b.blockStart(blocks.high)
	w.body, w.blocks, w.data = nil, blocks, slices.Grow(w.data[:0], to-from)[:to-from]
	return b.offset + int64(from)
}

func (w *window) read(b *segmentBody, blocks blockRange) error {
	offset := w.frame(b, blocks)
	err := b.file.readAt(w.data, offset)
	if err == nil {
		w.body = b
	}
	return err
}

// readIfCached is read, unless that means waiting for the disk.
func (w *window) readIfCached(b *segmentBody, blocks blockRange) bool {
	if offset := w.frame(b, blocks); readIfCached(b.file.fd, w.data, offset) {
		w.body = b
	}
	return w.body != nil
}

// block returns the changes of a block that the window holds.
func (w *window) block(i int) (decoder, error) {
	base := w.body.blockStart(w.blocks.low)
	return checkBlock(w.data[w.body.blockStart(i)-base : w.body.blockStart(i+1)-base])
}
