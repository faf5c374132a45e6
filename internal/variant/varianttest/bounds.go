package varianttest

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
)

// maxBoundBytes is the longest bound of a range that the host passes on from a peer.
const maxBoundBytes = 528

// testForgedBounds scans between bounds that no honest peer would name. A liar may
// ask for any range, and a store that failed on one, or signed other records than
// its peers, would be ejected for it.
func testForgedBounds(k *manager, history []checkpoint) {
	random := rand.New(rand.NewPCG(4, 4))
	for i, c := range history {
		k.must("Apply", k.apply(c))
		if i%10 == 5 {
			k.flush()
			k.reopen()
		}
		changes := slices.Collect(c.changes.All())
		for range 40 {
			key := changes[random.IntN(len(changes))].Key
			start, end := forge(random, key), forge(random, key)
			if bytes.Compare(start, end) > 0 {
				start, end = end, start
			}
			k.must("forged bounds", errors.Join(k.checkScan(start, end, 20), k.checkScan(end, nil, 5)))
		}
	}
}

// forge keeps some of a key, perhaps nothing, and goes on with extreme or random bytes.
func forge(random *rand.Rand, key []byte) []byte {
	bound := slices.Clone(key[:random.IntN(len(key)+1)])
	for runs := 1 + random.IntN(3); runs > 0; runs-- {
		filler := []byte{0, 1, '/', 0x7f, 0x80, 0xff, 0xff, byte(random.Uint32())}[random.IntN(8)]
		length := []int{1, 1, 2, 7, 8, 9, 255, maxBoundBytes}[random.IntN(8)]
		bound = append(bound, bytes.Repeat([]byte{filler}, length)...)
	}
	return bound[:min(len(bound), maxBoundBytes)]
}
