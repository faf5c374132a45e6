package main

import (
	"testing"

	"ledgerline/client"
)

func TestMissingConfinementIsAnAlarmOnlyIfItIsNeeded(t *testing.T) {
	described := describeCell(client.CellStatus{Nodes: []client.Node{
		{Unconfined: []string{"separate user (needs root)", "seccomp"}},
		{Unconfined: []string{"separate user (needs root)"}},
	}})
	mustHold(t, described, "\n  ! confinement that could not be applied: seccomp\n", "\n  further hardening not in use: separate user (needs root)\n")
}
