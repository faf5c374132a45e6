package gateway_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/emptypb"

	"ledgerline/api"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestAProgramThatLacksTheCellsRulesGetsNoCopy(t *testing.T) {
	admin := api.NewCellClient(dial(t, gatewaytest.Start(t, 1), gatewaytest.Admin))
	gatewaytest.Eventually(t, "a view", func() bool { return must(admin.Status(t.Context(), new(emptypb.Empty))).Rules != 0 })
	expect(t, errorOf(admin.CopyRange(t.Context(), &api.CopyRangeRequest{NewestRules: uint32(meta.NewestRules - 1)})), meta.NotPermitted)
}

func TestARangesReplyNamesTheCopyThatContradictedIt(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	admin := api.NewCellClient(dial(t, cell, gatewaytest.Admin))
	for want, served := range map[string][3]string{"": {"x", "x", "x"}, "e1": {"y", "x", "x"}} {
		cell.Ranges.Store(&served)
		var reply *api.CopyRangeReply
		gatewaytest.Eventually(t, "a range is served", func() bool {
			reply, _ = admin.CopyRange(t.Context(), &api.CopyRangeRequest{NewestRules: uint32(meta.NewestRules), EveryVariant: true})
			return reply != nil
		})
		if string(reply.Records) != "x" || strings.Join(reply.DisputedBy, " ") != want {
			t.Errorf("of %v, the reply is %v", served, reply)
		}
	}
}
