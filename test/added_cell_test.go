package test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

func TestACellThatIsAddedServesOnlyWithTheClustersSettings(t *testing.T) {
	const settings = "gateways = 1\nstandbys = 0\n"
	f := startFleet(t, settings, "a", "b", "c")
	admin := f.path("deployment", "client.toml")
	f.mustCommand("--config", admin, "trash", "period", "90d")
	f.mustCommand("--config", admin, "quota", "longest-term", "1d")
	f.mustCommand("--config", admin, "quota", "shares", "ada", "2")
	contents := t.TempDir()
	f.must(os.Chmod(contents, 0o700))
	f.mustCommand("--config", admin, "store", "set", contents)
	f.mustCommand("--config", admin, "audit", "start")
	f.settings = settings + "cells = 2"
	for name := range f.machines {
		f.list(name, `cells = ["cell-0"]`)
	}
	f.list("d", `cells = ["cell-1"]`)
	f.deploy()
	f.mustCommand("--config", admin, "cert", "issue", "ada", "--uid", "1000", "--gid", "1000", "--dir", f.path("deployment"), "--out", f.path("ada"))
	f.boot("d")

	operator := dialAs(t, admin, 0)
	var first *meta.Gauges
	f.await("the new cell to serve", func(cell.Status) bool {
		first, _ = operator.Gauges(f.patiently(), 1)
		return first != nil
	})
	if first.Period().Round(time.Hour) != 90*24*time.Hour {
		t.Errorf("the new cell's first answer gives its trash a period of %v", first.Period())
	}
	if log, err := operator.Audit(f.patiently(), 1); err != nil || log.Mode != meta.AuditOpens {
		t.Errorf("the new cell's audit log is %+v, %v", log, err)
	}
	f.await("a volume in the new cell", func(cell.Status) bool {
		_, _ = runAs(admin, "mkdir", "--cell", "cell-1", "-m", "777", "/v") // the first cell's gateway may be restarting
		made, err := operator.Stat(f.patiently(), "/v")
		return err == nil && meta.CellOf(made.Inode) == 1
	})

	ada := dialAs(t, f.path("ada", "client.toml"), 0)
	ada.do(fileRequest("/v/f", 1))
	_, err := ada.try(meta.Request{Op: meta.OpRetain, Path: "/v/f", RetainMode: meta.Governance, Until: time.Now().Add(48 * time.Hour).UnixNano()})
	if !errors.Is(err, meta.NotPermitted) {
		t.Errorf("a retention beyond the longest term gives %v", err)
	}
	const watchesOfOneShare = 16
	for i := range watchesOfOneShare + 1 {
		dir := fmt.Sprint("/v/", i)
		ada.mkdir(dir, 0o755)
		_, err = ada.try(meta.Request{Op: meta.OpWatch, Path: dir})
		if err != nil {
			t.Fatalf("with two shares, watch %d gives %v", i+1, err)
		}
	}
}
