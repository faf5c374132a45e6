package meta

// Rules is a version of the specification's rules. It is part of a cell's
// replicated state and every round names it, so all executors change their
// behaviour at the same round, whenever each was upgraded.
type Rules uint32

// This release executes every version from OldestRules through NewestRules.
const (
	OldestRules Rules = 4
	NewestRules Rules = 6
)

// Needs returns the oldest rules that know every operation, field and flag that
// r uses. Under older ones it is answered Invalid and leaves no retry record,
// just as a program that cannot decode it would answer.
func (r *Request) Needs() Rules {
	return OldestRules
}

// Rules2 adds locks, and has an inode list the directories that hold its links.
const Rules2 Rules = 2

// Rules3 lists every link.
const Rules3 Rules = 3

// Rules4 is spec/SPEC.md.
const Rules4 Rules = 4

// Rules5 closes holes in retention, quotas and feeds. The last sections of spec/SPEC.md list its changes.
const Rules5 Rules = 5

// Rules6 is the version after Rules5.
const Rules6 Rules = 6

// LastOp returns the highest operation that these rules know.
func (r Rules) LastOp() Op {
	if r < Rules4 {
		return OpRelease
	}
	return LastOp
}
