package wire

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// Question names what a reply answers. Honest executors answer each question
// alike, since no round holds two bundles of one name.
func Question(gateway string, bundle, round uint64) Digest {
	return Hash([]byte(gateway), Number(bundle), Number(round))
}

// Question names what this reply answers. For reads that were placed it names all that the
// answer depends on, so no gateway or leader can make honest executors answer it differently.
func (r *Reply) Question(gateway string) Digest {
	if len(r.CallsDigest) == 0 {
		return Question(gateway, r.Bundle, r.Round)
	}
	return Hash([]byte(gateway), Number(r.Bundle), Number(r.Round), r.RoundHash, r.CallsDigest)
}

// Question names what the disputed replies answer.
func (d *Dispute) Question(gateway string) Digest {
	return (&Reply{Bundle: d.Bundle, Round: d.Round, RoundHash: d.RoundHash, CallsDigest: d.CallsDigest}).Question(gateway)
}

func (r *Reply) answer() Digest { return Hash(r.RoundHash, r.Replies) }

// ReplyDigests returns the digests of the REPLY statement on one message's replies.
func ReplyDigests(gateway string, replies []*Reply) []byte {
	digests := make([]byte, 0, 2*sha256.Size*len(replies))
	for _, r := range replies {
		digests = r.AppendDigests(digests, gateway)
	}
	return digests
}

// AppendDigests appends this reply's part of a REPLY statement.
func (r *Reply) AppendDigests(digests []byte, gateway string) []byte {
	question := r.Question(gateway)
	answer := r.answer()
	return append(append(digests, question[:]...), answer[:]...)
}

// AnswerTo returns the digest of the first answer that a REPLY statement gives to a question, or nil.
func (s *Statement) AnswerTo(question Digest) []byte {
	if s.GetKind() != Statement_REPLY {
		return nil
	}
	for pair := range slices.Chunk(s.Digests, 2*sha256.Size) {
		if len(pair) == 2*sha256.Size && bytes.HasPrefix(pair, question[:]) {
			return pair[sha256.Size:]
		}
	}
	return nil
}

// Covers reports whether s, which may be nil, states these replies. It checks no signature.
func (s *Statement) Covers(gateway string, replies ...*Reply) bool {
	for _, r := range replies {
		answer := r.answer()
		if !bytes.Equal(s.AnswerTo(r.Question(gateway)), answer[:]) {
			return false
		}
	}
	return true
}

// IsDurability reports whether s, which may be nil, has the form of a DURABILITY statement.
func (s *Statement) IsDurability() bool {
	return s.GetKind() == Statement_DURABILITY && len(s.Subject) == len(Number(0)) && len(s.Digests) == sha256.Size
}

// HeldRound is the round of the checkpoint that a DURABILITY statement names.
func (s *Statement) HeldRound() uint64 { return binary.BigEndian.Uint64(s.Subject) }
