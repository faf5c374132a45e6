// Package wire holds the messages that the nodes of a cell exchange, and the
// few rules that every node must apply to them alike.
package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"

	"ledgerline/meta"
)

const (
	// SeatCount is the number of seats whose votes count.
	SeatCount = 3
	// MaxPlaces bounds the seats and their challengers together.
	MaxPlaces = 3 * SeatCount

	// MaxBundleCalls and MaxBundleBytes bound a bundle, and so its reply.
	MaxBundleCalls = 256
	MaxBundleBytes = 512 << 10
	// Once a bundle's replies fill MaxReadReplyBytes, its further bulky reads are
	// refused, alike in every seat. A voter packs bundles so that none ever is.
	MaxReadReplyBytes = 1 << 20
	// A call's reply of LargeReplyBytes is a long page. A flood of those fills the links long before it fills the seats.
	LargeReplyBytes = 16 << 10
	// MaxReplies bounds the replies in one message, and so the work that it can cause
	// and the size of its statement, which may be kept as evidence.
	MaxReplies = 128
	// MaxNoticed bounds the directories in a Notice. It is as many as can be watched at once.
	MaxNoticed = 4096
	// MaxMessageBytes bounds every frame.
	MaxMessageBytes = 32 << 20
)

// AuditDigest is in the detail of every ejection that an audit caused. The metrics tell those by it.
const AuditDigest = "audit digest"

// Digest is a SHA-256 sum.
type Digest = [sha256.Size]byte

// Hash digests its parts, each led by its length so that no two lists collide.
func Hash(parts ...[]byte) (sum Digest) {
	h := sha256.New()
	var length [8]byte
	for _, part := range parts {
		binary.BigEndian.PutUint64(length[:], uint64(len(part)))
		h.Write(length[:])
		h.Write(part)
	}
	h.Sum(sum[:0])
	return sum
}

// Number encodes n as a part for Hash.
func Number(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

// RoundHash chains an encoded round to the one before.
func RoundHash(previous []byte, number uint64, round []byte) []byte {
	sum := Hash(previous, Number(number), round)
	return sum[:]
}

// AppendItem appends one call or reply to a bundle's bytes.
func AppendItem(dst, item []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(item))), item...)
}

// Items yields the calls or replies in a bundle's bytes, up to the first that
// is malformed.
func Items(packed []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for {
			size, n := binary.Uvarint(packed)
			if n <= 0 || size > uint64(len(packed)-n) {
				return
			}
			end := n + int(size)
			if !yield(packed[n:end:end]) {
				return
			}
			packed = packed[end:]
		}
	}
}

// Signed returns the bytes that the signature of s covers.
func (s *Statement) Signed() []byte {
	sum := Hash([]byte("ledgerline statement"), Number(uint64(s.Kind)), []byte(s.Executor),
		Number(s.Incarnation), Number(s.Number), s.Subject, s.Digests)
	return sum[:]
}

// Digest covers where the range ends, so that no source can skip records.
func (r *Range) Digest() []byte {
	sum := Hash(r.Records, r.Next)
	return sum[:]
}

// Fits reports whether r is small enough to be the reply to so many calls.
func (r *Reply) Fits(calls int) bool {
	return max(len(r.RoundHash), len(r.CallsDigest)) <= sha256.Size && len(r.Replies) <= calls*(meta.MaxReplyBytes+4)
}

// IsLarge reports whether any call's reply holds LargeReplyBytes.
func (r *Reply) IsLarge() bool {
	for reply := range Items(r.Replies) {
		if len(reply) >= LargeReplyBytes {
			return true
		}
	}
	return false
}

// Size is about what the message takes on a link, and in memory.
func (r *Replies) Size() int {
	const headerBytes = 64
	size := headerBytes + len(r.Statement.GetDigests())
	for _, reply := range r.Replies {
		size += headerBytes + len(reply.RoundHash) + len(reply.CallsDigest) + len(reply.Replies)
	}
	return size
}

// Empty reports whether nobody holds the seat.
func (s *Seat) Empty() bool { return s.GetExecutor() == "" }

// Supersedes reports whether v is at least as new as old, which may be nil.
func (v *View) Supersedes(old *View) bool {
	return v.Term > old.GetTerm() || v.Term == old.GetTerm() && v.Round >= old.GetRound()
}

// LatenessBuckets is the length of Counters.Lateness: four to each doubling.
const LatenessBuckets = 64

// LatenessBucket returns the bucket for a decision made so long after its deadline.
func LatenessBucket(millis uint64) int {
	shift := max(bits.Len64(millis)-3, 0)
	return min(4*shift+int(millis>>shift), LatenessBuckets-1)
}

// LatenessBound returns the most milliseconds that fall in a bucket.
func LatenessBound(bucket int) uint64 {
	if bucket == LatenessBuckets-1 {
		return math.MaxUint64
	}
	shift := max(bucket/4-1, 0)
	return uint64(bucket-4*shift+1)<<shift - 1
}

// Whole reports whether three seats vote, and every node is up, current and durable.
func (v *View) Whole() bool {
	for _, m := range v.Members {
		if !m.Ready() {
			return false
		}
	}
	return v.Voting == SeatCount
}

// Ready reports whether a node is up, current and durable.
func (m *Member) Ready() bool {
	return m.Role != Member_DOWN && m.Role != Member_REBUILDING && !m.Flushing() && m.Process.GetPid() != 0
}

// Flushing reports whether an executor's copy is whole, but would not yet survive a power cut.
func (m *Member) Flushing() bool {
	return m.Status.GetPhase() == Status_WHOLE && m.Status.Durability == nil
}

// ChangesSeats reports whether a control entry, which may be nil, begins a new epoch.
func (c *Control) ChangesSeats() bool {
	return len(c.GetEjections())+len(c.GetSeatings())+len(c.GetPromotions()) > 0 || c.GetRetire() != ""
}

// Echo returns the answer to a ping.
func (p *Ping) Echo() *Message { return &Message{Body: &Message_Echo{Echo: &Echo{SentAt: p.SentAt}}} }

// IsForALie reports whether the executor said something false, rather than too little.
func (e *Ejection) IsForALie() bool { return e.Reason == Ejection_WRONG || e.Reason == Ejection_EARLY }

// IsStrike reports whether an ejection counts towards its variant's quarantine.
func (e *Ejection) IsStrike() bool { return e.IsForALie() && e.WasSeated && e.Rebuild }
