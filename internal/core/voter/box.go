package voter

import (
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// class keeps apart the requests that the monitor treats differently.
type class int

const (
	reads class = iota
	writes
	urgent
	classes
)

func classOf(op meta.Op) class {
	switch {
	case op.IsRead():
		return reads
	case op.IsUrgent():
		return urgent
	}
	return writes
}

// box is the ballot box of one bundle. It is answered once, and stays open
// after that until every seat's ballot has been checked.
type box struct {
	gateway   string
	id        uint64
	class     class
	calls     []byte
	callBytes int
	// replyBytes is the most that the replies can hold.
	replyBytes int
	count      int
	cost       uint32
	waiting    []waiter

	// arrivedAt is for the traffic alone. Every deadline is in ticks.
	arrivedAt time.Duration

	openedAt node.Ticks
	deadline node.Ticks
	closesAt node.Ticks
	// sentTo is the monitor that may have proposed the bundle, if any.
	sentTo   string
	probe    bool
	ballots  []ballot
	answered bool
	closed   bool
}

type waiter struct {
	to  Recipient
	tag uint64
}

func newBox(gateway string, id uint64, c class, now node.Ticks) *box {
	return &box{gateway: gateway, id: id, class: c, openedAt: now, deadline: now + leaderTicks, closesAt: now + boxTicks}
}

// size is the recent mean of a class's bundles. A new box takes room for half as
// much again at once, since growing by steps made a quarter of a gateway's garbage.
type size struct{ calls, bytes int }

func (s *size) observe(b *box) {
	s.calls += (b.count - s.calls) / 2
	s.bytes += (len(b.calls) - s.bytes) / 2
}

func (b *box) reserve(s size) {
	b.calls, b.waiting = make([]byte, 0, s.bytes*3/2), make([]waiter, 0, s.calls*3/2)
}

// fits keeps a bulky read out of a bundle in which others' replies might leave no room for its own.
func (b *box) fits(r Request) bool {
	if r.Op.IsBulky() && b.replyBytes >= wire.MaxReadReplyBytes {
		return false
	}
	return b.count < wire.MaxBundleCalls && len(b.calls)+len(r.Call) < wire.MaxBundleBytes
}

func (b *box) add(r Request) {
	b.calls = wire.AppendItem(b.calls, r.Call)
	b.callBytes += len(r.Call)
	b.waiting = append(b.waiting, waiter{r.To, r.Tag})
	b.replyBytes += mostReplyBytes(r.Op)
	b.count++
	b.cost += costOf(r)
}

// mostReplyBytes bounds a reply with its length. One that is not bulky holds at
// most an inode's attributes, with a symlink's target, a locator and holds.
func mostReplyBytes(op meta.Op) int {
	if op.IsBulky() {
		return meta.MaxReplyBytes + 3
	}
	return 8 << 10
}

// costOf weighs a request against the rated load. A write to the tree must
// reach nine disks, a page is many records, and large requests cost more.
func costOf(r Request) uint32 {
	cost := 1 + uint32(len(r.Call)>>10)
	switch {
	case r.Op.ChangesTree():
		cost += 2
	case r.Op == meta.OpList || r.Op == meta.OpChanges:
		cost += 9
	}
	return cost
}

func (b *box) send(leader string, probe bool) *wire.Bundle {
	b.sentTo, b.probe, b.deadline = leader, probe, b.openedAt+boxTicks
	return &wire.Bundle{
		Gateway: b.gateway, Id: b.id, Calls: b.calls, Count: uint32(b.count), Cost: b.cost,
		Reads: b.class == reads, Urgent: b.class == urgent, Probe: probe,
	}
}
