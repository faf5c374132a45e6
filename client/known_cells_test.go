//go:build known

package client_test

import (
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestARetriedUnholdGetsItsFirstAnswerThoughTheHoldIsBack(t *testing.T) {
	cells := []*gatewaytest.Cell{gatewaytest.Start(t, 1)}
	u, ctx := join(t, cells[0], gatewaytest.Admin, ample), t.Context()
	linkEverywhere(t, u.Session)
	must(u.Hold(ctx, "/d0/f", "case"))
	unhold := meta.Request{Op: meta.OpUnhold, Path: "/d0/f", Name: "case", Session: u.ownSession(t), ID: 1}
	must(u.client.Do(ctx, &unhold))
	must(u.Hold(ctx, "/d0/f", "case"))
	if again := inOneFrame(t, byGRPC(t, cells, 0, gatewaytest.Admin), unhold); again.Code != meta.OK {
		t.Errorf("the retry of a confirmed Unhold got %v", again.Code)
	}
}

func TestACursorGivesNoChangesOfAnotherCellThatHasLeapt(t *testing.T) {
	cells, _ := threeCells(t)
	cells[1].Recover(cells[1].CopyWithLeap(1 << 38))
	expectNoChangesOfAnotherCell(t, cells)
}
