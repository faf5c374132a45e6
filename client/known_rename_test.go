//go:build known

package client_test

import (
	"testing"

	"ledgerline/api"
	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestARenameInASessionNeverFailsAGuardThatItDidNotGive(t *testing.T) {
	cells, u := threeCells(t)
	must(u.Create(t.Context(), "/current", 0o644, client.Content{}))
	must(u.Create(t.Context(), "/new", 0o644, client.Content{}))
	rename := &api.RenameRequest{Path: "/new", ToPath: "/current", Session: u.ownSession(t), RequestId: 1}
	justBefore(cells[0], meta.OpRename, meta.Request{Op: meta.OpUnlink, Path: "current"}, meta.Request{Op: meta.OpCreate, Path: "current"})
	if err := codeIn(byGRPC(t, cells, 0, gatewaytest.Admin).Rename(t.Context(), rename)); err != nil {
		t.Errorf("a rename with no guard got %v", err)
	}
}
