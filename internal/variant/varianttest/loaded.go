package varianttest

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

// testLoaded has the model run alone, loads its records into a new store, as a restore or a
// resync does, and goes on at random. So the variant has seen no request that made its state (§16).
// The numbers and times are large, so that a variant that has kept too few bits of one is found out.
func testLoaded(t *testing.T, v Variant) {
	const aloneRounds, operations = 150, 4000
	for i := range profiles {
		p := &profiles[i]
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			// Numbers pass a power of two soon after the start.
			base := uint64(1)<<[]int{32, 42, 56, 60}[i%4] - 1000
			r := newLoadedRig(t, model.Genesis(base), 1<<40)
			// Half of the states are left by the oldest rules.
			r.next.Rules = []meta.Rules{meta.NewestRules, meta.OldestRules}[i%2]
			g := newGenerator(r, rand.New(rand.NewPCG(uint64(i), 9)), p)
			for range aloneRounds {
				g.step()
			}
			if i%3 != 1 {
				r.unanchor()
			}
			r.next.Rules = meta.NewestRules
			r.join(v)
			for done := 0; done < operations; {
				done += len(g.step().calls())
				r.hosts[0].bustle()
			}
			r.finish()
		})
	}
	t.Run("imported holds", func(t *testing.T) { testImportedHold(t, v) })
}

// testImportedHold has a hold with the number 0, which only an import makes. It is above a vault, where the number matters.
func testImportedHold(t *testing.T, v Variant) {
	r := newRig(t)
	r.expect(meta.OK, root, meta.Request{Op: meta.OpMkdir, Path: "vault"})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpMakeVault, Path: "vault", TTL: 1000})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpCreate, Path: "vault/f", Size: 1})
	number := r.expect(meta.OK, root, meta.Request{Op: meta.OpHold, Name: "h"}).Attr.Version
	// The root's node ends with the hold number, one hold, and one pin.
	const tail = "\x01\x01h\x01"
	var records record.Batch
	for c := range r.model.Export().All() {
		at := len(c.Value) - len(tail) - 1
		if c.Key[0] == 'd' && numberOf(c.Key) == 0 {
			if string(c.Value[at:]) != fmt.Sprintf("%c%s", number, tail) {
				t.Fatalf("the root's node is % x", c.Value)
			}
			c.Value[at] = 0
		}
		records.Add(c)
	}
	r = newLoadedRig(t, records, 0, v)
	r.expect(meta.OK, root, meta.Request{Op: meta.OpSetAttr, Path: "vault/f", Set: meta.SetSize, Size: 2})
	r.expect(meta.Retained, root, meta.Request{Op: meta.OpSetAttr, Set: meta.SetMode})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpHold, Name: "second"})
	r.expect(meta.Retained, root, meta.Request{Op: meta.OpSetAttr, Path: "vault/f", Set: meta.SetSize})
	r.finish()
}
