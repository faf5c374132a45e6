package meta

// Rules is a version of the specification's rules. It is part of a cell's
// replicated state and every round names it, so all executors change their
// behaviour at the same round, whenever each was upgraded.
type Rules uint32

// This release executes every version from OldestRules through NewestRules.
const (
	OldestRules Rules = 1
	NewestRules Rules = 2
)

// Needs returns the oldest rules that know every operation, field and flag that
// r uses. Under older ones it is answered Invalid and leaves no retry record,
// just as a program that cannot decode it would answer.
func (r *Request) Needs() Rules {
	if r.Space != 0 || r.Start != 0 || r.Length != 0 {
		return Rules2
	}
	return OldestRules
}

// Rules2 adds locks, and has an inode list the directories that hold its links.
const Rules2 Rules = 2
