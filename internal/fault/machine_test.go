package fault

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

// trace is all that a machine said in a short life.
type trace struct {
	writes, read, changes []byte
	fired                 []variant.Timer
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// live opens a session, makes a file and leases it, lets the lease's deadline
// pass and reads the file.
func live(t *testing.T, in *Injector) (said trace, s variant.Store) {
	s = must(in.Variant(model.Open)(variant.Options{}))
	m := must(s.Start(0, 0))
	defer m.Stop()
	const session = 2
	rounds := []variant.Round{{Number: 1}, {Number: 2, LeaseTime: 200, Now: 200 * time.Millisecond}}
	for _, r := range []meta.Request{
		{Op: meta.OpOpenSession, TTL: 60_000},
		{Op: meta.OpCreate, Session: session, ID: 1, Path: "f", Mode: 0o644},
		{Op: meta.OpOpen, Session: session, ID: 2, Path: "f", LeaseMode: meta.Shared, TTL: 100},
	} {
		rounds[0].Writes = append(rounds[0].Writes, meta.Call{Request: r})
	}
	for _, round := range rounds {
		said.fired = m.Fired(round.Now, 10, said.fired)
		var out variant.Results
		if err := m.Apply(&round, &out); err != nil {
			t.Fatal(err)
		}
		for i := range round.Writes {
			wellFormed(t, out.Reply(i))
		}
		said.writes, said.changes = append(said.writes, out.Replies...), append(said.changes, out.Changes.Sorted()...)
	}
	said.read = must(m.Read(&meta.Call{Request: meta.Request{Op: meta.OpStat, Path: "f"}}, nil))
	wellFormed(t, said.read)
	return said, s
}

func wellFormed(t *testing.T, reply []byte) {
	if err := new(meta.Reply).Decode(string(reply)); err != nil {
		t.Errorf("the reply %x: %v", reply, err)
	}
}

func TestEachFaultAltersOnlyItsOwnPart(t *testing.T) {
	type parts struct{ writes, read, changes, fired bool }
	truth, _ := live(t, new(Injector))
	for kind, want := range map[Kind]parts{
		Hang:           {},
		LieWrites:      {writes: true},
		LieReads:       {read: true},
		LieChanges:     {changes: true},
		SilentTimers:   {fired: true},
		EarlyTimers:    {fired: true},
		OwnLeaseTimers: {changes: true, fired: true},
		OwnEntropy:     {writes: true, changes: true},
	} {
		struck := 0
		in := &Injector{Struck: func(Setting) { struck++ }}
		in.Set(Setting{Kind: kind})
		said, _ := live(t, in)
		altered := parts{
			!bytes.Equal(said.writes, truth.writes), !bytes.Equal(said.read, truth.read),
			!bytes.Equal(said.changes, truth.changes), !slices.Equal(said.fired, truth.fired),
		}
		if altered != want || (struck == 1) != (want != parts{}) {
			t.Errorf("%s altered %+v and was reported %d times; want %+v", kind, altered, struck, want)
		}
	}
}

func TestCorruptStateAltersAStoredInodeOnce(t *testing.T) {
	in := new(Injector)
	said, s := live(t, in)
	in.Set(Setting{Kind: CorruptState, Inode: 3})
	for checkpoint, changes := range []record.Batch{said.changes, nil, nil} {
		if err := s.Apply(uint64(checkpoint+1), changes); err != nil {
			t.Fatal(err)
		}
	}
	var modes []uint32
	err := s.Scan([]byte{inodeTable}, []byte{inodeTable + 1}, func(_, value []byte) bool {
		var attr meta.Attr
		if err := attr.Decode(0, string(value)); err != nil {
			t.Error(err)
		}
		modes = append(modes, attr.Mode)
		return true
	})
	if err != nil || !slices.Equal(modes, []uint32{0o1777, 0o646}) {
		t.Errorf("the stored modes are %o (%v)", modes, err)
	}
}
