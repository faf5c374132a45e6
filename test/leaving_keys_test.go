package test

import (
	"strings"
	"testing"

	"ledgerline/internal/daemon/orders"
	"ledgerline/internal/tools/deploy"
)

func TestARotationEndsOnlyWithKeysThatNoRemovedMachineHas(t *testing.T) {
	f := prepareFleet(t, "standbys = 0")
	f.copiesFolders = true
	for name, more := range map[string]string{"a": "", "b": "", "c": "", "d": "drain = true", "e": "drain = true"} {
		f.list(name, more)
	}
	f.start()
	folder := deploy.Folder(f.path("deployment"))
	f.must(folder.Rotate(false))
	delete(f.machines, "d")
	f.must(f.deployCommand("deployment", "--apply").Run())
	left, err := orders.Read(f.path("etc", "d"))
	f.must(err)
	if left.Deputy.Trust().Series.Newest > 0 {
		t.Error("the machine that was being removed got the new keys")
	}

	delete(f.machines, "e")
	f.must(f.deployCommand("deployment", "--apply").Run())
	err = folder.Retire()
	if err == nil || !strings.Contains(err.Error(), "machine e got the new keys") {
		t.Errorf("the rotation ends with keys that a removed machine has: %v", err)
	}
}
