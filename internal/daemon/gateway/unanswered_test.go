package gateway_test

import (
	"sync"
	"testing"

	"ledgerline/api"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestIDsThatRiseByOneDoNotStopAUsersWrites(t *testing.T) {
	ctx, m := t.Context(), api.NewMetadataClient(dial(t, gatewaytest.Start(t, 1), gatewaytest.User))
	const sessions = 16
	var writers sync.WaitGroup
	for range sessions {
		s := must(m.OpenSession(ctx, &api.OpenSessionRequest{TtlMs: 600_000})).Session
		writers.Go(func() {
			for id := uint64(1); id <= meta.ShareRetries/sessions+10; id++ {
				_, err := m.Nonce(ctx, &api.NonceRequest{Session: s, RequestId: id})
				if err != nil {
					t.Errorf("write %d: %v", id, err)
					return
				}
			}
		})
	}
	writers.Wait()
}

func TestUnansweredFreesReplies(t *testing.T) {
	cell := gatewaytest.StartUnder(t, 1, meta.OldestRules)
	ctx, m := t.Context(), api.NewMetadataClient(dial(t, cell, gatewaytest.User))
	s := must(m.OpenSession(ctx, &api.OpenSessionRequest{TtlMs: 600_000})).Session
	pipeline := must(m.Pipeline(ctx))
	write := func(id, unanswered uint64) error {
		return errorOf(m.Nonce(ctx, &api.NonceRequest{Session: s, RequestId: id, Unanswered: unanswered}))
	}
	writeInPipeline := func(id uint64) {
		request := meta.Request{Op: meta.OpNonce, Session: s, ID: id, Unanswered: id}
		must(0, pipeline.Send(&api.Frame{Items: api.AppendItem(nil, id, request.Append(nil))}))
		_, reply, _, _ := api.CutItem(must(pipeline.Recv()).Items)
		if meta.Code(reply[0]) != meta.OK {
			t.Errorf("write %d got %v", id, meta.Code(reply[0]))
		}
	}
	must(0, write(1, 1))
	must(0, write(2, 1))
	must(0, write(1, 1))
	must(0, write(4, 2))
	expect(t, write(1, 1), meta.StaleRequest)
	must(0, write(2, 2))
	writeInPipeline(5)
	expect(t, write(4, 4), meta.StaleRequest)
	expect(t, write(6, 7), meta.Invalid)
	must(m.Stat(ctx, &api.PathRequest{Session: s, RequestId: 6, Unanswered: 6}))
	must(m.Mkdir(ctx, &api.MkdirRequest{Path: "d", RequestId: 6, Unanswered: 6}))
}
