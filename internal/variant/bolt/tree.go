package bolt

import (
	"iter"

	"github.com/tidwall/btree"
)

const (
	leafNumbers = 32
	fingers     = 32 << 10
)

// A numberTree is an ordered map for numbers that are drawn close together. Each
// leaf has a place for every number in its span, so the B-tree above the leaves
// is small enough to stay in the processor's cache. The zero V means no value.
type numberTree[V comparable] struct {
	leaves btree.Map[uint64, *[leafNumbers]V] // by span, which is number / leafNumbers; none is empty
	length int

	// fingers spare nearly all searches. Each is the newest leaf among those whose
	// spans pick it, if that leaf is still in the tree.
	fingers [fingers]finger[V]
	nowhere V // always zero
}

type finger[V any] struct {
	span uint64
	leaf *[leafNumbers]V
}

func (t *numberTree[V]) leaf(span uint64) *[leafNumbers]V {
	if f := &t.fingers[span%fingers]; f.span == span {
		return f.leaf
	}
	leaf, _ := t.leaves.Get(span)
	return leaf
}

// place returns where a number's value is, without waiting to read it.
func (t *numberTree[V]) place(number uint64) *V {
	if leaf := t.leaf(number / leafNumbers); leaf != nil {
		return &leaf[number%leafNumbers]
	}
	return &t.nowhere
}

func (t *numberTree[V]) get(number uint64) V { return *t.place(number) }

// add adds a number that is higher than all others.
func (t *numberTree[V]) add(number uint64, value V) {
	span := number / leafNumbers
	f := &t.fingers[span%fingers]
	if f.span != span || f.leaf == nil {
		*f = finger[V]{span, new([leafNumbers]V)}
		t.leaves.Load(span, f.leaf)
	}
	f.leaf[number%leafNumbers] = value
	t.length++
}

// remove removes a number that is in the tree.
func (t *numberTree[V]) remove(number uint64) {
	span := number / leafNumbers
	leaf := t.leaf(span)
	leaf[number%leafNumbers] = t.nowhere
	t.length--
	if *leaf != [leafNumbers]V{} {
		return
	}
	t.leaves.Delete(span)
	if f := &t.fingers[span%fingers]; f.span == span {
		f.leaf = nil
	}
}

// from yields the values of the numbers from first on, ascending.
func (t *numberTree[V]) from(first uint64) iter.Seq[V] {
	return func(yield func(V) bool) {
		t.leaves.Ascend(first/leafNumbers, func(span uint64, leaf *[leafNumbers]V) bool {
			for i, value := range leaf {
				if value != t.nowhere && span*leafNumbers+uint64(i) >= first && !yield(value) {
					return false
				}
			}
			return true
		})
	}
}
