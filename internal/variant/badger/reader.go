package badger

import (
	"fmt"
	"slices"

	"ledgerline/internal/variant"
)

// recentBlocks is enough for the inodes of a listing that were made together.
const recentBlocks = 64

// reader is one goroutine's buffers for lookups.
type reader struct {
	recent [recentBlocks]struct {
		address address
		block   []byte
	}
	values []byte // those found since it was last emptied
}

// unpack returns a value that lasts until values is emptied. It is never nil.
func (rd *reader) unpack(v *storedValue) []byte {
	start := len(rd.values)
	rd.values = v.appendTo(slices.Grow(rd.values, 1))
	return rd.values[start:]
}

// searchBlock returns a value that lasts as long as those of unpack.
func (rd *reader) searchBlock(r *run, i int, key []byte) (value storedValue, f finding, err error) {
	if r.resident != nil {
		value, f = decodeBlock(r.resident[r.start(i):]).search(key)
		return value, f, nil
	}
	at, recent := r.address.plus(r.start(i)), &rd.recent[(r.serial+uint64(i))%recentBlocks]
	if recent.address != at {
		recent.address = address{}
		if recent.block, err = r.read(recent.block, i, i+1); err != nil {
			return value, unmentioned, err
		}
		recent.address = at
	}
	if value, f = decodeBlock(recent.block).search(key); f == present {
		value = storedValue{bytes: rd.unpack(&value)}
	}
	return value, f, nil
}

// read reads and checks some neighbouring blocks, in buffer if that has room.
func (r *run) read(buffer []byte, from, to int) ([]byte, error) {
	start, end := r.start(from), r.start(to)
	buffer = slices.Grow(buffer[:0], end-start)[:end-start]
	if err := r.address.read(buffer, start); err != nil {
		return nil, err
	}
	for i := from; i < to; i++ {
		if !isIntact(buffer[r.start(i)-start : r.start(i+1)-start]) {
			return nil, fmt.Errorf("%w: block %d of %v has a bad checksum", variant.ErrCorrupt, i, r.address)
		}
	}
	return buffer, nil
}
