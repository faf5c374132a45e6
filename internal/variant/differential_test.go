package variant_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"ledgerline/internal/variant/badger"
	"ledgerline/internal/variant/bolt"
	"ledgerline/internal/variant/pebble"
	"ledgerline/internal/variant/sqlite"
	"ledgerline/internal/variant/varianttest"
)

var variants = []varianttest.Variant{
	{Name: "badger", Open: badger.Open},
	{Name: "bolt", Open: bolt.Open},
	{Name: "pebble", Open: pebble.Open},
	{Name: "sqlite", Open: sqlite.Open},
}

var (
	firstSeed = flag.Uint64("differential.first", 0, "the first seed")
	seeds     = flag.Uint64("differential.seeds", 2, "how many seeds to run")
	rounds    = flag.Int("differential.rounds", 1000, "how many rounds each seed runs")
)

// TestDifferential gives the same rounds to every variant and to the model.
// Each must equal the model to the byte, and so each equals the others, though
// they store checkpoints and restart at different times.
func TestDifferential(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			varianttest.Compare(t, rand.NewPCG(seed, 1), *rounds, variants...)
		})
	}
}

// FuzzDifferential is TestDifferential with the fuzzer steering the generator.
func FuzzDifferential(f *testing.F) {
	f.Add(uint64(0), []byte{})
	f.Add(uint64(1), []byte("\x00\x00\x00\x80"))
	f.Fuzz(func(t *testing.T, seed uint64, nudges []byte) {
		varianttest.Compare(t, &nudged{rand.NewPCG(seed, 2), nudges}, 60, variants...)
	})
}

// nudged alters one draw with each byte, so that a small change of the input
// can change one choice and leave those before it alone. A byte is applied to
// both ends of the draw, since ranges take their bits from either.
type nudged struct {
	rand.Source
	nudges []byte
}

func (n *nudged) Uint64() uint64 {
	draw := n.Source.Uint64()
	if len(n.nudges) > 0 {
		nudge := uint64(n.nudges[0])
		n.nudges = n.nudges[1:]
		draw ^= nudge<<56 | nudge
	}
	return draw
}
