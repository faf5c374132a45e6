package gateway_test

import (
	"sync"
	"testing"
	"time"

	"ledgerline/api"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// withCompany returns a cell in which another name than gatewaytest.User's stays at work.
func withCompany(t *testing.T) *gatewaytest.Cell {
	cell := gatewaytest.Start(t, 1)
	other := api.NewMetadataClient(dial(t, cell, meta.Caller{Name: "bob"}))
	must(other.Stat(t.Context(), &api.PathRequest{}))
	var working sync.WaitGroup
	t.Cleanup(working.Wait)
	working.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			_, _ = other.Stat(t.Context(), &api.PathRequest{})
		}
	})
	return cell
}

// These limits are on the gateway's speed from above, so a slow machine cannot fail them.
func TestAUserInCompanyShakesHandsNoFasterThanItsRation(t *testing.T) {
	const connections, atOnce, perSecond = 200, 64, 150
	cell := withCompany(t)
	began := time.Now()
	for range connections {
		dialBare(t, cell, gatewaytest.User).Close()
	}
	if took := time.Since(began); connections > atOnce+perSecond*took.Seconds() {
		t.Errorf("%d handshakes took %v", connections, took)
	}
}

func TestAUserInCompanyMakesCallsNoFasterThanItsRation(t *testing.T) {
	const callers, each, atOnce, perSecond = 32, 100, 520, 2000
	m := api.NewMetadataClient(dial(t, withCompany(t), gatewaytest.User))
	began := time.Now()
	var calling sync.WaitGroup
	for range callers {
		calling.Go(func() {
			for range each {
				must(m.Stat(t.Context(), &api.PathRequest{}))
			}
		})
	}
	calling.Wait()
	if took := time.Since(began); callers*each > atOnce+perSecond*took.Seconds() {
		t.Errorf("%d calls took %v", callers*each, took)
	}
}
