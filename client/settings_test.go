package client_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestOverlappingSettingsLeaveEveryCellAlike(t *testing.T) {
	cells, u := threeCells(t)
	ctx := t.Context()
	overtake(cells, meta.OpSetGauge, meta.Request{Op: meta.OpSetGauge, Mode: meta.GaugeSpan, Size: 1000})
	must(0, u.client.SetTrashPeriod(ctx, 30*24*time.Hour))
	first := must(u.client.Gauges(ctx, 0)).Period()
	for i := range cells {
		if period := must(u.client.Gauges(ctx, i)).Period(); period != first {
			t.Errorf("the cells' periods differ: %v and %v", first, period)
		}
	}
}

// No request reads these settings, so each cell's value is taken from the last write that it runs.
func TestOverlappingTermsAndSharesLeaveEveryCellAlike(t *testing.T) {
	for op, set := range map[meta.Op]func(c *client.Client, value uint32) error{
		meta.OpSetShares: func(c *client.Client, value uint32) error { return c.SetShares(t.Context(), "alice", value) },
		meta.OpSetLongestTerm: func(c *client.Client, value uint32) error {
			return c.SetLongestTerm(t.Context(), time.Duration(value)*time.Hour)
		},
	} {
		cells, quick := threeCells(t)
		var mu sync.Mutex
		values := make([]uint64, len(cells))
		valueIn := func(i int) uint64 {
			mu.Lock()
			defer mu.Unlock()
			return values[i]
		}
		// The second cell refuses the slow client's value until the quick one has finished.
		var hasFinished atomic.Bool
		for i, cell := range cells {
			cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
				mu.Lock()
				defer mu.Unlock()
				last := values[i]
				for _, call := range calls {
					if call.Op != op {
						continue
					}
					last = uint64(call.Limit) + call.Period/3600
					if i == 1 && last == 2 && !hasFinished.Load() {
						return gatewaytest.NoMajority
					}
				}
				values[i] = last
				return gatewaytest.Answered
			})
		}
		slow := join(t, cells[0], gatewaytest.Admin, ample)
		ended := make(chan error, 1)
		go func() { ended <- set(slow.client, 2) }()
		gatewaytest.Eventually(t, "the slow write in the first cell", func() bool { return valueIn(0) != 0 })
		must(0, set(quick.client, 3))
		hasFinished.Store(true)
		must(0, <-ended)
		if valueIn(0) != valueIn(1) || valueIn(0) != valueIn(2) {
			t.Errorf("%v has left the values %d, %d and %d", op, valueIn(0), valueIn(1), valueIn(2))
		}
	}
}
