package rules

import (
	"slices"
	"sort"
)

// reach is the ways that a lock on a file with several links protects (§11). Nil stands for that of any other inode.
type reach struct {
	// into has the near way into each parent, ascending, unless the count has passed its limit.
	into    []way
	tooWide bool
}

func (r *reach) isTooWide() bool { return r != nil && r.tooWide }

func (r *reach) ways() []way {
	if r == nil {
		return nil
	}
	return r.into
}

// ringFrom returns all the ways, from that into the lowest parent which is not below a number.
func (r *reach) ringFrom(lowest uint64) []way {
	ways := r.ways()
	i := sort.Search(len(ways), func(i int) bool { return ways[i].last().inode >= lowest })
	return slices.Concat(ways[i:], ways[:i])
}

// countReach stops once the reach is above what is left. It seeks each parent, however many links lie in the one before.
func (r *reader) countReach(inode uint64, left int) *reach {
	counted := new(reach)
	for parent := r.parentFrom(inode, 0); parent != 0; parent = r.parentFrom(inode, parent+1) {
		near := r.nearWay(parent)
		left -= max(len(near), 1) // a plan may not have the directory yet
		if left < 0 {
			return &reach{tooWide: true}
		}
		counted.into = append(counted.into, r.keep(near))
	}
	return counted
}
