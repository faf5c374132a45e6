package test

import (
	"errors"
	"testing"
	"time"

	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

func TestADepositOfTheLastReleaseThatSettlesAfterTheSwitchHasItsPeriod(t *testing.T) {
	const settle, period = 30 * time.Second, 10 * time.Second
	r := prepare(t)
	dir := t.TempDir()
	r.installFirst(setup{release: release7})
	r.bootInstalled(dir)
	r.do(meta.Request{Op: meta.OpMkdir, Path: "vault", Mode: 0o755})
	r.do(meta.Request{Op: meta.OpMakeVault, Path: "vault", RetainMode: meta.Compliance, Period: uint64(period.Seconds()), TTL: uint32(settle.Milliseconds())})
	r.do(meta.Request{Op: meta.OpCreate, Path: "vault/deed", Mode: 0o644})
	r.halt()
	time.Sleep(settle + period)
	r.install(current)
	r.bootInstalled(dir)
	r.switchToNewest()

	hasSettled := func(cell.Status) bool {
		return r.do(meta.Request{Op: meta.OpStat, Path: "vault/deed"}).Attr.RetainMode != 0
	}
	if hasSettled(r.Status()) {
		t.Fatal("the file settled before the switch")
	}
	r.await("the file to settle", hasSettled)
	_, err := r.client.Do(r.patiently(), &meta.Request{Op: meta.OpUnlink, Path: "vault/deed"})
	if !errors.Is(err, meta.Retained) {
		t.Errorf("the file settled with no period: its removal gave %v", err)
	}
}
