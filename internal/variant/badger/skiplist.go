package badger

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
)

// skipLevels suits lists of up to a few hundred thousand nodes, since a quarter
// of each level reaches the next.
const skipLevels = 8

// skipKey orders by number, and then by name.
type skipKey struct {
	number uint64
	name   []byte
}

// nameKey orders by name, mostly without having to read it.
func nameKey(name []byte) skipKey { return skipKey{abbreviate(name, 0), name} }

func (k *skipKey) isBelow(other *skipKey) bool {
	return k.number < other.number || k.number == other.number && bytes.Compare(k.name, other.name) < 0
}

// skipList orders nodes that its user allocates. The zero value is empty.
type skipList[V any] struct{ head skipTower[V] }

type skipTower[V any] [skipLevels]*skipNode[V]

type skipNode[V any] struct {
	value V
	skipKey
	tower skipTower[V]
}

func (n *skipNode[V]) next() *skipNode[V] { return n.tower[0] }

func (l *skipList[V]) isEmpty() bool { return l.head[0] == nil }

// links returns, for each level, the link to the first node that is not below key.
func (l *skipList[V]) links(key *skipKey) (links [skipLevels]**skipNode[V]) {
	tower := &l.head
	for level := skipLevels - 1; level >= 0; level-- {
		for tower[level] != nil && tower[level].isBelow(key) {
			tower = &tower[level].tower
		}
		links[level] = &tower[level]
	}
	return links
}

// seek returns the first node that is not below key, or nil.
func (l *skipList[V]) seek(key skipKey) *skipNode[V] { return *l.links(&key)[0] }

// insert adds a node whose key the list does not have.
func (l *skipList[V]) insert(node *skipNode[V]) {
	links := l.links(&node.skipKey)
	for level := range min(1+bits.TrailingZeros32(rand.Uint32())/2, skipLevels) {
		node.tower[level], *links[level] = *links[level], node
	}
}

// remove takes out a key that the list has.
func (l *skipList[V]) remove(key skipKey) {
	links := l.links(&key)
	node := *links[0]
	for level := 0; level < skipLevels && *links[level] == node; level++ {
		*links[level] = node.tower[level]
	}
}
