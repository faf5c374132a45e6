package client_test

import (
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestANewBulkJobWaitsOnlyForACellThatHasAnsweredItsClient(t *testing.T) {
	const patience = 2 * time.Second
	ctx, cell := t.Context(), gatewaytest.Start(t, 1)
	c := dial(t, cell, patience)
	stat := &meta.Request{Op: meta.OpStat, Path: "/"}
	script(cell, meta.OpStat, gatewaytest.NoMajority)
	began := time.Now()
	expect(t, errorOf(c.Bulk().Do(ctx, stat)), meta.NoMajority)
	if took := time.Since(began); took > 25*time.Second {
		t.Errorf("a cell that never answered was given %v", took)
	}

	cell.Decide(nil)
	must(c.Do(ctx, stat))
	script(cell, meta.OpStat, gatewaytest.NoMajority)
	defer time.AfterFunc(patience+time.Second, func() { cell.Decide(nil) }).Stop()
	expect(t, errorOf(c.Bulk().Do(ctx, stat)), meta.OK)
}
