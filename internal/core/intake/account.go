package intake

import (
	"sync/atomic"

	"ledgerline/internal/core/flow"
	"ledgerline/internal/core/node"
	"ledgerline/meta"
)

// Quota is what one caller may have under way at one gateway, over all its connections.
type Quota struct {
	// Calls and CallBytes are admitted and not yet settled.
	Calls, CallBytes int64
	// Bulky are the places in its window. A user's can hold 14 MiB, whatever it has led us to expect.
	Bulky int
	// FollowUps run at once, and each may have a heavy request in flight.
	FollowUps int
}

var (
	// UserQuota is about a tenth of the voter's room.
	UserQuota = Quota{Calls: 16384, CallBytes: 4 << 20, Bulky: 128, FollowUps: 2}
	// AdminQuota leaves users a fifth of that room. An administrator may stand for a whole site.
	AdminQuota = Quota{Calls: 120_000, CallBytes: 38 << 20, Bulky: GatewayBulky * 4 / 5, FollowUps: 32}
)

// Account is what one caller has under way.
type Account struct {
	quota Quota
	// Calls and CallBytes are for any goroutine, and the rest belongs to the actor.
	Calls, CallBytes atomic.Int64

	// UncachedUntil is when it may have cache leases again, as Intake.Ticks counts.
	UncachedUntil node.Ticks
	window        window
	followUps     followUps
	turns         flow.Name[queuedCall]
}

// NewAccount returns the account of a name. Only a user's is bound to a pace.
func NewAccount(name string, admin bool, allowed Quota) *Account {
	a := &Account{quota: allowed, window: window{places: allowed.Bulky}}
	a.turns.Pace = flow.NewPace(name, admin)
	return a
}

// admit counts a call, unless the caller has too many.
func (a *Account) admit(op meta.Op, bytes int) bool {
	calls, callBytes := a.Calls.Add(1), a.CallBytes.Add(int64(bytes))
	if calls > meta.Allowance(op, a.quota.Calls) || callBytes > meta.Allowance(op, a.quota.CallBytes) {
		a.Settle(bytes)
		return false
	}
	return true
}

// Settle gives back what an admitted call of a length took, once it has been answered.
func (a *Account) Settle(bytes int) {
	a.Calls.Add(-1)
	a.CallBytes.Add(int64(-bytes))
}

// HasCompany reports whether another name is at work in the cell. Any goroutine may ask.
func (in *Intake) HasCompany(a *Account) bool { return in.queue.HasOthers(&a.turns.Pace) }
