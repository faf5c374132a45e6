package bolt

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func smallCache(t *testing.T) *cache {
	c, err := newCache(0)
	must(t, err)
	t.Cleanup(c.release)
	return c
}

func TestCacheIsNeverStaleAsItsRingsWrap(t *testing.T) {
	c, rng, state := smallCache(t), rand.New(rand.NewPCG(5, 6)), make(map[string]string)
	hits := 0
	for i := range 400_000 {
		key := fmt.Append(nil, rng.IntN(30_000))
		hash := hashKey(key)
		want, exists := state[string(key)]
		if got, found, _ := c.get(nil, key, hash); found != unknown {
			if hits++; string(got) != want || exists != (found == present) {
				t.Fatalf("step %d: key %s is stale", i, key)
			}
		}
		switch rng.IntN(4) {
		case 0:
			delete(state, string(key))
			c.put(key, hash, nil, absent)
		case 1, 2:
			state[string(key)] = strings.Repeat(fmt.Sprint(i), rng.IntN(1<<rng.IntN(10)))
			c.put(key, hash, []byte(state[string(key)]), present)
		}
	}
	if hits < 100_000 {
		t.Fatalf("only %d hits", hits)
	}
}

func TestCacheDropsAFillThatRacedWithAWrite(t *testing.T) {
	c, key := smallCache(t), []byte("key")
	_, _, ticket := c.get(nil, key, hashKey(key))
	c.put(key, hashKey(key), []byte("new"), present)
	c.fill(key, hashKey(key), []byte("old"), present, ticket)
	if got, _, _ := c.get(nil, key, hashKey(key)); string(got) != "new" {
		t.Fatalf("got %q", got)
	}
}
