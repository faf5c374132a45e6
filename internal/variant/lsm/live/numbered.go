package live

import (
	"math/bits"
	"math/rand/v2"

	"ledgerline/internal/variant/lsm/warm"
)

// secret keys the hash of numbers, on which a client has some influence.
var secret = [2]uint64{rand.Uint64(), rand.Uint64() | 1}

// numbered is a hash table for numbers other than 0. An item is nearly always in the cache line
// that its hash names, so that it can be loaded ahead, as an item of Go's own map cannot.
//
// It is open, with linear probing. Its length is 0 or a power of two, and is more than its count.
type numbered[V any] struct {
	items []item[V]
	count int
}

type item[V any] struct {
	number uint64
	value  V
}

func (n *numbered[V]) home(number uint64) int {
	const goldenRatio = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(number^secret[0], secret[1])
	position, _ := bits.Mul64((high^low)*goldenRatio, uint64(len(n.items)))
	return int(position)
}

// find returns a number's position, or the free one that it would take. There must be items.
func (n *numbered[V]) find(number uint64) int {
	at := n.home(number)
	for n.items[at].number != number && n.items[at].number != 0 {
		at = (at + 1) & (len(n.items) - 1)
	}
	return at
}

// get returns the zero value for a number that is absent.
func (n *numbered[V]) get(number uint64) (value V) {
	if n.count == 0 {
		return value
	}
	return n.items[n.find(number)].value
}

// at returns where a number's value is until the table next changes, or blank if it is absent.
func (n *numbered[V]) at(number uint64, blank *V) *V {
	if n.count == 0 {
		return blank
	}
	found := &n.items[n.find(number)]
	if found.number == 0 {
		return blank
	}
	return &found.value
}

// warm asks for the place of a number other than 0, and for the next.
func (n *numbered[V]) warm(number uint64) {
	if number != 0 {
		n.warmFrom(number)
	}
}

func (n *numbered[V]) warmFrom(number uint64) { warm.RoomToWrite(n.items[n.home(number):], 2) }

func (n *numbered[V]) put(number uint64, value V) {
	if 8*(n.count+1) > 5*len(n.items) {
		n.resize(max(2*len(n.items), 4))
	}
	at := n.find(number)
	if n.items[at].number == 0 {
		n.count++
	}
	n.items[at] = item[V]{number, value}
}

func (n *numbered[V]) remove(number uint64) {
	if n.count == 0 {
		return
	}
	hole := n.find(number)
	if n.items[hole].number == 0 {
		return
	}
	// Whatever probed past the hole moves back into it.
	mask := len(n.items) - 1
	for at := (hole + 1) & mask; n.items[at].number != 0; at = (at + 1) & mask {
		if (at-n.home(n.items[at].number))&mask >= (at-hole)&mask {
			n.items[hole] = n.items[at]
			hole = at
		}
	}
	n.items[hole] = item[V]{}
	n.count--
	if 8*(n.count+2) < len(n.items) {
		n.resize(len(n.items) / 2)
	}
}

// putOrRemove keeps no item for the zero value.
func putOrRemove[V comparable](n *numbered[V], number uint64, value V) {
	var zero V
	if value == zero {
		n.remove(number)
	} else {
		n.put(number, value)
	}
}

func (n *numbered[V]) resize(length int) {
	old := n.items
	n.items = make([]item[V], length)
	for _, kept := range old {
		if kept.number != 0 {
			n.items[n.find(kept.number)] = kept
		}
	}
}
