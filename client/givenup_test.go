package client_test

import (
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestALeaseVouchesForNothingThatARequestHasGivenUp(t *testing.T) {
	cells, admin := threeCells(t)
	ctx := t.Context()
	for _, cell := range []string{"cell-0", "cell-1"} {
		must(admin.MakeVolume(ctx, cell, 0o755, cell))
		hold := func() (user, *client.Lease) {
			u := join(t, cells[0], gatewaytest.Admin, ample)
			return u, must(u.Acquire(ctx, cell, meta.Shared, time.Hour))
		}
		for _, op := range []meta.Op{meta.OpRelease, meta.OpClose, meta.OpCloseSession} {
			for way, send := range map[string]func(user, meta.Request){
				"Session.Do": func(u user, r meta.Request) { must(u.Do(ctx, &r)) },
				"Session.Go": func(u user, r meta.Request) { u.outcome(r) },
				"Client.Do": func(u user, r meta.Request) {
					r.Session = u.ID()
					if op.NeedsID() {
						r.ID = 1 << 30
					}
					must(u.client.Do(ctx, &r))
				},
			} {
				u, lease := hold()
				r := meta.Request{Op: op, Lease: lease.ID}
				if op == meta.OpClose {
					r.Handle = must(u.Open(ctx, cell, meta.Read)).ID
				}
				send(u, r)
				expect(t, errorOf(admin.client.Do(ctx, &meta.Request{Op: meta.OpGetLease, Lease: lease.ID})), meta.LeaseLost)
				if lease.Err() == nil {
					t.Errorf("in %s, a lease outlives %v by %s", cell, op, way)
				}
			}
		}

		u, lease := hold()
		expect(t, errorOf(admin.Do(ctx, &meta.Request{Op: meta.OpRelease, Lease: lease.ID})), meta.LeaseLost)
		expect(t, lease.Err(), meta.OK)
		must(u.Do(ctx, &meta.Request{Op: meta.OpRenew, Lease: lease.ID, TTL: uint32(time.Hour.Milliseconds())}))
		expect(t, lease.Err(), meta.OK)
	}
}
