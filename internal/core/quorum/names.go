package quorum

// CurrentName returns a variant's name of today. The variants were first named for engines
// that they no longer use, and a cluster that was made then keeps those names for good,
// since its certificates and its monitors' state hold them (journal/variant-names.md).
func CurrentName(variant string) string {
	switch variant {
	case "pebble":
		return "lsm"
	case "bolt":
		return "btree"
	case "sqlite":
		return "isam"
	case "badger":
		return "pagelog"
	}
	return variant
}

// SameVariant reports whether two names stand for the same code, which would share its bugs.
func SameVariant(a, b string) bool { return CurrentName(a) == CurrentName(b) }
