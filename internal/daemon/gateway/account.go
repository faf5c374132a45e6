package gateway

import (
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"ledgerline/internal/core/intake"
)

// quota is what one caller may hold at one gateway, over all its connections.
type quota struct {
	intake.Quota
	connections, streams int64
	// replyBytes are answered and not yet read by the client.
	replyBytes int64
}

var (
	userQuota  = quota{Quota: intake.UserQuota, connections: 2048, streams: 2048, replyBytes: 64 << 20}
	adminQuota = quota{Quota: intake.AdminQuota, connections: 100_000, streams: 100_000, replyBytes: 512 << 20}
)

// account is what a caller holds now, and what it has lately used. It is never forgotten, or
// hanging up would clear a caller's debts. There is at most one for each certificate issued.
type account struct {
	*intake.Account
	// following is held while the forwards of a name are followed for the caller.
	following sync.Mutex

	name  string
	quota quota

	connections         atomic.Int64 // changed under the acceptor's lock
	streams, replyBytes atomic.Int64
	effort              effort
	// reading holds up its gRPC connections, whatever they carry.
	reading effort
	// handshakes is nil for an administrator.
	handshakes *rate.Limiter
}

func newAccount(name string, allowed quota) *account {
	return &account{Account: intake.NewAccount(name, allowed == adminQuota, allowed.Quota), name: name, quota: allowed}
}

// overdrawn reports whether the caller has too many replies unread.
func (a *account) overdrawn() bool { return a.replyBytes.Load() > a.quota.replyBytes }
