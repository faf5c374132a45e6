package gateway

import (
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"ledgerline/internal/core/flow"
	"ledgerline/internal/core/node"
	"ledgerline/meta"
)

// quota is what one caller may hold at one gateway, over all its connections.
type quota struct {
	connections, streams int64
	// calls and callBytes are submitted and not yet answered.
	calls, callBytes int64
	// replyBytes are answered and not yet read by the client.
	replyBytes int64
	// bulky are the places in its window. A user's can hold 14 MiB, whatever it has led us to expect.
	bulky int
	// followUps run at once, and each may have a heavy request in flight.
	followUps int
}

var (
	// A user gets about a tenth of the voter's room.
	userQuota = quota{connections: 2048, streams: 2048, calls: 16384, callBytes: 4 << 20, replyBytes: 64 << 20, bulky: 128, followUps: 2}
	// An administrator may stand for a whole site, and leaves users a fifth of that room.
	adminQuota = quota{connections: 100_000, streams: 100_000, calls: 120_000, callBytes: 38 << 20, replyBytes: 512 << 20, bulky: gatewayBulky * 4 / 5, followUps: 32}
)

// account is what a caller holds now, and what it has lately used. It is never forgotten, or
// hanging up would clear a caller's debts. There is at most one for each certificate issued.
type account struct {
	// following is held while the forwards of a name are followed for the caller.
	following sync.Mutex

	name  string
	quota quota

	connections                           atomic.Int64 // changed under the acceptor's lock
	streams, calls, callBytes, replyBytes atomic.Int64
	window                                window
	followUps                             followUps
	effort                                effort
	turns                                 flow.Name[queuedCall]
	// uncachedUntil is when it may have cache leases again. It belongs to the actor.
	uncachedUntil node.Ticks
	// reading holds up its gRPC connections, whatever they carry.
	reading effort
	// handshakes is nil for an administrator.
	handshakes *rate.Limiter
}

func newAccount(name string, allowed quota) *account {
	a := &account{name: name, quota: allowed, window: window{places: allowed.bulky}}
	a.turns.Pace = flow.NewPace(name, allowed == adminQuota)
	return a
}

// admit counts a call, unless the caller has too many.
func (a *account) admit(op meta.Op, bytes int) bool {
	calls, callBytes := a.calls.Add(1), a.callBytes.Add(int64(bytes))
	if calls > meta.Allowance(op, a.quota.calls) || callBytes > meta.Allowance(op, a.quota.callBytes) {
		a.settle(1, bytes)
		return false
	}
	return true
}

// overdrawn reports whether the caller has too many replies unread.
func (a *account) overdrawn() bool { return a.replyBytes.Load() > a.quota.replyBytes }

func (a *account) settle(calls, bytes int) {
	a.calls.Add(int64(-calls))
	a.callBytes.Add(int64(-bytes))
}
