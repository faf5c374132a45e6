package gateway_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/status"

	"ledgerline/api"
	"ledgerline/internal/daemon/gateway"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestALeaseLastsWhicheverOfItsNamesLimitsIsFull(t *testing.T) {
	const ttlMillis, ttl = 3000, 3 * time.Second
	for limit, fill := range gateway.Fillers {
		t.Run(limit, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 10*ttl)
			defer cancel()
			cell := gatewaytest.Start(t, 1)
			other := api.NewMetadataClient(dial(t, cell, gatewaytest.Admin))
			inGo := must(sessionOf(t, cell, gatewaytest.User).Acquire(ctx, "/", meta.Shared, ttl))
			m := api.NewMetadataClient(dial(t, cell, gatewaytest.User))
			session := must(m.OpenSession(ctx, &api.OpenSessionRequest{TtlMs: ttlMillis})).Session
			lease := must(m.Acquire(ctx, &api.AcquireRequest{LeaseMode: api.LeaseMode_SHARED, TtlMs: ttlMillis, Session: session, RequestId: 1})).Lease

			fill(cell.Gateways[0].Actor)
			for id, began := uint64(2), time.Now(); time.Since(began) < ttl*5/4; id++ {
				must(other.Stat(ctx, new(api.PathRequest))) // a user who has company is held to more
				_, aliveErr := m.KeepAlive(ctx, &api.SessionRequest{Session: session})
				_, renewErr := m.Renew(ctx, &api.RenewRequest{Lease: lease, TtlMs: ttlMillis, Session: session, RequestId: id})
				if aliveErr != nil || renewErr != nil || inGo.Err() != nil {
					t.Fatalf("KeepAlive: %v; Renew: %v; the Go client's lease: %v", aliveErr, renewErr, inGo.Err())
				}
				time.Sleep(ttl / 20)
			}
		})
	}
}

func TestARefusalForTooManyOpenCallsSaysHowLongToWait(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	m := api.NewMetadataClient(dial(t, cell, gatewaytest.User))
	must(m.Stat(t.Context(), new(api.PathRequest)))
	gateway.Fillers["streams"](cell.Gateways[0].Actor)
	_, err := m.Stat(t.Context(), new(api.PathRequest))
	expect(t, err, meta.Overloaded)
	for _, detail := range status.Convert(err).Details() {
		if retry, _ := detail.(*errdetails.RetryInfo); retry.GetRetryDelay().AsDuration() > 0 {
			return
		}
	}
	t.Errorf("%v has no wait", err)
}
