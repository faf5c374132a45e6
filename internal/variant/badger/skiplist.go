package badger

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
)

// skipLevels suits lists of up to a few hundred thousand nodes, since a quarter
// of each level reaches the next.
const skipLevels = 8

// skipList is an ordered map. The zero value is empty.
type skipList[K cmp.Ordered, V any] struct{ head skipTower[K, V] }

type skipTower[K cmp.Ordered, V any] [skipLevels]*skipNode[K, V]

type skipNode[K cmp.Ordered, V any] struct {
	key   K
	value V
	tower skipTower[K, V]
}

func (n *skipNode[K, V]) next() *skipNode[K, V] { return n.tower[0] }

func (l *skipList[K, V]) isEmpty() bool { return l.head[0] == nil }

// links returns, for each level, the link to the first node that is not below key.
func (l *skipList[K, V]) links(key K) (links [skipLevels]**skipNode[K, V]) {
	tower := &l.head
	for level := skipLevels - 1; level >= 0; level-- {
		for tower[level] != nil && tower[level].key < key {
			tower = &tower[level].tower
		}
		links[level] = &tower[level]
	}
	return links
}

// seek returns the first node that is not below key, or nil.
func (l *skipList[K, V]) seek(key K) *skipNode[K, V] { return *l.links(key)[0] }

// insert adds a key that the list does not have.
func (l *skipList[K, V]) insert(key K, value V) {
	node, links := &skipNode[K, V]{key: key, value: value}, l.links(key)
	for level := range min(1+bits.TrailingZeros32(rand.Uint32())/2, skipLevels) {
		node.tower[level], *links[level] = *links[level], node
	}
}

// remove takes out a key that the list has.
func (l *skipList[K, V]) remove(key K) {
	links := l.links(key)
	node := *links[0]
	for level := 0; level < skipLevels && *links[level] == node; level++ {
		*links[level] = node.tower[level]
	}
}
