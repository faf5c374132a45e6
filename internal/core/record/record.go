// Package record holds batches of changes to the abstract state, in the one
// encoding that votes, checkpoints and ranges are hashed in.
package record

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
)

// Change puts or deletes one record.
type Change struct {
	Key     []byte
	Value   []byte
	Deleted bool
}

// Batch is a sequence of changes. Each is the key's length, the value's length
// plus one (0 for a deletion), the key and the value. A sorted batch has
// strictly ascending keys.
type Batch []byte

// Put appends a record.
func (b *Batch) Put(key, value []byte) {
	*b = append(append(b.header(len(key), len(value)+1), key...), value...)
}

// Delete appends a deletion.
func (b *Batch) Delete(key []byte) { *b = append(b.header(len(key), 0), key...) }

// Add appends c.
func (b *Batch) Add(c Change) {
	if c.Deleted {
		b.Delete(c.Key)
	} else {
		b.Put(c.Key, c.Value)
	}
}

func (b Batch) header(key, value int) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, uint64(key)), uint64(value))
}

// Next returns the first change and the batch after it. The change points into
// b. If b is empty or malformed, ok is false.
func (b Batch) Next() (c Change, rest Batch, ok bool) {
	var keyLen, valueLen uint64
	if len(b) >= 2 && b[0]|b[1] < 0x80 { // nearly always
		keyLen, valueLen, b = uint64(b[0]), uint64(b[1]), b[2:]
	} else if keyLen, valueLen, b, ok = b.longHeader(); !ok {
		return c, nil, false
	}
	if c.Deleted = valueLen == 0; !c.Deleted {
		valueLen--
	}
	if keyLen > uint64(len(b)) || valueLen > uint64(len(b))-keyLen {
		return c, nil, false
	}
	end := keyLen + valueLen
	c.Key, c.Value = b[:keyLen:keyLen], b[keyLen:end:end]
	return c, b[end:], true
}

func (b Batch) longHeader() (keyLen, valueLen uint64, rest Batch, ok bool) {
	keyLen, n := binary.Uvarint(b)
	if n <= 0 {
		return 0, 0, nil, false
	}
	valueLen, m := binary.Uvarint(b[n:])
	return keyLen, valueLen, b[n+max(m, 0):], m > 0
}

// All yields the changes in order. They point into b.
func (b Batch) All() iter.Seq[Change] {
	return func(yield func(Change) bool) {
		for c, rest, ok := b.Next(); ok && yield(c); {
			c, rest, ok = rest.Next()
		}
	}
}

// Check returns an error unless b is well formed and sorted.
func (b Batch) Check() error {
	var last []byte
	for len(b) > 0 {
		c, rest, ok := b.Next()
		if !ok {
			return errors.New("record: malformed batch")
		}
		if bytes.Compare(c.Key, last) <= 0 {
			return errors.New("record: keys out of order")
		}
		last, b = c.Key, rest
	}
	return nil
}
