package node

import (
	"fmt"

	"ledgerline/meta"
)

// ExportAndImport is what an operator is told of a cell whose rules are older than meta.Rules4.
const ExportAndImport = "cannot be upgraded in place: run `ledgerline export` with the release that it ran, and `ledgerline import` with this one, into a new folder"

// These refuse a cell that an earlier release has yet to bring forward, and name the step.
var (
	ErrJustSwitched = fmt.Errorf("%w: the cell could still replay rounds from before its switch to rules 8: "+
		"run it with release 0.7.0 until `ledgerline status` has said healthy for a minute, and then upgrade", ErrForeign)
	ErrOlderImport = fmt.Errorf("%w: an older release imported the cell, and it has never run: "+
		"run `ledgerline import` with this one, into a new folder", ErrForeign)
)

// CheckRules returns an ErrForeign unless this program can execute a round of the given rules.
func CheckRules(rules meta.Rules) error {
	if rules < meta.Rules4 || rules >= meta.OldestRules {
		return CheckRecords(rules)
	}
	steps := "run it with release 0.7.0, and run that release's `ledgerline switch-rules 8` first"
	if rules < meta.Rules7 {
		steps = "run it with release 0.6.0, and run that release's `ledgerline switch-rules 7`; then " + steps
	}
	if rules == meta.Rules4 {
		steps = "run it with release 0.4.0, and run `ledgerline switch-rules 5`; then " + steps
	}
	return fmt.Errorf("%w: the cell follows rules %d, which this release no longer has: %s", ErrForeign, rules, steps)
}

// CheckRecords is CheckRules for a log entry or a checkpoint that is only kept or applied.
// A cell that has left older rules still has such from before.
func CheckRecords(rules meta.Rules) error {
	if rules < meta.Rules4 {
		return fmt.Errorf("%w: the cell follows rules %d, and %s", ErrForeign, rules, ExportAndImport)
	}
	if rules > meta.NewestRules {
		return fmt.Errorf("%w: the cell follows rules %d, and this program has %d through %d", ErrForeign, rules, meta.OldestRules, meta.NewestRules)
	}
	return nil
}
