package gateway_test

import (
	"crypto/tls"
	"errors"
	"io"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"ledgerline/api"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestAWatchOutlastsPassingRefusals(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	stream := must(api.NewMetadataClient(dial(t, cell, gatewaytest.Admin)).Watch(t.Context(), &api.ChangesRequest{Path: "/"}))
	must(stream.Recv())
	fates := []gatewaytest.Fate{gatewaytest.Overloaded, gatewaytest.NoMajority, gatewaytest.Overloaded}
	cell.Decide(func(int, []meta.Call) gatewaytest.Fate {
		if len(fates) == 0 {
			cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpMkdir, Path: "/new"}})
			return gatewaytest.Answered
		}
		fate := fates[0]
		fates = fates[1:]
		return fate
	})
	changes, err := stream.Recv()
	if len(changes.GetEvents()) != 1 {
		t.Fatalf("got %v, %v", changes, err)
	}
	cell.Decide(func(int, []meta.Call) gatewaytest.Fate { return gatewaytest.NoMajority })
	_, err = stream.Recv()
	if !errors.Is(api.CodeError(err), meta.NoMajority) {
		t.Errorf("a lasting outage gave %v", err)
	}
}

// gRPC's own client pings ten seconds apart at the least, so this one speaks HTTP/2 itself.
func TestAClientMayKeepItsConnectionAlive(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	config := cell.Credentials(gatewaytest.Admin).ClientConfig(gatewaytest.Name)
	config.NextProtos = []string{http2.NextProtoTLS}
	conn := must(tls.Dial("tcp", cell.Gateways[0].Address, config))
	defer conn.Close()
	must(io.WriteString(conn, http2.ClientPreface))
	framer := http2.NewFramer(conn, conn)
	must(0, framer.WriteSettings())
	for ping := range 5 {
		must(0, framer.WritePing(false, [8]byte{}))
		for frame := must(framer.ReadFrame()); frame.Header().Type != http2.FramePing; frame = must(framer.ReadFrame()) {
			if frame.Header().Type == http2.FrameGoAway {
				t.Fatalf("it was sent away after %d pings", ping)
			}
		}
		time.Sleep(time.Second)
	}
}
