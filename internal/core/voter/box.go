package voter

import (
	"time"

	"ledgerline/internal/core/flow"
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
	case op.IsUrgent():
		return urgent
	case op.IsRead():
		return reads
	}
	return writes
}

func (c class) reads() bool { return c == reads }

// box is the ballot box of one bundle. It is answered once, and stays open
// after that until every holder's and challenger's ballot has been checked.
type box struct {
	gateway string
	id      uint64
	class   class
	contents

	openedAt node.Ticks
	deadline node.Ticks
	closesAt node.Ticks
	// sentTo is the monitor that may have proposed the bundle, if any.
	sentTo string
	// sentBy is the view that the gateway went by then.
	sentBy *wire.View
	// digest is that of the calls, if they are reads. confirmation is nil until the leader has sent one.
	digest       []byte
	confirmation *wire.Confirmation
	// relay says that it asked to be answered through the leader too.
	relay    bool
	ballots  []ballot
	answered bool
	closed   bool

	// agreed is the first reply that two variants sent alike, at agreedAt. It is nil until then.
	agreed   *wire.Reply
	agreedAt node.Ticks
	// accountable says that it went to the present leader over the present link, so
	// that spared names every executor which was not sent it.
	accountable bool
	spared      []string
	// cheats have sent a ballot that they did not sign, and cannot make up for it with another.
	cheats []string
}

// contents are a box's requests, which outlast it if they are sent again.
type contents struct {
	calls []byte
	// draft says that the calls still lie in a spare, and have never been sent.
	draft     bool
	callBytes int
	// replyBytes is the most that the replies can hold.
	replyBytes int
	count      int
	weight     meta.Weight
	waiting    []waiter
	// secondTry says that the leader has once had no room for them, and light that their names ask for little.
	secondTry, light bool

	// arrivedAt is for the traffic and the pace alone. Every deadline is in ticks.
	arrivedAt time.Duration
}

// maxBundleWeight keeps small the amount by which a round's last bundle takes it past meta.RoundWeight.
const maxBundleWeight = meta.RoundWeight / 4

type waiter struct {
	to       Recipient
	tag      uint64
	resender Resender
	caller   Caller
	account  *flow.Account
	weight   meta.Weight
	op       meta.Op
	proves   bool
	// start and end are where its call lies in the box's.
	start, end int32
}

func newBox(gateway string, id uint64, c class, now node.Ticks) *box {
	return &box{gateway: gateway, id: id, class: c, openedAt: now, deadline: now + leaderTicks, closesAt: now + boxTicks}
}

// fits keeps a bulky read out of a bundle in which others' replies might leave no room for its own.
func (b *box) fits(r Request) bool {
	if r.Op.IsBulky() && b.replyBytes >= wire.MaxReadReplyBytes {
		return false
	}
	if b.weight+r.Weight > maxBundleWeight {
		return false
	}
	return b.count < wire.MaxBundleCalls && len(b.calls)+len(r.Call) < wire.MaxBundleBytes
}

func (b *box) add(r Request) {
	b.calls = wire.AppendItem(b.calls, r.Call)
	b.callBytes += len(r.Call)
	b.waiting = append(b.waiting, waiter{
		to: r.To, tag: r.Tag, resender: r.Resender, caller: r.Caller, account: r.Account, weight: r.Weight, op: r.Op, proves: r.Proves,
		start: int32(len(b.calls) - len(r.Call)), end: int32(len(b.calls)),
	})
	b.replyBytes += mostReplyBytes(r.Op)
	b.count++
	b.weight += r.Weight
}

// adopt adds a request from the calls of another box.
func (b *box) adopt(w waiter, calls []byte) {
	b.add(Request{
		Op: w.op, Weight: w.weight, Call: calls[w.start:w.end],
		To: w.to, Tag: w.tag, Resender: w.resender, Account: w.account, Caller: w.caller, Proves: w.proves,
	})
}

// mostReplyBytes bounds a reply with its length. One that is not bulky holds at
// most an inode's attributes, with a symlink's target, a locator and holds.
func mostReplyBytes(op meta.Op) int {
	if op.IsBulky() {
		return meta.MaxReplyBytes + 3
	}
	return 8 << 10
}

func (b *box) send(view *wire.View, relay bool) *wire.Bundle {
	b.sentTo = view.Leader
	b.sentBy = view
	b.deadline = b.openedAt + boxTicks
	b.accountable = true
	b.relay = relay
	if b.class.reads() {
		digest := wire.Hash(b.calls)
		b.digest = digest[:]
	}
	return &wire.Bundle{
		Gateway: b.gateway, Id: b.id, Calls: b.calls, Count: uint32(b.count), Cost: uint32(b.weight),
		Reads: b.class.reads(), Urgent: b.class == urgent, Light: b.light, Relay: relay, Digest: b.digest,
	}
}
