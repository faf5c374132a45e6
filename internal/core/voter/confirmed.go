package voter

import (
	"cmp"
	"encoding/binary"
)

// Confirmed names the last round from which a gateway has answered a write. It is a gateway's
// high-water mark, by which a recovery tells the executors' last folders from older copies.
type Confirmed struct {
	Term, Round uint64
	// AtMost says that the gateway only saw that round, and knows nothing of the writes that it confirmed before.
	AtMost bool
	// MayBeLow is set by a reader who finds that the gateway's folder was put back after the mark was written.
	MayBeLow bool
}

// Encode returns the mark.
func (c Confirmed) Encode() []byte {
	mark, _ := binary.Append(nil, binary.BigEndian, c) // its size is fixed, so this cannot fail
	return mark
}

// DecodeConfirmed reports whether there is a mark.
func DecodeConfirmed(mark []byte) (c Confirmed, ok bool) {
	_, err := binary.Decode(mark, binary.BigEndian, &c)
	return c, err == nil
}

// highWater is what a voter knows of its mark.
type highWater struct {
	Confirmed
	// valid is false until there is one. keep is nil if none is wanted.
	valid bool
	keep  func(mark []byte)
	// firstSeen is the first round that it heard of from the present leader, while it had no mark.
	firstSeen Confirmed
}

// KeepHighWater has the voter go on from an earlier instance's mark, which may be nil.
func (v *Voter) KeepHighWater(earlier []byte, keep func(mark []byte)) {
	v.highWater.Confirmed, v.highWater.valid = DecodeConfirmed(earlier)
	v.highWater.keep = keep
}

func (h *highWater) raise(to Confirmed) {
	if h.valid {
		to.Term = max(to.Term, h.Term) // the mark outlasts a rollback of every disk, after which the terms are lower
	}
	if h.keep == nil || h.valid && cmp.Or(cmp.Compare(to.Term, h.Term), cmp.Compare(to.Round, h.Round)) <= 0 {
		return
	}
	h.Confirmed, h.valid = to, true
	h.keep(to.Encode())
}

// beginHighWater gives a mark to a gateway that has none, but only once the cell serves: till then its log may be stale.
// That mark must cover all that a lost one did.
func (v *Voter) beginHighWater() {
	h := &v.highWater
	if h.valid {
		return
	}
	if h.firstSeen.Term != v.view.GetTerm() {
		h.firstSeen = Confirmed{Term: v.view.GetTerm(), Round: v.view.GetRound(), AtMost: true}
	}
	if v.view.GetVoting() >= 2 {
		h.raise(h.firstSeen)
	}
}
