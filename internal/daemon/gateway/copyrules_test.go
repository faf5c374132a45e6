package gateway_test

import (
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
