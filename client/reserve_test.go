package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// forge tries to put a directory under a top-level name in one cell, as a client that ignores forwards would.
func forge(u user, cell *gatewaytest.Cell, name string) {
	cell.Decide(func(int, []meta.Call) gatewaytest.Fate {
		for _, op := range []meta.Op{meta.OpUnlink, meta.OpMkdir} {
			cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: op, Path: name, Flags: meta.Override, Mode: 0o755}})
		}
		return gatewaytest.Answered
	})
	for range u.client.List(context.Background(), "/") { // this asks every cell
	}
	cell.Decide(nil)
}

func TestNoOtherCellCanTakeTheNameAboveAVault(t *testing.T) {
	ctx := t.Context()
	cells, admin := threeCells(t)
	must(admin.MakeVolume(ctx, "/a", 0o755, "cell-1"))
	must(admin.Mkdir(ctx, "/a/v", 0o755))
	vault := must(admin.MakeVault(ctx, "/a/v", meta.Compliance, time.Hour, time.Second)).Inode
	must(0, admin.client.ReserveTop(ctx, vault))
	forge(admin, cells[0], "a")
	forge(admin, cells[2], "a")

	stranger := join(t, cells[0], gatewaytest.User, ample)
	found, err := stranger.client.Stat(ctx, "/a/v")
	if err != nil || found.Inode != vault {
		t.Fatalf("the vault's path gives %+v, %v", found, err)
	}

	// The name remains usable once the vault has gone, though only in that cell.
	must(0, errors.Join(admin.Rmdir(ctx, "/a/v"), admin.Rmdir(ctx, "/a")))
	for i := range 2 {
		must(admin.MakeVolume(ctx, fmt.Sprint("/crowd", i), 0o755, "cell-1"))
	}
	again := must(admin.Mkdir(ctx, "/a", 0o755))
	if cell := admin.client.CellOf(again.Inode); cell != "cell-1" {
		t.Errorf("the name went to %s", cell)
	}
}

func TestAVaultWhoseNameIsForgedAlreadySaysSo(t *testing.T) {
	cells, admin := threeCells(t)
	must(admin.MakeVolume(t.Context(), "/v", 0o755, "cell-1"))
	forge(admin, cells[2], "v")
	_, err := admin.MakeVault(t.Context(), "/v", meta.Compliance, time.Hour, time.Second)
	if !errors.Is(err, meta.Exists) {
		t.Errorf("got %v", err)
	}
}
