package gateway_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"ledgerline/api"
	"ledgerline/internal/core/forward"
	"ledgerline/internal/daemon/gateway"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestARecoveredCellWritesItsLostForwardsBeforeItAnswersForAFreeName(t *testing.T) {
	cells := gatewaytest.Start(t, 1).Grow(2)
	mkdir := func(cell int, name string) {
		cells[cell].Plant(meta.Call{Caller: gatewaytest.User, Request: meta.Request{Op: meta.OpMkdir, Path: name, Mode: 0o755}})
	}
	mkdir(0, "maps")
	before := cells[0].Copy()
	cells[0].Plant(meta.Call{Caller: gatewaytest.User, Request: meta.Request{Op: meta.OpSymlink, Path: "deeds", Value: forward.Target("deeds", 2, 0)}})
	mkdir(2, "deeds")
	must(0, gateway.Sweep(t.Context(), cells[2].Gateways[0].Actor))
	for _, stray := range []string{"deeds", "maps", "unvouched"} {
		mkdir(1, stray)
	}
	cells[2].Gateways[0].Kill()
	cells[0].Recover(before)
	cells[0].Leap()

	conn := dial(t, cells[0], gatewaytest.User)
	user := api.NewMetadataClient(conn)
	stat := func(path string) error { return errorOf(user.Stat(t.Context(), &api.PathRequest{Path: path})) }
	isAlarmed := func() bool {
		status := must(api.NewCellClient(conn).Status(t.Context(), new(emptypb.Empty)))
		return strings.Contains(strings.Join(status.Alarms, ""), "compare its root")
	}
	gatewaytest.Eventually(t, "an alarm, and service in the cell's own volume", func() bool { return isAlarmed() && stat("/maps") == nil })
	expect(t, stat("/maps/none"), meta.NotFound)
	for _, path := range []string{"/deeds", "./deeds", "maps/../deeds"} {
		expect(t, stat(path), meta.NoMajority)
		expect(t, errorOf(user.Mkdir(t.Context(), &api.MkdirRequest{Path: path})), meta.NoMajority)
	}

	cells[2].Gateways[0].Start()
	gatewaytest.Eventually(t, "the end of the alarm", func() bool { return !isAlarmed() })
	expect(t, stat("/free"), meta.NotFound)
	expect(t, stat("/unvouched/f"), meta.Loop)
	for name, want := range map[string]int{"deeds": 2, "unvouched": 0, "maps": 0} {
		entry := must(gateway.DoOwn(t.Context(), cells[0].Gateways[0].Actor, meta.Request{Op: meta.OpStat, Path: name}))
		if home, _, _ := forward.Parse(entry.Attr.Text); home != want {
			t.Errorf("/%s leads to cell %d", name, home)
		}
	}
}

func awaitAlarms(t *testing.T, cell *gatewaytest.Cell, what string, wanted func(alarms string) bool) {
	user := api.NewCellClient(dial(t, cell, gatewaytest.User))
	gatewaytest.Eventually(t, what, func() bool {
		return wanted(strings.Join(must(user.Status(t.Context(), new(emptypb.Empty))).Alarms, ""))
	})
}

func awaitForward(t *testing.T, cell *gatewaytest.Cell, name string) {
	gatewaytest.Eventually(t, "the forward", func() bool {
		return errorOf(gateway.DoOwn(t.Context(), cell.Gateways[0].Actor, meta.Request{Op: meta.OpStat, Path: name})) == nil
	})
}

func TestARootWithNoRoomForALostForwardSaysSo(t *testing.T) {
	cells := gatewaytest.Start(t, 1).Grow(1)
	do := func(cell int, r meta.Request) { must(gateway.DoOwn(t.Context(), cells[cell].Gateways[0].Actor, r)) }
	do(0, meta.Request{Op: meta.OpMkdir, Path: "maps"})
	do(0, meta.Request{Op: meta.OpSetQuota, Files: 1})
	do(1, meta.Request{Op: meta.OpMkdir, Path: "deeds"})
	cells[0].Leap()
	awaitAlarms(t, cells[0], "an alarm that names the quota", func(alarms string) bool { return strings.Contains(alarms, "quota set /") })
	do(0, meta.Request{Op: meta.OpSetQuota, Files: 2})
	awaitForward(t, cells[0], "deeds")
}

func TestALockedForgeryHoldsUpNoLostForward(t *testing.T) {
	cells := gatewaytest.Start(t, 1).Grow(2)
	do := func(cell int, r meta.Request) *meta.Reply {
		return must(gateway.DoOwn(t.Context(), cells[cell].Gateways[0].Actor, r))
	}
	forged := do(0, meta.Request{Op: meta.OpSymlink, Path: "bait", Value: forward.Target("bait", 1, 0)}).Attr
	do(0, meta.Request{Op: meta.OpRetain, Path: "bait", RetainMode: meta.Compliance, Until: forged.Ctime + int64(time.Hour)})
	do(1, meta.Request{Op: meta.OpSymlink, Path: "bait", Value: forward.Target("bait", 0, forged.Inode)})
	do(2, meta.Request{Op: meta.OpMkdir, Path: "bait"})
	do(2, meta.Request{Op: meta.OpMkdir, Path: "deeds"})
	cells[0].Leap()
	awaitForward(t, cells[0], "deeds")
}

