package revocation

import (
	"slices"
	"strconv"
	"strings"
	"time"
)

// Index answers questions about a cell's list without a pass over it. Its zero value is that of an empty list.
type Index struct {
	List
	// listed is the list itself, which may have an entry twice.
	listed []string
	// orders counts the entries of each administrator's mark.
	orders map[string]int
	// expiries has each entry's latest, or whoever revoked it again with an early one would undo the revocation. None is before earliest.
	expiries map[string]int64
	earliest int64
	// pending is that of the entries which wait for their round.
	pending *Index
}

// Extends reports whether a list begins with another. Lists never change in place, so that is quick for one that was appended to.
func Extends(list, former []string) bool {
	return len(former) <= len(list) && (len(former) == 0 || &list[0] == &former[0] || slices.Equal(list[:len(former)], former))
}

// Follow makes x the index of a list, and returns it. That costs only the new entries, unless some have gone.
func (x *Index) Follow(list []string) *Index {
	if x.orders == nil || !Extends(list, x.listed) {
		*x = Index{orders: map[string]int{}, expiries: map[string]int64{}}
	}
	for _, entry := range list[len(x.listed):] {
		x.Add(entry)
		subject, remark, _ := strings.Cut(entry, "@")
		seconds, err := strconv.ParseInt(remark, 10, 64)
		if err == nil {
			x.expiries[subject] = max(x.expiries[subject], seconds)
			x.earliest = min(x.earliest, seconds)
		} else if remark != "" {
			x.orders[remark]++
		}
	}
	x.listed = list
	return x
}

// Forget returns the entries that still matter at a cell's time, which never goes back.
// It forgets only when room is getting short, since a time that is wrong can revive a certificate.
func (x *Index) Forget(now time.Time) []string {
	if len(x.listed) < MaxEntries/2 || x.earliest >= now.Unix() {
		return x.listed
	}
	x.earliest = Never.Unix()
	for _, seconds := range x.expiries {
		x.earliest = min(x.earliest, seconds)
	}
	if x.earliest >= now.Unix() {
		return x.listed
	}
	// Messages that are on their way may share the old list.
	return slices.DeleteFunc(slices.Clone(x.listed), func(entry string) bool {
		subject, _, _ := strings.Cut(entry, "@")
		seconds, lapses := x.expiries[subject]
		return lapses && seconds < now.Unix()
	})
}
