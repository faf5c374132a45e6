package sqlite

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// crowdedCall is about one of very few names, so that calls often undo what
// Prefetch found for others.
func crowdedCall(rng *rand.Rand, ops ...meta.Op) meta.Call {
	path := func() string {
		var names []string
		for range 1 + rng.IntN(3) {
			names = append(names, string(rune('a'+rng.IntN(2))))
		}
		return strings.Join(names, []string{"/", "/", "/", "//", "/./"}[rng.IntN(5)])
	}
	call := meta.Call{Request: meta.Request{Op: ops[rng.IntN(len(ops))], Path: path(), ToPath: path(), Set: meta.SetMode}}
	call.Mode = []uint32{0o777, 0o777, 0o770, 0o700}[rng.IntN(4)]
	call.Flags = []meta.Flags{0, meta.Exchange}[rng.IntN(2)]
	call.Caller.User = meta.User{UID: rng.Uint32N(3), GID: 1 + rng.Uint32N(2), Groups: []uint32{1 + rng.Uint32N(2)}}
	return call
}

// One machine prefetches each round some rounds early, in memory that is used again
// and again, and sometimes for other callers. Its store takes checkpoints and
// flushes. The other machine does none of that.
func TestFindingsChangeNoAnswer(t *testing.T) {
	t.Parallel()
	const ahead, writes, reads = 3, 4, 6
	var machines [2]variant.Machine
	var stores [2]*store
	for i := range machines {
		s := openSmall(t, t.TempDir())
		defer s.Close()
		m, err := s.Start(0, 0)
		must(t, err)
		defer m.Stop()
		stores[i], machines[i] = s, m
	}
	rng := rand.New(rand.NewPCG(6, 6))
	var queued [ahead][writes + reads]meta.Call
	prepare := func(calls []meta.Call) {
		for i := range calls {
			if calls[i] = crowdedCall(rng, meta.OpStat, meta.OpList); i < writes {
				calls[i] = crowdedCall(rng, meta.OpMkdir, meta.OpMkdir, meta.OpCreate, meta.OpUnlink,
					meta.OpRmdir, meta.OpRename, meta.OpLink, meta.OpSetAttr)
			}
		}
		machines[0].Prefetch(calls)
		calls[rng.IntN(len(calls))].Caller = crowdedCall(rng, meta.OpStat).Caller
	}
	for i := range queued {
		prepare(queued[i][:])
	}
	var uncut record.Batch
	for number := uint64(1); number <= 20_000; number++ {
		calls := queued[number%ahead][:]
		var replies [2][]byte
		for i, m := range machines {
			var out variant.Results
			err := m.Apply(&variant.Round{Number: number, Writes: calls[:writes]}, &out)
			if replies[i] = append(out.Replies, out.Changes...); i == 0 {
				uncut = append(uncut, out.Changes...)
			}
			for j := writes; j < len(calls) && err == nil; j++ {
				replies[i], err = m.Read(&calls[j], replies[i])
			}
			must(t, err)
		}
		if !bytes.Equal(replies[0], replies[1]) {
			t.Fatalf("round %d differs when it is prefetched", number)
		}
		cuts := rng.IntN(4) == 0
		if cuts {
			must(t, stores[0].Apply(number, sortedChanges(uncut)))
		}
		if prepare(calls); cuts {
			machines[0].Stored(number)
			uncut = nil
		}
		if number%500 == 0 {
			must(t, stores[0].Flush())
		}
	}
}
