package gateway_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/status"

	"ledgerline/api"
	"ledgerline/internal/core/flow"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// On gRPC's pipeline an error is one byte.
func TestARefusalIsExplainedToThoseWhoCanReadIt(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	cell.Decide(func(int, []meta.Call) gatewaytest.Fate { return gatewaytest.Overloaded })
	stat := meta.Request{Op: meta.OpStat}
	expectReply := func(over string, items, want []byte) {
		if _, reply, _, _ := api.CutItem(items); !bytes.Equal(reply, want) {
			t.Errorf("over %s the reply was %x, not %x", over, reply, want)
		}
	}
	c := dialBare(t, cell, gatewaytest.User)
	c.send(stat, 1)
	var items []byte
	for len(items) == 0 {
		items = must(c.nextItems())
	}
	expectReply("a bare pipeline", items, flow.CellFull)

	m := api.NewMetadataClient(dial(t, cell, gatewaytest.User))
	stream := must(m.Pipeline(t.Context()))
	_ = stream.Send(repeated(stat, 1))
	expectReply("a gRPC pipeline", must(stream.Recv()).Items, meta.Overloaded.Reply())

	_, err := m.Stat(t.Context(), new(api.PathRequest))
	expect(t, err, meta.Overloaded)
	saysWait := slices.ContainsFunc(status.Convert(err).Details(), func(detail any) bool {
		info, _ := detail.(*errdetails.RetryInfo)
		return info.GetRetryDelay().AsDuration() > 0
	})
	if !saysWait || !strings.Contains(err.Error(), "more than it can do") {
		t.Errorf("a typed call got %v, with %v", err, status.Convert(err).Details())
	}
}
