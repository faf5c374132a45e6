package gateway_test

import (
	"errors"
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestAnOwnerIsToldOnceAnothersEventsHavePushedOneOut(t *testing.T) {
	ctx := t.Context()
	cell := gatewaytest.Start(t, 1)
	owner := sessionOf(t, cell, gatewaytest.User)
	must(owner.Do(ctx, &meta.Request{Op: meta.OpMkdir, Path: "shared", Mode: 0o777}))
	cursor := must(owner.Do(ctx, &meta.Request{Op: meta.OpWatch, Path: "shared"})).Cursor
	changes := &meta.Request{Op: meta.OpChanges, Path: "shared", Cursor: cursor}
	cell.Plant(meta.Call{Caller: greedyUser, Request: meta.Request{Op: meta.OpCreate, Path: "shared/f", Mode: 0o600}})
	touch := meta.Call{Caller: greedyUser, Request: meta.Request{Op: meta.OpSetAttr, Path: "shared/f", Set: meta.SetMtimeNow}}
	for range meta.OwnerEvents - 1 {
		cell.Plant(touch)
	}
	_, err := owner.Do(ctx, changes)
	if err != nil {
		t.Fatalf("the feed kept fewer events than it promises: %v", err)
	}
	cell.Plant(touch)
	_, err = owner.Do(ctx, changes)
	if !errors.Is(err, meta.CursorExpired) {
		t.Errorf("the reader was not told of the gap: %v", err)
	}
}
