package executor

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wal"
	"ledgerline/internal/core/wire"
)

const journalDir = "journal"

// journal holds the rounds that this executor has answered, with its replies,
// until the monitor's log is trimmed past them. It is what shows that a log has
// lost something confirmed, and what a new log is then made from.
type journal struct {
	log *wal.Log
	// segments holds the last round in each, oldest first.
	segments []journalSegment
	// firstRound is the first that this instance has found or appended.
	firstRound uint64
	scratch    []byte
}

type journalSegment struct{ number, lastRound uint64 }

// openJournal adds the rounds that it finds to a chain.
func openJournal(fs disk.FS, found *chain) (j *journal, err error) {
	j = new(journal)
	j.log, err = wal.Open(fs, journalDir, func(at wal.Location, record []byte) error {
		entry, err := parseEntry(record)
		if err != nil {
			return err
		}
		j.note(at, entry.Number)
		found.add(entry.Number, entry.Hash, entry.Signature)
		return nil
	})
	return j, err
}

// ReadJournal visits the entries in an executor's folder, in the order written.
func ReadJournal(fs disk.FS, visit func(*wire.JournalEntry) error) error {
	return wal.Read(fs, journalDir, func(_ wal.Location, record []byte) error {
		entry, err := parseEntry(record)
		if err != nil {
			return err
		}
		return visit(entry)
	})
}

func parseEntry(record []byte) (*wire.JournalEntry, error) {
	entry := new(wire.JournalEntry)
	if err := proto.Unmarshal(record, entry); err != nil {
		return nil, fmt.Errorf("%w: an unreadable journal entry: %w", node.ErrDamaged, err)
	}
	return entry, nil
}

func (j *journal) append(entry *wire.JournalEntry) (err error) {
	if j.scratch, err = (proto.MarshalOptions{}).MarshalAppend(j.scratch[:0], entry); err != nil {
		return err
	}
	at, err := j.log.Append(j.scratch)
	j.note(at, entry.Number)
	return err
}

// flush writes what was appended. Rounds that changed nothing need no sync.
func (j *journal) flush(sync bool) error {
	if sync {
		return j.log.Sync()
	}
	return j.log.Write()
}

func (j *journal) note(at wal.Location, round uint64) {
	j.firstRound = cmp.Or(j.firstRound, round)
	if n := len(j.segments); n == 0 || j.segments[n-1].number != at.Segment {
		j.segments = append(j.segments, journalSegment{number: at.Segment})
	}
	last := &j.segments[len(j.segments)-1]
	last.lastRound = max(last.lastRound, round)
}

// trim gives up the rounds through the given one, but never the last segment that holds any.
func (j *journal) trim(round uint64) error {
	// Files that damage has cut off may hold the rounds in between, and a trim would let them go.
	if round+1 < j.firstRound {
		return nil
	}
	for len(j.segments) > 1 && j.segments[0].lastRound <= round {
		j.segments = j.segments[1:]
	}
	if len(j.segments) == 0 {
		return nil
	}
	return j.log.Trim(j.segments[0].number)
}
