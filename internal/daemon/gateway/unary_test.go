package gateway_test

import (
	"testing"

	"ledgerline/api"
	"ledgerline/internal/daemon/gateway/gatewaytest"
)

func TestAWatchStaysWithItsDirectory(t *testing.T) {
	for _, by := range []string{"path", "handle"} {
		t.Run(by, func(t *testing.T) {
			ctx, m := t.Context(), api.NewMetadataClient(dial(t, gatewaytest.Start(t, 1), gatewaytest.Admin))
			must(m.Mkdir(ctx, &api.MkdirRequest{Path: "/live"}))
			must(m.Mkdir(ctx, &api.MkdirRequest{Path: "/spare"}))
			must(must(m.Watch(ctx, &api.ChangesRequest{Path: "/spare"})).Recv())
			request := &api.ChangesRequest{Path: "/live"}
			if by == "handle" {
				session := must(m.OpenSession(ctx, &api.OpenSessionRequest{TtlMs: 600_000})).Session
				opened := must(m.Open(ctx, &api.OpenRequest{Path: "/live", Read: true, Session: session, RequestId: 1}))
				request = &api.ChangesRequest{Handle: opened.Handle, Session: session}
			}
			stream := must(m.Watch(ctx, request))
			if _, err := stream.Recv(); err != nil {
				t.Fatal(err)
			}
			must(m.Rename(ctx, &api.RenameRequest{Path: "/live", ToPath: "/spare", Exchange: true}))
			must(m.Create(ctx, &api.CreateRequest{Path: "/live/elsewhere"}))
			must(m.Create(ctx, &api.CreateRequest{Path: "/spare/wanted"}))
			for {
				changes, err := stream.Recv()
				if err != nil {
					t.Fatal(err)
				}
				for _, event := range changes.Events {
					if event.Path == "wanted" {
						return
					} else if event.Path == "elsewhere" {
						t.Fatal("the stream has another directory's events")
					}
				}
			}
		})
	}
}
