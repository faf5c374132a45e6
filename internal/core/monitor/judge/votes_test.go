package judge

import (
	"crypto/sha256"
	"runtime"
	"testing"

	"ledgerline/internal/core/monitor/census"
	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// vote covers so many rounds, up to the last.
func vote(j *Judge, executor string, last, rounds uint64) {
	statement := &wire.Statement{Number: last - rounds + 1, Digests: make([]byte, rounds*sha256.Size)}
	j.Vote(&node.Peer{ID: executor, Incarnation: 1}, statement)
}

func heapBytes() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// The challenger's twin in the seat makes each of its votes as large as it may.
func TestAChallengerThatNeverVotesPinsFewVotes(t *testing.T) {
	const mostDigests = 256
	s := &state.State{State: new(wire.State)}
	for _, executor := range []string{"a1", "b1", "c1", "c2"} {
		s.Seats = append(s.Seats, &wire.Seat{Executor: executor, Variant: executor[:1], Incarnation: 1})
	}
	j := New(new(node.Cell), s, census.New())
	before := heapBytes()
	for range maxOpenRounds {
		s.Round++
		j.Committed(&wire.Round{Writes: []*wire.Bundle{{Cost: 1}}})
		vote(j, "a1", s.Round, 1)
		vote(j, "b1", s.Round, 1)
		vote(j, "c1", s.Round, min(s.Round, mostDigests))
		j.votes.prune(j.slowestVote(j.tenures))
	}
	megabytes := (heapBytes() - before) >> 20
	t.Logf("the judge holds %d MiB", megabytes)
	if megabytes > 128 {
		t.Error("that is too much")
	}

	const challenger = wire.SeatCount
	if j.Backlog(challenger).Cost != maxOpenRounds {
		t.Errorf("the challenger's backlog is %+v", j.Backlog(challenger))
	}
	vote(j, "c2", 1, 1)
	vote(j, "c2", s.Round, 1)
	if !j.tenures[challenger].Proved {
		t.Error("a vote on a recent round did not prove the challenger")
	}
}
