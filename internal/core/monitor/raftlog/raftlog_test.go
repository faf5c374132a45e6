package raftlog

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/core/node"
	"ledgerline/internal/lab/simdisk"
)

const segmentBytes = 200

var errCrashed = errors.New("crashed")

func snapshot(index, term uint64) *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Data:     fmt.Append(nil, "state at ", index),
		Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &term, ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}}},
	}
}

// picture is what a log holds. terms has the term of every index, from 0.
type picture struct {
	terms                        []uint64
	snapshot, term, vote, commit uint64
}

func (p picture) last() uint64 { return uint64(len(p.terms) - 1) }

// step is one call on the log, and what it holds afterwards.
type step struct {
	do    func(*Log) error
	after picture
}

// history draws what Raft might ask of a log: to append, to overwrite what is not
// committed, to vote, to compact, and to take a leader's snapshot.
func history(random *rand.Rand, steps int) []step {
	p := picture{terms: []uint64{0, 1}, snapshot: 1, term: 1, commit: 1}
	all := []step{{func(*Log) error { return nil }, p}}
	for range steps {
		p.terms = slices.Clone(p.terms)
		m := new(raftpb.Message)
		do := func(l *Log) error { return l.Save([]*raftpb.Message{m}) }
		switch choice := random.IntN(10); {
		case choice == 0:
			p.term, p.vote = p.term+1, random.Uint64N(4)
		case choice == 1:
			p.term, p.vote, p.terms = p.term+1, 0, p.terms[:p.commit+1]
			m.Entries = p.grow(1 + random.IntN(3))
		case choice == 2:
			p.term, p.vote, p.terms = p.term+1, 0, p.terms[:p.commit+1]
			p.grow(1 + random.IntN(8))
			p.snapshot, p.commit, m.Snapshot = p.last(), p.last(), snapshot(p.last(), p.term)
		case choice <= 4 && p.commit > p.snapshot:
			p.snapshot += 1 + random.Uint64N(p.commit-p.snapshot)
			s := snapshot(p.snapshot, p.terms[p.snapshot])
			do = func(l *Log) error { return l.Compact(s) }
		default:
			m.Entries = p.grow(1 + random.IntN(6))
			p.commit += random.Uint64N(p.last() - p.commit + 1)
		}
		m.Term, m.Vote, m.Commit = new(p.term), new(p.vote), new(p.commit)
		all = append(all, step{do, p})
	}
	return all
}

func (p *picture) grow(count int) (entries []*raftpb.Entry) {
	for range count {
		p.terms = append(p.terms, p.term)
		entries = append(entries, &raftpb.Entry{Index: new(p.last()), Term: new(p.term), Data: payload(p.last(), p.term)})
	}
	return entries
}

func payload(index, term uint64) []byte { return fmt.Appendf(nil, "round %d of term %d", index, term) }

// look reads a storage, taking the terms before its snapshot from known.
func look(t *testing.T, storage *raft.MemoryStorage, known picture) picture {
	t.Helper()
	s, _ := storage.Snapshot()
	hard, _, _ := storage.InitialState()
	p := picture{snapshot: s.GetMetadata().GetIndex(), term: hard.GetTerm(), vote: hard.GetVote(), commit: hard.GetCommit()}
	if string(s.Data) != string(snapshot(p.snapshot, 0).Data) || p.snapshot > known.last() {
		t.Fatalf("the snapshot at %d holds %q", p.snapshot, s.Data)
	}
	p.terms = append(slices.Clone(known.terms[:p.snapshot]), s.GetMetadata().GetTerm())
	last, _ := storage.LastIndex()
	entries, _ := storage.Entries(p.snapshot+1, last+1, math.MaxUint64)
	for _, e := range entries {
		if p.terms = append(p.terms, e.GetTerm()); string(e.Data) != string(payload(p.last(), e.GetTerm())) {
			t.Fatalf("entry %d holds %q", p.last(), e.Data)
		}
	}
	return p
}

// between reports whether p is what a crash may leave of the step from before to after.
func (p picture) between(before, after picture) bool {
	kept := 0
	for kept < min(len(before.terms), len(after.terms)) && before.terms[kept] == after.terms[kept] {
		kept++
	}
	entries := slices.Equal(p.terms, before.terms) ||
		len(p.terms) >= kept && len(p.terms) <= len(after.terms) && slices.Equal(p.terms, after.terms[:len(p.terms)])
	vote := p.term == before.term && p.vote == before.vote || p.term == after.term && (p.vote == after.vote || after.term > before.term && p.vote == 0)
	return entries && vote && p.term >= p.terms[p.last()] && (p.snapshot == before.snapshot || p.snapshot == after.snapshot) &&
		p.commit >= max(before.commit, p.snapshot) && p.commit <= min(after.commit, p.last())
}

func open(t *testing.T, d *simdisk.Disk) (*Log, *raft.MemoryStorage) {
	t.Helper()
	l, storage, err := Open(d, snapshot(1, 1))
	if err != nil {
		t.Fatal(err)
	}
	return l, storage
}

