package rules

import (
	"bytes"
	"slices"

	"ledgerline/internal/variant/isam/live"
	"ledgerline/internal/variant/isam/recent"
)

// notes are the answers to a plan's questions, which spare the serial stage the store's indexes and the
// older generations. Those of one call lie together, so that the worker reads memory in order.
type notes struct {
	hashes  []recent.Hash
	answers []answer
	text    []byte
}

// answer was true from an epoch through that of its plan. That is 0 if it is the store's.
type answer struct {
	since      live.Epoch
	key, value []byte
}

// span is the notes of one call.
type span struct{ from, to int }

// find returns nil if there is no note.
func (n *notes) find(within span, hash recent.Hash, key []byte) *answer {
	for i := within.from; i < within.to; i++ {
		if n.hashes[i] == hash && bytes.Equal(n.answers[i].key, key) {
			return &n.answers[i]
		}
	}
	return nil
}

func (n *notes) hashesOf(s span) []recent.Hash { return n.hashes[s.from:s.to] }
func (n *notes) answersOf(s span) []answer     { return n.answers[s.from:s.to] }

// add moves a call's notes to the end, unless they are there.
func (n *notes) add(to span, hash recent.Hash, noted answer) span {
	if to.to != len(n.hashes) {
		from := len(n.hashes)
		n.hashes = append(n.hashes, n.hashesOf(to)...)
		n.answers = append(n.answers, n.answersOf(to)...)
		to.from = from
	}
	const mostCopiedBytes = 512
	noted.key = n.copy(noted.key)
	if len(noted.value) > 0 && len(noted.value) <= mostCopiedBytes {
		noted.value = n.copy(noted.value)
	}
	n.hashes = append(n.hashes, hash)
	n.answers = append(n.answers, noted)
	return span{to.from, len(n.hashes)}
}

func (n *notes) copy(b []byte) []byte {
	n.text = append(n.text, b...)
	return slices.Clip(n.text[len(n.text)-len(b):])
}

func (n *notes) reset() {
	clear(n.answers)
	*n = notes{n.hashes[:0], n.answers[:0], n.text[:0]}
}
