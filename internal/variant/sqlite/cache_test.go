package sqlite

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func testCache(t *testing.T) *cache {
	r, err := mapRegion(smallestCacheBytes)
	must(t, err)
	t.Cleanup(r.unmap)
	return newCache(r, smallestCacheBytes, recordShards, bytesPerRecordCell)
}

func TestCacheEvictsOnlyWhatIsStored(t *testing.T) {
	t.Parallel()
	type write struct {
		value []byte
		pin   uint64
	}
	const keys, unstored = 100_000, 20_000
	c, rng, latest := testCache(t), rand.New(rand.NewPCG(3, 3)), map[uint64]write{}
	for pin := uint64(1); pin <= 3*keys; pin++ {
		number, value := rng.Uint64N(keys), bytes.Repeat([]byte{byte(pin)}, rng.IntN(400))
		if pin%1000 == 0 {
			value = bytes.Repeat([]byte{byte(pin / 1000)}, 2*sheetBytes)
		}
		c.put(encoder{}.be64(number), value, true, pin)
		latest[number] = write{value, pin}
		c.stored.Store(max(pin, unstored) - unstored)
	}
	evicted := 0
	for number, w := range latest {
		switch got, _, known := c.get(encoder{}.be64(number), nil); {
		case known && !bytes.Equal(got, w.value):
			t.Fatalf("key %d has an old or wrong value", number)
		case !known && w.pin > c.stored.Load():
			t.Fatalf("key %d was evicted while pinned", number)
		case !known:
			evicted++
		}
	}
	if evicted < len(latest)/3 {
		t.Errorf("only %d of %d keys were evicted", evicted, len(latest))
	}
}

func TestCacheRefusesStaleFills(t *testing.T) {
	c, written, absent := testCache(t), []byte("written"), []byte("absent")
	c.put(written, []byte("new"), true, 1)
	c.fill(written, []byte("old"), true, 0)
	if got, _, _ := c.get(written, nil); string(got) != "new" {
		t.Errorf("a fill replaced a write with %q", got)
	}
	c.stored.Store(1)
	c.fill(absent, []byte("old"), true, 0)
	if _, _, known := c.get(absent, nil); known {
		t.Error("a fill that began before a checkpoint was stored was kept")
	}
}
