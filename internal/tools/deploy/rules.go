package deploy

import (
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
