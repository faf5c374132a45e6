//go:build known

package sim

import "testing"

func TestRebuildsAfterFaultsOfWholeMachinesEndInTime(t *testing.T) {
	_, err := RunMachines(103011, nil)
	if err != nil {
		t.Error(err)
	}
}
