package wire

import (
	"bytes"
	"fmt"
	"slices"
)

// Signed returns what the authority signs. Every release must spell it alike.
func (l *CellLayout) Signed() []byte {
	text := fmt.Appendf(nil, "ledgerline cell layout %q %d %d %x\n", l.Cell, l.Serial, l.Base, l.Ancestors)
	for _, n := range l.Nodes {
		text = fmt.Appendf(text, "%q %d\n", []string{n.Id, n.Kind, n.Variant, n.Machine, n.Links, n.Clients, n.Metrics}, n.Moves)
	}
	return text
}

// Hash is how later layouts name this one. A new authority's signature does not change it.
func (l *CellLayout) Hash() []byte {
	sum := Hash(l.Signed())
	return sum[:]
}

// Follows reports whether a cell may commit l after another layout, which is nil if it has committed none.
func (l *CellLayout) Follows(committed *CellLayout) bool {
	if l.Serial <= committed.GetSerial() {
		return false
	}
	if committed.GetSerial() <= l.Base {
		return true
	}
	hash := committed.Hash()
	return slices.ContainsFunc(l.Ancestors, func(ancestor []byte) bool { return bytes.Equal(ancestor, hash) })
}

// Node returns nil if the layout has no such node, or is nil itself.
func (l *CellLayout) Node(id string) *CellLayout_Node {
	for _, n := range l.GetNodes() {
		if n.Id == id {
			return n
		}
	}
	return nil
}

// maxAncestors is how many layouts may be written in a row before a cell hears of any.
const maxAncestors = 64

// Child returns an unsigned layout that follows l.
func (l *CellLayout) Child(leastSerial uint64, nodes []*CellLayout_Node) *CellLayout {
	ancestors := append([][]byte{l.Hash()}, l.Ancestors[:min(len(l.Ancestors), maxAncestors-1)]...)
	return &CellLayout{Cell: l.Cell, Serial: max(l.Serial+1, leastSerial), Base: l.Base, Ancestors: ancestors, Nodes: nodes}
}
