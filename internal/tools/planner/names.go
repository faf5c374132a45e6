package planner

import (
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/quorum"
	"ledgerline/internal/daemon/cluster"
)

// namedAsIn returns the shape with the names that a running cluster has for its variants.
// A new cluster, for which running is nil, gets the current names.
func (s Shape) namedAsIn(running *cluster.Layout) Shape {
	s.Variants = slices.Clone(s.Variants)
	for i, variant := range s.Variants {
		s.Variants[i] = nameOf(running, variant)
	}
	return s
}

func nameOf(l *cluster.Layout, variant string) string {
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

// hasRole reports whether a list has a kind of node, or a variant by either name.
func hasRole(roles []string, role string) bool {
	return slices.ContainsFunc(roles, func(other string) bool { return quorum.SameVariant(other, role) })
}
