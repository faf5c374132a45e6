package voter

import (
	"time"

	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// waitUnit makes the buckets reach past boxTicks, which is the longest wait.
const waitUnit = 25 * time.Microsecond

// Traffic counts what a voter has answered. It is kept by the bundle, so that it
// costs a request nothing, and no decision of the voter's depends on it.
type Traffic struct {
	Reads, Writes Waits
	// These count the requests that got an error in place of a voted reply.
	NoMajority, Overloaded, OutcomeUnknown uint64
	// Disputes counts the ballots that a majority contradicted.
	Disputes uint64
	// Pending is the number of requests that await an answer now.
	Pending int
}

// Waits is a histogram of voted requests. Each is counted with the wait of its
// bundle's first request, which is never less than its own.
type Waits struct {
	Counts [wire.LatenessBuckets]uint64
	Sum    time.Duration
}

// WaitBound returns the wait that those in a bucket stay below. The last bucket
// also takes the waits that a stall of the gateway made longer.
func WaitBound(bucket int) time.Duration {
	if bucket == wire.LatenessBuckets-1 {
		return 2 * WaitBound(bucket-4)
	}
	return time.Duration(wire.LatenessBound(bucket)+1) * waitUnit
}

// Traffic returns a copy of the counts.
func (v *Voter) Traffic() Traffic {
	t := v.traffic
	t.Pending = v.pendingCalls
	return t
}

func (t *Traffic) voted(b *box, now time.Duration) {
	waits, wait := &t.Writes, max(now-b.arrivedAt, 0)
	if b.class.reads() {
		waits = &t.Reads
	}
	waits.Counts[wire.LatenessBucket(uint64(wait/waitUnit))] += uint64(b.count)
	waits.Sum += wait * time.Duration(b.count)
}

func (t *Traffic) failed(code meta.Code, requests int) {
	switch code {
	case meta.NoMajority:
		t.NoMajority += uint64(requests)
	case meta.Overloaded:
		t.Overloaded += uint64(requests)
	case meta.OutcomeUnknown:
		t.OutcomeUnknown += uint64(requests)
	}
}
