package raftlog

import (
	"errors"
	"math"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/lab/waltest"
)

// FuzzOpen demands of any records either a verdict of damage, on which the warden
// wipes the monitor, or a log that has what Raft takes for granted.
func FuzzOpen(f *testing.F) {
	record := func(kind byte, m proto.Message) []byte {
		encoded, _ := proto.MarshalOptions{}.MarshalAppend([]byte{kind}, m)
		return encoded
	}
	entry := func(index, term uint64) []byte { return record(kindEntry, &raftpb.Entry{Index: &index, Term: &term}) }
	hard := record(kindHardState, &raftpb.HardState{Term: new(uint64(2)), Commit: new(uint64(3))})
	f.Add(waltest.Pack(entry(2, 1), entry(3, 1), entry(3, 2), hard, record(kindCompacted, snapshot(2, 1))))
	f.Add(waltest.Pack(entry(2, 1), record(kindInstalled, snapshot(7, 2)), entry(8, 2), hard))

	f.Fuzz(func(t *testing.T, records []byte) {
		_, storage, err := Open(waltest.Write(t, dir, records), snapshot(1, 1))
		if err != nil {
			if !waltest.Excused(err, records, kindEntry, kindHardState, kindCompacted, kindInstalled) {
				t.Fatalf("a failure that is called neither damage nor, rightly, foreign: %v", err)
			}
			return
		}
		first, _ := storage.FirstIndex()
		last, _ := storage.LastIndex()
		if hard, _, _ := storage.InitialState(); hard.GetCommit() < first-1 || hard.GetCommit() > last {
			t.Fatalf("the commit is at %d in a log from %d to %d", hard.GetCommit(), first, last)
		}
		entries, _ := storage.Entries(first, last+1, math.MaxUint64)
		for i, e := range entries {
			if e.GetIndex() != first+uint64(i) {
				t.Fatalf("entry %d lies at %d", e.GetIndex(), first+uint64(i))
			}
		}
	})
}

func TestARecordOfAnUnknownKindIsForeign(t *testing.T) {
	_, _, err := Open(waltest.Write(t, dir, waltest.Pack([]byte("? of a later release"))), snapshot(1, 1))
	if !errors.Is(err, node.ErrForeign) || errors.Is(err, node.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}
