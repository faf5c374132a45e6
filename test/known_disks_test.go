//go:build known

package test

import (
	"syscall"
	"testing"
	"time"

	"ledgerline/meta"
)

func TestMonitorsRestartOnFullDisks(t *testing.T) {
	f, disks := startFleetOnTwoSmallDisks(t)
	nodes := f.awaitWhole().Nodes
	for _, disk := range disks {
		defer fillForGood(t, disk)()
	}
	for _, n := range nodes {
		if n.Kind == "monitor" && n.Machine != "c" {
			f.must(syscall.Kill(int(n.PID), syscall.SIGKILL))
			time.Sleep(10 * time.Second)
		}
	}
	_, err := f.client.Bulk().Do(f.patiently(), &meta.Request{Op: meta.OpStat, Path: "/"})
	if err != nil {
		t.Errorf("the monitors stay down: %v", err)
	}
}
