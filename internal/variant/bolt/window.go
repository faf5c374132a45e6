package bolt

import "slices"

// A window holds some consecutive blocks of one segment in a file.
type window struct {
	body   *segmentBody
	blocks blockRange
	data   []byte
}

func (w *window) holds(b *segmentBody, block int) bool {
	return w.body == b && w.blocks.low <= block && block < w.blocks.high
}

// frame sizes the window for some blocks, and returns where to read them from.
func (w *window) frame(b *segmentBody, blocks blockRange) (offset int64) {
	from, to := b.blockStart(blocks.low), b.blockStart(blocks.high)
	w.body, w.blocks, w.data = b, blocks, slices.Grow(w.data[:0], to-from)[:to-from]
	return b.offset + int64(from)
}

// isInPlace reports whether a lookup needs no window.
func (b *segmentBody) isInPlace() bool { return b.file == nil || b.mapped.Load() }

// isAtHand reports whether block can now be had without waiting for the disk.
func (w *window) isAtHand(b *segmentBody, block int) bool {
	if b.isInPlace() || w.holds(b, block) {
		return true
	}
	if offset := w.frame(b, blockRange{block, block + 1}); !readIfCached(b.file.fd, w.data, offset) {
		w.body = nil
	}
	return w.body != nil
}

// block returns the changes of block i, having checked them. They last until the
// window's next use. If it has to read, it reads up to count blocks.
func (w *window) block(b *segmentBody, i, count int) (decoder, error) {
	data, base := b.blocks, 0
	if !b.isInPlace() || b.file != nil && count > 1 {
		if !w.holds(b, i) {
			offset := w.frame(b, blockRange{i, min(i+count, b.blockCount())})
			if err := b.file.readAt(w.data, offset); err != nil {
				w.body = nil
				return decoder{}, err
			}
		}
		data, base = w.data, b.blockStart(w.blocks.low)
	}
	data, ok := checked(data[b.blockStart(i)-base : b.blockStart(i+1)-base])
	if !ok || len(data) == 0 {
		return decoder{}, corrupt("a block fails its checksum")
	}
	return decoder{data: data}, nil
}
