// Package notice tells gateways which feeds have changed, so that a watcher of any other need not ask.
// A notice only says when to read: every event still comes in a voted reply (journal/idle-watchers.md).
package notice

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/wire"
)

const (
	// watchTable begins the key of a watch record, which goes on with its directory (spec/SPEC.md §2).
	// That record changes with each event, and when the feed ends.
	watchTable = 'w'
	// leastGap is the time between two notices that no checkpoint separates.
	leastGap = 50 * time.Millisecond
	// remembered is how many of an executor's notices wait for another variant's. They span over two seconds.
	remembered = 64
)

// Writer makes a seat's notices. They depend only on the rounds since the last
// checkpoint, so all honest seats make the same, whenever each began.
type Writer struct {
	open *wire.Notice
	// due is the wall time before which only a checkpoint ends a notice.
	due int64
}

// Add takes the next round and its changes, and returns the notice that it ends, if any.
func (w *Writer) Add(round uint64, wallTime int64, changes record.Batch, cutsCheckpoint bool) *wire.Notice {
	if w.open == nil {
		w.open = &wire.Notice{After: round - 1}
	}
	n := w.open
	for c, rest, ok := changes.Next(); ok; c, rest, ok = rest.Next() {
		if len(c.Key) > 8 && c.Key[0] == watchTable {
			n.Directories = append(n.Directories, binary.BigEndian.Uint64(c.Key[1:]))
		}
	}
	switch {
	case cutsCheckpoint:
		w.due = 0
	case len(n.Directories) > 0 && wallTime >= w.due:
		w.due = wallTime + int64(leastGap)
	default:
		return nil
	}
	w.open = nil
	n.Through = round
	slices.Sort(n.Directories)
	n.Directories = slices.Compact(n.Directories)
	if len(n.Directories) > wire.MaxNoticed {
		return nil // the gap tells of them all
	}
	return n
}

// Reader decides which notices a gateway believes.
type Reader struct {
	// through is the last round of the latest notice that was believed.
	through uint64
	said    map[string]*said
}

// said holds the digests of an executor's latest notices.
type said struct {
	variant string
	digests [remembered][sha256.Size]byte
	next    int
}

// Hear reports whether a notice is news that another variant has sent too. If so,
// gap says that there are rounds before it of which nothing is known.
func (r *Reader) Hear(from *node.Peer, n *wire.Notice) (believed, gap bool) {
	if n.GetThrough() <= r.through {
		return false, false
	}
	digest := digestOf(n)
	for _, other := range r.said {
		if other.variant != from.Variant && slices.Contains(other.digests[:], digest) {
			gap = n.After > r.through
			r.through = n.Through
			return true, gap
		}
	}
	if r.said == nil {
		r.said = map[string]*said{}
	}
	own := r.said[from.ID]
	if own == nil || own.variant != from.Variant {
		own = &said{variant: from.Variant}
		r.said[from.ID] = own
	}
	own.digests[own.next] = digest
	own.next = (own.next + 1) % remembered
	return false, false
}

// Forget is for when no notice has been believed for long. The rounds' numbers may have fallen, if an operator has admitted a stale log.
func (r *Reader) Forget() { *r = Reader{} }

func digestOf(n *wire.Notice) [sha256.Size]byte {
	encoded := make([]byte, 0, 8*(2+len(n.Directories)))
	for _, number := range slices.Concat([]uint64{n.After, n.Through}, n.Directories) {
		encoded = binary.BigEndian.AppendUint64(encoded, number)
	}
	return sha256.Sum256(encoded)
}
