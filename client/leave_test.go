package client_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"ledgerline/internal/daemon/gateway"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// With one gateway, the client is still sending as that takes its leave. A write that ran twice would find its name taken.
func TestWritesWithoutASessionRunOnceThoughTheirGatewayLeaves(t *testing.T) {
	for _, gateways := range []int{1, 2} {
		t.Run(fmt.Sprint(gateways), func(t *testing.T) {
			t.Parallel()
			cell := gatewaytest.Start(t, gateways)
			c := dial(t, cell, ample)
			ctx, stop := context.WithCancel(t.Context())
			var writing sync.WaitGroup
			defer writing.Wait()
			defer stop()
			var done atomic.Int64
			for writer := range 16 {
				writing.Go(func() {
					for i := 0; ctx.Err() == nil; i++ {
						_, err := c.Do(t.Context(), &meta.Request{Op: meta.OpMkdir, Path: fmt.Sprintf("/%d-%d", writer, i), Mode: 0o755})
						if err != nil {
							t.Error(err)
						}
						done.Add(1)
					}
				})
			}
			for _, g := range cell.Gateways {
				before := done.Load()
				gatewaytest.Eventually(t, "more writes", func() bool { return done.Load() > before+100 })
				gateway.Leave(g.Actor)
				g.Kill()
				g.Start()
			}
		})
	}
}
