package client_test

import (
	"strings"
	"testing"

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
