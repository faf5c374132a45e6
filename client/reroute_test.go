package client_test

import (
	"context"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// joinByRelay returns a user who can make no new connection to the first cell while away is set.
func joinByRelay(t *testing.T, first *gatewaytest.Cell, config *client.Config) (_ user, away *atomic.Bool) {
	away = new(atomic.Bool)
	relay, gateway := must(net.Listen("tcp", "127.0.0.1:0")), first.Gateways[0].Address
	t.Cleanup(func() { relay.Close() })
	pass := func(near net.Conn) {
		defer near.Close()
		if away.Load() {
			return
		}
		far, err := net.Dial("tcp", gateway)
		if err != nil {
			return
		}
		defer far.Close()
		go io.Copy(far, near)
		_, _ = io.Copy(near, far)
	}
	go func() {
		for near, err := relay.Accept(); err == nil; near, err = relay.Accept() {
			go pass(near)
		}
	}()
	config.Cells[0].Gateways = []string{relay.Addr().String()}
	c := must(client.Dial(t.Context(), config, client.Options{Patience: ample}))
	t.Cleanup(c.Close)
	return user{must(c.OpenSession(t.Context(), 10*ample)), c}, away
}

// begin sends a request, and returns where its error will be.
func begin(send func(*meta.Request, func(*meta.Reply, error)), r meta.Request) <-chan error {
	ended := make(chan error, 1)
	send(&r, func(_ *meta.Reply, err error) { ended <- err })
	return ended
}

func TestCallsThatWaitWhileACellIsAddedAreRouted(t *testing.T) {
	ctx, first := t.Context(), gatewaytest.Start(t, 1)
	old, away := joinByRelay(t, first, must(client.LoadConfig(first.Config(gatewaytest.Admin))))

	// Two writes are in doubt as the gateway restarts. One has run, and one has not.
	var seen atomic.Int64
	first.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if calls[0].Op != meta.OpMkdir {
			return gatewaytest.Answered
		}
		seen.Add(1)
		return gatewaytest.Unanswered
	})
	ran := begin(old.Go, meta.Request{Op: meta.OpMkdir, Path: "/early"})
	gatewaytest.Eventually(t, "the write has run", func() bool { return seen.Load() > 0 })
	away.Store(true)
	first.Gateways[0].Hung.Store(true)
	first.Decide(func(int, []meta.Call) gatewaytest.Fate { return gatewaytest.NoMajority })
	lost := begin(old.Go, meta.Request{Op: meta.OpUnlink, Path: "/films"})
	gatewaytest.Eventually(t, "the second has been sent", func() bool { return client.AllSent(old.client) })
	first.Gateways[0].Kill()
	first.Gateways[0].Hung.Store(false)
	first.Decide(nil)

	first.Grow(1)
	maker := join(t, first, gatewaytest.Admin, ample)
	must(maker.MakeVolume(ctx, "/films", 0o755, "cell-1"))
	must(maker.Create(ctx, "/films/reel", 0o644, client.Content{}))
	read := begin(old.client.Go, meta.Request{Op: meta.OpStat, Path: "/films/reel"})
	unsent := begin(old.Go, meta.Request{Op: meta.OpCreate, Path: "/films/other"})
	away.Store(false)
	expect(t, old.Unlink(ctx, "/films"), meta.IsDirectory)
	expect(t, <-ran, meta.OK)
	expect(t, <-lost, meta.IsDirectory)
	expect(t, <-read, meta.OK)
	expect(t, <-unsent, meta.OK)
	if names := join(t, first, gatewaytest.Admin, ample).names(t, "/films"); !slices.Equal(names, []string{"other", "reel"}) {
		t.Errorf("/films holds %v", names)
	}
}

// A client of two cells learns of the third only as its request for the root is answered.
func TestARequestForTheRootReachesACellThatWasAddedMeanwhile(t *testing.T) {
	for _, op := range []meta.Op{meta.OpList, meta.OpSetAttr} {
		t.Run(op.String(), func(t *testing.T) {
			ctx, first := t.Context(), gatewaytest.Start(t, 1)
			old, away := joinByRelay(t, first, must(client.LoadConfig(first.Config(gatewaytest.Admin))))
			away.Store(true)
			first.Grow(2)
			// The second cell cannot be reached for now, or it would tell of the third.
			cells := must(client.LoadConfig(first.Config(gatewaytest.Admin))).Cells
			client.Learn(old.client, []client.CellConfig{cells[0], {Name: cells[1].Name, Gateways: []string{"127.0.0.1:1"}}})
			maker := join(t, first, gatewaytest.Admin, ample)
			must(maker.MakeVolume(ctx, "/films", 0o755, "cell-2"))
			answered := make(chan string)
			go func() { answered <- old.outcome(meta.Request{Op: op, Set: meta.SetMode, Mode: 0o755}) }()
			gatewaytest.Eventually(t, "the request waits", func() bool { return client.HasCall(old.client, op) })
			client.Readdress(old.client, 1, cells[1].Gateways[0])
			away.Store(false)
			got := <-answered
			if want := maker.outcome(meta.Request{Op: op}); got != want {
				t.Errorf("got %s, want %s", got, want)
			}
			if op == meta.OpSetAttr {
				ada := join(t, first, gatewaytest.User, ample)
				must(maker.MakeVolume(ctx, "/free", 0o755, "cell-2"))
				expect(t, maker.Rmdir(ctx, "/free"), meta.OK)
				expect(t, errorOf(ada.MakeVolume(ctx, "/free", 0o755, "cell-2")), meta.AccessDenied)
			}
		})
	}
}

// The monitor's view has a gateway that is down. It is not restarted when the cell is added, and then serves again.
func TestAGatewayThatMissedANewCellLosesNoVolume(t *testing.T) {
	ctx, first := t.Context(), gatewaytest.Start(t, 2)
	both := first.Gateways
	first.Gateways = both[1:]
	old := join(t, first, gatewaytest.Admin, ample)

	both[1].Hung.Store(true)
	first.Gateways = both[:1]
	first.Grow(1)
	maker := join(t, first, gatewaytest.Admin, ample)
	must(maker.MakeVolume(ctx, "/films", 0o755, "cell-1"))
	must(maker.Create(ctx, "/films/reel", 0o644, client.Content{}))
	both[1].Hung.Store(false)

	brief, cancel := context.WithTimeout(ctx, time.Second) // its only gateway is not served
	defer cancel()
	if err := old.Unlink(brief, "/films"); err == nil {
		t.Error("the volume's forward was removed")
	}
	expect(t, errorOf(join(t, first, gatewaytest.Admin, ample).client.Stat(ctx, "/films/reel")), meta.OK)
}
