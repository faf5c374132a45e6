package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestAMountSavesAtEachWriteOnlyIfItIsToldTo(t *testing.T) {
	for line, want := range map[string]bool{
		"": false, "--ignore-syncfs": false, "-o ignore-syncfs,nofail": false,
		"-o sync": true, "-o sync,ignore-syncfs": true, "-o sync,async": false,
	} {
		m := newMounter(new(cobra.Command))
		must(0, m.flags.Parse(strings.Fields(line)))
		err := m.applyOptions()
		if err != nil || m.sync != want {
			t.Errorf("%q gives sync %v, and the error %v", line, m.sync, err)
		}
	}
}
