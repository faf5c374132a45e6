package record

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

// busyRound is like a round of 200 operations on leases: new leases in order, and retry records and entries anywhere.
func busyRound(random *rand.Rand, number uint64) (changes Batch) {
	key := func(table byte, n uint64, name string) []byte {
		return append(binary.BigEndian.AppendUint64([]byte{table}, n), name...)
	}
	for i := range uint64(100) {
		changes.Put(key('l', number<<12+i, ""), make([]byte, 16))
		changes.Delete(key('l', random.Uint64N(1+number<<12), ""))
		changes.Put(key('r', random.Uint64N(40000), "\x00\x01"), make([]byte, 40))
		changes.Put(key('e', random.Uint64N(5000), string(binary.BigEndian.AppendUint64([]byte("file-"), random.Uint64()))), make([]byte, 70))
	}
	return changes
}

func BenchmarkSortARound(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	rounds := make([]Batch, 64)
	for i := range rounds {
		rounds[i] = busyRound(random, uint64(i))
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		rounds[i%len(rounds)].Sorted()
	}
}

func BenchmarkMergeACheckpoint(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	rounds := make([]Batch, 150)
	for i := range rounds {
		rounds[i] = busyRound(random, uint64(i)).Sorted()
	}
	b.ReportAllocs()
	for b.Loop() {
		Merge(rounds...)
	}
}
