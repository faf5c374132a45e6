package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	"ledgerline/api"
	"ledgerline/internal/core/forward"
	"ledgerline/internal/daemon/gateway"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestASweepVouchesOnlyForVolumesThatForwardsLeadTo(t *testing.T) {
	cells := gatewaytest.Start(t, 1).Grow(2)
	plant := func(cell int, r meta.Request) { cells[cell].Plant(meta.Call{Caller: gatewaytest.User, Request: r}) }
	lead := func(name string, from, to int, obsoletes uint64) {
		plant(from, meta.Request{Op: meta.OpSymlink, Path: name, Value: forward.Target(name, to, obsoletes)})
	}
	read := func(cell int, r meta.Request) *meta.Reply {
		return must(gateway.DoOwn(t.Context(), cells[cell].Gateways[0].Actor, r))
	}
	inodeOf := func(cell int, name string) uint64 {
		return read(cell, meta.Request{Op: meta.OpStat, Path: name}).Attr.Inode
	}
	expectVouched := func(names ...string) {
		t.Helper()
		must(0, gateway.Sweep(t.Context(), cells[2].Gateways[0].Actor))
		var want []string
		for _, name := range names {
			want = append(want, forward.Voucher(name, meta.InCell(2, inodeOf(2, name))))
		}
		got := forward.Vouchers(read(2, meta.Request{Op: meta.OpGetXattr, Name: meta.HomesXattr}).Value)
		if !slices.Equal(got, want) {
			t.Errorf("the %d vouchers are not those of %q", len(got), names)
		}
	}

	const odd = "odd \"\n\xff"
	for _, name := range []string{"direct", "indirect", odd, "free", "taken", "elsewhere", "nowhere", "obsolete"} {
		plant(2, meta.Request{Op: meta.OpMkdir, Path: name, Mode: 0o755})
	}
	lead("direct", 0, 2, 0)
	lead(odd, 0, 2, 0)
	lead("indirect", 0, 1, 0)
	lead("indirect", 1, 2, 0)
	plant(0, meta.Request{Op: meta.OpMkdir, Path: "taken"})
	lead("elsewhere", 0, 1, 0)
	lead("nowhere", 0, 7, 0)
	lead("obsolete", 1, 2, 0)
	lead("obsolete", 0, 1, meta.InCell(1, inodeOf(1, "obsolete")))
	expectVouched("direct", "indirect", odd)

	plant(2, meta.Request{Op: meta.OpRmdir, Path: "direct"})
	expectVouched("indirect", odd)
}

func TestNoUserWritesVouchers(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	cell.Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpSetAttr, Set: meta.SetMode, Mode: 0o777}})
	user := api.NewMetadataClient(dial(t, cell, gatewaytest.User))
	expect(t, errorOf(user.SetXattr(t.Context(), &api.SetXattrRequest{Path: "/", Name: meta.HomesXattr})), meta.NotPermitted)
}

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
	another := gatewaytest.User
	another.UID++
	makeVolume(another, "later")
	t.Log(gateway.Sweep(ctx, home))
	inode := must(gateway.DoOwn(ctx, home, meta.Request{Op: meta.OpStat, Path: "later"})).Attr.Inode
	vouchers := forward.Vouchers(must(gateway.DoOwn(ctx, home, meta.Request{Op: meta.OpGetXattr, Name: meta.HomesXattr})).Value)
	if !slices.Contains(vouchers, forward.Voucher("later", meta.InCell(1, inode))) {
		t.Errorf("the later volume has none of the %d vouchers", len(vouchers))
	}
}
