package fault

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

// trace is all that a machine said in a short run.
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
	rounds := []variant.Round{{Number: 1}, {Number: 2, LeaseTime: 200}}
	var last variant.View
	for _, r := range []meta.Request{
		{Op: meta.OpOpenSession, TTL: 60_000},
		{Op: meta.OpCreate, Session: session, ID: 1, Path: "f", Mode: 0o644},
		{Op: meta.OpOpen, Session: session, ID: 2, Path: "f", LeaseMode: meta.Shared, TTL: 100},
	} {
		rounds[0].Writes = append(rounds[0].Writes, meta.Call{Request: r})
	}
	for _, round := range rounds {
		now := time.Duration(round.LeaseTime) * time.Millisecond
		said.fired = m.Fired(now, 10, said.fired)
		var out variant.Results
		last = must(m.Apply(&round, nil, now, &out))
		defer last.Release()
		for i := range round.Writes {
			wellFormed(t, out.Reply(i))
		}
		said.writes, said.changes = append(said.writes, out.Replies...), append(said.changes, out.Changes.Sorted()...)
	}
	said.read = must(last.Read(&meta.Call{Request: meta.Request{Op: meta.OpStat, Path: "f"}}, nil, 0, nil))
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
	m := must(s.Start(200, 0))
	defer m.Stop()
	stored, err := m.Apply(&variant.Round{Number: 3, LeaseTime: 200}, nil, 0, new(variant.Results))
	defer stored.Release()
	var modes []uint32
	for _, path := range []string{"", "f"} {
		var reply meta.Reply
		encoded := must(stored.Read(&meta.Call{Request: meta.Request{Op: meta.OpStat, Path: path}}, nil, 0, nil))
		if err := reply.Decode(string(encoded)); err != nil {
			t.Error(err)
		}
		modes = append(modes, reply.Attr.Mode)
	}
	if err != nil || !slices.Equal(modes, []uint32{0o1777, 0o646}) {
		t.Errorf("the stored modes are %o (%v)", modes, err)
	}
}
