package deploy

import (
	"strings"
	"testing"

	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/daemon/warden"
	"ledgerline/internal/tools/planner"
	"ledgerline/meta"
)

func TestNoNodeMovesToAMachineThatLacksTheCellsRules(t *testing.T) {
	for _, given := range []struct {
		cell, machine meta.Rules
		isRefused     bool
	}{{meta.Rules9, 0, true}, {meta.Rules9, meta.Rules9, false}, {meta.Rules8, 0, false}} {
		d := newDrainTrial(t)
		cell := &d.layout.Cells[0]
		to := cell.Node("m2").Machine
		answer := d.survey.answers[to]
		answer.NewestRules = given.machine
		answer.Cells = map[string]warden.CellState{cell.Name: {View: &wire.View{Term: 1, Rules: uint32(given.cell)}}}
		var err error
		d.survey.authority, err = pki.NewAuthority()
		if err != nil {
			t.Fatal(err)
		}
		_, obstacles := d.choose(cell, []planner.Move{{Cell: cell.Name, Node: "e1", From: d.drained, To: to}})
		err = mostHopeful(obstacles)
		if isRefused := err != nil && strings.Contains(err.Error(), "lacks rules"); isRefused != given.isRefused || d.survey.isFit(cell.Name, to) == isRefused {
			t.Errorf("%+v: %v", given, err)
		}
	}
}
