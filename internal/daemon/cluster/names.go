package cluster

import (
	"fmt"

	"ledgerline/internal/core/quorum"
)

// A variant has a former name and a current one, and an operator may give either. A layout
// has only one of them, and never changes it: nodes tell variants apart by name.

// checkVariantNames refuses a layout that has both names of one variant.
func (l *Layout) checkVariantNames() error {
	first := map[string]string{}
	for _, c := range l.Cells {
		for _, n := range c.Nodes {
			current := quorum.CurrentName(n.Variant)
			name, seen := first[current]
			if seen && name != n.Variant {
				return fmt.Errorf("%s: %s: %s and %s are one variant, which must not count as two: a cluster keeps the names that it was made with",
					c.Name, n.ID, name, n.Variant)
			}
			first[current] = n.Variant
		}
	}
	return nil
}
