package blob

import (
	"crypto/sha256"
	"hash"
	"slices"
	"sync"

	"ledgerline/meta"
)

// piecesAtOnce is how many a hasher hashes beside the whole.
const piecesAtOnce = 4

var sparePieces = sync.Pool{New: func() any { return new([pieceBytes]byte) }}

// hasher takes contents in order, and finds their digest and perhaps their piece hashes. SHA-256 is the
// slowest step of a copy, so each piece is copied, and hashed on a goroutine of its own.
type hasher struct {
	size       uint64
	whole      hash.Hash
	withPieces bool
	// finished has the hashes of the first pieces, and hashing will give the next ones. The last is in filling, unless it is full.
	finished []byte
	hashing  []chan [sha256.Size]byte
	filling  *[pieceBytes]byte
}

func newHasher(withPieces bool) *hasher { return &hasher{whole: sha256.New(), withPieces: withPieces} }

func (h *hasher) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		at := int(h.size % pieceBytes)
		taken := min(len(rest), pieceBytes-at)
		if h.withPieces {
			h.fill(at, rest[:taken])
		}
		h.size += uint64(taken)
		rest = rest[taken:]
	}
	return h.whole.Write(data)
}

func (h *hasher) fill(at int, data []byte) {
	if h.filling == nil {
		h.filling = sparePieces.Get().(*[pieceBytes]byte)
	}
	copy(h.filling[at:], data)
	if at+len(data) < pieceBytes {
		return
	}
	h.await(piecesAtOnce - 1)
	piece, sum := h.filling, make(chan [sha256.Size]byte, 1)
	h.filling = nil
	h.hashing = append(h.hashing, sum)
	go func() {
		sum <- sha256.Sum256(piece[:])
		sparePieces.Put(piece)
	}()
}

// await returns once all but so many of the full pieces are hashed.
func (h *hasher) await(left int) {
	for len(h.hashing) > left {
		sum := <-h.hashing[0]
		h.finished = append(h.finished, sum[:]...)
		h.hashing = h.hashing[1:]
	}
}

func (h *hasher) digest() meta.Digest { return meta.Digest(h.whole.Sum(nil)) }

// hashes returns nil unless they were wanted.
func (h *hasher) hashes() []byte {
	h.await(0)
	if h.filling == nil {
		return h.finished
	}
	last := sha256.Sum256(h.filling[:h.size%pieceBytes])
	return slices.Concat(h.finished, last[:])
}

func (h *hasher) compare(size uint64, digest meta.Digest) error {
	if h.size != size || h.digest() != digest {
		return ErrCorrupt
	}
	return nil
}
