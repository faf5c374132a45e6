package client_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestAWriteThatOnlySomeCellsTookIsNotCalledRefused(t *testing.T) {
	cells, admin := threeCells(t)
	ctx := t.Context()
	vault := must(admin.MakeVolume(ctx, "/deeds", 0o755, "cell-0"))
	u := join(t, cells[0], gatewaytest.Admin, time.Second)
	cells[2].Gateways[0].Kill()
	for name, write := range map[string]func() error{
		"EndSessions":    func() error { return u.client.EndSessions(ctx, "ada", 0) },
		"SetShares":      func() error { return u.client.SetShares(ctx, "ada", 2) },
		"SetLongestTerm": func() error { return u.client.SetLongestTerm(ctx, time.Hour) },
		"ReserveTop":     func() error { return u.client.ReserveTop(ctx, vault.Inode) },
		"MakeVault":      func() error { return errorOf(u.MakeVault(ctx, "/deeds", 0, 0, time.Hour)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			err := write()
			if !errors.Is(err, meta.OutcomeUnknown) || errors.Is(err, meta.NoMajority) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestAWriteThatEveryCellRefusedKeepsItsCode(t *testing.T) {
	cells, _ := threeCells(t)
	expect(t, join(t, cells[0], gatewaytest.User, ample).client.SetShares(t.Context(), "ada", 2), meta.NotPermitted)
}

func TestARevocationThatOnlySomeCellsTookIsNotCalledRefused(t *testing.T) {
	cells, _ := threeCells(t)
	u := join(t, cells[0], gatewaytest.Admin, time.Second)
	cells[0].Gateways[0].Kill()
	var err error
	gatewaytest.Eventually(t, "the second cell has had the order", func() bool {
		err = u.client.Revoke(t.Context(), strings.Repeat("7a", 16))
		return len(cells[1].Commands()) > 0
	})
	if !errors.Is(err, meta.OutcomeUnknown) || errors.Is(err, meta.NoMajority) {
		t.Errorf("got %v", err)
	}
}
