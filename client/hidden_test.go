package client_test

import (
	"errors"
	"strings"
	"testing"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// A name goes from a volume in one cell to a new one in the other, and the first of them then loses those rounds.
func TestAVolumeThatARecoveryHidesHasAnAlarmAndCanBeReached(t *testing.T) {
	for name, c := range map[string]struct {
		recovered int
		// adopted is empty for a drop. Current is the cell that then has the name.
		adopted string
		current int
	}{
		"the newer is adopted":                {recovered: 0, adopted: "cell-1", current: 1},
		"the older is adopted":                {recovered: 0, adopted: "cell-0", current: 0},
		"the newer is dropped":                {recovered: 0, current: 0},
		"a later cell's own entry is adopted": {recovered: 1, adopted: "cell-1", current: 1},
		"a later cell's own entry is dropped": {recovered: 1, current: 0},
	} {
		t.Run(name, func(t *testing.T) {
			cells := gatewaytest.Start(t, 1).Grow(1)
			admin, ctx := join(t, cells[0], gatewaytest.Admin, ample), t.Context()
			names := admin.client.Cells()
			must(admin.MakeVolume(ctx, "/current", 0o755, names[c.recovered]))
			before := cells[c.recovered].Copy()
			must(admin.Do(ctx, &meta.Request{Op: meta.OpRename, Path: "/current", ToPath: "/old"}))
			must(admin.MakeVolume(ctx, "/current", 0o755, names[1-c.recovered]))
			cells[c.recovered].Recover(before)
			cells[c.recovered].Leap()
			alarms := func() string { return strings.Join(must(admin.client.Status(ctx)).Cells[c.recovered].Alarms, "") }
			isAlarmed := func() bool {
				now := alarms()
				return strings.Contains(now, `["current" in cell-1] are hidden`) && !strings.Contains(now, "compare its root")
			}
			gatewaytest.Eventually(t, "the alarm", isAlarmed)
			cells[c.recovered].Gateways[0].Kill()
			cells[c.recovered].Gateways[0].Start()
			gatewaytest.Eventually(t, "the alarm after a restart", isAlarmed)

			var renamed []string
			if c.adopted == "" {
				renamed = must(admin.client.DropVolume(ctx, "/current"))
			} else {
				renamed = must(admin.client.AdoptVolume(ctx, "/current", c.adopted))
			}
			newcomer := join(t, cells[0], gatewaytest.User, ample).client
			cellOf := func(path string) int { return meta.CellOf(must(newcomer.Stat(ctx, path)).Inode) }
			if len(renamed) != 1 || cellOf("/current") != c.current || cellOf(renamed[0]) != 1-c.current {
				t.Errorf("/current is in cell %d, and %q were renamed", cellOf("/current"), renamed)
			}
			gatewaytest.Eventually(t, "the end of the alarm", func() bool { return !strings.Contains(alarms(), "top-level") })
		})
	}
}

func TestAHiddenVaultGetsAPathBesideALockedVolume(t *testing.T) {
	for name, decide := range map[string]func(*testing.T, *client.Client) ([]string, error){
		"by a drop": func(t *testing.T, c *client.Client) ([]string, error) { return c.DropVolume(t.Context(), "/current") },
		"by an adoption": func(t *testing.T, c *client.Client) ([]string, error) {
			return c.AdoptVolume(t.Context(), "/current", "cell-0")
		},
	} {
		t.Run(name, func(t *testing.T) {
			cells := gatewaytest.Start(t, 1).Grow(1)
			admin, ctx := join(t, cells[0], gatewaytest.Admin, ample), t.Context()
			must(admin.MakeVolume(ctx, "/current", 0o755, "cell-0"))
			must(admin.Do(ctx, &meta.Request{Op: meta.OpCreate, Path: "/current/mine"}))
			before := cells[0].Copy()
			must(admin.Do(ctx, &meta.Request{Op: meta.OpRename, Path: "/current", ToPath: "/old"}))
			vault := must(admin.MakeVolume(ctx, "/current", 0o755, "cell-1")).Inode
			must(admin.Do(ctx, &meta.Request{Op: meta.OpMakeVault, Path: "/current", RetainMode: meta.Compliance, Period: 3600, TTL: 10}))
			cells[0].Recover(before)
			cells[0].Leap()
			cells[0].Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpHold, Path: "/current/mine", Name: "case"}})

			operator := join(t, cells[0], gatewaytest.Admin, ample).client
			gatewaytest.Eventually(t, "the alarm", func() bool {
				alarms := strings.Join(must(operator.Status(ctx)).Cells[0].Alarms, "")
				return strings.Contains(alarms, "are hidden") && !strings.Contains(alarms, "compare its root")
			})
			expect(t, codeOfDecision(operator.AdoptVolume(ctx, "/current", "cell-1")), meta.Retained)
			renamed := must(decide(t, operator))
			newcomer := join(t, cells[0], gatewaytest.User, ample).client
			must(newcomer.Stat(ctx, "/current/mine"))
			if len(renamed) != 1 || must(newcomer.Stat(ctx, renamed[0])).Inode != vault {
				t.Errorf("%q were renamed", renamed)
			}
		})
	}
}

func TestNoLockThatAPathLeadsToMovesAsHidden(t *testing.T) {
	for more := range 2 {
		cells := gatewaytest.Start(t, 1).Grow(more)
		admin, ctx := join(t, cells[0], gatewaytest.Admin, ample), t.Context()
		for _, cell := range admin.client.Cells() {
			top := "/in-" + cell
			must(admin.MakeVolume(ctx, top, 0o755, cell))
			inner := must(admin.Mkdir(ctx, top+"/inner", 0o755)).Inode
			must(admin.Do(ctx, &meta.Request{Op: meta.OpHold, At: inner, Name: "case"}))
			for _, r := range []meta.Request{{Path: top, ToPath: top + "2"}, {At: inner, Path: "../.." + top, ToAt: inner, ToPath: "../.." + top + "2"}} {
				r.Op, r.Flags = meta.OpRename, meta.Hidden|meta.NoReplace
				if _, err := admin.Do(ctx, &r); !errors.Is(err, meta.NotPermitted) {
					t.Errorf("of %d cells, %s gave %v", more+1, r.Path, err)
				}
			}
		}
	}
}
