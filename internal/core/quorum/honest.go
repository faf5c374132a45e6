package quorum

import "iter"

// IncludesHonest reports whether copies, given by their variants, cannot all be the liar's. To wait for one of them then gives it no veto.
func IncludesHonest(variants iter.Seq[string]) bool {
	first := ""
	for variant := range variants {
		if first != "" && variant != first {
			return true
		}
		first = variant
	}
	return false
}
