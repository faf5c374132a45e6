package main

import (
	"math"
	"testing"

	"ledgerline/client"
)

func TestDeployWaitsOutAnElectionButNotForEver(t *testing.T) {
	for staleAnswers, wantStale := range map[int]bool{0: false, 1: false, math.MaxInt: true} {
		asked := 0
		status, err := awaitLeaders(func() (*client.Status, error) {
			asked++
			return &client.Status{Cells: []client.CellStatus{{}, {Stale: asked <= staleAnswers}}}, nil
		})
		if err != nil || status.Cells[1].Stale != wantStale {
			t.Errorf("with %d answers that have no leader, the status is %+v (%v)", staleAnswers, status, err)
		}
	}
}
