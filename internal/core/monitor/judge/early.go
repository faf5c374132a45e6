package judge

import (
	"fmt"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// A timer is early only by the monitors' lease time. If that is what is wrong,
// every honest variant is early, and at about the same moment. So a finding waits
// to see whether it is alone.
const (
	// aloneTicks is how long it waits. Timers fire again every 400 to 700 ms, so a
	// second variant may take that long to be heard.
	aloneTicks = 8 * node.Tenth
	// earlyMemoryTicks is how long an early report casts doubt on another variant's.
	earlyMemoryTicks = 2 * node.Second
)

// earlyReport stands for all those of one incarnation from firstAt to lastAt.
type earlyReport struct {
	from            *node.Peer
	detail          string
	firstAt, lastAt node.Ticks
	// shared is set for good once another variant has been early at the same time.
	shared bool
}

// Early notes that an executor has reported a timer whose deadline is provably ahead of lease time.
func (j *Judge) Early(from *node.Peer, deadline, leaseTime uint64) {
	i := slices.IndexFunc(j.early, func(r earlyReport) bool { return r.from.ID == from.ID && r.from.Incarnation == from.Incarnation })
	if i < 0 {
		i = len(j.early)
		detail := fmt.Sprintf("reported a timer with deadline %d at lease time %d", deadline, leaseTime)
		j.early = append(j.early, earlyReport{from: from, detail: detail, firstAt: j.now})
	}
	j.early[i].lastAt = j.now
}

// findEarly decommissions an executor whose variant alone has been early.
func (j *Judge) findEarly() {
	j.early = slices.DeleteFunc(j.early, func(r earlyReport) bool { return j.now-r.lastAt >= earlyMemoryTicks })
	doubt := j.DoubtsLeaseTime()
	for i := range j.early {
		r := &j.early[i]
		r.shared = r.shared || doubt
		if !r.shared && j.now-r.firstAt >= aloneTicks {
			j.Decommission(r.from.ID, r.from.Incarnation, wire.Ejection_EARLY, r.detail)
		}
	}
	if !doubt {
		// One that goes on being early when the others have stopped starts a new case.
		j.early = slices.DeleteFunc(j.early, func(r earlyReport) bool { return r.shared })
	}
}

// DoubtsLeaseTime reports whether several variants have just been early. Requests
// must then be refused, since a lease would be dated with a time that is wrong.
func (j *Judge) DoubtsLeaseTime() bool {
	return slices.ContainsFunc(j.early, func(r earlyReport) bool { return r.from.Variant != j.early[0].from.Variant })
}
