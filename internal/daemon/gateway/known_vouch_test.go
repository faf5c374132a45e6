//go:build known

package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	"ledgerline/internal/core/forward"
	"ledgerline/internal/daemon/gateway"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestOneUsersVolumesLeaveAVoucherForAnothers(t *testing.T) {
	cells := gatewaytest.Start(t, 1).Grow(1)
	ctx, home := t.Context(), cells[1].Gateways[0].Actor
	makeVolume := func(by meta.Caller, name string) {
		cells[1].Plant(meta.Call{Caller: by, Request: meta.Request{Op: meta.OpMkdir, Path: name, Mode: 0o755}})
		cells[0].Plant(meta.Call{Caller: by, Request: meta.Request{Op: meta.OpSymlink, Path: name, Value: forward.Target(name, 1, 0)}})
	}
	for i := range forward.MaxVouchers {
		makeVolume(gatewaytest.User, fmt.Sprint(i))
	}
	t.Log(gateway.Sweep(ctx, home))
	makeVolume(gatewaytest.Admin, "later")
	t.Log(gateway.Sweep(ctx, home))
	inode := must(gateway.DoOwn(ctx, home, meta.Request{Op: meta.OpStat, Path: "later"})).Attr.Inode
	vouchers := forward.Vouchers(must(gateway.DoOwn(ctx, home, meta.Request{Op: meta.OpGetXattr, Name: meta.HomesXattr})).Value)
	if !slices.Contains(vouchers, forward.Voucher("later", meta.InCell(1, inode))) {
		t.Errorf("the later volume has none of the %d vouchers", len(vouchers))
	}
}
