package field

import (
	"encoding/binary"
	"math/bits"
)

// FrontBytes is how much of a text a Front looks at.
const FrontBytes = 64

// Front is the beginning of a text, in which the ends of all numbers are found at once. Moving numbers
// from it to a Patch takes no call and no branch, which matters where that is done for every row.
type Front struct {
	text [2 * FrontBytes]byte
}

// Ends has a bit for each byte of a Front that may end a number.
type Ends uint64

// Load takes another text.
func (f *Front) Load(text []byte) Ends {
	const gathering = 0x0002040810204081
	length := copy(f.text[:FrontBytes], text)
	var ends uint64
	for at := FrontBytes - 8; at >= 0; at -= 8 {
		ends = ends<<8 | ^binary.LittleEndian.Uint64(f.text[at:])&continued*gathering>>56
	}
	return Ends(ends & (1<<length - 1))
}

// Text returns some of the bytes.
func (f *Front) Text(from, to int) []byte { return f.text[from:to] }

// Count returns how many numbers there are.
func (e Ends) Count() int { return bits.OnesCount64(uint64(e)) }

// Next passes a number, and returns the position after it.
func (e *Ends) Next() int {
	end := bits.TrailingZeros64(uint64(*e)) + 1
	*e &= *e - 1
	return end
}

// Patch is a text of less than 256 bytes that is put together from pieces of Fronts.
type Patch struct {
	text   [256 + FrontBytes]byte
	length uint8
}

// Reset empties the patch.
func (p *Patch) Reset() { p.length = 0 }

// Bytes is valid until the patch is reset.
func (p *Patch) Bytes() []byte { return p.text[:p.length] }

// Byte appends one.
func (p *Patch) Byte(b byte) {
	p.text[p.length] = b
	p.length++
}

// Piece appends up to 32 bytes, which hold any three numbers.
func (p *Patch) Piece(of *Front, from, to int) {
	into, piece := p.text[p.length:], of.text[from&(FrontBytes-1):]
	*(*[16]byte)(into) = [16]byte(piece)
	*(*[16]byte)(into[16:]) = [16]byte(piece[16:])
	p.length += uint8(to - from)
}
