package gateway_test

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"ledgerline/api"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// stingyClient speaks gRPC by hand, and gives the gateway no window in which to send a message.
type stingyClient struct {
	*http2.Framer
	conn   *tls.Conn
	stream uint32
}

func dialStingy(t *testing.T, cell *gatewaytest.Cell) *stingyClient {
	config := cell.Credentials(gatewaytest.User).ClientConfig(gatewaytest.Name)
	config.NextProtos = []string{"h2"}
	conn := must(tls.Dial("tcp", cell.Gateways[0].Address, config))
	t.Cleanup(func() { conn.NetConn().Close() })
	must(conn.Write([]byte(http2.ClientPreface)))
	c := &stingyClient{Framer: http2.NewFramer(conn, conn), conn: conn, stream: 1}
	must(0, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	return c
}

func (c *stingyClient) call(method string, request proto.Message) error {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "https"}, {":authority", "gateway"}, {":path", method}, {"content-type", "application/grpc"},
	} {
		must(0, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	message, stream := must(proto.Marshal(request)), c.stream
	c.stream += 2
	if err := c.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: block.Bytes(), EndHeaders: true}); err != nil {
		return err
	}
	return c.WriteData(stream, true, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...))
}

// queuedUntilRefused calls one at a time, and returns how many replies the gateway has taken on before it refuses one.
func (c *stingyClient) queuedUntilRefused(method string, request proto.Message, most int) (queued int) {
	for queued < most {
		stream := c.stream
		must(0, c.call(method, request))
		for answered := false; !answered; {
			headers, ok := must(c.ReadFrame()).(*http2.HeadersFrame)
			if answered = ok && headers.StreamID == stream; answered && headers.StreamEnded() {
				return queued
			}
		}
		queued++
	}
	return queued
}

func TestUnreadUnaryRepliesAreCountedUntilTheyLeave(t *testing.T) {
	const userStreams, userReplyBytes = 2048, 64 << 20
	for name, c := range map[string]struct{ valueBytes, most int }{
		"small": {1, userStreams},
		"large": {meta.MaxXattrValue, userReplyBytes/meta.MaxXattrValue + 1},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cell := t.Context(), gatewaytest.Start(t, 1)
			m := api.NewMetadataClient(dial(t, cell, gatewaytest.User))
			must(m.Create(ctx, &api.CreateRequest{Path: "/f"}))
			must(m.SetXattr(ctx, &api.SetXattrRequest{Path: "/f", Name: "user.x", Value: make([]byte, c.valueBytes)}))
			read := &api.GetXattrRequest{Path: "/f", Name: "user.x"}
			stingy := dialStingy(t, cell)
			queued := stingy.queuedUntilRefused(api.Metadata_GetXattr_FullMethodName, read, 2*c.most)
			if queued > c.most || queued < c.most/2 {
				t.Fatalf("the gateway holds %d replies", queued)
			}
			stingy.conn.NetConn().Close()
			gatewaytest.Eventually(t, "there is room again", func() bool { return errorOf(m.GetXattr(ctx, read)) == nil })
		})
	}
}

func TestAReplyThatWasReadGivesItsPlaceBack(t *testing.T) {
	const userStreams = 2048
	ctx, m := t.Context(), api.NewMetadataClient(dial(t, gatewaytest.Start(t, 1), gatewaytest.User))
	session := &api.SessionRequest{Session: must(m.OpenSession(ctx, &api.OpenSessionRequest{TtlMs: 600_000})).Session}
	for range userStreams + 100 {
		must(m.KeepAlive(ctx, session)) // its reply is empty
	}
}

// Each refusal repeats the long name of the method, and needs no window.
func TestAGRPCClientThatDoesNotReadIsNotReadFrom(t *testing.T) {
	const nameBytes, mostBytes = 6000, 256 << 20
	c := dialStingy(t, gatewaytest.Start(t, 1))
	method := "/ledgerline.v1.Metadata/" + strings.Repeat("~", nameBytes)
	for sent := 0; sent < mostBytes; sent += nameBytes {
		_ = c.conn.SetWriteDeadline(time.Now().Add(time.Second))
		if err := c.call(method, new(api.PathRequest)); errors.Is(err, os.ErrDeadlineExceeded) {
			return
		} else if err != nil {
			t.Fatal(err)
		}
	}
	t.Error("the gateway has taken every call, and holds their refusals")
}
