package layout

import (
	"encoding/binary"
	"math/bits"

	"ledgerline/meta"
)

// PlainFile is the node of a regular file that has one link and nothing special, cut into fields that are still encoded.
// Attributes have the same fields in another order, so a listing can copy them without decoding any.
type PlainFile struct {
	node []byte
	// Each of these is where that field begins.
	inode, version, access, size, times, contents, xattrs int
	Parts                                                 Parts
}

const plainParts = HasDigest | HasLocator | HasSmallXattrs | HasPrefix | HasOverwritten | HasTouched

// numberEnds has a bit for each of a value's first bytes, from the lowest, which is set if a uint could end there.
type numberEnds uint64

func numberEndsOf(value []byte) (ends numberEnds) {
	const gather = 0x0002040810204081
	var padded [48]byte
	if len(value) < len(padded) {
		copy(padded[:], value)
		value = padded[:]
	}
	for at := 0; at < len(padded); at += 8 {
		ends |= numberEnds((^binary.LittleEndian.Uint64(value[at:]) & continuationBits) * gather >> 56 << at)
	}
	return ends
}

// pass passes so many numbers, and returns where the next begins. That is past 64 if it does not know.
func (e *numberEnds) pass(count int) int {
	for range count - 1 {
		*e &= *e - 1
	}
	next := bits.TrailingZeros64(uint64(*e)) + 1
	*e &= *e - 1
	return next
}

// Cut takes an entry apart, if it is such a file's.
func (f *PlainFile) Cut(entry []byte) (isPlain bool) {
	if meta.Type(entry[0]) != meta.TypeFile {
		return false
	}
	ends := numberEndsOf(entry)
	f.node = entry
	f.Parts = Parts(ParseUint(entry[1:]))
	f.inode = ends.pass(2)
	f.version = ends.pass(1)
	f.access = ends.pass(1)
	f.size = ends.pass(3)
	f.times = ends.pass(1)
	f.contents = ends.pass(3)
	if f.Parts&^plainParts != 0 || f.contents > 64 {
		return false
	}
	in := Reader{entry[f.contents:]}
	if f.Parts&HasDigest != 0 {
		in.take(uint64(len(meta.Digest{})))
	}
	if f.Parts&HasLocator != 0 {
		in.Bytes()
	}
	f.xattrs = len(entry) - len(in.Rest)
	return true
}

// Inode returns the field of that name.
func (f *PlainFile) Inode() []byte { return f.node[f.inode:f.version] }

// Version returns the version less the inode.
func (f *PlainFile) Version() []byte { return f.node[f.version:f.access] }

// Access returns the mode, uid and gid.
func (f *PlainFile) Access() []byte { return f.node[f.access:f.size] }

// Size returns the field of that name.
func (f *PlainFile) Size() []byte { return f.node[f.size:f.times] }

// Times returns all three.
func (f *PlainFile) Times() []byte { return f.node[f.times:f.contents] }

// Contents returns the digest and the locator, as far as the file has them.
func (f *PlainFile) Contents() []byte { return f.node[f.contents:f.xattrs] }

// Digest returns the first of those.
func (f *PlainFile) Digest() []byte {
	if f.Parts&HasDigest == 0 {
		return nil
	}
	return f.Contents()[:len(meta.Digest{})]
}

// Xattrs returns how many there are, if the file has that part.
func (f *PlainFile) Xattrs() uint64 { return ParseUint(f.node[f.xattrs:]) }
