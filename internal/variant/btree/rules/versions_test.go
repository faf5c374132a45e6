package rules

import (
	"math/rand/v2"
	"testing"
)

// Keys share buckets, marks and whole hashes here, as they almost never do under a real hash.
func TestVersionsInOneChainAreFoundAsOfAnyTickThatIsKept(t *testing.T) {
	const keys, rounds, lag = 40, 1000, 60
	random := rand.New(rand.NewPCG(1, 1))
	hashOf := func(key byte) uint64 { return uint64(key%2)<<63 | uint64(key%15) }
	vs := new(versions)
	vs.open()
	var changed [rounds][keys]tick
	var forgotten tick
	for now := tick(1); now < rounds; now++ {
		changed[now] = changed[now-1]
		for key := range byte(keys) {
			if random.IntN(1+int(key)*int(key)/8) == 0 {
				vs.add(hashOf(key), []byte{key}, nil, now)
				changed[now][key] = now
			}
		}
		if now%lag == 0 {
			forgotten = now - lag
			vs.forget(forgotten)
		}
		for key := range byte(keys) {
			when := forgotten + tick(random.Uint64N(uint64(now-forgotten+1)))
			want := changed[when][key]
			v := vs.find(vs.chain(hashOf(key)), hashOf(key), []byte{key}, when)
			if v == nil && want > forgotten || v != nil && (v.tick != want || v.key[0] != key) {
				t.Fatalf("at tick %d, key %d as of %d is %+v, want that of tick %d", now, key, when, v, want)
			}
		}
	}
	vs.forget(rounds)
	if kept := len(vs.kept.Load().all); kept != 1 {
		t.Errorf("%d sheets are kept when all is stored", kept)
	}
}
