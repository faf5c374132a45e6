package wire

import (
	"encoding/binary"

	"google.golang.org/protobuf/proto"
)

// The leader signs what executors keep on its behalf. A folder may be a liar's, but
// with these signatures it can only hide things from a recovery, and not invent them.

// SignedRound returns the bytes that a leader signs to say that a round is committed,
// in the log that was recovered at the given time (State.RecoveredAt).
func SignedRound(recoveredAt, number uint64, hash []byte) []byte {
	sum := Hash([]byte("ledgerline committed round"), Number(recoveredAt), Number(number), hash)
	return sum[:]
}

// SignRound returns a round's signature as executors keep it: led by the time that names its log.
func SignRound(sign func([]byte) []byte, recoveredAt, number uint64, hash []byte) []byte {
	return append(Number(recoveredAt), sign(SignedRound(recoveredAt, number, hash))...)
}

// SplitRoundSignature takes apart what SignRound returned. Of one that is too short, nothing is left.
func SplitRoundSignature(kept []byte) (recoveredAt uint64, signature []byte) {
	const timeBytes = 8
	if len(kept) < timeBytes {
		return 0, nil
	}
	return binary.BigEndian.Uint64(kept), kept[timeBytes:]
}

// Dating stands in for the signature of a round that is known only from c. It has only the
// leading time, which is c's own, and so tells whether the round is from before a recovery.
func (c *Certificate) Dating() []byte { return Number(uint64(c.GetWallTime()) / 1e6) }

// Signed returns the bytes that the signature of c covers.
func (c *Certificate) Signed() []byte {
	unsigned := proto.CloneOf(c)
	unsigned.Signature = nil
	// Only a string that is not UTF-8 can fail to encode, and a certificate has no strings.
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(unsigned)
	sum := Hash([]byte("ledgerline certificate"), encoded)
	return sum[:]
}

// Signed returns the bytes that the signature of c covers.
func (c *StateCopy) Signed() []byte {
	sum := Hash([]byte("ledgerline state"), c.State)
	return sum[:]
}

// Before orders the states of one cell by age. A recovery may go back some rounds, and yet is newer.
func (s *State) Before(other *State) bool {
	if s.GetRecoveredAt() != other.GetRecoveredAt() {
		return s.GetRecoveredAt() < other.GetRecoveredAt()
	}
	return s.GetRound() < other.GetRound()
}

// Subject returns that of the statements which answer r.
func (r *RangeRequest) Subject() []byte {
	sum := Hash(r.Start, r.End, Number(uint64(r.LimitBytes)))
	return sum[:]
}
