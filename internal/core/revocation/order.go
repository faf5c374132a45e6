package revocation

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"
)

// An administrator may have mostOrders revocations in a list, and leastOrders even in one that is full.
// Only the authority makes administrators, so the list stays bounded, and no thief can keep another from revoking.
const (
	mostOrders  = MaxEntries / 4
	leastOrders = 100
)

// Never is the expiry of what must not be forgotten.
var Never = time.Unix(1<<40, 0)

// Order returns the entries to add to the list, after some that are pending, when an administrator asks for one.
// With no administrator, the entry is copied from the first cell, which has rationed it already.
func (x *Index) Order(pending []string, entry, administrator string) (added []string, err error) {
	sum := sha256.Sum256([]byte(administrator))
	mark := fmt.Sprintf("by:%x", sum[:6])
	subject, _, isLapse := strings.Cut(entry, "@")
	var barred, lapses bool
	orders := 0
	x.pending = cmp.Or(x.pending, new(Index))
	for _, part := range []*Index{x, x.pending.Follow(pending)} {
		if part.Has(entry) {
			return nil, nil
		}
		_, expires := part.expiries[subject]
		barred, lapses = barred || part.Has(subject), lapses || expires
		orders += part.orders[mark]
	}
	switch {
	case administrator == "", lapses && !isLapse: // which was charged with its expiry
		return []string{entry}, nil
	case orders >= mostOrders || orders >= leastOrders && len(x.listed)+len(pending) >= MaxEntries:
		return nil, fmt.Errorf("%s has %d revocations that have yet to expire, and may add no more: use an administrator of another name", administrator, orders)
	case barred && !lapses:
		// It was revoked for good, and the latest expiry counts.
		added = append(added, Lapse(subject, Never))
	}
	return append(added, entry, entry+"@"+mark), nil
}
