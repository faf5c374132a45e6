package node

import (
	"fmt"

	"ledgerline/meta"
)

// ExportAndImport is what an operator is told of a cell whose rules are older than meta.Rules4.
const ExportAndImport = "cannot be upgraded in place: run `ledgerline export` with the release that it ran, and `ledgerline import` with this one, into a new folder"

// CheckRules returns an ErrForeign unless this program can execute a round of the given rules.
func CheckRules(rules meta.Rules) error {
	if rules == meta.Rules4 {
		return fmt.Errorf("%w: the cell follows rules 4, which this release no longer has: start it with the release that it ran, and run `ledgerline switch-rules 5` first", ErrForeign)
	}
	return CheckRecords(rules)
}

// CheckRecords is CheckRules for a log entry or a checkpoint that is only kept or applied.
// A cell that has left rules 4 still has such from before.
func CheckRecords(rules meta.Rules) error {
	if rules < meta.Rules4 {
		return fmt.Errorf("%w: the cell follows rules %d, and %s", ErrForeign, rules, ExportAndImport)
	}
	if rules > meta.NewestRules {
		return fmt.Errorf("%w: the cell follows rules %d, and this program has %d through %d", ErrForeign, rules, meta.OldestRules, meta.NewestRules)
	}
	return nil
}

// CheckLatest is CheckRules for the latest round that a node's folder knows of. Before round 1 a cell follows no rules.
func CheckLatest(round uint64, rules meta.Rules) error {
	if round == 0 {
		return CheckRecords(rules)
	}
	return CheckRules(rules)
}
