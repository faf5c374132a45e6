package obligation

import (
	"fmt"
	"testing"

	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	began, latest = 100, 200
	nothing       = "nothing"
)

// newBook has the holders a1, b1 and c1, and the challenger c2.
func newBook() (*Book, map[string]*wire.Seat) {
	s := &state.State{State: &wire.State{Round: began}}
	seats := map[string]*wire.Seat{}
	for _, id := range []string{"a1", "b1", "c1", "c2"} {
		seats[id] = &wire.Seat{Executor: id, Variant: id[:1], Epoch: 1}
		s.Seats = append(s.Seats, seats[id])
	}
	s.Seats = append(s.Seats, new(wire.Seat))
	b := New(&node.Cell{Gateways: []string{"g1", "g2"}}, s)
	s.Round = latest
	return b, seats
}

func owed(delivered, due uint64) string {
	if delivered >= due {
		return nothing
	}
	return fmt.Sprintf("%d-%d", delivered+1, due)
}

// tell has a gateway say what b1 owes, which has voted through round 180. It returns what b1 is asked for.
func tell(b *Book, gateway string, delivered, due uint64) string {
	r := &wire.Receipt{Omissions: []*wire.Omission{{Executor: "b1", Epoch: 1, Delivered: delivered, Due: due}}}
	requests := b.Receipt(gateway, r, func(int) uint64 { return 180 })
	if len(requests) == 0 {
		return nothing
	}
	return owed(requests[0].FirstRound-1, requests[0].LastRound)
}

func expect(t *testing.T, what, got, want string) {
	t.Helper()
	if got != want {
		t.Errorf("%s: %s, want %s", what, got, want)
	}
}

func TestReportsAreDueOnceTwoVariantsHaveDelivered(t *testing.T) {
	b, seats := newBook()
	report := func(id string, mark uint64) { b.Reported(seats[id], &wire.Reports{ReportedThrough: mark}) }
	report("c1", 1<<60)
	report("c2", 1<<60)
	expect(t, "after two copies of one variant", owed(b.Reports(seats["b1"])), nothing)
	report("a1", 150)
	expect(t, "after a second variant", owed(b.Reports(seats["b1"])), "101-150")
	report("b1", 140)
	expect(t, "after its own report", owed(b.Reports(seats["b1"])), "141-150")
	report("b1", 0)
	expect(t, "when it sends no mark", owed(b.Reports(seats["b1"])), "101-150")

	seats["b1"].Epoch++
	seats["b1"].AfterRound = 120
	expect(t, "in a new tenure", owed(b.Reports(seats["b1"])), "121-150")
}

func TestAnOmissionInRepliesIsOneGatewaysAndLapsesWithIt(t *testing.T) {
	b, seats := newBook()
	tell(b, "g1", 170, 190)
	tell(b, "g2", 110, 120)
	expect(t, "the older omission", owed(b.Replies(seats["b1"])), "111-120")
	expect(t, "another seat", owed(b.Replies(seats["a1"])), nothing)
	b.Link("g2")
	expect(t, "once that gateway is gone", owed(b.Replies(seats["b1"])), "171-190")
	b.Link("b1")
	expect(t, "once its own link has broken", owed(b.Replies(seats["b1"])), "171-190")
	for range lapseTicks {
		b.Tick()
	}
	expect(t, "while the other is paused", owed(b.Replies(seats["b1"])), nothing)
	tell(b, "g1", 170, 190)
	expect(t, "as that one wakes", owed(b.Replies(seats["b1"])), nothing)
	tell(b, "g1", 170, 190)
	expect(t, "when it repeats the omission", owed(b.Replies(seats["b1"])), "171-190")
	seats["b1"].Epoch++
	expect(t, "in a new tenure", owed(b.Replies(seats["b1"])), nothing)
}

func TestOnlyATenuresFirstVoteSaysWhereItsMachineBegan(t *testing.T) {
	b, seats := newBook()
	b.Voted(seats["b1"], 150)
	b.Link("b1")
	b.Voted(seats["b1"], 190)
	tell(b, "g1", 148, 160)
	expect(t, "a round before that", owed(b.Replies(seats["b1"])), nothing)
	tell(b, "g1", 149, 160)
	expect(t, "that round", owed(b.Replies(seats["b1"])), "150-160")
}

func TestRepliesAreAskedForOnceAndOnlyIfTheyHaveStoppedComing(t *testing.T) {
	b, _ := newBook()
	expect(t, "a new omission", tell(b, "g1", 110, 120), nothing)
	expect(t, "one that is being made good", tell(b, "g1", 115, 130), nothing)
	expect(t, "one that is stuck", tell(b, "g1", 115, 140), "116-140")
	expect(t, "the same again", tell(b, "g1", 115, 140), nothing)
	expect(t, "while the copies arrive", tell(b, "g1", 130, 150), "141-150")
	b.Link("b1")
	expect(t, "on its new link, up to its vote", tell(b, "g1", 130, 190), "131-180")
}
