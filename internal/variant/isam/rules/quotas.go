package rules

import (
	"ledgerline/internal/variant/isam/live"
	"ledgerline/meta"
)

// allowances is the table of §10.
var allowances = [...]struct{ share, users, all int }{
	live.SessionQuota: {meta.ShareSessions, meta.UserSessions, meta.MaxSessions},
	live.HandleQuota:  {meta.ShareHandles, meta.UserHandles, meta.MaxHandles},
	live.LeaseQuota:   {meta.ShareLeases, meta.UserLeases, meta.MaxLeases},
	live.RetryQuota:   {meta.ShareRetries, meta.UserRetries, meta.MaxRetries},
	live.WatchQuota:   {meta.ShareWatches, meta.UserWatches, meta.MaxWatches},
	live.CacheQuota:   {meta.ShareCacheLeases, meta.UserCacheLeases, meta.MaxCacheLeases},
}

func outOf(quota live.Quota) condition {
	return func(r *request, f *found) bool {
		total := int(r.live.Total[quota])
		if byOperator(r, f) {
			return total >= allowances[quota].all
		}
		return total >= allowances[quota].users || r.usesShares(quota, 1)
	}
}

func retriesAreScarce(r *request, _ *found) bool {
	return r.live.Total[live.RetryQuota] >= meta.SpareRetries
}

func usesTwiceItsRetries(r *request, _ *found) bool { return r.usesShares(live.RetryQuota, 2) }

// usesShares reports whether the caller's name uses so many times what its shares allow.
func (r *request) usesShares(quota live.Quota, times int) bool {
	caller := &r.call.Caller
	used := uint64(r.live.UseOf(caller.Name, quota) / (times * allowances[quota].share))
	if used == 0 || caller.Admin && used < meta.AdminShares {
		return false
	}
	return used >= r.live.Shares.Get(caller.Name)
}

func hasAccount(r *request, f *found) bool { return r.live.Accounts.Get(f.inode).Exists }

func isVolume(r *request, f *found) bool {
	return f.isDirectory() && f.parent == meta.Root && hasAccount(r, f)
}

func canHaveAccount(_ *request, f *found) bool {
	return f.inode == meta.Root || f.isDirectory() && f.parent == meta.Root
}

func (r *request) accountOf(f *found) uint64 {
	switch {
	case f.isOrphan():
		return f.account
	case f.way != nil && r.live.Accounts.At(r.epoch, f.way.top).Exists:
		return f.way.top
	}
	return meta.Root
}

// bill is what a write does to one account. Charges are kept apart, since their difference need not fit a signed number.
type bill struct {
	// of is what the account is that of, or nil if the write counts nothing.
	of           *found
	files        int64
	gained, lost uint64
}

func noteCharge(r *request) {
	r.draft.bill = bill{of: &r.subject, lost: r.subject.charge()}
	r.draft.footprint = r.subject.footprint()
}

func recharge(r *request) { r.draft.bill.gained = r.subject.charge() }

// billedAccount returns the zero account if there is nothing to count.
func (r *request) billedAccount() (number uint64, account live.Account) {
	b := &r.draft.bill
	if b.files == 0 && b.gained == b.lost {
		return 0, account
	}
	number = r.accountOf(b.of)
	return number, r.live.Accounts.Get(number)
}

func overrunsAccount(r *request, _ *found) bool {
	b := &r.draft.bill
	if b.files <= 0 && b.gained <= b.lost {
		return false
	}
	_, account := r.billedAccount()
	return b.files > 0 && passes(account.Files, uint64(b.files), bindingFileLimit(account)) ||
		b.gained > b.lost && passes(account.Bytes, b.gained-b.lost, account.ByteLimit)
}

// bindingFileLimit leaves out the mark of an account that awaits its first count.
func bindingFileLimit(account live.Account) uint64 {
	const lowBits = 56
	if account.FileLimit>>lowBits == meta.AwaitingMark {
		return account.FileLimit & (1<<lowBits - 1)
	}
	return account.FileLimit
}

// passes reports whether a rise takes a figure above a limit other than 0.
func passes(figure int64, rise, limit uint64) bool {
	return limit != 0 && (isLost(figure) || uint64(figure)+rise > limit)
}

// isLost reports whether a figure has lost count (§10).
func isLost(figure int64) bool { return figure < 0 || figure == meta.Uncounted }

// moved returns a figure after it has gained one amount and lost another.
func moved(figure int64, gained, lost uint64) int64 {
	switch {
	case isLost(figure):
		return figure
	case gained > lost:
		return figure + int64(min(gained-lost, uint64(meta.Uncounted-figure)))
	}
	return figure - int64(min(lost-gained, uint64(figure)))
}

func chargeAccount(r *request) {
	number, account := r.billedAccount()
	if account.Exists {
		b := &r.draft.bill
		account.Files = moved(account.Files, uint64(max(b.files, 0)), uint64(max(-b.files, 0)))
		account.Bytes = moved(account.Bytes, b.gained, b.lost)
		r.live.Accounts.Set(number, account)
	}
}

func setQuota(r *request) {
	account := r.live.Accounts.Get(r.subject.inode)
	account.Exists = true
	account.FileLimit = r.call.Files
	account.ByteLimit = r.call.Size
	r.live.Accounts.Set(r.subject.inode, account)
}

func setUsage(r *request) {
	account := r.live.Accounts.Get(r.subject.inode)
	files, bytes := int64(r.call.Files), int64(r.call.Size)
	if r.has(meta.Relative) {
		files = moved(account.Files, r.call.Files, r.call.Start)
		bytes = moved(account.Bytes, r.call.Size, r.call.Length)
	}
	if r.subject.inode != meta.Root {
		rest := r.live.Accounts.Get(meta.Root)
		rest.Files = recounted(rest.Files, account.Files, files)
		rest.Bytes = recounted(rest.Bytes, account.Bytes, bytes)
		r.live.Accounts.Set(meta.Root, rest)
	}
	account.Files = files
	account.Bytes = bytes
	r.live.Accounts.Set(r.subject.inode, account)
}

// recounted returns a figure of account 1 after that of a volume has been set.
func recounted(rest, before, after int64) int64 {
	if isLost(before) || isLost(after) {
		return rest
	}
	return moved(rest, uint64(before), uint64(after))
}

func setShares(r *request) {
	if r.call.Limit < 2 {
		r.live.Shares.Delete(keep(r.call.Name))
	} else {
		r.live.Shares.Set(keep(r.call.Name), uint64(r.call.Limit))
	}
}

func setLongestTerm(r *request) { r.globals.LongestTermSeconds = r.call.Period }
