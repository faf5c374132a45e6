package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ledgerline/api"
	"ledgerline/client"
	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

// churningCell passes a checkpoint of random changes with every range that it
// serves, serves in tiny pieces, and sometimes refuses.
type churningCell struct {
	Source // a lone cell is never paused

	mu        sync.Mutex
	random    *rand.Rand
	states    []state
	changes   []record.Batch
	forgetful bool
}

// Its base is one more than countPerCheckpoint times the number of its checkpoint.
const countPerCheckpoint = 20_000

func (c *churningCell) advance() {
	next := maps.Clone(c.states[len(c.states)-1])
	var changes record.Batch
	changes.Put([]byte("g"), encoder{}.uint(uint64(len(c.states))*countPerCheckpoint+1))
	const tables = "acdehjnopqsuwxyz"
	for range 40 {
		key := keyOf(tables[c.random.IntN(len(tables))], 2000*c.random.Uint64N(200), "")
		changes.Add(record.Change{Key: []byte(key), Value: fmt.Append(nil, c.random.Int()), Deleted: c.random.IntN(3) == 0})
	}
	changes = changes.Sorted()
	for change := range changes.All() {
		if next[string(change.Key)] = string(change.Value); change.Deleted {
			delete(next, string(change.Key))
		}
	}
	c.states, c.changes = append(c.states, next), append(c.changes, changes)
}

// Draw's write is only in checkpoint 20.
func (c *churningCell) Draw(context.Context) (uint64, error) { return 20 * countPerCheckpoint, nil }

func (c *churningCell) CheckHistory(context.Context) error { return nil }

func (c *churningCell) Standing(context.Context, uint64) (meta.Rules, uint64, error) {
	return meta.OldestRules, 0, nil
}

func (c *churningCell) Range(_ context.Context, in *api.CopyRangeRequest) (*api.CopyRangeReply, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.advance(); c.random.IntN(20) == 0 {
		return nil, meta.Overloaded
	}
	reply, now := &api.CopyRangeReply{Checkpoint: uint64(len(c.states) - 1)}, c.states[len(c.states)-1]
	for _, key := range slices.Sorted(maps.Keys(now)) {
		switch {
		case key < string(in.Start) || key >= string(in.End) || reply.Next != nil:
		case len(reply.Records) > 300:
			reply.Next = []byte(key)
		default:
			(*record.Batch)(&reply.Records).Put([]byte(key), []byte(now[key]))
		}
	}
	return reply, nil
}

func (c *churningCell) Changes(_ context.Context, in *api.CopyChangesRequest) (*api.CopyChangesReply, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.forgetful {
		return nil, meta.CursorExpired
	}
	if in.Checkpoint >= uint64(len(c.changes)) {
		c.advance()
	}
	all := c.changes[in.Checkpoint]
	return &api.CopyChangesReply{Piece: all[in.Offset:min(int(in.Offset)+500, len(all))], Size: uint64(len(all))}, nil
}

func newChurningCell(seed uint64) *churningCell {
	return &churningCell{random: rand.New(rand.NewPCG(seed, 0)), states: []state{{}}, changes: []record.Batch{nil}}
}

func TestSnapshotIsExactlyOneCheckpoint(t *testing.T) {
	for seed := range uint64(5) {
		cell, got := newChurningCell(seed), state{}
		s, err := testJob(t).snapshot(t.Context(), Live{"cell-0", cell})
		if err != nil {
			t.Fatal(err)
		}
		err = s.each(t.Context(), "", func(key, value []byte) error { got[string(key)] = string(value); return nil })
		if s.close(); err != nil || s.first < 20 || !maps.Equal(got, cell.states[s.last]) {
			t.Errorf("seed %d: the copy from checkpoint %d is not the state at %d (%v)", seed, s.first, s.last, err)
		}
	}
}

func TestSnapshotFailsRatherThanSkipChanges(t *testing.T) {
	cell := newChurningCell(1)
	cell.forgetful = true
	if _, err := testJob(t).snapshot(t.Context(), Live{"cell-0", cell}); err == nil || !strings.Contains(err.Error(), "fell behind") {
		t.Error(err)
	}
}

// recoveredCell changes its history once it has served a piece. Its checkpoints' numbers go on as before.
type recoveredCell struct{ *churningCell }

func (c recoveredCell) CheckHistory(context.Context) error {
	if len(c.states) > 1 {
		return client.ErrHistoryChanged
	}
	return nil
}

func TestACopyAcrossARecoveryFails(t *testing.T) {
	_, err := testJob(t).snapshot(t.Context(), Live{"cell-0", recoveredCell{newChurningCell(1)}})
	if !errors.Is(err, client.ErrHistoryChanged) {
		t.Errorf("the copy ended with %v", err)
	}
}

// dawdlingCell takes nearly all the time that a gateway allows over a range,
// unless every variant is asked, when two can answer without the third.
type dawdlingCell struct{ Source }

func (dawdlingCell) Range(_ context.Context, in *api.CopyRangeRequest) (*api.CopyRangeReply, error) {
	if !in.EveryVariant {
		time.Sleep(2900 * time.Millisecond)
	}
	return new(api.CopyRangeReply), nil
}

func TestADawdlerCannotHoldUpACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := &snapshot{Live: Live{Source: dawdlingCell{}}}, time.Now()
		for range 100 {
			if _, err := s.fetchRange(t.Context(), wholeTable(entryTable)); err != nil {
				t.Fatal(err)
			}
		}
		if lost := time.Since(began); lost > 3*time.Second {
			t.Errorf("100 ranges waited %v of simulated time for one variant", lost)
		}
	})
}

// distantCell gives each checkpoint in two pieces, as at the rated load, and each piece takes a round trip.
type distantCell struct {
	Source
	roundTrip time.Duration
}

func (c distantCell) Changes(_ context.Context, in *api.CopyChangesRequest) (*api.CopyChangesReply, error) {
	time.Sleep(c.roundTrip)
	var all record.Batch
	all.Put([]byte("g"), fmt.Append(nil, in.Checkpoint))
	piece := all[:1]
	if in.Offset > 0 {
		piece = all[1:]
	}
	return &api.CopyChangesReply{Piece: piece, Size: uint64(len(all))}, nil
}

func TestADistantCopyKeepsUpWithTheCheckpoints(t *testing.T) {
	const checkpoints, period = 100, 250 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		s := &snapshot{Live: Live{Source: distantCell{roundTrip: 2 * period}}, changes: testJob(t).Scratch.Sorter(), last: checkpoints}
		defer s.close()
		began := time.Now()
		err := s.follow(t.Context(), &cut{ends: map[*snapshot]uint64{s: checkpoints}})
		var last string
		err = cmp.Or(err, s.changes.Each(func(c record.Change) error {
			last = string(c.Value)
			return nil
		}))
		if took := time.Since(began); err != nil || took > checkpoints*period || last != fmt.Sprint(checkpoints) {
			t.Errorf("it took %v of simulated time, and ended at %s: %v", took, last, err)
		}
	})
}