// leapBesideAStray has the first cell lose a vouched volume's forward, beside a stray, and then leap. It returns what that cell then has under the stray's name.
func leapBesideAStray(t *testing.T, leap func(*gatewaytest.Cell)) (*meta.Reply, error) {
	cells := gatewaytest.Start(t, 1).Grow(1)
	plant := func(cell int, r meta.Request) { cells[cell].Plant(meta.Call{Caller: gatewaytest.User, Request: r}) }
	before := cells[0].Copy()
	plant(0, meta.Request{Op: meta.OpSymlink, Path: "deeds", Value: forward.Target("deeds", 1, 0)})
	plant(1, meta.Request{Op: meta.OpMkdir, Path: "deeds", Mode: 0o755})
	plant(1, meta.Request{Op: meta.OpMkdir, Path: "stray", Mode: 0o755})
	must(0, gateway.Sweep(t.Context(), cells[1].Gateways[0].Actor))
	cells[0].Recover(before)
	leap(cells[0])
	awaitForward(t, cells[0], "deeds")
	awaitAlarms(t, cells[0], "the end of the alarm", func(alarms string) bool { return !strings.Contains(alarms, "compare its root") })
	if cell, _, _ := forward.Parse(entryOf(t, cells[0], "deeds").Text); cell != 1 {
		t.Errorf("the volume's forward leads to cell %d", cell)
	}
	return gateway.DoOwn(t.Context(), cells[0].Gateways[0].Actor, meta.Request{Op: meta.OpStat, Path: "stray"})
}

func entryOf(t *testing.T, cell *gatewaytest.Cell, name string) *meta.Attr {
	return &must(gateway.DoOwn(t.Context(), cell.Gateways[0].Actor, meta.Request{Op: meta.OpStat, Path: name})).Attr
}

func TestARecoveryThatShowedNoLossLeadsOnlyToVouchedVolumes(t *testing.T) {
	_, err := leapBesideAStray(t, (*gatewaytest.Cell).LeapWithoutLoss)
	if err != meta.NotFound {
		t.Errorf("the stray has a forward (%v)", err)
	}
}

func TestARecoveryThatMayHaveLostWritesLeadsToNoStray(t *testing.T) {
	if kept := must(leapBesideAStray(t, (*gatewaytest.Cell).Leap)).Attr; !forward.IsUndecided(&kept) {
		t.Errorf("the stray has the forward %q", kept.Text)
	}
}

// The second cell's gateway is down from before the stray is made until the first cell has lost writes.
func TestARecoveryLeadsToNoStrayThatWasNeverChecked(t *testing.T) {
	cells := gatewaytest.Start(t, 1).Grow(1)
	cells[1].Gateways[0].Kill()
	cells[1].Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpMkdir, Path: "stray", Mode: 0o755}})
	cells[0].Leap()
	isMending := func(alarms string) bool { return strings.Contains(alarms, "compare its root") }
	awaitAlarms(t, cells[0], "an alarm", isMending)
	cells[1].Gateways[0].Start()
	awaitAlarms(t, cells[0], "the end of the alarm", func(alarms string) bool { return !isMending(alarms) })
	if kept := entryOf(t, cells[0], "stray"); !forward.IsUndecided(kept) {
		t.Errorf("the stray has the forward %q", kept.Text)
	}
	cells[0].Gateways[0].Kill()
	cells[0].Gateways[0].Start()
	awaitAlarms(t, cells[0], "an alarm that outlasts a restart", func(alarms string) bool { return strings.Contains(alarms, "undecided") })
}

func TestAVoucherThatAUserForgedIsDropped(t *testing.T) {
	cells := gatewaytest.Start(t, 1).Grow(1)
	do := func(cell int, r meta.Request) *meta.Reply {
		return must(gateway.DoOwn(t.Context(), cells[cell].Gateways[0].Actor, r))
	}
	voucher := func(name string) string {
		return forward.Voucher(name, meta.InCell(1, do(1, meta.Request{Op: meta.OpMkdir, Path: name}).Attr.Inode))
	}
	do(0, meta.Request{Op: meta.OpMkdir, Path: "taken"})
	do(0, meta.Request{Op: meta.OpSymlink, Path: "genuine", Value: forward.Target("genuine", 1, 0)})
	genuine := voucher("genuine")
	do(1, meta.Request{Op: meta.OpSetXattr, Name: meta.HomesXattr, Value: voucher("taken") + genuine + voucher("free")})
	must(0, gateway.DropForgedVouchers(t.Context(), cells[1].Gateways[0].Actor))
	if left := do(1, meta.Request{Op: meta.OpGetXattr, Name: meta.HomesXattr}).Value; left != genuine {
		t.Errorf("the vouchers are %x, and not %x", left, genuine)
	}
}
