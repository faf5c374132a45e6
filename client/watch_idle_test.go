package client_test

import (
	"sync/atomic"
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// The change comes between the watcher's last poll and its stream's first read, or once its gateway has failed.
func TestAnIdleWatcherMissesNothing(t *testing.T) {
	for name, harm := range map[string]func(*gatewaytest.Gateway){
		"as it begins to wait": nil,
		"killed":               (*gatewaytest.Gateway).Kill,
		"hung":                 func(g *gatewaytest.Gateway) { g.Hung.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cell := gatewaytest.Start(t, 2)
			c := dial(t, cell, ample)
			watcher := must(c.Watch(t.Context(), "/", 0))
			change := meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpMkdir, Path: "/new"}}
			var waitsOn atomic.Pointer[gatewaytest.Gateway]
			cell.Decide(func(gateway int, calls []meta.Call) gatewaytest.Fate {
				// Only a stream looks its directory up by number.
				if calls[0].Op == meta.OpStat && calls[0].At != 0 && waitsOn.Swap(cell.Gateways[gateway]) == nil && harm == nil {
					cell.Interpose(change)
				}
				return gatewaytest.Answered
			})
			heard := make(chan error, 1)
			go func() { heard <- errorOf(watcher.Next(t.Context())) }()
			gatewaytest.Eventually(t, "it waits on a stream", func() bool { return waitsOn.Load() != nil })
			if harm != nil {
				harm(waitsOn.Load())
				cell.Plant(change)
			}
			gatewaytest.Eventually(t, "it has heard", func() bool { return len(heard) > 0 })
			expect(t, <-heard, meta.OK)
		})
	}
}
