package rules

import (
	"strings"

	"ledgerline/meta"
)

// A quota is one of the tables of §10.
type quota int

const (
	sessionQuota quota = iota
	handleQuota
	leaseQuota
	retryQuota
	watchQuota
	cacheQuota
	quotas
)

type use [quotas]int64

var limits = [quotas]struct{ share, users, all int64 }{
	sessionQuota: {meta.ShareSessions, meta.UserSessions, meta.MaxSessions},
	handleQuota:  {meta.ShareHandles, meta.UserHandles, meta.MaxHandles},
	leaseQuota:   {meta.ShareLeases, meta.UserLeases, meta.MaxLeases},
	retryQuota:   {meta.ShareRetries, meta.UserRetries, meta.MaxRetries},
	watchQuota:   {meta.ShareWatches, meta.UserWatches, meta.MaxWatches},
	cacheQuota:   {meta.ShareCacheLeases, meta.UserCacheLeases, meta.MaxCacheLeases},
}

// allowance is how much of a table the caller's shares allow its name.
func (t *task) allowance(q quota) int64 {
	// No table could hold more shares' worth, and the product stays in range.
	const plenty = 1 << 32
	shares := max(t.ledger.shares.rows.get(t.Caller.Name), 1, bit(meta.AdminShares, t.Caller.Admin))
	return int64(min(shares, plenty)) * limits[q].share
}

// headroom is how much more of a table may be used before the caller is out of it.
func (t *task) headroom(q quota) int64 {
	if t.isOperator() {
		return limits[q].all - t.ledger.total[q]
	}
	own := t.allowance(q)
	c := t.ledger.clients[t.Caller.Name]
	if c != nil {
		own -= c.use[q]
	}
	if q == retryQuota {
		own = max(own, t.spareRetryUnits())
	}
	return min(own, limits[q].users-t.ledger.total[q])
}

// spareRetryUnits is how many more may be used before any name is held to its shares.
func (t *task) spareRetryUnits() int64 {
	return meta.SpareRetries - t.ledger.total[retryQuota]
}

func (t *task) isOutOf(q quota) bool { return t.headroom(q) <= 0 }

type usage struct{ ofSubject }

func (usage) run(t *task) meta.Code {
	i, code := t.subject()
	if code != meta.OK {
		return code
	}
	w := i.way
	number := t.accountOfInode(i)
	if i.isDirectory() && !i.isOrphan() {
		w = i.wayInto()
		number = t.accountOf(w)
	}
	t.reply = t.reply.byte(usageSection).uint(number).account(t.account(number))
	t.replyVault(w)
	if i.isMember && i.state == abandoned {
		t.reply = t.reply.byte(moreSection)
	}
	if t.has(meta.WithDetails) {
		t.replyGauges(number)
	}
	if t.has(meta.WithHistory) {
		t.reply = t.reply.byte(historySection).int(i.opened).uint(i.overwritten).int(t.gauge(meta.GaugeSwitched, 0))
	}
	return meta.OK
}

// operatorsSubject finds the subject of a write that only an operator may make.
func (t *task) operatorsSubject() (*inode, meta.Code) {
	if !t.isOperator() {
		return nil, meta.NotPermitted
	}
	return t.subject()
}

type setQuota struct{ aloneOnSubject }

func (setQuota) run(t *task) meta.Code {
	i, code := t.operatorsSubject()
	if code != meta.OK {
		return code
	}
	if !i.isDirectory() || i.isOrphan() || len(i.way) > 1 {
		return meta.Invalid
	}
	a := t.account(i.number)
	a.exists = true
	a.fileLimit = t.Files
	a.byteLimit = t.Size
	t.bill.announce(meta.EventOrdered, i)
	t.ledger.setAccount(i.number, a)
	return meta.OK
}

type setUsage struct{ aloneOnSubject }

func (op setUsage) run(t *task) meta.Code {
	i, code := t.operatorsSubject()
	if code != meta.OK {
		return code
	}
	a := t.account(i.number)
	if !a.exists {
		return meta.Invalid
	}
	files, bytes := int64(t.Files), int64(t.Size)
	if t.has(meta.Relative) {
		files = moved(a.files, t.Files, t.Start)
		bytes = moved(a.bytes, t.Size, t.Length)
	}
	if i.number != meta.Root {
		rest := t.account(meta.Root)
		rest.files = op.remainder(rest.files, a.files, files)
		rest.bytes = op.remainder(rest.bytes, a.bytes, bytes)
		t.ledger.setAccount(meta.Root, rest)
	}
	a.files, a.bytes = files, bytes
	t.bill.announce(meta.EventOrdered, i)
	t.ledger.setAccount(i.number, a)
	return meta.OK
}

// remainder returns a figure of the root's account once that of a volume has been counted anew.
func (setUsage) remainder(figure, old, counted int64) int64 {
	if isUncounted(old) || isUncounted(counted) {
		return figure
	}
	return moved(figure, uint64(old), uint64(counted))
}

type setShares struct{ alone }

func (setShares) run(t *task) meta.Code {
	if !t.isOperator() {
		return meta.NotPermitted
	}
	t.ledger.shares.set(strings.Clone(t.Name), uint64(t.Limit), t.Limit > 1)
	t.bill.order(0)
	return meta.OK
}

type setLongestTerm struct{ alone }

func (setLongestTerm) run(t *task) meta.Code {
	if !t.isOperator() {
		return meta.NotPermitted
	}
	t.ledger.globals.longestTermSeconds = t.Period
	t.bill.order(0)
	return meta.OK
}

type revoke struct{ alone }

func (r revoke) run(t *task) meta.Code {
	if !t.isOperator() {
		return meta.NotPermitted
	}
	t.bill.order(0)
	c := t.ledger.clients[t.Name]
	if c == nil {
		return meta.OK
	}
	moreSessions := r.sessions(t, c)
	moreWatches := r.watches(t)
	if moreSessions || moreWatches {
		t.reply = t.reply.byte(moreSection)
	}
	return meta.OK
}

func (revoke) sessions(t *task, c *client) (more bool) {
	next := func() uint64 {
		live := c.live.Lowest()
		revoked := c.revoked.Lowest()
		if t.has(meta.Override) && revoked != 0 && (live == 0 || revoked < live) {
			return revoked
		}
		return live
	}
	for range meta.RevokeBatch {
		number := next()
		if number == 0 {
			break
		}
		s := t.session(number)
		s.ttl = 0
		if t.has(meta.Override) || s.holdings.leases.IsEmpty() {
			s.deadline = 0
		}
		t.ledger.setSession(number, s)
	}
	return next() != 0
}

func (revoke) watches(t *task) (more bool) {
	keys := t.ledger.findWatches(func(w watch) bool { return w.name == t.Name })
	for _, k := range keys[:min(len(keys), meta.RevokeBatch)] {
		t.endFeed(k.directory, k.class)
	}
	return len(keys) > meta.RevokeBatch
}
