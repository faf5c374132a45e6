package lsm

import (
	"maps"
	"sync"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/lsm/txn"
)

// forecast knows the rounds that are being planned, or have been but are not applied.
type forecast struct {
	mu     sync.Mutex
	rounds map[uint64]comingRound
}

type comingRound struct {
	writes int
	// guessed is closed once the round's guesses have foretold all that they will.
	guessed chan struct{}
}

// expect adds a round. The caller must close the channel.
func (f *forecast) expect(round *variant.Round) (guessed chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.rounds == nil {
		f.rounds = map[uint64]comingRound{}
	}
	guessed = make(chan struct{})
	f.rounds[round.Number] = comingRound{len(round.Writes), guessed}
	return guessed
}

// base predicts a round's base. It is wrong after a purge that draws a number, or a
// round that is planned and dropped, and the numbered writes are then run again.
func (f *forecast) base(number uint64, history *txn.History) uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	latest := history.Latest()
	maps.DeleteFunc(f.rounds, func(planned uint64, _ comingRound) bool { return planned <= latest.Round })
	base := latest.Base
	for planned, coming := range f.rounds {
		if planned < number {
			base += uint64(coming.writes)
		}
	}
	return base
}

// awaitEarlier waits until the known rounds before one have been guessed. Those wait only for rounds that are earlier still.
func (f *forecast) awaitEarlier(number uint64) {
	f.mu.Lock()
	rounds := maps.Clone(f.rounds)
	f.mu.Unlock()
	for planned, coming := range rounds {
		if planned < number {
			<-coming.guessed
		}
	}
}
