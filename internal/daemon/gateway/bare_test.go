package gateway_test

import (
	"crypto/tls"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/api"
	"ledgerline/client"
	"ledgerline/internal/daemon/gateway"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

// bareClient speaks api.BareProtocol by hand.
type bareClient struct {
	*tls.Conn
	t      *testing.T
	frames api.BareReader
}

func tryBare(t *testing.T, cell *gatewaytest.Cell, who *pki.Credentials) (*bareClient, error) {
	c, err := sayHello(t, cell, who, api.BareProtocol, api.Receipt{}.String(), api.OpensMark)
	if err != nil {
		return nil, err
	}
	kind, _, err := c.frames.Next()
	if err == nil && kind != api.KindCells {
		t.Errorf("the first frame is of kind %d", kind)
	}
	return c, err
}

func sayHello(t *testing.T, cell *gatewaytest.Cell, who *pki.Credentials, protocols ...string) (*bareClient, error) {
	config := who.ClientConfig(gatewaytest.Name)
	config.NextProtos = protocols
	conn, err := tls.Dial("tcp", cell.Gateways[0].Address, config)
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { conn.NetConn().Close() })
	_ = conn.SetDeadline(time.Now().Add(2 * time.Minute))
	return &bareClient{conn, t, api.BareReader{From: conn, MaxBodyBytes: api.MaxReplyFrameBytes}}, nil
}

func dialBare(t *testing.T, cell *gatewaytest.Cell, caller meta.Caller) *bareClient {
	return must(tryBare(t, cell, cell.Credentials(caller)))
}

func (c *bareClient) send(request meta.Request, times int) {
	must(c.Write(api.AppendBare(nil, api.KindItems, repeated(request, times).Items)))
}

// nextItems passes over receipts, and every other frame that holds no replies.
func (c *bareClient) nextItems() ([]byte, error) {
	for {
		kind, body, err := c.frames.Next()
		if err != nil || kind == api.KindItems || kind == api.KindCutOff {
			return body, err
		}
	}
}

// collect closes the client's side, and counts by code the replies that still come.
func (c *bareClient) collect() map[meta.Code]int {
	_ = c.CloseWrite()
	counts := map[meta.Code]int{}
	for {
		items, err := c.nextItems()
		if err == io.EOF {
			return counts
		} else if err != nil {
			c.t.Fatal(err)
		}
		for _, reply, rest, ok := api.CutItem(items); ok; _, reply, rest, ok = api.CutItem(rest) {
			counts[meta.Code(reply[0])]++
		}
	}
}

// countExecuted counts the calls that reach the cell from now on.
func countExecuted(cell *gatewaytest.Cell) *atomic.Int64 {
	executed := new(atomic.Int64)
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		executed.Add(int64(len(calls)))
		return gatewaytest.Answered
	})
	return executed
}

func TestABadBareFrameEndsTheConnectionAfterItsEarlierReplies(t *testing.T) {
	good := repeated(meta.Request{Op: meta.OpMkdir, Path: "a"}, 1).Items
	for name, frame := range map[string][]byte{
		"a cut item":       api.AppendBare(nil, api.KindItems, slices.Concat(good, []byte{2, 9})),
		"too many items":   api.AppendBare(nil, api.KindItems, slices.Repeat(good, api.MaxFrameItems+1)),
		"too many bytes":   api.AppendBare(nil, api.KindItems, make([]byte, api.MaxFrameBytes+1))[:api.BareHeaderBytes],
		"a gateway's kind": api.AppendBare(nil, api.KindCutOff, good),
	} {
		cell := gatewaytest.Start(t, 1)
		c, executed := dialBare(t, cell, gatewaytest.User), countExecuted(cell)
		c.send(meta.Request{Op: meta.OpStat}, 1)
		must(c.Write(frame))
		replies, _ := c.nextItems()
		kind, why, _ := c.frames.Next()
		_, _, end := c.frames.Next()
		if len(replies) == 0 || kind != api.KindFailure || !strings.HasPrefix(string(why), "INVALID") || end == nil || executed.Load() != 1 {
			t.Errorf("%s: %x, then %q of kind %d, then %v; %d calls ran", name, replies, why, kind, end, executed.Load())
		}
	}
}

func TestABareClientThatDoesNotReadIsBoundedAndDelaysNobody(t *testing.T) {
	const asked, userReplyBytes, kernelBytes = 3000, 64 << 20, 64 << 20
	cell := gatewaytest.Start(t, 1)
	m := api.NewMetadataClient(dial(t, cell, gatewaytest.Admin))
	large := fillPage(t, m)
	c, executed := dialBare(t, cell, gatewaytest.User), countExecuted(cell)
	// A slow machine takes longer to make the replies than a client may leave them unread.
	gatewaytest.Eventually(t, "its connection is kept", func() bool { return gateway.KeepUnread(cell.Gateways[0].Actor) == 1 })
	c.send(large, asked)
	gatewaytest.Eventually(t, "all have run", func() bool { return executed.Load() == asked })
	c.send(meta.Request{Op: meta.OpStat, Path: "missing"}, 1)
	const others = 16 // so that one shares its lane
	for range others {
		other := dialBare(t, cell, meta.Caller{Name: "bob"})
		if other.send(meta.Request{Op: meta.OpStat}, 1); other.collect()[meta.OK] != 1 {
			t.Error("another caller was not answered")
		}
	}
	if executed.Load() != asked+others {
		t.Error("a client that does not read was read from")
	}
	got := c.collect()
	if got[meta.OK]+got[meta.Overloaded] != asked || got[meta.OK]*meta.PageBytes > userReplyBytes+kernelBytes || got[meta.NotFound] != 1 {
		t.Errorf("got %v", got)
	}
}

