package executor

import (
	"bytes"
	"maps"

	"ledgerline/internal/core/wire"
)

// chain holds the hashes of the committed rounds that are in this executor's
// journal or on their way to it. A machine replays from a checkpoint, and a stale
// log could offer it other rounds under the same numbers, which it must not answer.
type chain struct {
	// hashes always has last, unless that is 0.
	hashes map[uint64][]byte
	last   uint64
	// signature is a leader's word that last was committed.
	signature []byte
}

func newChain() *chain { return &chain{hashes: map[uint64][]byte{}} }

func (c *chain) add(round uint64, hash, signature []byte) {
	// These may point into a large message, which they would keep alive.
	c.hashes[round] = bytes.Clone(hash)
	if round >= c.last {
		c.last = round
		c.signature = bytes.Clone(signature)
	}
}

func (c *chain) contradicts(round uint64, hash []byte) bool {
	own, known := c.hashes[round]
	return known && !bytes.Equal(own, hash)
}

func (c *chain) contradictsCertificate(certificate *wire.Certificate) bool {
	return c.contradicts(certificate.Round, certificate.Hash)
}

// trim forgets the rounds before one, but never the last.
func (c *chain) trim(before uint64) {
	maps.DeleteFunc(c.hashes, func(round uint64, _ []byte) bool { return round < min(before, c.last) })
}
