package deploy

import (
	"cmp"
	"fmt"

	"ledgerline/internal/core/node"
	"ledgerline/meta"
)

// checkRules refuses to change a running cell that an older release has yet to bring forward. Rules 0 are not known.
func checkRules(cell string, rules meta.Rules) error {
	if rules == 0 || rules >= meta.OldestRules {
		return nil
	}
	return fmt.Errorf("%s: %w", cell, node.CheckRules(rules))
}

// CheckRelease refuses a machine whose warden answers, and is of a release that lacks a cell's rules. Nodes that moved there would stay down.
func (s *Survey) CheckRelease(cell, machine string) error {
	rules := meta.Rules(s.view(cell).GetRules())
	if !s.Answers(machine) || cmp.Or(s.answers[machine].NewestRules, meta.Rules8) >= rules {
		return nil
	}
	return fmt.Errorf("%s runs a release that lacks rules %d, which %s follows: upgrade it, and restart its warden", machine, rules, cell)
}
