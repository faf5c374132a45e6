package executor

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/wire"
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// hoard answers every GetXattr with the largest value.
type hoard struct{ variant.Machine }

func (hoard) Read(call *meta.Call, dst []byte) ([]byte, error) {
	if dst = append(dst, byte(meta.OK)); call.Op == meta.OpGetXattr {
		dst = append(dst, make([]byte, meta.MaxXattrValue)...)
	}
	return dst, nil
}

func TestAFloodOfLargeReadsIsNeitherFetchedNorAnsweredInFull(t *testing.T) {
	calls := slices.Repeat([]meta.Call{{Request: meta.Request{Op: meta.OpGetXattr}}}, wire.MaxBundleCalls)
	calls[len(calls)-1].Op = meta.OpStat
	if fetched := len(worthFetching(calls)); fetched != maxFetchedXattrs {
		t.Errorf("%d calls are fetched ahead", fetched)
	}
	b := bundle{end: len(calls)}
	if err := b.read(hoard{}, calls); err != nil {
		t.Fatal(err)
	}
	var codes []meta.Code
	for reply := range wire.Items(b.replies) {
		codes = append(codes, meta.Code(reply[0]))
	}
	if len(codes) != len(calls) || len(b.replies) > wire.MaxReadReplyBytes+meta.MaxReplyBytes ||
		!slices.Equal(slices.Compact(codes), []meta.Code{meta.OK, meta.Overloaded, meta.OK}) {
		t.Errorf("%d bytes, with the codes %v", len(b.replies), codes)
	}
}

// witness is a machine that notes the operations that it is given.
type witness struct {
	variant.Machine
	given []meta.Op
}

func (w *witness) Apply(round *variant.Round, out *variant.Results) error {
	for _, call := range round.Writes {
		w.given = append(w.given, call.Op)
		out.Ends = append(out.Ends, 0)
	}
	return nil
}

func (w *witness) Read(call *meta.Call, dst []byte) ([]byte, error) {
	w.given = append(w.given, call.Op)
	return dst, nil
}

// An older program cannot decode such a call, and this one must answer as that does.
func TestACallOfLaterRulesThanItsRoundsNeverReachesTheVariant(t *testing.T) {
	pack := func(op meta.Op, space meta.LockSpace) []byte {
		request := meta.Request{Op: op, Session: 1, ID: 1, Handle: 1, TTL: 10_000, LeaseMode: meta.Shared, Space: space}
		return wire.AppendItem(nil, request.Append(new(meta.Caller).Append(nil)))
	}
	executed := []meta.Op{meta.OpAcquire, meta.OpGetLease}
	invalid := []meta.Op{invalidCall(false).Op, invalidCall(true).Op}
	for _, c := range []struct {
		rules meta.Rules
		space meta.LockSpace
		want  []meta.Op
	}{
		{meta.OldestRules, 0, executed},
		{meta.OldestRules, meta.Flock, invalid},
		{meta.OldestRules, meta.Fcntl, invalid},
		{meta.Rules2, meta.Flock, executed},
		{meta.Rules2, meta.Fcntl, executed},
	} {
		read := pack(meta.OpGetLease, c.space)
		digest := wire.Hash(read)
		round, err := proto.Marshal(&wire.Round{
			Rules:  uint32(c.rules),
			Writes: []*wire.Bundle{{Calls: pack(meta.OpAcquire, c.space)}},
			Reads:  []*wire.Bundle{{Reads: true, Digest: digest[:]}},
		})
		if err != nil {
			t.Fatal(err)
		}
		s := newStep(1, round, [][]byte{read})
		machine := new(witness)
		err = s.decode()
		if err == nil {
			err = s.execute(machine, 0)
		}
		if err != nil || !slices.Equal(machine.given, c.want) {
			t.Errorf("under rules %d, calls in lock space %d reached the variant as %v, with the error %v", c.rules, c.space, machine.given, err)
		}
	}
}
