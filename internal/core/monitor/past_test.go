package monitor

import (
	"testing"

	"ledgerline/internal/core/wire"
)

// FillLog makes the log count as having reached its bound.
func (m *Monitor) FillLog() { m.past.bytes += maxLogBytes }

func TestEvenEmptyRoundsFillTheLog(t *testing.T) {
	const rounds = 1000
	var p past
	for number := range uint64(rounds) {
		if err := p.add(&wire.Delivery{Number: number}, nil); err != nil {
			t.Fatal(err)
		}
	}
	if p.size() < rounds*256 {
		t.Errorf("%d rounds count as %d bytes", rounds, p.size())
	}
}
