package model

import "encoding/binary"

// encoder appends the primitives of §1.
type encoder []byte

func (e encoder) byte(v byte) encoder    { return append(e, v) }
func (e encoder) uint(v uint64) encoder  { return binary.AppendUvarint(e, v) }
func (e encoder) id(v uint32) encoder    { return e.uint(uint64(v)) }
func (e encoder) count(v int) encoder    { return e.uint(uint64(v)) }
func (e encoder) int(v int64) encoder    { return binary.AppendVarint(e, v) }
func (e encoder) be16(v uint16) encoder  { return binary.BigEndian.AppendUint16(e, v) }
func (e encoder) be32(v uint32) encoder  { return binary.BigEndian.AppendUint32(e, v) }
func (e encoder) be64(v uint64) encoder  { return binary.BigEndian.AppendUint64(e, v) }
func (e encoder) rest(v string) encoder  { return append(e, v...) }
func (e encoder) bytes(v string) encoder { return e.count(len(v)).rest(v) }

// decoder consumes the primitives of §1. It panics on a record that is cut short.
type decoder string

func (d *decoder) take(n uint64) string {
	taken := (*d)[:n]
	*d = (*d)[n:]
	return string(taken)
}

func (d *decoder) uint() (v uint64) {
	for shift := 0; ; shift += 7 {
		b := d.byte()
		v |= uint64(b&0x7f) << shift
		if b < 0x80 {
			return v
		}
	}
}

func (d *decoder) int() int64 {
	v := d.uint()
	return int64(v>>1) ^ -int64(v&1)
}

func (d *decoder) byte() byte    { return d.take(1)[0] }
func (d *decoder) id() uint32    { return uint32(d.uint()) }
func (d *decoder) bytes() string { return d.take(d.uint()) }
func (d *decoder) rest() string  { return d.take(uint64(len(*d))) }

// key is a table's letter followed by numbers.
func key(table byte, numbers ...uint64) string {
	e := make(encoder, 0, 32).byte(table)
	for _, number := range numbers {
		e = e.be64(number)
	}
	return string(e)
}

// numberIn returns the i'th number of a key, from 0.
func numberIn(key string, i int) uint64 {
	return binary.BigEndian.Uint64([]byte(key[1+8*i : 9+8*i]))
}

// nameIn returns what follows so many numbers in a key.
func nameIn(key string, numbers int) string { return key[1+8*numbers:] }
