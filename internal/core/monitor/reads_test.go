package monitor

import (
	"slices"
	"testing"

	"ledgerline/internal/core/wire"
)

// Round n has one read bundle, whose ID is n.
func TestAReadIsLetGoOnceSettledAndAnsweredUnlessItsRoundIsChecked(t *testing.T) {
	const first, checked, relayed, last = 4, 5, 6, 10
	for name, c := range map[string]struct {
		settled, answeredBelow uint64
		sent                   []uint64
	}{
		"votes are ahead of replies": {settled: 9, answeredBelow: 8, sent: []uint64{checked, 8, 9, 10}},
		"replies are ahead of votes": {settled: 6, answeredBelow: 11, sent: []uint64{checked, 7, 8, 9, 10}},
		"the last release's gateway": {settled: 9, sent: []uint64{checked, relayed, 10}},
	} {
		r := reads{answeredBelow: map[string]uint64{"g1": c.answeredBelow}}
		for number := uint64(first); number <= last; number++ {
			hash := []byte{1}
			if number == checked {
				hash[0] = checkedOneIn
			}
			r.add(&wire.Delivery{Number: number, Hash: hash}, []*wire.Bundle{{Gateway: "g1", Id: number, Relay: number == relayed}}, [][]byte{[]byte("calls")}, 0)
		}
		early, _ := r.pick(r.of(first), nil)
		r.settled = c.settled
		r.tick(1)
		for number := uint64(first); number <= last; number++ {
			calls, spared := r.pick(r.of(number), nil)
			want := slices.Contains(c.sent, number)
			if (calls[0] != nil) != want || (spared == nil) != want {
				t.Errorf("%s: round %d is sent with %q, and without %v", name, number, calls, spared)
			}
		}
		if r.of(first).calls[0] != nil {
			t.Errorf("%s: the leader holds calls that it will send to nobody", name)
		}
		if early[0] == nil {
			t.Errorf("%s: a message was changed after it had been sent", name)
		}
		r.tick(keepReadsTicks + 1)
		if r.rounds[0].number != c.settled+1 {
			t.Errorf("%s: much later it holds the rounds from %d on", name, r.rounds[0].number)
		}
	}
}
