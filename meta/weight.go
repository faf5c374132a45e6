package meta

import "strings"

// Weight bounds the work that requests can cost an executor
// (spec/SPEC.md §17). A plain Stat or Create weighs 1.
type Weight uint32

const (
	// HeavyWeight is the weight of a request with the flag Heavy. No request weighs more.
	HeavyWeight Weight = 256
	// RoundWeight is the total at which the monitor closes a round.
	RoundWeight Weight = 2048
)

// Weight returns the weight of a request that has passed Check. It depends on
// no state, so that a round can be bounded before anybody executes it.
func (r *Request) Weight() Weight {
	if r.Flags&Heavy != 0 || r.Op == OpRevoke || r.Op == OpPin || r.Op == OpTrimAudit {
		return HeavyWeight
	}
	isPage := r.Op == OpList || r.Op == OpChanges
	isLock := r.Space != 0 && (r.Op == OpAcquire || r.Op == OpGetLease)
	weight := 1
	if isPage || isLock || r.Op == OpListXattr || r.Op == OpPlaces {
		weight = 8
	}
	if r.Op.ReadsTrash() {
		weight = 8 + TrashDeadlines
	}
	if r.Op == OpAudit && r.Flags&WithDetails != 0 {
		weight = 64
	}
	if r.WantsProof() {
		weight += int(ProofWeight)
	}
	hasLimit := isPage || r.Op == OpMoves || r.Op == OpTrash
	if hasLimit && r.Limit == 0 {
		weight += MaxList / 16
	} else if hasLimit {
		weight += int(r.Limit) / 16
	}
	if r.Op == OpRenewCache || r.Op == OpReleaseCache {
		weight += len(r.Value) / 8 / 4
	}
	weight += (slashes(r.Path) + slashes(r.ToPath)) / 16
	weight += (len(r.Path) + len(r.ToPath) + len(r.Value)) / 1024
	return Weight(weight)
}

// slashes stands in for a path's number of components, which exceeds it by one at most and is slower to count.
func slashes(path string) int { return min(strings.Count(path, "/"), MaxSteps) }
