package pebble

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// maxRowsSpan is the widest range of numbers that inodeRows can describe.
const maxRowsSpan = 3 * 64

// inodeRows say where a mapped block has each inode, so that a search reads two lines
// of the block where it would read ten. They are learnt at the first search of a block
// that holds only inodes, close together and none of them deleted, as most blocks of
// the bottom level do. Like the block, they never change.
type inodeRows struct {
	tried, known atomic.Bool // the other fields are valid once known is set

	first   uint64
	present [maxRowsSpan / 64]uint64 // a bit for each number from first on
	rows    int
	data    unsafe.Pointer // to the first value
	values  colblk.RawBytes
}

// learn looks at the reader's block, which must be mapped, unless that has been tried.
func (x *inodeRows) learn(r *blockReader) {
	if x.tried.Load() || x.tried.Swap(true) {
		return
	}
	k := make([]byte, 0, keyPrefixBytes)
	for row := range r.keys.Rows() {
		k = r.appendKey(k[:0], row)
		if len(k) != keyPrefixBytes || k[0] != tableInode || r.isDeletion(row) {
			return
		}
		number := binary.BigEndian.Uint64(k[1:])
		if row == 0 {
			x.first = number
		}
		i := number - x.first
		if i >= maxRowsSpan || x.present[i/64]>>(i%64) != 0 {
			return
		}
		x.present[i/64] |= 1 << (i % 64)
	}
	x.values, x.data, x.rows = r.values, unsafe.Pointer(unsafe.SliceData(r.values.At(0))), r.keys.Rows()
	x.known.Store(true)
}

// find returns an inode's row, if the block has that inode.
func (x *inodeRows) find(number uint64) (row int, ok bool) {
	i := number - x.first
	if i >= maxRowsSpan || x.present[i/64]>>(i%64)&1 == 0 {
		return 0, false
	}
	row = bits.OnesCount64(x.present[i/64] & (1<<(i%64) - 1))
	for _, word := range x.present[:i/64] {
		row += bits.OnesCount64(word)
	}
	return row, true
}

// touch warms a row's offset. As a rule the offsets take two bytes each, and end where
// the values begin.
func (x *inodeRows) touch(row int) { hintLines(unsafe.Add(x.data, -2*(x.rows+1-row)), 4) }
