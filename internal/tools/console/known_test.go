//go:build known

package console

import (
	"testing"

	"ledgerline/client"
)

func TestUncheckedRoundsTakeOneBanner(t *testing.T) {
	now, cell := ahead(), healthy("cell-0")
	for first := uint64(100); first <= 1600; first += 100 {
		cell.Unchecked = append(cell.Unchecked, client.UncheckedRounds{FirstRound: first, LastRound: first + 4, Ended: now})
	}
	expect(t, "unchecked", open(t, watching(now, cell), nil), "!alone Rounds 200 to 204")
}
