package gateway_test

import (
	"sync"
	"testing"
	"time"

	"ledgerline/api"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// The limit is on the gateway's speed from above, so a slow machine cannot fail it.
func TestAUsersJunkIsReadNoFasterThanItsRation(t *testing.T) {
	const connections, frames, perSecond = 32, 10, 500_000
	const atOnce = 128<<10 + 4*(40<<10) // the burst, and a turn in each of four lanes
	cell := gatewaytest.Start(t, 1)
	var junk []byte
	for range frames {
		junk = api.AppendBare(junk, api.KindItems, make([]byte, 2*api.MaxFrameItems)) // empty requests
	}
	var flooders []*bareClient
	for range connections {
		flooders = append(flooders, dialBare(t, cell, gatewaytest.User))
	}
	began := time.Now()
	var flooding sync.WaitGroup
	for _, c := range flooders {
		flooding.Go(func() {
			must(c.Write(junk))
			if got := c.collect(); got[meta.Invalid] != frames*api.MaxFrameItems {
				t.Errorf("got %v", got)
			}
		})
	}
	flooding.Wait()
	const asked = connections * frames * api.MaxFrameItems
	if took := time.Since(began); asked > atOnce+perSecond*took.Seconds() {
		t.Errorf("%d requests were refused in %v", asked, took)
	}
}
