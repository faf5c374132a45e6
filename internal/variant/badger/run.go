package badger

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"

	"ledgerline/internal/core/record"
)

// run describes one of Badger's values: ascending changes in blocks, then their
// summary, which is this struct, then a trailer. The zero value has no changes.
type run struct {
	blocks   landmarks // each one's last key, and where it ends
	skip     int       // the length of prefix
	resident []byte    // a checked copy of the blocks, or nil
	address  address

	prefix []byte // of every key
	serial uint64 // a base's own, and in a delta that of its base
	tally
	filter filter // of a delta's keys
}

// tally counts changes. Their bytes are those that they would take in a batch.
type tally struct{ changes, deletions, bytes int }

func (t *tally) count(c *record.Change, sign int) {
	t.changes, t.bytes = t.changes+sign, t.bytes+sign*(2+len(c.Key)+len(c.Value))
	if c.Deleted {
		t.deletions += sign
	}
}

func (r *run) memoryBytes() int {
	return len(r.resident) + len(r.blocks.list)*landmarkBytes + 8*len(r.filter)
}

// start returns where a block starts, or the last one ends.
func (r *run) start(block int) int {
	if block == 0 {
		return 0
	}
	return int(r.blocks.list[block-1].offset)
}

// locate returns the first block that does not end below a key with the run's
// prefix. It reads blocks only where the abbreviations cannot tell.
func (r *run) locate(rd *reader, key []byte) (int, error) {
	from, to := r.blocks.equal(abbreviate(key, r.skip))
	for from < to {
		middle := (from + to) / 2
		switch _, f, err := rd.searchBlock(r, middle, key); {
		case err != nil:
			return 0, err
		case f == beyond:
			from = middle + 1
		default:
			to = middle
		}
	}
	return from, nil
}

// seek is locate for any key.
func (r *run) seek(rd *reader, key []byte) (int, error) {
	switch {
	case bytes.HasPrefix(key, r.prefix):
		return r.locate(rd, key)
	case bytes.Compare(key, r.prefix) < 0:
		return 0, nil
	}
	return len(r.blocks.list), nil
}

// search need not check the prefix, since a key without it is in no block.
func (r *run) search(rd *reader, key []byte) (storedValue, finding, error) {
	i, err := r.locate(rd, key)
	if err != nil || i == len(r.blocks.list) {
		return storedValue{}, unmentioned, err
	}
	return rd.searchBlock(r, i, key)
}

// filter is a Bloom filter in which a key's bits share a word.
type filter []uint64

// filterWordKeys gives about one false hit in a hundred.
const filterWordKeys = 5

func (f filter) place(key []byte) (word *uint64, mask uint64) {
	hash := uint64(crc32.Checksum(key, castagnoli)) * oddMultiplier
	i, rest := bits.Mul64(hash, uint64(len(f)))
	return &f[i], 1<<(rest>>58) | 1<<(rest>>52&63) | 1<<(rest>>46&63) | 1<<(rest>>40&63)
}

func (f filter) mayHave(key []byte) bool {
	if len(f) == 0 {
		return false
	}
	word, mask := f.place(key)
	return *word&mask == mask
}

// runBuilder is the buffers in which runs are made.
type runBuilder struct {
	block  blockBuilder
	blocks encoder
	marks  []landmark
	_      [lineBytes]byte // keeps builders that work at once off one another's lines
}

// build makes a resident run of sorted changes, and the value that holds it.
func (b *runBuilder) build(changes record.Batch, serial uint64, filtered bool) (r run, value []byte) {
	var first, c record.Change
	for rest := changes; len(rest) > 0; r.count(&c, 1) {
		if rest = takeChange(&c, rest); r.changes == 0 {
			first = c
		}
	}
	r.serial, r.skip = serial, commonPrefix(first.Key, c.Key)
	r.prefix = bytes.Clone(c.Key[:r.skip])
	if filtered {
		r.filter = make(filter, r.changes/filterWordKeys+1)
	}
	b.blocks, b.marks = b.blocks[:0], b.marks[:0]
	for rest := changes; len(rest) > 0; {
		rest = takeChange(&c, rest)
		if b.block.add(&c); b.block.isFull() || len(rest) == 0 {
			b.blocks = b.block.finish(b.blocks)
			b.marks = append(b.marks, newLandmark(abbreviate(c.Key, r.skip), len(b.blocks)))
		}
		if filtered {
			word, mask := r.filter.place(c.Key)
			*word |= mask
		}
	}
	r.blocks = newLandmarks(slices.Clone(b.marks))
	size := len(b.blocks)
	b.blocks = r.appendSummary(b.blocks)
	value = bytes.Clone(b.blocks)
	r.resident = value[:size:size]
	return r, value
}

// trailerBytes end a value: the length of the summary, sealed.
const trailerBytes = 8 + crc32.Size

func (r *run) appendSummary(e encoder) encoder {
	start := len(e)
	e = e.be64(r.serial).bytes(r.prefix).uint(uint64(r.changes)).uint(uint64(r.deletions)).uint(uint64(r.bytes))
	e = e.uint(uint64(len(r.blocks.list)))
	for _, mark := range r.blocks.list {
		e = e.be64(mark.head()).uint(uint64(mark.offset))
	}
	for _, word := range r.filter {
		e = e.be64(word)
	}
	e = e.seal(start)
	return e.be64(uint64(len(e) - start)).seal(len(e))
}

// readRun reads the summary of the value that ends at an address.
func readRun(end address) (r run, err error) {
	trailer, err := end.readSealedBefore(trailerBytes)
	if err != nil {
		return r, err
	}
	summaryBytes := int(binary.BigEndian.Uint64(trailer))
	d, err := end.plus(-trailerBytes).readSealedBefore(summaryBytes)
	if err != nil {
		return r, err
	}
	r.serial, r.prefix = d.be64(), bytes.Clone(d.bytes())
	r.skip, r.tally = len(r.prefix), tally{int(d.uint()), int(d.uint()), int(d.uint())}
	marks := make([]landmark, d.uint())
	for i := range marks {
		marks[i] = newLandmark(d.be64(), int(d.uint()))
	}
	r.blocks, r.filter = newLandmarks(marks), make(filter, len(d)/8)
	for i := range r.filter {
		r.filter[i] = d.be64()
	}
	r.address = end.plus(-trailerBytes - summaryBytes - r.start(len(marks)))
	return r, nil
}
