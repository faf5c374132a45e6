package cluster

import (
	"fmt"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/quorum"
)

// A variant has a former name and a current one, and an operator may give either. A layout
// has only one of them, and never changes it: nodes tell variants apart by name.

// namedAsIn returns the shape with the names that a running cluster has for its variants.
// A new cluster, for which running is nil, gets the current names.
func (s Shape) namedAsIn(running *Layout) Shape {
	s.Variants = slices.Clone(s.Variants)
	for i, variant := range s.Variants {
		s.Variants[i] = running.nameOf(variant)
	}
	return s
}

func (l *Layout) nameOf(variant string) string {
	if l != nil {
		for _, c := range l.Cells {
			for _, n := range c.Nodes {
				if n.Kind == node.Executor && quorum.SameVariant(n.Variant, variant) {
					return n.Variant
				}
			}
		}
	}
	return quorum.CurrentName(variant)
}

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

// hasRole reports whether a list has a kind of node, or a variant by either name.
func hasRole(roles []string, role string) bool {
	return slices.ContainsFunc(roles, func(other string) bool { return quorum.SameVariant(other, role) })
}
