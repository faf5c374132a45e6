package checkpoint

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/wire"
)

// missingFile lists the spans that the store lacks: a digest, and then the start
// and end of each. It is empty when the store is whole.
const missingFile = "resync"

// ResyncFormat is the version of that file. A later one keeps the digest, and after it has
// laterFormat, which begins no list, and then its version.
const ResyncFormat = 1

// laterFormat is a length too great for any item.
const laterFormat = "\xff\xff\xff\xff\x7f"

func writeMissing(fs disk.FS, spans []span) error {
	var list []byte
	for _, s := range spans {
		list = wire.AppendItem(wire.AppendItem(list, s.start), s.end)
	}
	if len(list) > 0 {
		digest := wire.Hash(list)
		list = append(digest[:], list...)
	}
	return disk.Replace(fs, missingFile, list)
}

func readMissing(fs disk.FS) (spans []span, err error) {
	data, err := disk.ReadFile(fs, missingFile)
	if err != nil || len(data) == 0 {
		return nil, err
	}
	list := data[min(len(wire.Digest{}), len(data)):]
	keys := slices.Collect(wire.Items(list))
	digest := wire.Hash(list)
	intact := bytes.HasPrefix(data, digest[:])
	if intact && bytes.HasPrefix(list, []byte(laterFormat)) {
		return nil, fmt.Errorf("%w: the progress of its resync is in a later format than %d", node.ErrForeign, ResyncFormat)
	}
	if !intact || len(keys)%2 != 0 || !ascend(keys) {
		return nil, fmt.Errorf("%w: the progress of its resync is unreadable", node.ErrDamaged)
	}
	for pair := range slices.Chunk(keys, 2) {
		spans = append(spans, span{pair[0], pair[1]})
	}
	return spans, nil
}

// HoldsStore reports whether an executor's folder has a store that is not being
// rebuilt, or a backup to make one from. It does not open the store.
func HoldsStore(fs disk.FS) (bool, error) {
	names, err := fs.List(".")
	if err != nil {
		return false, err
	}
	missing, err := readMissing(fs)
	if err != nil {
		return false, err
	}
	return slices.Contains(names, SeedFile) || slices.Contains(names, storeDir) && len(missing) == 0, nil
}

// ascend reports whether the bounds of spans are in order. Only the last may be no end.
func ascend(bounds [][]byte) bool {
	if n := len(bounds); n > 0 && len(bounds[n-1]) == 0 {
		bounds = bounds[:n-1]
	}
	return slices.IsSortedFunc(bounds, bytes.Compare)
}

// tally counts what has been copied.
type tally struct {
	bytes, records uint64
	// base is the state's, once the globals record has been seen.
	base uint64
}

func count(records record.Batch) (t tally) {
	t.bytes = uint64(len(records))
	for c := range records.All() {
		t.records++
		if c.Key[0] == globalsTable {
			t.base, _ = binary.Uvarint(c.Value)
		}
	}
	return t
}

type meter struct {
	tally
	startedAt node.Ticks
}

func (m *meter) add(t tally) {
	m.bytes += t.bytes
	m.records += t.records
	m.base = max(m.base, t.base)
}

// progress estimates the share done. Nobody knows the state's size, so it goes by
// the numbers still missing among the entries and the backlinks, which are most of it.
func (r *resync) progress(now node.Ticks) *wire.Progress {
	const entriesShare = 0.8
	m := &r.meter
	p := &wire.Progress{Bytes: m.bytes, Records: m.records}
	if m.base == 0 {
		return p
	}
	p.Share = min(entriesShare*r.copiedOf(entryTable)+(1-entriesShare)*r.copiedOf(backlinkTable), 0.99)
	if p.Share > 0 {
		p.SecondsLeft = uint32((now - m.startedAt).Duration().Seconds() * (1 - p.Share) / p.Share)
	}
	return p
}

// copiedOf returns the share of a table's numbers that lie in no lane.
func (r *resync) copiedOf(table byte) float64 {
	base := r.meter.base
	var left uint64
	for _, l := range r.lanes {
		if len(l.start) == 0 || l.start[0] != table {
			continue
		}
		end := base
		if len(l.end) > 0 && l.end[0] == table {
			end = min(end, keyNumber(l.end))
		}
		left += end - min(keyNumber(l.start), end)
	}
	return 1 - float64(left)/float64(base)
}
