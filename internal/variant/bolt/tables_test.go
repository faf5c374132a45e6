package bolt

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestCountsAgreeWithAMap(t *testing.T) {
	var c counts
	c.reserve(0)
	rng, want := rand.New(rand.NewPCG(7, 8)), make(map[uint64]int64)
	for range 300_000 {
		inode, change := 1+rng.Uint64N(20_000), int64(1)
		if got := c.get(inode); got != want[inode] {
			t.Fatalf("inode %d has %d, want %d", inode, got, want[inode])
		}
		if want[inode] > 0 && rng.IntN(4) > 0 {
			change = -1
		}
		want[inode] += change
		c.add(inode, change)
	}
}

// The numbers leap so that many leaves share a finger.
func TestNumberTreeAgreesWithAList(t *testing.T) {
	tree, rng := new(numberTree[uint64]), rand.New(rand.NewPCG(9, 10))
	var want []uint64
	for number := uint64(1); len(want) < 2000; number += 1 + rng.Uint64N(9) {
		if rng.IntN(20) == 0 {
			number += fingers*leafNumbers - 100
		}
		tree.add(number, number)
		if want = append(want, number); rng.IntN(3) > 0 {
			at := max(len(want)-1-rng.IntN(1<<rng.IntN(10)), 0)
			gone := want[at]
			if tree.get(gone) != gone {
				t.Fatalf("%d is missing", gone)
			}
			if tree.remove(gone); tree.get(gone) != 0 {
				t.Fatalf("%d is still there", gone)
			}
			want = slices.Delete(want, at, at+1)
		}
	}
	if got := slices.Collect(tree.from(want[5])); !slices.Equal(got, want[5:]) || tree.length != len(want) {
		t.Fatalf("the tree lists %d numbers and counts %d, of %d", len(got), tree.length, len(want))
	}
}
