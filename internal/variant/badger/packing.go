package badger

import "ledgerline/meta"

// A value in a block is packed against a template, the block's first value.
// Neighbouring inodes begin alike (type, mode, owner) and are alike again before
// their digests (parent, times), which saves a quarter of them. The packed form is a
// byte with the lengths of those two stretches, and then the bytes that are in neither.
const (
	stretchBits = 4
	maxStretch  = 1<<stretchBits - 1
	digestBytes = len(meta.Digest{})
)

// bodyBytes is the length of a value without what may be a digest.
func bodyBytes(valueBytes int) int {
	if valueBytes > digestBytes {
		return valueBytes - digestBytes
	}
	return valueBytes
}

func pack(dst, value, template []byte) []byte {
	body, model := value[:bodyBytes(len(value))], template[:bodyBytes(len(template))]
	first, last := commonPrefix(body[:min(len(body), maxStretch)], model), 0
	for limit := min(len(body)-first, len(model), maxStretch); last < limit && body[len(body)-1-last] == model[len(model)-1-last]; {
		last++
	}
	dst = append(append(dst, byte(first<<stretchBits|last)), body[first:len(body)-last]...)
	return append(dst, value[len(body):]...)
}

// storedValue is a value as it was found: packed, unless it has no template.
type storedValue struct{ bytes, template []byte }

func (v *storedValue) appendTo(dst []byte) []byte {
	if v.template == nil {
		return append(dst, v.bytes...)
	}
	first, last, rest := int(v.bytes[0]>>stretchBits), int(v.bytes[0]&maxStretch), v.bytes[1:]
	between, model := bodyBytes(first+last+len(rest))-first-last, v.template[:bodyBytes(len(v.template))]
	dst = append(append(dst, model[:first]...), rest[:between]...)
	return append(append(dst, model[len(model)-last:]...), rest[between:]...)
}
