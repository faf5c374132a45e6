//go:build known

package client_test

import (
	"testing"
	"time"

	"ledgerline/meta"
)

func TestOverlappingSettingsLeaveEveryCellAlike(t *testing.T) {
	cells, u := threeCells(t)
	ctx := t.Context()
	overtake(cells, meta.OpSetGauge, meta.Request{Op: meta.OpSetGauge, Mode: meta.GaugeSpan, Size: 1000})
	must(0, u.client.SetTrashPeriod(ctx, 30*24*time.Hour))
	if first, second := must(u.client.Gauges(ctx, 0)).Period(), must(u.client.Gauges(ctx, 1)).Period(); first != second {
		t.Errorf("the cells' periods differ: %v and %v", first, second)
	}
}
