package client_test

import (
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestAStrangersSymlinkInAStickyDirectoryIsNotFollowedInAnyCell(t *testing.T) {
	cells, admin := threeCells(t)
	ctx, ada := t.Context(), join(t, cells[0], gatewaytest.User, ample)
	must(admin.MakeVolume(ctx, "/deeds", 0o755, "cell-1"))
	must(admin.MakeVolume(ctx, "/tmp", 0o777, "cell-2"))
	must(admin.Do(ctx, &meta.Request{Op: meta.OpSetAttr, Path: "/tmp", Set: meta.SetMode, Mode: 0o1777}))
	must(ada.Mkdir(ctx, "/tmp/hers", 0o755))
	for link, want := range map[string]meta.Code{"/scans": meta.AccessDenied, "/tmp/scans": meta.AccessDenied, "/tmp/hers/scans": meta.OK} {
		must(ada.Symlink(ctx, "/deeds", link))
		expect(t, errorOf(admin.Chmod(ctx, link, 0o755)), want)
		expect(t, errorOf(admin.Mkdir(ctx, link+"/box", 0o755)), want)
		expect(t, errorOf(admin.client.Stat(ctx, link)), want)
		expect(t, errorOf(ada.client.Stat(ctx, link)), meta.OK)
	}
}
