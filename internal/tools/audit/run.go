package audit

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sort"

	"ledgerline/meta"
)

const entryBytes = 8

// run is a file of the index, for count segments from first on. It has a big-endian entry for each key of each
// segment, ascending: the key, plus the segment's offset from the first.
type run struct {
	first, count uint64
	file         meta.Attr
}

func (r *run) name() string { return fmt.Sprintf("%s-%d", segmentName(r.first), r.count) }
func (r *run) end() uint64  { return r.first + r.count }

// runs lists the index. Those that are used do not overlap, and ascend. The others lie within one of them.
func (c *chain) runs(ctx context.Context) (used, others []*run, err error) {
	var all []*run
	err = c.index.each(ctx, func(e *meta.Entry) error {
		r := &run{file: e.Attr}
		_, malformed := fmt.Sscanf(e.Name, "%d-%d", &r.first, &r.count)
		if malformed == nil && r.name() == e.Name && r.first > 0 && r.count > 0 && r.count <= offsetMask+1 {
			all = append(all, r)
		}
		return nil
	})
	sort.SliceStable(all, func(i, j int) bool {
		return all[i].first < all[j].first || all[i].first == all[j].first && all[i].count > all[j].count
	})
	for _, r := range all {
		if len(used) == 0 || r.first >= used[len(used)-1].end() {
			used = append(used, r)
		} else {
			others = append(others, r)
		}
	}
	return used, others, err
}

// uncovered returns the numbers up to a last one that some used runs lack.
func uncovered(used []*run, last uint64) (numbers []uint64) {
	next := uint64(1)
	for _, r := range append(slices.Clone(used), &run{first: last + 1}) {
		for ; next < min(r.first, last+1); next++ {
			numbers = append(numbers, next)
		}
		next = r.end()
	}
	return numbers
}

func encodeEntries(keys []key) []byte {
	entries := make([]byte, 0, entryBytes*len(keys))
	for _, k := range keys {
		entries = binary.BigEndian.AppendUint64(entries, uint64(k))
	}
	return entries
}

// table is a run that is open. Any number of goroutines may search it.
type table struct {
	first   uint64
	entries *io.SectionReader
}

func (t table) entry(i int64) (uint64, error) {
	var entry [entryBytes]byte
	_, err := t.entries.ReadAt(entry[:], i*entryBytes)
	return binary.BigEndian.Uint64(entry[:]), err
}

// find returns the numbers of the segments that have a key. Hashes are spread evenly, so it begins where the key
// should be, and widens from there. That reads one piece of a large file, where halving would read ten.
func (t table) find(k key) (numbers []uint64, err error) {
	count := t.entries.Size() / entryBytes
	isReached := func(i int64) bool {
		if i < 0 || i >= count || err != nil {
			return i >= 0
		}
		var entry uint64
		entry, err = t.entry(i)
		return entry >= uint64(k)
	}
	low := int64(float64(k) / (1 << 64) * float64(count))
	high := low
	for step := int64(64); isReached(low) || !isReached(high); step *= 4 {
		low, high = low-step, high+step
	}
	for i := low + int64(sort.Search(int(high-low), func(i int) bool { return isReached(low + int64(i)) })); i < count && err == nil; i++ {
		var entry uint64
		entry, err = t.entry(i)
		if key(entry&^offsetMask) != k {
			break
		}
		numbers = append(numbers, t.first+entry&offsetMask)
	}
	return numbers, err
}

// entryReader goes through a table. Entry is the one in hand, with the offset from another first segment.
type entryReader struct {
	from         *bufio.Reader
	shift, entry uint64
	isOver       bool
}

func (t table) readFrom(first uint64) (*entryReader, error) {
	r := &entryReader{from: bufio.NewReaderSize(io.NewSectionReader(t.entries, 0, t.entries.Size()), 1<<20), shift: t.first - first}
	return r, r.advance()
}

func (r *entryReader) advance() error {
	entry, err := r.from.Peek(entryBytes)
	if err == io.EOF {
		r.isOver = true
		return nil
	}
	if err != nil {
		return err
	}
	r.entry = binary.BigEndian.Uint64(entry) + r.shift
	_, err = r.from.Discard(entryBytes)
	return err
}

// open returns a table that works until it is closed.
func (c *chain) open(ctx context.Context, r *run) (table, io.Closer, error) {
	contents, err := c.index.store.Read(ctx, &r.file)
	if err != nil {
		return table{}, nil, err
	}
	return table{r.first, io.NewSectionReader(contents, 0, int64(r.file.Size))}, contents, nil
}
