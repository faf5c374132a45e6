package layout

// nodeFields is how many numbers come before the parts of a node.
const nodeFields = 11

// Anchor is the fields of one node, from which those of its neighbours differ little.
// A packed node is a mask of the fields that differ, each such difference as an int, and the parts as they are.
type Anchor [nodeFields]uint64

// maskBits gives the fields that often differ the seven bits of a mask's first byte.
var maskBits = [nodeFields]uint64{1 << 7, 1 << 0, 1 << 1, 1 << 2, 1 << 8, 1 << 9, 1 << 10, 1 << 3, 1 << 4, 1 << 5, 1 << 6}

// unrelatedFields say nothing of a neighbour's: the version, the size, mtime and atime.
var unrelatedFields = [...]int{3, 7, 9, 10}

// split fails unless Unpack would give back the very same bytes, which rules out a stub.
func (a *Anchor) split(value []byte) (parts []byte, isNode bool) {
	at := 0
	for i := range a {
		field, length := leadingUint(value[at:])
		// The last byte of the shortest form is not 0, and that of the longest has one bit.
		if length == 0 || length > 1 && value[at+length-1] == 0 || length > 10 || length == 10 && value[at+9] > 1 {
			return nil, false
		}
		a[i] = field
		at += length
	}
	return value[at:], true
}

// Set makes a value the anchor, and reports whether it is a node. If not, the anchor must not be used.
func (a *Anchor) Set(value []byte) (isNode bool) {
	_, isNode = a.split(value)
	for _, field := range unrelatedFields {
		a[field] = 0
	}
	return isNode
}

// Pack appends a value's packed form, if it is a node.
func (a *Anchor) Pack(dst, value []byte) (packed []byte, isNode bool) {
	var fields Anchor
	parts, isNode := fields.split(value)
	if !isNode {
		return dst, false
	}
	return a.packFields(dst, &fields, parts), true
}

// Repack is Pack for a node that another anchor has packed, and spares encoding and parsing all its fields in between.
func (a *Anchor) Repack(dst, packed []byte, other *Anchor) []byte {
	var fields Anchor
	parts := other.unpackFields(&fields, packed)
	return a.packFields(dst, &fields, parts)
}

func (a *Anchor) packFields(dst []byte, fields *Anchor, parts []byte) []byte {
	var mask uint64
	for i := range a {
		if fields[i] != a[i] {
			mask |= maskBits[i]
		}
	}
	out := Writer(dst).Uint(mask)
	for i := range a {
		if fields[i] != a[i] {
			out = out.Int(int64(fields[i] - a[i]))
		}
	}
	return out.Raw(parts)
}

// Unpack appends the node that Pack was given.
func (a *Anchor) Unpack(dst, packed []byte) []byte {
	var fields Anchor
	parts := a.unpackFields(&fields, packed)
	out := Writer(dst)
	for _, field := range &fields {
		out = out.Uint(field)
	}
	return out.Raw(parts)
}

func (a *Anchor) unpackFields(fields *Anchor, packed []byte) (parts []byte) {
	mask, at := leadingUint(packed)
	for i, field := range a {
		if mask&maskBits[i] != 0 {
			difference, length := leadingUint(packed[at:])
			field += uint64(signed(difference))
			at += length
		}
		fields[i] = field
	}
	return packed[at:]
}