func TestEveryCrashPoint(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		steps := history(random, 40)
		for point, done := 0, 0; done < len(steps); point++ {
			d, left := simdisk.New(segmentBytes), point
			l, _ := open(t, d)
			d.Before = func(simdisk.Op, string) error {
				if left--; left < 0 {
					return errCrashed
				}
				return nil
			}
			for done = 0; done < len(steps) && steps[done].do(l) == nil; {
				done++
			}
			d.Before = nil
			d.CutPower(random)
			before, after := steps[done-1].after, steps[min(done, len(steps)-1)].after
			_, storage := open(t, d)
			if found := look(t, storage, after); !found.between(before, after) {
				t.Fatalf("seed %d, crash point %d: found\n%+v, which is not between\n%+v and\n%+v", seed, point, found, before, after)
			}
		}
	}
}

func TestEveryStepSurvivesARestartInBoundedSpace(t *testing.T) {
	for seed := range uint64(10) {
		random, d := rand.New(rand.NewPCG(seed, 1)), simdisk.New(segmentBytes)
		l, _ := open(t, d)
		for i, s := range history(random, 400) {
			if err := s.do(l); err != nil {
				t.Fatal(err)
			}
			d.CutPower(random)
			var storage *raft.MemoryStorage
			l, storage = open(t, d)
			if found := look(t, storage, s.after); !found.between(s.after, s.after) {
				t.Fatalf("seed %d, step %d: found\n%+v, want\n%+v", seed, i, found, s.after)
			}
		}
		if names, _ := d.List(dir); len(names) > 100 {
			t.Errorf("seed %d: the log has %d files", seed, len(names))
		}
	}
}

// A monitor can live with a log that has lost its end, since package rejoin treats every start as such.
// It cannot live with one that never was.
func TestDamageIsReportedOrLooksLikeAShorterLog(t *testing.T) {
	reported := 0
	for seed := range uint64(2000) {
		random, d := rand.New(rand.NewPCG(seed, 2)), simdisk.New(segmentBytes)
		l, _ := open(t, d)
		steps := history(random, 12)
		for _, s := range steps {
			if err := s.do(l); err != nil {
				t.Fatal(err)
			}
		}
		d.Corrupt(random)
		_, storage, err := Open(d, snapshot(1, 1))
		if errors.Is(err, node.ErrDamaged) {
			reported++
			continue
		} else if err != nil {
			t.Fatal(err)
		}
		found, once := look(t, storage, steps[len(steps)-1].after), false
		for _, s := range steps {
			was := s.after
			once = once || found.last() <= was.last() && slices.Equal(found.terms, was.terms[:len(found.terms)]) &&
				found.commit <= was.commit && found.term <= was.term
		}
		if !once {
			t.Fatalf("seed %d: found a log that never was: %+v", seed, found)
		}
	}
	if reported == 0 {
		t.Error("no damage was ever reported")
	}
}

// The snapshot's size decides whether it shares a segment with the hard state that
// follows it. The saves afterwards reuse every file that the compaction gave up.
func TestASnapshotOfAnySizeOutlastsWhatItReplaces(t *testing.T) {
	for size := range 2 * segmentBytes {
		d := simdisk.New(segmentBytes)
		l, _ := open(t, d)
		p := picture{terms: []uint64{0, 1}, term: 1}
		save := func() error {
			entries := p.grow(30)
			return l.Save([]*raftpb.Message{{Entries: entries, Term: new(p.term), Commit: new(p.last())}})
		}
		want := snapshot(31, 1)
		want.Data = make([]byte, size)
		err := errors.Join(save(), l.Compact(want), save(), save())
		if err != nil {
			t.Fatal(err)
		}
		storage, err := Read(d.Backup(), snapshot(1, 1))
		if err != nil {
			t.Fatalf("with a snapshot of %d bytes: %v", size, err)
		}
		got, _ := storage.Snapshot()
		last, _ := storage.LastIndex()
		if got.GetMetadata().GetIndex() != 31 || len(got.Data) != size || last != p.last() {
			t.Fatalf("with a snapshot of %d bytes, found %v and entries through %d", size, got, last)
		}
	}
}

// What follows the gap may be too little to contradict itself: here it is only a vote.
func TestALogThatHasLostItsBeginningIsDamaged(t *testing.T) {
	d := simdisk.New(segmentBytes)
	p := picture{terms: []uint64{0, 1}, term: 1}
	for _, entries := range [][]*raftpb.Entry{p.grow(2), nil} {
		l, _ := open(t, d)
		err := l.Save([]*raftpb.Message{{Entries: entries, Term: new(p.term), Commit: new(uint64(1))}})
		if err != nil {
			t.Fatal(err)
		}
	}
	first, _ := d.Open(dir + "/0000.log")
	first.WriteAt([]byte("a hole"), 60)
	_, _, err := Open(d, snapshot(1, 1))
	if !errors.Is(err, node.ErrDamaged) {
		t.Errorf("opening ends with %v", err)
	}
}
