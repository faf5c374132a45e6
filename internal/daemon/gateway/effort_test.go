package gateway_test

import (
	"context"
	"crypto/tls"
	"io"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgerline/api"
	"ledgerline/internal/daemon/gateway"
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

// goroutinesIn counts those that are in a function, or were started by it.
func goroutinesIn(function string) (count int) {
	stacks := make([]byte, 8<<20)
	for stack := range strings.SplitSeq(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
		if strings.Contains(stack, function) {
			count++
		}
	}
	return count
}

func TestAPipelineThatWaitsForItsRationEndsWithItsStream(t *testing.T) {
	const streams, reader = 20, "(*pipeline).readStream"
	cell := gatewaytest.Start(t, 1)
	m := api.NewMetadataClient(dial(t, cell, gatewaytest.User))
	must(m.Stat(t.Context(), new(api.PathRequest)))
	gateway.Indebt(cell.Gateways[0].Actor)
	ctx, reset := context.WithCancel(t.Context())
	defer reset()
	for range streams {
		must(0, must(m.Pipeline(ctx)).Send(repeated(meta.Request{Op: meta.OpStat}, 1)))
	}
	gatewaytest.Eventually(t, "each has a reader", func() bool { return goroutinesIn(reader) >= streams })
	must(m.Stat(t.Context(), new(api.PathRequest))) // by now every frame has arrived
	reset()
	gatewaytest.Eventually(t, "the readers have ended", func() bool { return goroutinesIn(reader) == 0 })
}

func TestABarePipelineThatWaitsForItsRationEndsWithItsConnection(t *testing.T) {
	const waiter = "(*bare).takeTurn"
	cell := gatewaytest.Start(t, 1)
	c, actor := dialBare(t, cell, gatewaytest.User), cell.Gateways[0].Actor
	gateway.Indebt(actor)
	gatewaytest.Eventually(t, "it waits", func() bool {
		c.send(meta.Request{Op: meta.OpStat}, 1)
		return goroutinesIn(waiter+".func") > 0
	})
	c.NetConn().Close()
	cell.Gateways[0].Kill()
	gatewaytest.Eventually(t, "the waiter has ended", func() bool { return goroutinesIn(waiter) == 0 })
}

func TestAUsersTinyFramesAreReadNoFasterThanItsRation(t *testing.T) {
	const frames, atOnce, perSecond = 500_000, 128 << 10, 500_000
	const (
		prefaceAndSettings = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
		windowUpdate       = "\x00\x00\x04\x08\x00\x00\x00\x00\x00" + "\x00\x00\x00\x01"
	)
	cell := gatewaytest.Start(t, 1)
	config := cell.Credentials(gatewaytest.User).ClientConfig(gatewaytest.Name)
	config.NextProtos = []string{"h2"}
	conn := must(tls.Dial("tcp", cell.Gateways[0].Address, config))
	defer conn.Close()
	began := time.Now()
	must(io.WriteString(conn, prefaceAndSettings+strings.Repeat(windowUpdate, frames)))
	must(0, conn.CloseWrite())
	_, _ = io.Copy(io.Discard, conn) // the gateway hangs up when it has read them all
	if took := time.Since(began); 2*frames > atOnce+perSecond*took.Seconds() {
		t.Errorf("%d frames were read in %v", frames, took)
	}
}
