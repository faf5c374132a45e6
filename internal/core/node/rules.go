package node

import (
	"fmt"

	"ledgerline/meta"
)

// ExportAndImport is what an operator is told of a cell whose rules are older than meta.Rules4.
const ExportAndImport = "cannot be upgraded in place: run `ledgerline export` with the release that it ran, and `ledgerline import` with this one, into a new folder"

// CheckRules returns an ErrForeign unless this program has the given rules.
func CheckRules(rules meta.Rules) error {
	if rules < meta.Rules4 {
		return fmt.Errorf("%w: the cell follows rules %d, and %s", ErrForeign, rules, ExportAndImport)
	}
	if rules < meta.OldestRules || rules > meta.NewestRules {
		return fmt.Errorf("%w: the cell follows rules %d, and this program has %d through %d", ErrForeign, rules, meta.OldestRules, meta.NewestRules)
	}
	return nil
}
