package live

import (
	"math"

	"github.com/tidwall/btree"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/meta"
)

// Quota is something of which a name may have only so much (§10).
type Quota int

// The quotas.
const (
	Sessions Quota = iota
	Handles
	Leases
	RetryUnits
	Watches
	CacheLeases
	quotas
)

var limits = [quotas]struct{ share, users, all uint64 }{
	Sessions:    {meta.ShareSessions, meta.UserSessions, meta.MaxSessions},
	Handles:     {meta.ShareHandles, meta.UserHandles, meta.MaxHandles},
	Leases:      {meta.ShareLeases, meta.UserLeases, meta.MaxLeases},
	RetryUnits:  {meta.ShareRetries, meta.UserRetries, meta.MaxRetries},
	Watches:     {meta.ShareWatches, meta.UserWatches, meta.MaxWatches},
	CacheLeases: {meta.ShareCacheLeases, meta.UserCacheLeases, meta.MaxCacheLeases},
}

type use [quotas]int

// name is what belongs to one caller's name. It exists while it uses anything or has a shares record.
type name struct {
	text   string
	use    use
	shares []byte
	// live and revoked are its sessions in those states.
	live, revoked btree.Set[uint64]
}

var blankName name

func (t *Tables) nameOrBlank(text string) *name {
	n := t.names[text]
	if n == nil {
		return &blankName
	}
	return n
}

func (t *Tables) name(text string) *name {
	n := t.names[text]
	if n == nil {
		n = &name{text: text}
		t.names[text] = n
	}
	return n
}

func (t *Tables) dropIfIdle(n *name) {
	if n.use == (use{}) && n.shares == nil {
		delete(t.names, n.text)
	}
}

// countByName counts a change in what a name has outside its sessions.
func (t *Tables) countByName(text string, quota Quota, rise int) {
	n := t.name(text)
	n.use[quota] += rise
	t.total[quota] += rise
	t.dropIfIdle(n)
}

// IsOperator reports whether a caller is both an administrator and the superuser.
func IsOperator(caller *meta.Caller) bool { return caller.Admin && caller.UID == 0 }

// Claimant is as much of a caller as its quotas depend on.
type Claimant struct {
	Name            string
	Admin, Operator bool
}

// ClaimantOf returns a caller's claimant.
func ClaimantOf(caller *meta.Caller) Claimant {
	return Claimant{caller.Name, caller.Admin, IsOperator(caller)}
}

// Standing is a set of facts about a caller's quotas, and all that the rules ask of them. It seldom changes, though the counts behind it always do.
type Standing uint8

// OutOf is the fact that a caller is out of a quota.
func OutOf(quota Quota) Standing { return 1 << quota }

// Overdrawn is the fact that a caller is no operator, and uses twice the retry units that its shares allow, or more.
const Overdrawn Standing = 1 << quotas

// Standing returns a caller's standing.
func (t *Tables) Standing(claimant Claimant) Standing {
	return t.standingOf(t.nameOrBlank(claimant.Name), claimant)
}

func (t *Tables) standingOf(n *name, claimant Claimant) (s Standing) {
	shares := max(layout.ParseUint(n.shares), 1)
	if claimant.Admin {
		shares = max(shares, meta.AdminShares)
	}
	// No use comes near so many shares, and the products below cannot overflow.
	shares = min(shares, math.MaxUint32)
	for quota := range quotas {
		limit := &limits[quota]
		total := uint64(t.total[quota])
		if total >= limit.all || !claimant.Operator && (total >= limit.users || uint64(n.use[quota]) >= shares*limit.share) {
			s |= OutOf(quota)
		}
	}
	if !claimant.Operator && uint64(n.use[RetryUnits]) >= 2*shares*meta.ShareRetries {
		s |= Overdrawn
	}
	if t.total[RetryUnits] < meta.SpareRetries {
		s &^= OutOf(RetryUnits) | Overdrawn
	}
	return s
}

// Total returns the use of a quota by all names.
func (t *Tables) Total(quota Quota) int { return t.total[quota] }
