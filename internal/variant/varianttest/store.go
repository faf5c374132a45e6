package varianttest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

// testStore uses a store without a machine, as a standby does.
func testStore(t *testing.T, v Variant) {
	history := makeHistory(t)
	run := func(name string, test func(*manager, []checkpoint)) {
		t.Run(name, func(t *testing.T) { test(newManager(t, v), history) })
	}
	run("empty", testEmptyStore)
	run("scan", testScan)
	run("forged bounds", testForgedBounds)
	run("flush", testFlush)
	run("recover", testRecover)
	run("resync", testResync)
	t.Run("crash", func(t *testing.T) { testCrash(t, v, history) })
}

// makeHistory returns the checkpoints of a random run of the model. Only real
// records will do, because a store may lay them out by what they mean.
func makeHistory(t *testing.T) (history []checkpoint) {
	r := newRig(t)
	g := newGenerator(r, rand.New(rand.NewPCG(2, 2)), &profiles[0])
	for i := range 30 {
		calls := []meta.Call{{Caller: root, Request: meta.Request{Op: meta.OpMkdir, Path: "~"}}}
		for range 200 {
			op := pick(g, meta.OpCreate, meta.OpCreate, meta.OpCreate, meta.OpMkdir, meta.OpSetXattr, meta.OpUnlink)
			request := meta.Request{Op: op, Path: fmt.Sprint("~/bulk", g.IntN(5000)), Name: "a", Digest: meta.Digest{byte(i)}}
			request.Prefix = pick[uint8](g, 0, 5)
			calls = append(calls, meta.Call{Caller: root, Request: request})
		}
		changes := []record.Batch{r.round(calls...).results.Changes}
		for range 8 {
			changes = append(changes, g.step().results.Changes)
		}
		history = append(history, checkpoint{number: uint64(3*i + 1), changes: record.Merge(changes...), rules: meta.NewestRules})
	}
	for i := range len(history) / 3 {
		history[i].rules = meta.OldestRules
	}
	return history
}

func testEmptyStore(k *manager, _ []checkpoint) {
	k.checkAll("when new")
	k.flush()
	k.reopen()
	var absent record.Batch
	absent.Delete([]byte("d\x00\x00\x00\x00\x00\x00\x00\x01name"))
	absent.Delete([]byte("e\x00\x00\x00\x00\x00\x00\x00\x01name"))
	absent.Delete([]byte("h\x00\x00\x00\x00\x00\x00\x00\x02handle.."))
	absent.Delete([]byte("j\x00\x00\x00\x00\x00\x00\x00\x02"))
	absent.Delete([]byte("l\x00\x00\x00\x00\x00\x00\x00\x03"))
	for i, changes := range []record.Batch{nil, absent, nil} {
		k.must("Apply", k.apply(checkpoint{number: uint64(5 + i), changes: changes}))
		k.flush()
		k.reopen()
		k.checkAll("after checkpoints that add nothing")
	}
}

// testScan scans between keys, their prefixes and their successors, none of
// which need be keys of the store.
func testScan(k *manager, history []checkpoint) {
	random := rand.New(rand.NewPCG(3, 3))
	for i, c := range history {
		k.must("Apply", k.apply(c))
		if i%10 == 5 {
			k.flush()
		}
		changes := slices.Collect(c.changes.All())
		bound := func() []byte {
			key := changes[random.IntN(len(changes))].Key
			return [][]byte{key, key, key[:1+random.IntN(len(key))], append(key, 0), append(key, 0xff)}[random.IntN(5)]
		}
		for range 10 {
			start, end := bound(), bound()
			if slices.Compare(start, end) > 0 {
				start, end = end, start
			}
			k.must("after Apply", errors.Join(
				k.checkScan(start, end, 300), k.checkScan(start, nil, 1+random.IntN(20)), k.checkScan(start, start, noLimit)))
		}
	}
	for _, table := range []byte("\x00abcdefghijklmnopqrstuvwxyz\xfe") {
		k.must("one table", errors.Join(k.checkScan([]byte{table}, []byte{table + 1}, noLimit), k.checkScan(nil, []byte{table}, 3)))
	}
	k.checkAll("at the end")
}

func testFlush(k *manager, history []checkpoint) {
	for i, c := range history {
		k.must("Apply", k.apply(c))
		if i%10 == 9 {
			k.flush()
			k.reopen()
			k.checkAll("after Flush and reopening")
		}
	}
}

func testRecover(k *manager, history []checkpoint) {
	for i, c := range history {
		k.must("Apply", k.apply(c))
		if i == len(history)/2 {
			k.flush()
		}
		if i%6 == 2 {
			k.reopen()
			k.checkAll("after reopening without Flush, and applying again from the oldest mark")
		}
	}
}

// testResync loads ranges in key order while checkpoints go on being applied
// to the keys already loaded. The first attempt is cut short, so the second
// must also delete what the first left behind.
func testResync(k *manager, history []checkpoint) {
	const rangeRecords = 900
	source := model.New()
	advance := func() checkpoint {
		c := history[0]
		history = history[1:]
		k.must("model", source.Apply(c.number, c.changes))
		return c
	}
	for range 12 {
		advance()
	}
	for _, ranges := range []int{2, noLimit} {
		k.reopen()
		for start := []byte{0}; start != nil && ranges != 0; ranges-- {
			records, _ := scan(source, start, nil, rangeRecords)
			var end []byte
			if changes := slices.Collect(records.All()); len(changes) == rangeRecords {
				end = append(changes[rangeRecords-1].Key, 0)
			}
			k.load(start, end, records)
			c := advance()
			c.changes = before(c.changes, end)
			k.must("Apply during a resync", k.apply(c))
			k.checkAll("during a resync")
			start = end
		}
		k.flush()
		if ranges == 0 {
			advance() // the first attempt misses this one
		}
	}
	k.reopen()
	k.mirror = source
	k.checkAll("after a resync and reopening")
}

// load replaces what the store has from start to end.
func (k *manager) load(start, end []byte, records record.Batch) {
	var stale record.Batch
	k.must("Scan", k.store.Scan(start, end, func(key, _ []byte) bool {
		stale.Delete(key)
		return true
	}))
	records = record.Merge(stale, records)
	k.must("Load", errors.Join(k.mirror.Load(records), k.store.Load(records)))
	k.checkAll("after Load")
}

// before returns the changes to keys below end, or all of them if that is nil.
func before(changes record.Batch, end []byte) (kept record.Batch) {
	for c := range changes.All() {
		if end == nil || slices.Compare(c.Key, end) < 0 {
			kept.Add(c)
		}
	}
	return kept
}
