package intake

import (
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/voter"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

const (
	// A user may have used userParts times the room that is left, which is eight ninths of a large disk.
	userParts = 8
	// That leaves out slackBytes, for what logs and checkpoints take before the gauge can follow.
	// Of a room that small a user gets one part in smallParts, and never under leastUserBytes.
	slackBytes     = 256 << 20
	smallParts     = 32
	leastUserBytes = 1 << 20
	// The gauge is first set once a gateway has passed on one part in unwatchedParts of the limit,
	// and then whenever it is off by one part in tolerance. So a cell with plenty of room sees no such write.
	unwatchedParts = 1024
	tolerance      = 8
	// rereadTicks is how often a gateway that passes on writes looks at what the others have set.
	rereadTicks = 5 * node.Second
	// retryLimitTicks follow a request that failed.
	retryLimitTicks = node.Second / 4
)

// userLimitFor returns the most room that one user should have, or 0 if the view does not tell.
func userLimitFor(view *wire.View) uint64 {
	free, known := view.RoomBytes()
	if !known {
		return 0
	}
	// Each executor of a machine stores every record, and most likely on the same disk.
	stores, copies := map[string]uint64{}, uint64(1)
	for _, m := range view.Members {
		if m.Variant != "" && m.Process != nil {
			stores[m.Process.Machine]++
			copies = max(copies, stores[m.Process.Machine])
		}
	}
	const most = 1 << 59 // so that the product is a size that a request may have
	return max(min(free-min(free, slackBytes), most)/copies*userParts, free/smallParts, leastUserBytes)
}

// userLimit keeps the cell's gauge "room" in step with its disks (spec/SPEC.md §20). Every gateway does so by itself,
// from the same views. It has one request on its way at most, and belongs to the actor.
type userLimit struct {
	// wanted is by the latest view, and known is the gauge as last read or written.
	wanted, known uint64
	// written is a generous measure of the writes that have passed, and readAfter what it was at the last reading.
	written, readAfter uint64
	isAsking           bool
	// mustSet says that a reading has just found the gauge wrong.
	mustSet             bool
	sinceRead, restLeft node.Ticks
}

func (u *userLimit) note(r *voter.Request) {
	if r.Op.ChangesTree() || r.Op == meta.OpClose {
		u.written += meta.RoomUnit + uint64(len(r.Call))
	}
}

func (u *userLimit) isWrong() bool {
	if u.known == 0 {
		return u.written >= u.wanted/unwatchedParts
	}
	return max(u.known, u.wanted)-min(u.known, u.wanted) > u.wanted/tolerance
}

func (u *userLimit) tick(submit func(voter.Request)) {
	u.sinceRead++
	u.restLeft -= min(u.restLeft, 1)
	request := meta.Request{Op: meta.OpUsage, Flags: meta.WithDetails}
	switch {
	case u.wanted == 0 || u.isAsking || u.restLeft > 0:
		return
	case u.mustSet:
		request = meta.Request{Op: meta.OpSetGauge, Mode: meta.GaugeRoom, Size: u.wanted}
	case !u.isWrong() && (u.written == u.readAfter || u.sinceRead < rereadTicks):
		return
	}
	u.isAsking = true
	call := OwnCall(&request, u)
	call.Tag = request.Size
	submit(call)
}

// Deliver implements voter.Recipient. The tag is the value that was set, or 0 for a reading.
func (u *userLimit) Deliver(set uint64, encoded []byte) {
	u.isAsking, u.mustSet = false, false
	var reply meta.Reply
	err := reply.Decode(string(encoded))
	switch {
	case err != nil || reply.Code != meta.OK || set == 0 && reply.Gauges == nil:
		u.restLeft = retryLimitTicks
	case set != 0:
		u.known = set
	default:
		u.known, u.readAfter, u.sinceRead = reply.Gauges.Room, u.written, 0
		u.mustSet = u.isWrong()
	}
}
