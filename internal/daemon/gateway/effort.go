package gateway

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// A quota bounds what a caller holds, but a ping or a request that is refused at
// once holds nothing, and turns go by connection. So a user with a thousand of
// them could take all of a gateway's time. Reading from a user is rationed too.
const (
	// A unit is a ping, a request that the gateway refuses, or unitBytes that it reads.
	unitBytes = 64
	// While a user has company, a ping or a refusal costs idleUnits, and a gRPC call callUnits.
	idleUnits          = 64
	callUnits          = 256
	userUnitsPerSecond = 500_000
	userUnitBurst      = 128 << 10
	// reserveUnitsPerSecond of that are shared equally among her connections while the ration is overdrawn.
	reserveUnitsPerSecond = userUnitsPerSecond / 4
	// restTime is long enough that waking a user's every connection costs little.
	restTime = 50 * time.Millisecond
)

// effort is a caller's ration. The zero value has no limit.
type effort struct{ ration *rate.Limiter }

func newUserEffort() effort { return effort{rate.NewLimiter(userUnitsPerSecond, userUnitBurst)} }

// spend may overdraw the ration, since the work has been done.
func (e effort) spend(units int) {
	for ; e.ration != nil && units > 0; units -= userUnitBurst {
		e.ration.ReserveN(time.Now(), min(units, userUnitBurst))
	}
}

// coveredAt spends, and returns the time at which the ration will have covered that.
func (e effort) coveredAt(units int) time.Time {
	if e.ration == nil {
		return time.Time{}
	}
	now := time.Now()
	return now.Add(e.ration.ReserveN(now, units).DelayFrom(now))
}

// payForReading charges for what a gRPC connection has read. Its reader waits only for the
// bytes, and not for the caller's other debts, since it must still hear of streams that are reset.
func (a *account) payForReading(bytes int) {
	units := (bytes + unitBytes - 1) / unitBytes
	a.effort.spend(units)
	time.Sleep(time.Until(a.reading.coveredAt(units)))
}

func (e effort) spent() bool { return e.ration != nil && e.ration.Tokens() < 0 }

// awaitTurn waits until the pipeline may be read from, and reports whether it goes on.
// It must not outlast the pipeline: a caller's debt can rise for ever, and so would the number of waiters.
func (p *pipeline) awaitTurn(open context.Context) bool {
	for p.who.mustRest() {
		select {
		case <-time.After(restTime):
		case <-open.Done():
			return false
		}
	}
	return p.outbox.awaitRoom()
}

// spendIdle charges for pings and refusals.
func (who *identity) spendIdle(count int) {
	if who.hasCompany() {
		count *= idleUnits
	}
	who.spend(count)
}

// reserve is one connection's part of an overdrawn ration. A request cannot be seen to be a renewal before
// it is read. So a connection that asks for little is read from, whatever its caller's others have spent.
type reserve struct {
	mu sync.Mutex
	// covered is when that part will have covered what the connection has spent.
	covered time.Time
}

func (r *reserve) coveredAt() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.covered
}

// drawOnReserve follows a charge to the caller's ration.
func (who *identity) drawOnReserve(units int) {
	if units == 0 || !who.account.effort.spent() {
		return
	}
	cost := time.Duration(int64(units)*who.account.connections.Load()) * (time.Second / reserveUnitsPerSecond)
	r := &who.reserve
	r.mu.Lock()
	defer r.mu.Unlock()
	r.covered = time.Now().Add(max(time.Until(r.covered), 0) + cost)
}

func (who *identity) spend(units int) {
	who.account.effort.spend(units)
	who.drawOnReserve(units)
}

// payForCall charges for a gRPC call, and returns when the connection may be read again.
func (who *identity) payForCall() time.Time {
	covered := who.account.effort.coveredAt(callUnits)
	who.drawOnReserve(callUnits)
	if own := who.reserve.coveredAt(); own.Before(covered) {
		return own
	}
	return covered
}

func (who *identity) mustRest() bool {
	return who.account.effort.spent() && time.Now().Before(who.reserve.coveredAt())
}
