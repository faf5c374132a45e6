package gateway_test

import (
	"strings"
	"testing"

	"ledgerline/api"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestNoTypedCallTakesARootFromAUser(t *testing.T) {
	ctx, user := t.Context(), api.NewMetadataClient(dial(t, gatewaytest.Start(t, 1), gatewaytest.User))
	locator := "0123456789abcdef/00/2-2-AAAAAAAAAAAAAAAA.large+" + strings.Repeat("0", 64)
	s := must(user.OpenSession(ctx, &api.OpenSessionRequest{TtlMs: 60_000})).Session
	opened := must(user.CreateOpen(ctx, &api.CreateOpenRequest{Path: "/f", Write: true, Session: s, RequestId: 1}))
	must(user.SetAttr(ctx, &api.SetAttrRequest{Path: "/f", Size: new(uint64(7)), Locator: new("blob")}))
	expect(t, errorOf(user.Create(ctx, &api.CreateRequest{Path: "/g", Locator: locator})), meta.NotPermitted)
	expect(t, errorOf(user.SetAttr(ctx, &api.SetAttrRequest{Path: "/f", Size: new(uint64(7)), Locator: &locator})), meta.NotPermitted)
	closing := &api.SetAttrRequest{Handle: opened.Handle, Size: new(uint64(7)), Locator: &locator, Session: s, RequestId: 2}
	expect(t, errorOf(user.SetAttrClose(ctx, closing)), meta.NotPermitted)
}
