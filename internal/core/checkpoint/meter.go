package checkpoint

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/wire"
)

// tallyFile holds the tally of all that the missing spans leave out. It is only for show, so damage to it costs nothing.
const tallyFile = "resync-tally"

// maxAccountFiles is more than any cell holds. A higher figure is lost, or an operator's mistake.
const maxAccountFiles = 1 << 40

// amount is some records and their size.
type amount struct{ Records, Bytes uint64 }

func (a *amount) add(b amount) {
	a.Records += b.Records
	a.Bytes += b.Bytes
}

// bytesLeft is the size of those that are missing from so many records. Until some have been seen, they have the usual size.
func (a amount) bytesLeft(records, usualBytes uint64) float64 {
	return float64(records-min(a.Records, records)) * float64(a.Bytes+usualBytes) / float64(a.Records+1)
}

// tally counts what has been copied. Its fields are exported for package binary.
type tally struct {
	// Entries lead from a name to an inode, and Backlinks back. Directories' records count with the files'.
	All, Entries, Backlinks amount
	// Files is how many entries the state has, by the accounts that have been copied.
	Files uint64
}

func (t *tally) add(more tally) {
	t.All.add(more.All)
	t.Entries.add(more.Entries)
	t.Backlinks.add(more.Backlinks)
	t.Files += more.Files
}

// perFile returns nil for a table that does not have a record for each entry.
func (t *tally) perFile(table byte) *amount {
	switch table {
	case directoryTable, entryTable:
		return &t.Entries
	case backlinkTable, parentTable:
		return &t.Backlinks
	}
	return nil
}

func count(records record.Batch) (t tally) {
	for c, rest, ok := records.Next(); ok; c, rest, ok = records.Next() {
		one := amount{1, uint64(len(records) - len(rest))}
		records = rest
		t.All.add(one)
		if kind := t.perFile(c.Key[0]); kind != nil {
			kind.add(one)
		}
		if c.Key[0] != accountTable {
			continue
		}
		if files, _ := binary.Varint(c.Value); files > 0 && files < maxAccountFiles {
			t.Files += uint64(files)
		}
	}
	return t
}

func writeTally(fs disk.FS, t tally) error {
	data, err := binary.Append(nil, binary.BigEndian, t)
	if err != nil {
		return err
	}
	return disk.Replace(fs, tallyFile, data)
}

func readTally(fs disk.FS) (t tally, err error) {
	data, err := disk.ReadFile(fs, tallyFile)
	if err == nil && len(data) == binary.Size(t) {
		_, err = binary.Decode(data, binary.BigEndian, &t)
	}
	return t, err
}

// paceTicks is about how far back the pace of a resync is measured.
const paceTicks = 30 * node.Second

// rampTicks is how long it takes to get up to speed. Until then it does not guess at the time left.
const rampTicks = node.Second

// meter follows a resync for its status.
type meter struct {
	tally
	startedAt, advancedAt node.Ticks
	// The pace is that since the earlier of two readings, which are paceTicks apart.
	earlier, later reading
	// inLoad is how long the store has worked on ranges.
	inLoad time.Duration
}

type reading struct {
	at    node.Ticks
	bytes uint64
}

func newMeter(copied tally, now node.Ticks) meter {
	first := reading{now, copied.All.Bytes}
	return meter{tally: copied, startedAt: now, advancedAt: now, earlier: first, later: first}
}

func (m *meter) advance(t tally, now node.Ticks) {
	m.add(t)
	m.advancedAt = now
	if now-m.later.at >= paceTicks {
		m.earlier, m.later = m.later, reading{now, m.All.Bytes}
	}
}

// miss counts ticks that were left out. A resync keeps the loop so busy that its pace would otherwise seem far better than it is.
func (m *meter) miss(ticks node.Ticks) {
	m.startedAt -= ticks
	m.earlier.at -= ticks
	m.later.at -= ticks
}

// bytesLeft is an estimate. The accounts, which are copied first, say how many entries and backlinks there
// are, and those are nearly all of most states. Of the other tables it knows only that each lane has some left.
func (r *resync) bytesLeft() float64 {
	const usualEntryBytes, usualBacklinkBytes = 90, 30
	m := &r.meter
	var left, inLanes float64
	if r.lacks(directoryTable, entryTable) {
		left += m.Entries.bytesLeft(m.Files, usualEntryBytes)
	}
	if r.lacks(backlinkTable, parentTable) {
		left += m.Backlinks.bytesLeft(m.Files, usualBacklinkBytes)
	}
	for _, l := range r.lanes {
		inLanes += float64(l.guessedBytes)
	}
	return max(left, inLanes)
}

func (r *resync) progress(now node.Ticks) *wire.Progress {
	m, left := &r.meter, r.bytesLeft()
	p := &wire.Progress{Bytes: m.All.Bytes, Records: m.All.Records}
	if r.lacks(accountTable, accountTable) || p.Bytes == 0 {
		return p
	}
	p.Share = min(float64(p.Bytes)/(float64(p.Bytes)+left), 0.99)
	if lately := p.Bytes - m.earlier.bytes; lately > 0 && now-m.startedAt > rampTicks {
		p.SecondsLeft = uint32(min(math.Ceil((now-m.earlier.at).Duration().Seconds()*left/float64(lately)), math.MaxUint32))
	}
	return p
}

// lacks reports whether any key of the tables from first through last lies in a lane.
func (r *resync) lacks(first, last byte) bool {
	return slices.ContainsFunc(r.lanes, func(l *lane) bool {
		return l.endsAfter([]byte{first}) && (len(l.start) == 0 || l.start[0] <= last)
	})
}
