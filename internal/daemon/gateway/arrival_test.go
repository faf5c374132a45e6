package gateway_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"ledgerline/api"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestAMessageThatIsTooLongOrUnreadableIsInvalid(t *testing.T) {
	ctx, conn := t.Context(), dial(t, gatewaytest.Start(t, 1), gatewaytest.User)
	m := api.NewMetadataClient(conn)
	expect(t, errorOf(m.SetXattr(ctx, &api.SetXattrRequest{Name: "user.a", Value: make([]byte, 300_000)})), meta.Invalid)
	expect(t, errorOf(must(m.Watch(ctx, &api.ChangesRequest{Path: string(make([]byte, 300_000))})).Recv()), meta.Invalid)
	pathThatIsNoUTF8 := wrapperspb.Bytes([]byte{0xff})
	expect(t, conn.Invoke(ctx, api.Metadata_Stat_FullMethodName, pathThatIsNoUTF8, new(api.Attr)), meta.Invalid)
}

func TestAnOversizedFrameCostsNoEarlierReply(t *testing.T) { expectAReplyBeforeAFrameOf(t, 300_000) }

func expectAReplyBeforeAFrameOf(t *testing.T, bytes int) {
	cell := gatewaytest.Start(t, 1)
	stream := must(api.NewMetadataClient(dial(t, cell, gatewaytest.User)).Pipeline(t.Context()))
	cell.Decide(func(int, []meta.Call) gatewaytest.Fate {
		time.Sleep(300 * time.Millisecond) // the second frame arrives meanwhile
		return gatewaytest.Answered
	})
	must(0, stream.Send(repeated(meta.Request{Op: meta.OpMkdir, Path: "d"}, 1)))
	_ = stream.Send(&api.Frame{Items: api.AppendItem(nil, 1, make([]byte, bytes))}) // Recv has the better error
	_, err := stream.Recv()
	if err != nil {
		t.Fatalf("the first frame got no reply: %v", err)
	}
	expect(t, errorOf(stream.Recv()), meta.Invalid)
}

func TestUnwatchTakesAHandle(t *testing.T) {
	ctx, m := t.Context(), api.NewMetadataClient(dial(t, gatewaytest.Start(t, 1), gatewaytest.User))
	must(m.Mkdir(ctx, &api.MkdirRequest{Path: "d"}))
	must(must(m.Watch(ctx, &api.ChangesRequest{Path: "d"})).Recv())
	session := must(m.OpenSession(ctx, &api.OpenSessionRequest{TtlMs: 60_000})).Session
	handle := must(m.Open(ctx, &api.OpenRequest{Path: "d", Read: true, Session: session, RequestId: 1})).Handle
	_, err := m.Unwatch(ctx, &api.PathRequest{Handle: handle, Session: session, RequestId: 2})
	if err != nil {
		t.Error(err)
	}
}
