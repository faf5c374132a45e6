package sqlite

import (
	"encoding/binary"
	"math"

	"ledgerline/internal/core/record"
)

// blockBuilder collects ascending changes for one block after another.
type blockBuilder struct {
	changes []builtChange
	text    []byte // each change's whole key and its value in its form, back to back
	pattern []byte
	// prefixBytes is how much all the keys share.
	prefixBytes int
	// overheadBytes is at least what the changes' headers and index will take.
	overheadBytes int
}

type builtChange struct {
	keyBytes, valueBytes, form int
	tag                        uint16
}

func sharedPrefix(a, b []byte) int {
	n := min(len(a), len(b))
	for i := range n {
		if a[i] != b[i] {
			return i
		}
	}
	return n
}

func sharedSuffix(a, b []byte) (n int) {
	for n < len(a) && n < len(b) && a[len(a)-1-n] == b[len(b)-1-n] {
		n++
	}
	return n
}

func (b *blockBuilder) isEmpty() bool { return len(b.changes) == 0 }

// add reports whether the change fits. The first always does.
func (b *blockBuilder) add(c *record.Change, h keyHash) bool {
	before, prefixBytes := len(b.text), min(len(c.Key), math.MaxUint8)
	if !b.isEmpty() {
		prefixBytes = sharedPrefix(b.text[:b.prefixBytes], c.Key)
	} else if digest := len(c.Value) - digestBytes; digest > 0 && digest <= math.MaxUint8 {
		b.pattern = append(b.pattern, c.Value[:digest]...)
	}
	b.text = append(b.text, c.Key...)
	form := b.addValue(c)
	overheadBytes := b.overheadBytes + indexBytesPerChange + 1
	// The prefix may yet shrink to nothing.
	if form+forms*len(c.Key) > math.MaxInt8 {
		overheadBytes++
	}
	size := blockHeaderBytes + len(b.pattern) + overheadBytes + len(b.text) - len(b.changes)*prefixBytes
	if size > blockBytes && !b.isEmpty() {
		b.text = b.text[:before]
		return false
	}
	b.prefixBytes, b.overheadBytes = prefixBytes, overheadBytes
	b.changes = append(b.changes, builtChange{len(c.Key), len(b.text) - before - len(c.Key), form, h.tag()})
	return true
}

// addValue appends a value to the text in its shortest form.
func (b *blockBuilder) addValue(c *record.Change) (form int) {
	if c.Deleted {
		return formDeleted
	}
	if digest := len(c.Value) - digestBytes; digest > 0 {
		start := sharedPrefix(c.Value[:digest], b.pattern)
		if end := sharedSuffix(c.Value[start:digest], b.pattern); start+end > 2 {
			b.text = append(append(b.text, byte(start), byte(end)), c.Value[start:digest-end]...)
			b.text = append(b.text, c.Value[digest:]...)
			return formPatched
		}
	}
	b.text = append(b.text, c.Value...)
	return formPlain
}

// build returns the block in the memory of buffer, and empties the builder.
func (b *blockBuilder) build(buffer []byte) block {
	n, text := len(b.changes), decoder(b.text)
	e := encoder(binary.LittleEndian.AppendUint16(buffer[:0], uint16(n))).byte(byte(b.prefixBytes)).byte(byte(len(b.pattern)))
	e = append(e, make([]byte, indexBytesPerChange*n)...)
	e = append(append(e, text[:b.prefixBytes]...), b.pattern...)
	for i, c := range b.changes {
		e[blockHeaderBytes+i] = byte(c.tag)
		binary.LittleEndian.PutUint16(e[blockHeaderBytes+n+2*i:], c.tag>>8<<offsetBits|uint16(len(e)))
		e = e.uint(uint64(c.form + forms*(c.keyBytes-b.prefixBytes)))
		e = append(e, text.take(c.keyBytes + c.valueBytes)[b.prefixBytes:]...)
	}
	*b = blockBuilder{changes: b.changes[:0], text: b.text[:0], pattern: b.pattern[:0]}
	return block(e)
}
