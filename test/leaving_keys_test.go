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

// The monitor of the machine that leaves may lead, and must then know the warden of the one that takes its place.
func TestAMachineThatLeavesInARotationLearnsOfItsSuccessorAndGetsNoNewKeys(t *testing.T) {
	f := prepareFleet(t, "standbys = 0")
	f.copiesFolders = true
	for name, more := range map[string]string{"a": "", "b": "", "c": "", "d": "drain = true"} {
		f.list(name, more)
	}
	f.start()
	f.must(deploy.Folder(f.path("deployment")).Rotate(true))
	delete(f.machines, "d")
	f.list("e", "drain = true")
	f.must(f.deployCommand("deployment", "--apply").Run())
	left, err := orders.Read(f.path("etc", "d"))
	f.must(err)
	_, known := left.Layout.Machine("e")
	if !known {
		t.Error("the machine that was being removed did not hear of the new one")
	}
	if left.Deputy.Trust().Series.Newest > 0 || left.Layout.Secret == f.layout().Secret {
		t.Error("the machine that was removed has the new keys, or the secret")
	}
}

func TestARotationEndsOnlyWithKeysThatNoFormerHostHas(t *testing.T) {
	f := prepareFleet(t, "standbys = 0")
	f.copiesFolders = true
	for name, more := range map[string]string{"a": "", "b": "", "c": "", "d": "drain = true"} {
		f.list(name, more)
	}
	f.start()
	folder := deploy.Folder(f.path("deployment"))
	f.must(folder.Rotate(false))
	f.must(f.deployCommand("deployment", "--apply").Run())
	f.lose("d")
	f.machines["d"] = strings.Replace(f.machines["d"], f.network+"100", f.network+"1", 1)
	f.must(f.deployCommand("deployment", "--apply").Run())
	err := folder.Retire()
	if err == nil || !strings.Contains(err.Error(), "machine d got the new keys") {
		t.Errorf("the rotation ends with keys that a former host has: %v", err)
	}
}
