package node

import (
	"fmt"

	"ledgerline/meta"
)

// CheckRules returns an ErrForeign unless this program has the given rules.
func CheckRules(rules meta.Rules) error {
	if rules < meta.OldestRules || rules > meta.NewestRules {
		return fmt.Errorf("%w: the cell follows rules %d, and this program has %d through %d", ErrForeign, rules, meta.OldestRules, meta.NewestRules)
	}
	return nil
}
