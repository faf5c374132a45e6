package bolt

import (
	"iter"

	"github.com/tidwall/btree"
)

const leafNumbers = 32

// A numberTree is an ordered map for numbers that are drawn close together. Each
// leaf has a place for every number in its span, so the B-tree above the leaves
// is small enough to stay in the processor's cache. The zero V means no value.
type numberTree[V comparable] struct {
	leaves btree.Map[uint64, *[leafNumbers]V] // by number / leafNumbers; none is empty
	length int

	last     *[leafNumbers]V // the leaf that add used last, if it is still in the tree
	lastSpan uint64
	nowhere  V // always zero
}

// place returns where a number's value is, without waiting to read it.
func (t *numberTree[V]) place(number uint64) *V {
	if leaf, ok := t.leaves.Get(number / leafNumbers); ok {
		return &leaf[number%leafNumbers]
	}
	return &t.nowhere
}

func (t *numberTree[V]) get(number uint64) V { return *t.place(number) }

// add adds a number that is higher than all others.
func (t *numberTree[V]) add(number uint64, value V) {
	if span := number / leafNumbers; t.last == nil || t.lastSpan != span {
		t.last, t.lastSpan = new([leafNumbers]V), span
		t.leaves.Load(span, t.last)
	}
	t.last[number%leafNumbers] = value
	t.length++
}

// remove removes a number that is in the tree.
func (t *numberTree[V]) remove(number uint64) {
	leaf, _ := t.leaves.Get(number / leafNumbers)
	leaf[number%leafNumbers] = t.nowhere
	t.length--
	if *leaf != [leafNumbers]V{} {
		return
	}
	if t.leaves.Delete(number / leafNumbers); leaf == t.last {
		t.last = nil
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
