package meta

// Rules is a version of the specification's rules. It is part of a cell's
// replicated state and every round names it, so all executors change their
// behaviour at the same round, whenever each was upgraded.
type Rules uint32

// The versions that this release has to tell apart.
const (
	// Rules4 is the first version whose records are those of spec/SPEC.md. They stay valid,
	// and its backups can be imported, but this release does not execute it.
	Rules4 Rules = 4
	// Rules5 to Rules7 are not executed either. Release 0.6.0 switches their cells to Rules7, and 0.7.0 to Rules8.
	Rules5 Rules = 5
	Rules6 Rules = 6
	Rules7 Rules = 7
	// Rules8 are what a cell of release 0.7.0 follows until it is switched (spec/SPEC.md §19).
	Rules8 Rules = 8
	// Rules9 is spec/SPEC.md.
	Rules9 Rules = 9
)

// This release executes every version from OldestRules through NewestRules.
const (
	OldestRules Rules = 8
	NewestRules Rules = 9
)

// Needs returns the oldest rules that know every operation, field and flag that
// r uses. Under older ones it is answered Invalid and leaves no retry record,
// just as a program that cannot decode it would answer.
func (r *Request) Needs() Rules {
	if r.Op >= OpAudit || r.Flags >= Hidden {
		return Rules9
	}
	return OldestRules
}
