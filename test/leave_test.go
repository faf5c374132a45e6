package test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

func TestAnUpgradeFailsNoWriteWithoutASession(t *testing.T) {
	f := startFleet(t, "standbys = 0\n", "a", "b", "c")
	f.do(meta.Request{Op: meta.OpCreate, Path: "f"})
	gateways := f.awaitWhole().With("serving")
	ctx, stop := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	var unknown atomic.Int64
	for range 64 {
		writing.Go(func() {
			for ctx.Err() == nil {
				_, err := f.client.Do(t.Context(), &meta.Request{Op: meta.OpSetAttr, Path: "f", Set: meta.SetMtimeNow})
				if errors.Is(err, meta.OutcomeUnknown) {
					unknown.Add(1)
				}
			}
		})
	}
	f.install()
	for _, old := range gateways {
		f.await(old.ID+" to restart", func(s cell.Status) bool { return s.Node(old.ID).PID != old.PID })
	}
	stop()
	writing.Wait()
	if unknown.Load() > 0 {
		t.Errorf("%d writes had an unknown outcome", unknown.Load())
	}
}
