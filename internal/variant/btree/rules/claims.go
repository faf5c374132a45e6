package rules

import (
	"iter"

	"ledgerline/internal/variant/btree/sorted"
	"ledgerline/meta"
)

// claims finds the leases of an inode that are not locks. Most inodes have just one, which lies in the row itself.
type claims struct{ rows hashMap[uint64, claim] }

// A claim is an inode's leases. Its own has mode 0 if that has ended before the others, which are nil if there are none.
type claim struct {
	lease  uint64
	mode   meta.LeaseMode
	others *crowd
}

// A crowd has leases by mode, less one. It is never empty.
type crowd [2]sorted.Numbers

func (c *claims) set(inode uint64, mode meta.LeaseMode, lease uint64, present bool) {
	hash := c.rows.hash(inode)
	held := c.rows.getHashed(hash, inode)
	switch {
	case present && held.mode == 0:
		held.lease = lease
		held.mode = mode
	case !present && held.lease == lease:
		held = claim{others: held.others}
	default:
		if held.others == nil {
			held.others = new(crowd)
		}
		held.others[mode-1].Set(lease, present)
		if held.others[0].IsEmpty() && held.others[1].IsEmpty() {
			held.others = nil
		}
	}
	if held == (claim{}) {
		c.rows.delete(hash, inode)
	} else {
		c.rows.put(hash, inode, held)
	}
}

// atLeast yields an inode's leases whose mode is the given one or stronger.
func (c *claims) atLeast(inode uint64, mode meta.LeaseMode) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		held := c.rows.get(inode)
		if held.mode >= mode && !yield(held.lease) {
			return
		}
		for i := int(mode) - 1; held.others != nil && i < len(held.others); i++ {
			for lease := range held.others[i].Above(0) {
				if !yield(lease) {
					return
				}
			}
		}
	}
}
