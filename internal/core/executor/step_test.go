package executor

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

// hoard answers every GetXattr with the largest value.
type hoard struct{ variant.View }

func (hoard) Read(call *meta.Call, _ variant.Plan, _ int, dst []byte) ([]byte, error) {
	if dst = append(dst, byte(meta.OK)); call.Op == meta.OpGetXattr {
		dst = append(dst, make([]byte, meta.MaxXattrValue)...)
	}
	return dst, nil
}

func TestAFloodOfLargeReadsIsNotAnsweredInFull(t *testing.T) {
	calls := slices.Repeat([]meta.Call{{Request: meta.Request{Op: meta.OpGetXattr}}}, wire.MaxBundleCalls)
	calls[len(calls)-1].Op = meta.OpStat
	replies, err := read(hoard{}, calls, nil)
	if err != nil {
		t.Fatal(err)
	}
	var codes []meta.Code
	for reply := range wire.Items(replies) {
		codes = append(codes, meta.Code(reply[0]))
	}
	if len(codes) != len(calls) || len(replies) > wire.MaxReadReplyBytes+meta.MaxReplyBytes ||
		!slices.Equal(slices.Compact(codes), []meta.Code{meta.OK, meta.Overloaded, meta.OK}) {
		t.Errorf("%d bytes, with the codes %v", len(replies), codes)
	}
}

// run takes a step through the stages that call the machine.
// run executes a round, and returns the replies to a bundle of reads that is placed after it.
func run(t *testing.T, machine variant.Machine, s *step, reads []byte) (replies []byte) {
	err := s.unpack()
	if err == nil {
		err = prepare(machine, []*step{s})
	}
	if err == nil {
		err = s.execute(machine, 0)
	}
	if err == nil {
		replies, err = read(s.view, appendCalls(nil, reads, true, s.round.Rules), nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	return replies
}

// A call of later rules is one that this program cannot decode.
func TestACallThatCannotBeExecutedIsAnsweredInvalid(t *testing.T) {
	pack := func(op meta.Op) []byte {
		request := meta.Request{Op: op, Path: "f"}
		return wire.AppendItem(nil, request.Append(new(meta.Caller).Append(nil)))
	}
	writes := slices.Concat(pack(meta.LastOp+1), pack(meta.OpStat), pack(meta.OpCreate))
	reads := slices.Concat(pack(meta.LastOp+1), pack(meta.OpCreate), pack(meta.OpStat))
	round, err := proto.Marshal(&wire.Round{
		Rules:  uint32(meta.NewestRules),
		Writes: []*wire.Bundle{{Calls: writes}},
	})
	if err != nil {
		t.Fatal(err)
	}
	s := newStep(1, round)
	s.commit(&wire.Delivery{Number: 1})
	toReads := run(t, model.New().NewMachine(0, 0), s, reads)
	s.seal(nil)
	var codes []meta.Code
	for reply := range wire.Items(slices.Concat(s.bundles[0].replies, toReads)) {
		codes = append(codes, meta.Code(reply[0]))
	}
	if !slices.Equal(codes, slices.Repeat([]meta.Code{meta.Invalid, meta.Invalid, meta.OK}, 2)) {
		t.Errorf("the writes and then the reads were answered %v", codes)
	}
}

// An older program cannot decode such a call, and this one must answer as that does.
func TestACallOfLaterRulesThanItsRoundsNeverReachesTheVariant(t *testing.T) {
	for _, op := range []meta.Op{meta.OpCreate, meta.OpStat} {
		request := meta.Request{Op: op, Path: "f"}
		packed := wire.AppendItem(nil, request.Append(new(meta.Caller).Append(nil)))
		for rules, want := range map[meta.Rules]meta.Op{request.Needs(): op, request.Needs() - 1: invalidCall(op.IsRead()).Op} {
			given := appendCalls(nil, packed, op.IsRead(), rules)[0].Op
			if given != want {
				t.Errorf("under rules %d, %v reaches the variant as %v", rules, op, given)
			}
		}
	}
}