func TestBareConnectionsAreCountedAndGivenBack(t *testing.T) {
	const userConnections = 2048
	cell := gatewaytest.Start(t, 1)
	who := cell.Credentials(gatewaytest.User)
	var last *bareClient
	for range userConnections {
		last = must(tryBare(t, cell, who))
	}
	if errorOf(tryBare(t, cell, who)) == nil {
		t.Error("one connection too many was let in")
	}
	last.NetConn().Close()
	gatewaytest.Eventually(t, "there is room again", func() bool { return errorOf(tryBare(t, cell, who)) == nil })
}

func TestASilentBareClientIsProbedAndThenDropped(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	silent, alive := dialBare(t, cell, gatewaytest.User), dialBare(t, cell, gatewaytest.User)
	for range 4 {
		gateway.CheckSilences(cell.Gateways[0].Actor)
	}
	for _, c := range []*bareClient{silent, alive} {
		if kind, _, err := c.frames.Next(); kind != api.KindProbe {
			t.Fatalf("got a frame of kind %d (%v)", kind, err)
		}
	}
	alive.send(meta.Request{}, 0)
	_, _, _ = alive.frames.Next()
	gateway.CheckSilences(cell.Gateways[0].Actor)
	if _, _, err := silent.frames.Next(); err != io.EOF {
		t.Errorf("the silent client got %v", err)
	}
	if alive.send(meta.Request{Op: meta.OpStat}, 1); alive.collect()[meta.OK] != 1 {
		t.Error("the client that answered was dropped")
	}
}

func TestAnIdleGoClientAnswersProbes(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	c := must(client.Dial(t.Context(), must(client.LoadConfig(cell.Config(gatewaytest.User))), client.Options{Patience: time.Minute}))
	defer c.Close()
	actor := cell.Gateways[0].Actor
	for range 4 {
		gateway.CheckSilences(actor)
	}
	gatewaytest.Eventually(t, "it has spoken", func() bool { return slices.Equal(gateway.Silences(actor), []int64{0}) })
}

func TestTheFirstBareProtocolIsRefused(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	_, err := sayHello(t, cell, cell.Credentials(gatewaytest.Admin), "ledgerline/1")
	if err == nil || !strings.Contains(err.Error(), "no application protocol") {
		t.Errorf("the handshake gave %v", err)
	}
}

func TestABarePipelineThatOffersNoReceiptIsToldWhyItIsRefused(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	c := must(sayHello(t, cell, cell.Credentials(gatewaytest.Admin), api.BareProtocol, "ledgerline/1"))
	kind, reason, err := c.frames.Next()
	if kind != api.KindFailure || !strings.Contains(string(reason), api.Receipt{}.String()) {
		t.Fatalf("its first frame is of kind %d, and says %q (%v)", kind, reason, err)
	}
	kind, _, err = c.frames.Next()
	if err == nil {
		t.Errorf("a frame of kind %d followed", kind)
	}
}

// It would take a withheld locator for a real one.
func TestAUsersClientThatOpensNothingIsRefusedWhileOpensAreRecorded(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	hello := func(caller meta.Caller, marks ...string) (*bareClient, api.Kind, string) {
		c := must(sayHello(t, cell, cell.Credentials(caller), append([]string{api.BareProtocol, api.Receipt{}.String()}, marks...)...))
		kind, body, err := c.frames.Next()
		if err != nil {
			t.Fatal(err)
		}
		return c, kind, string(body)
	}
	earlier, kind, _ := hello(gatewaytest.User)
	if kind != api.KindCells {
		t.Fatalf("before the log is started, its first frame is of kind %d", kind)
	}
	cell.Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpSetAudit, Mode: uint32(meta.AuditOpens), Size: 100}})
	gatewaytest.Eventually(t, "the earlier connection is ended", func() bool {
		_, _ = earlier.Write(api.AppendBare(nil, api.KindItems, nil)) // the read fails too
		_, _, err := earlier.frames.Next()
		return err != nil
	})
	if _, kind, reason := hello(gatewaytest.User); kind != api.KindFailure || !strings.Contains(reason, "audit log") {
		t.Errorf("its first frame is of kind %d, and says %q", kind, reason)
	}
	_, ofAdministrator, _ := hello(gatewaytest.Admin)
	_, ofNewClient, _ := hello(gatewaytest.User, api.OpensMark)
	if ofAdministrator != api.KindCells || ofNewClient != api.KindCells {
		t.Errorf("an administrator's first frame is of kind %d, and a new client's of kind %d", ofAdministrator, ofNewClient)
	}
}
