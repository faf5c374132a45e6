package gateway_test

import (
	"fmt"
	"testing"

	"ledgerline/api"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestFilesOfOneVersionDoNotTakeEachOthersLocators(t *testing.T) {
	ctx, m := t.Context(), api.NewMetadataClient(dial(t, gatewaytest.Start(t, 1), gatewaytest.User))
	must(m.Create(ctx, &api.CreateRequest{Path: "/a"}))
	must(m.Create(ctx, &api.CreateRequest{Path: "/b"}))
	must(m.Rename(ctx, &api.RenameRequest{Path: "/a", ToPath: "/b", Exchange: true}))
	a := must(m.Stat(ctx, &api.PathRequest{Path: "/a"}))
	locator := fmt.Sprintf("0123456789abcdef/00/%d-%d-AAAAAAAAAAAAAAAA", a.Inode, a.Version)
	expect(t, errorOf(m.SetAttr(ctx, &api.SetAttrRequest{Path: "/b", Size: new(uint64(1)), Locator: &locator})), meta.VersionMismatch)
	must(m.SetAttr(ctx, &api.SetAttrRequest{Path: "/a", Size: new(uint64(1)), Locator: &locator}))
}
