package checkpoint_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"testing"

	"ledgerline/internal/core/checkpoint"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
)

// archive is a state whose directories were made first, so that all its entries lie in the lowest numbers.
func archive(files uint64) (records record.Batch) {
	records.Put(key('a', 1), binary.AppendVarint(nil, int64(files)))
	records.Put([]byte("g"), binary.AppendUvarint(nil, 2*files))
	for n := range files {
		records.Put(fmt.Appendf(key('e', numbers+n/20), "%06d", n), make([]byte, 50))
		records.Put(key('p', files+n), nil)
	}
	return records.Sorted()
}

func TestProgressGoesByBytesAndOutlastsARestart(t *testing.T) {
	records := archive(1500)
	c := newCellWith(t, records, len(records)/600)
	c.forgetThePast()
	e := c.add("c1", habit{flushEvery: 2})
	for e.status().Progress.GetShare() < 0.2 {
		c.churn(1)
	}
	c.cutPower(e)
	if share := e.status().Progress.GetShare(); share < 0.1 {
		t.Errorf("after a restart it has done %.2f", share)
	}
	foretold := map[float64]float64{}
	now := func() float64 { return float64(c.certified()) * cutTicks.Duration().Seconds() }
	for p := e.status().Progress; p != nil; p = e.status().Progress {
		if share := float64(p.Bytes) / float64(len(records)); math.Abs(p.Share-share) > 0.05 {
			t.Fatalf("with %.2f of the bytes it says %v", share, p)
		}
		if p.Share > 0.4 {
			foretold[now()] = float64(p.SecondsLeft)
		}
		c.churn(1)
	}
	for at, said := range foretold {
		// The last few ranges take their round trips, however small they are.
		if left := now() - at; math.Abs(said-left) > 2+left/5 {
			t.Fatalf("with %.1f s left, it said %.0f", left, said)
		}
	}
}

// watchedStore calls a function before each checkpoint.
type watchedStore struct {
	variant.Store
	before func()
}

func (s watchedStore) Apply(number uint64, changes record.Batch) error {
	s.before()
	return s.Store.Apply(number, changes)
}

func TestAStoreThatIsOpeningSaysHowFarItHasCome(t *testing.T) {
	c := newCell(t, "a1", "b1")
	e := c.add("c1", habit{flushEvery: 1000})
	c.churn(9)
	c.awaitCurrent(e)
	env := e.env.AfterPowerCut()
	var replayed uint32
	e.Manager = checkpoint.New(env, new(node.Cell), func() (variant.Store, error) {
		s, err := openStore(env.Disk(), e.habit)
		return watchedStore{s, func() {
			if o := e.status().Opening; o.GetSeconds() != 3 || o.Replayed != replayed || uint64(o.ToReplay) != c.certified() {
				t.Errorf("after 3 s and %d checkpoints of %d, it says %v", replayed, c.certified(), o)
			}
			replayed++
		}}, err
	})
	for range 3 * node.Second {
		e.Tick()
	}
	for env.RunJob() {
	}
	if s := e.status(); replayed == 0 || s.Opening != nil || s.Phase != wire.Status_WHOLE {
		t.Errorf("after %d checkpoints it says %v", replayed, s)
	}
}
