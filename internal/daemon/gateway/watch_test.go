package gateway_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"strings"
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

// TestACellOfRules5ComesForwardByWayOfTheLastRelease in ./test resumes from real ones.
func TestACursorOfRules5IsTakenOnlyWithAnInode(t *testing.T) {
	ctx, m := t.Context(), api.NewMetadataClient(dial(t, gatewaytest.Start(t, 1), gatewaytest.Admin))
	dir := must(m.Mkdir(ctx, &api.MkdirRequest{Path: "/d"}))
	must(must(m.Watch(ctx, &api.ChangesRequest{Path: "/d"})).Recv())
	const withoutSlot = 1
	byPath := &api.ChangesRequest{Path: "/d", Cursor: withoutSlot}
	for _, err := range []error{errorOf(m.Changes(ctx, byPath)), errorOf(must(m.Watch(ctx, byPath)).Recv())} {
		expect(t, err, meta.CursorExpired)
		if !strings.Contains(fmt.Sprint(err), "inode") {
			t.Errorf("%q does not say how to go on", err)
		}
	}
	_, err := m.Changes(ctx, &api.ChangesRequest{At: dir.Inode, Cursor: withoutSlot})
	if strings.Contains(fmt.Sprint(err), "which directory") {
		t.Errorf("with an inode, the gateway said %q", err)
	}
}

func TestAReaderIsToldThatARemovedDirectoryTookEventsWithIt(t *testing.T) {
	ctx, m := t.Context(), api.NewMetadataClient(dial(t, gatewaytest.Start(t, 1), gatewaytest.Admin))
	must(m.Mkdir(ctx, &api.MkdirRequest{Path: "/d"}))
	stream := must(m.Watch(ctx, &api.ChangesRequest{Path: "/d"}))
	resumed := &api.ChangesRequest{Path: "/d", Cursor: must(stream.Recv()).Cursor}
	must(m.Rmdir(ctx, &api.RemoveRequest{Path: "/d"}))
	for _, err := range []error{errorOf(stream.Recv()), errorOf(m.Changes(ctx, resumed)), errorOf(must(m.Watch(ctx, resumed)).Recv())} {
		expect(t, err, meta.NotFound)
		if !strings.Contains(fmt.Sprint(err), "missed") {
			t.Errorf("%q does not tell of the loss", err)
		}
	}
}
