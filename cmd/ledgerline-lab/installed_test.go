package main

import (
	"os"
	"path/filepath"
	"testing"
)

// Like an installed lab, this test's program has no test builds beside it.
func TestAnInstalledLabUsesTheReleasedProgramsOnlyWithoutFaults(t *testing.T) {
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	dir, err := (&site{faultless: true}).programs()
	if err != nil || dir != filepath.Dir(self) {
		t.Errorf("without faults it would run the programs in %q: %v", dir, err)
	}
	dir, err = new(site).programs()
	if err == nil {
		t.Errorf("it would order faults of the programs in %q, which ignore them", dir)
	}
}
