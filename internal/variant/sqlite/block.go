package sqlite

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"sort"

	"ledgerline/internal/record"
)

// A block is a table of restarts and then a sequence of sorted changes. Each is: how
// many bytes its key shares with the key before, how many follow, the value's length
// plus one (0 for a deletion), the rest of the key, and the value. A restart is the
// offset, as be16, of a change that shares nothing; those not in use are 0.
const (
	restarts          = 8
	restartTableBytes = 2 * restarts
	restartSpacing    = blockBytes / (restarts + 1)

	pageBytes = 4096
	// blockBytes leaves room for the checksum and for SQLite's headers, so that
	// a block is one page and one read. Only a block of one change is longer.
	blockBytes    = pageBytes - 48
	checksumBytes = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum covers a block's place too, for SQLite has no checksums and a damaged
// interior page can lead to the wrong row.
func checksum(run uint64, row int64, data []byte) uint32 {
	return crc32.Update(uint32(run)<<20^uint32(row), castagnoli, data)
}

func appendChecksum(run uint64, row int64, data []byte) []byte {
	return binary.BigEndian.AppendUint32(data, checksum(run, row, data))
}

// stripChecksum undoes appendChecksum, and reports whether the data is whole.
func stripChecksum(run uint64, row int64, data []byte) ([]byte, bool) {
	n := len(data) - checksumBytes
	if n < 0 {
		return nil, false
	}
	return data[:n], binary.BigEndian.Uint32(data[n:]) == checksum(run, row, data[:n])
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

func appendToBlock(block encoder, shared int, c *record.Change) encoder {
	size := uint64(len(c.Value) + 1)
	if c.Deleted {
		size = 0
	}
	block = block.uint(uint64(shared)).uint(uint64(len(c.Key) - shared)).uint(size)
	return append(append(block, c.Key[shared:]...), c.Value...)
}

// blockHeader reads the three lengths of a block's first change, and says how
// many bytes they took.
func blockHeader(block []byte) (shared, unshared, size, n int) {
	if block[0]|block[1]|block[2] < 0x80 {
		return int(block[0]), int(block[1]), int(block[2]), 3
	}
	d := decoder(block)
	shared, unshared, size = int(d.uint()), int(d.uint()), int(d.uint())
	return shared, unshared, size, len(block) - len(d)
}

// fromRestart returns a block's changes from its last restart at or before key.
func fromRestart(block, key []byte) []byte {
	// Reading all the restarts first lets the processor wait for them at once.
	var keys [restarts][]byte
	n := 0
	for ; n < restarts && restartOffset(block, n) != 0; n++ {
		change := block[restartOffset(block, n):]
		_, length, _, skip := blockHeader(change)
		keys[n] = change[skip : skip+length]
	}
	n = sort.Search(n, func(i int) bool { return bytes.Compare(keys[i], key) > 0 })
	if n == 0 {
		return block[restartTableBytes:]
	}
	return block[restartOffset(block, n-1):]
}

func restartOffset(block []byte, i int) uint16 { return binary.BigEndian.Uint16(block[2*i:]) }

// seekBlock returns block from its first change at or after key. What that
// change's key shares with the one before, it also shares with key.
func seekBlock(block, key []byte) []byte {
	block = fromRestart(block, key)
	matched := 0 // how much of key the previous change's key has
	for len(block) > 0 {
		shared, unshared, size, n := blockHeader(block)
		if shared < matched {
			break
		}
		if shared == matched {
			suffix, wanted := block[n:n+unshared], key[matched:]
			same := sharedPrefix(suffix, wanted)
			if same == len(wanted) || same < len(suffix) && suffix[same] > wanted[same] {
				break
			}
			matched += same
		}
		block = block[n+unshared+max(size-1, 0):]
	}
	return block
}

// findInBlock returns the change to key, if the block has one.
func findInBlock(block, key []byte) (c record.Change, found bool) {
	if block = seekBlock(block, key); len(block) == 0 {
		return c, false
	}
	shared, unshared, size, n := blockHeader(block)
	c = record.Change{Key: key, Value: block[n+unshared:][:max(size-1, 0)], Deleted: size == 0}
	return c, bytes.Equal(block[n:n+unshared], key[shared:])
}
