package client_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/api"
	"ledgerline/client"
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

func TestCallsOfNextWithShortDeadlinesAddUp(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	u := join(t, cell, gatewaytest.Admin, ample)
	watcher := must(u.client.Watch(t.Context(), "/", 0))
	cell.Decide(func(int, []meta.Call) gatewaytest.Fate {
		time.Sleep(20 * time.Millisecond) // so that no call outlasts a read
		return gatewaytest.Answered
	})
	for _, name := range []string{"first", "second"} {
		must(u.Mkdir(t.Context(), name, 0o755))
		gatewaytest.Eventually(t, "it hears of "+name, func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
			defer cancel()
			event, _ := watcher.Next(ctx)
			return event.Path == name
		})
	}
}

// forgetStreams relays connections to a gateway, but lets nothing through on those of gRPC.
func forgetStreams(t *testing.T, gateway string, forgotten *atomic.Bool) (address string) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	context.AfterFunc(t.Context(), func() { listener.Close() })
	relay := func(in net.Conn) {
		context.AfterFunc(t.Context(), func() { in.Close() })
		header := make([]byte, 5)
		io.ReadFull(in, header)
		hello := make([]byte, binary.BigEndian.Uint16(header[3:]))
		io.ReadFull(in, hello)
		if !bytes.Contains(hello, []byte(api.BareProtocol)) {
			forgotten.Store(true)
			return
		}
		out, err := net.Dial("tcp", gateway)
		if err != nil {
			return
		}
		defer out.Close()
		go io.Copy(in, out)
		out.Write(append(header, hello...))
		io.Copy(out, in)
	}
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			go relay(in)
		}
	}()
	return listener.Addr().String()
}

func TestAnIdleWatcherDoesNotRelyOnASilentStream(t *testing.T) {
	t.Parallel()
	cell := gatewaytest.Start(t, 1)
	config := must(client.LoadConfig(cell.Config(gatewaytest.Admin)))
	var forgotten atomic.Bool
	config.Cells[0].Gateways[0] = forgetStreams(t, config.Cells[0].Gateways[0], &forgotten)
	c := must(client.Dial(t.Context(), config, client.Options{Patience: ample}))
	defer c.Close()
	watcher := must(c.Watch(t.Context(), "/", 0))
	heard := make(chan error, 1)
	go func() { heard <- errorOf(watcher.Next(t.Context())) }()
	gatewaytest.Eventually(t, "it waits on a stream", forgotten.Load)
	cell.Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpMkdir, Path: "/new"}})
	select {
	case err := <-heard:
		expect(t, err, meta.OK)
	case <-time.After(18 * time.Second): // gRPC itself gives up a handshake after 20 s
		t.Error("it has not heard")
	}
}
