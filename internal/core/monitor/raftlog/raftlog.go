// Package raftlog keeps a monitor's Raft log, hard state and snapshot on disk.
package raftlog

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wal"
)

const dir = "raft"

// The first byte of a record says what follows.
const (
	kindEntry     = 'e'
	kindHardState = 'h'
	kindCompacted = 'c' // a snapshot that replaces the entries up to its index
	kindInstalled = 'i' // a leader's snapshot, which replaces all entries
)

// Log is the durable log, for one goroutine at a time.
type Log struct {
	wal  *wal.Log
	hard *raftpb.HardState
	// segments holds the highest index in each segment, oldest first.
	segments []span
	scratch  []byte
}

type span struct{ segment, lastIndex uint64 }

// Open reads the log into memory. An empty one starts from genesis.
func Open(fs disk.FS, genesis *raftpb.Snapshot) (*Log, *raft.MemoryStorage, error) {
	l := &Log{hard: new(raftpb.HardState)}
	r := &recovery{log: l, snapshot: genesis}
	var err error
	if l.wal, err = wal.Open(fs, dir, r.visit); err != nil {
		return nil, nil, err
	}
	if first := l.wal.FirstSegment(); first > 1 && !r.compacted {
		return nil, nil, fmt.Errorf("%w: the log has lost all before its segment %d", node.ErrDamaged, first)
	}
	storage, err := r.storage()
	return l, storage, err
}

// Read is Open for a log that must not be changed.
func Read(fs disk.FS, genesis *raftpb.Snapshot) (*raft.MemoryStorage, error) {
	r := &recovery{log: &Log{hard: new(raftpb.HardState)}, snapshot: genesis}
	if err := wal.Read(fs, dir, r.visit); err != nil {
		return nil, err
	}
	return r.storage()
}

// Close releases the files.
func (l *Log) Close() error { return l.wal.Close() }

// Save makes durable what Raft's MsgStorageAppend messages carry.
func (l *Log) Save(appends []*raftpb.Message) error {
	for _, m := range appends {
		if m.Snapshot != nil {
			if err := l.append(kindInstalled, m.Snapshot, m.Snapshot.GetMetadata().GetIndex()); err != nil {
				return err
			}
		}
		for _, entry := range m.Entries {
			if err := l.append(kindEntry, entry, entry.GetIndex()); err != nil {
				return err
			}
		}
		if m.Term != nil {
			l.hard = &raftpb.HardState{Term: m.Term, Vote: m.Vote, Commit: m.Commit}
		}
	}
	return l.sync()
}

// Compact stores a snapshot, and gives up the entries that it covers.
func (l *Log) Compact(snapshot *raftpb.Snapshot) error {
	index := snapshot.GetMetadata().GetIndex()
	if err := l.append(kindCompacted, snapshot, index); err != nil {
		return err
	}
	if err := l.sync(); err != nil {
		return err
	}
	for len(l.segments) > 1 && l.segments[0].lastIndex < index {
		l.segments = l.segments[1:]
	}
	return l.wal.Trim(l.segments[0].segment)
}

// Shrink frees a little of the room that a burst has left unused.
func (l *Log) Shrink() error { return l.wal.Shrink() }

// sync ends every write with the hard state, so that trimming never loses it.
func (l *Log) sync() error {
	if err := l.append(kindHardState, l.hard, 0); err != nil {
		return err
	}
	return l.wal.Sync()
}

func (l *Log) append(kind byte, m proto.Message, index uint64) (err error) {
	if l.scratch, err = (proto.MarshalOptions{}).MarshalAppend(append(l.scratch[:0], kind), m); err != nil {
		return err
	}
	at, err := l.wal.Append(l.scratch)
	l.note(at, index)
	return err
}

func (l *Log) note(at wal.Location, index uint64) {
	if n := len(l.segments); n == 0 || l.segments[n-1].segment != at.Segment {
		l.segments = append(l.segments, span{segment: at.Segment})
	}
	last := &l.segments[len(l.segments)-1]
	last.lastIndex = max(last.lastIndex, index)
}

// recovery gathers the records of a log as it is opened.
type recovery struct {
	log      *Log
	snapshot *raftpb.Snapshot
	entries  []*raftpb.Entry
	// compacted says that the log has a snapshot of its own. No segment is given up before it does.
	compacted bool
}

func (r *recovery) visit(at wal.Location, record []byte) (err error) {
	var index uint64
	switch kind, body := record[0], record[1:]; kind {
	case kindEntry:
		entry := new(raftpb.Entry)
		err = proto.Unmarshal(body, entry)
		index = entry.GetIndex()
		r.add(entry)
	case kindHardState:
		err = proto.Unmarshal(body, r.log.hard)
	case kindCompacted, kindInstalled:
		snapshot := new(raftpb.Snapshot)
		err = proto.Unmarshal(body, snapshot)
		if index = snapshot.GetMetadata().GetIndex(); index > r.snapshot.GetMetadata().GetIndex() {
			r.snapshot = snapshot
		}
		r.compacted = true
		if kind == kindInstalled {
			r.entries = nil
		}
	default:
		// It has passed its checksum, so some program meant to write it.
		return fmt.Errorf("%w: a record of kind %q in the Raft log", node.ErrForeign, kind)
	}
	r.log.note(at, index)
	if err != nil {
		return fmt.Errorf("%w: %w", node.ErrDamaged, err)
	}
	return nil
}

// add appends an entry, in place of any at or after its index.
func (r *recovery) add(entry *raftpb.Entry) {
	keep := 0
	if len(r.entries) > 0 {
		if offset := entry.GetIndex() - r.entries[0].GetIndex(); offset <= uint64(len(r.entries)) {
			keep = int(offset)
		}
	}
	r.entries = append(r.entries[:keep], entry)
}

func (r *recovery) storage() (*raft.MemoryStorage, error) {
	first := r.snapshot.GetMetadata().GetIndex()
	if len(r.entries) > 0 && r.entries[0].GetIndex() > first+1 {
		return nil, fmt.Errorf("%w: the log jumps from %d to %d", node.ErrDamaged, first, r.entries[0].GetIndex())
	}
	storage := raft.NewMemoryStorage()
	if err := storage.ApplySnapshot(r.snapshot); err != nil {
		return nil, err
	}
	if err := storage.Append(r.entries); err != nil {
		return nil, err
	}
	last, _ := storage.LastIndex()
	if r.log.hard.GetCommit() > last {
		return nil, fmt.Errorf("%w: the log ends at %d, before its commit at %d", node.ErrDamaged, last, r.log.hard.GetCommit())
	}
	// A crash may have come between an entry and the hard state that follows it.
	hard := proto.CloneOf(r.log.hard)
	hard.Commit = new(max(hard.GetCommit(), first))
	if term, _ := storage.Term(last); term > hard.GetTerm() {
		hard.Term, hard.Vote = new(term), nil
	}
	return storage, storage.SetHardState(hard)
}
