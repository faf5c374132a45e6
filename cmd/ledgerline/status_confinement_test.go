package main

import (
	"testing"

	"ledgerline/client"
	"ledgerline/internal/tools/health"
)

func TestMissingConfinementIsAnAlarmOnlyIfItIsNeeded(t *testing.T) {
	described := describeCell(health.Judge(&client.Status{Cells: []client.CellStatus{{Nodes: []client.Node{
		{Unconfined: []string{"separate user (needs root)", "seccomp"}},
		{Unconfined: []string{"separate user (needs root)"}},
	}}}}, health.Extras{})[0])
	mustHold(t, described, "\n  ! confinement that could not be applied: seccomp\n", "\n  further hardening not in use: separate user (needs root)\n")
}
