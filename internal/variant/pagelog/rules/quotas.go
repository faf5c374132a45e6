package rules

import (
	"strings"

	"ledgerline/internal/variant/pagelog/keyed"
	"ledgerline/internal/variant/pagelog/text"
	"ledgerline/meta"
)

// quota names a row of the table in §10.
type quota int

const (
	sessionQuota quota = iota
	handleQuota
	leaseQuota
	retryQuota
	watchQuota
	cacheQuota
	quotaCount
)

// use is how much of each quota is taken.
type use [quotaCount]int32

var (
	forOneShare = use{meta.ShareSessions, meta.ShareHandles, meta.ShareLeases, meta.ShareRetries, meta.ShareWatches, meta.ShareCacheLeases}
	forUsers    = use{meta.UserSessions, meta.UserHandles, meta.UserLeases, meta.UserRetries, meta.UserWatches, meta.UserCacheLeases}
	forAll      = use{meta.MaxSessions, meta.MaxHandles, meta.MaxLeases, meta.MaxRetries, meta.MaxWatches, meta.MaxCacheLeases}
)

// census is the use by each name that has any, and their total.
type census struct {
	// byName has a row of uses, and bySession has that of each session's name. Row 0 stays zero, and spare are the others that are.
	byName    map[string]uint32
	bySession keyed.Table
	uses      []use
	spare     []uint32
	total     use
}

func takeCensus(r *Resident) census {
	c := census{byName: map[string]uint32{}, bySession: keyed.NewTable(keyed.NewMixer()), uses: make([]use, 1)}
	// Retry records change too often for a standby to count them, and are quick to pass through. They ascend as
	// sessions do, and each has its session whenever a machine starts.
	type holding struct {
		session uint64
		units   int32
	}
	var holdings []holding
	r.scan(retries, func(key, value string) {
		if len(holdings) == 0 || holdings[len(holdings)-1].session != numberIn(key, 0) {
			holdings = append(holdings, holding{session: numberIn(key, 0)})
		}
		holdings[len(holdings)-1].units += int32(retryUnits(value))
	})
	r.scan(sessions, func(key, value string) {
		id := numberIn(key, 0)
		held := use{sessionQuota: 1, handleQuota: int32(r.standing.handlesHeld.Get(id)), leaseQuota: int32(r.standing.leasesHeld.Get(id))}
		if len(holdings) > 0 && holdings[0].session == id {
			held[retryQuota] = holdings[0].units
			holdings = holdings[1:]
		}
		c.bySession.Set(id, c.add(readSession(value).name, held))
	})
	r.scan(watches, func(_, value string) { c.count(readWatch(value).name, watchQuota, 1) })
	r.scan(endedFeeds, func(_, value string) { c.count(readEndedFeed(value).name, watchQuota, 1) })
	return c
}

func (c *census) count(name string, q quota, change int) {
	if change != 0 {
		var changes use
		changes[q] = int32(change)
		c.add(name, changes)
	}
}

// add returns the name's row.
func (c *census) add(name string, changes use) uint32 {
	row := c.byName[name]
	if row == 0 {
		row = c.newRow()
		c.byName[strings.Clone(name)] = row
	}
	used := &c.uses[row]
	for q, change := range changes {
		used[q] += change
		c.total[q] += change
	}
	if *used == (use{}) {
		delete(c.byName, name)
		c.spare = append(c.spare, row)
	}
	return row
}

func (c *census) newRow() uint32 {
	if len(c.spare) == 0 {
		c.uses = append(c.uses, use{})
		return uint32(len(c.uses) - 1)
	}
	row := c.spare[len(c.spare)-1]
	c.spare = c.spare[:len(c.spare)-1]
	return row
}

func (c *census) addSession(id uint64, name string) {
	c.bySession.Set(id, c.add(name, use{sessionQuota: 1}))
}

func (c *census) removeSession(id uint64, name string) {
	c.bySession.Take(id)
	c.count(name, sessionQuota, -1)
}

// countOut is for one thing that a session has held. The session still counts, so its name keeps its row.
func (c *census) countOut(session uint64, q quota) {
	c.uses[c.bySession.Get(session)][q]--
	c.total[q]--
}

// allowance is how much more a caller may take. It is out of whatever has none left.
type allowance struct {
	left [quotaCount]int64
	// overdrawn says that its name has twice the retry units that its shares allow, and that none are spare.
	overdrawn bool
}

func (a *allowance) outOf(q quota) bool { return a.left[q] <= 0 }

func (w *writer) allowanceOf(caller *meta.Caller) (a allowance) {
	if isOperator(caller) {
		for q := range quotaCount {
			a.left[q] = int64(forAll[q] - w.census.total[q])
		}
		return a
	}
	used := w.census.uses[w.census.byName[caller.Name]]
	count := w.sharesOf(caller)
	for q := range quotaCount {
		a.left[q] = min(int64(forUsers[q]-w.census.total[q]), count*int64(forOneShare[q])-int64(used[q]))
	}
	spare := meta.SpareRetries - int64(w.census.total[retryQuota])
	a.left[retryQuota] = max(a.left[retryQuota], spare)
	a.overdrawn = spare <= 0 && int64(used[retryQuota]) >= 2*count*meta.ShareRetries
	return a
}

func (w *writer) sharesOf(caller *meta.Caller) int64 {
	recorded := text.Fields(w.value(w.named(shares, caller.Name)))
	// More shares than this allow no more.
	count := int64(min(max(recorded.Uint(), 1), 1<<32))
	if caller.Admin {
		return max(count, meta.AdminShares)
	}
	return count
}

// maxWriteUnits is more retry units than the reply to any write takes.
const maxWriteUnits = 32

// isSafeFrom reports whether so many writes, of anybody's, could not use it up. Watches and cache leases are made by writes that run alone.
func (a *allowance) isSafeFrom(writes int) bool {
	return min(a.left[sessionQuota], a.left[handleQuota], a.left[leaseQuota], a.left[retryQuota]/maxWriteUnits) > int64(writes)
}

// exceeds reports whether a rise would take an account's figure over its limit.
func exceeds(figure int64, rise, limit uint64) bool {
	switch {
	case limit == 0 || rise == 0:
		return false
	case isLost(figure):
		return true
	}
	return uint64(figure)+rise > limit
}

// isLost reports whether a figure has lost count (§10).
func isLost(figure int64) bool { return figure < 0 || figure == meta.Uncounted }

// moved returns a figure with one amount added and another taken away.
func moved(figure int64, added, removed uint64) int64 {
	switch {
	case isLost(figure):
		return figure
	case added >= removed:
		return figure + int64(min(added-removed, uint64(meta.Uncounted-figure)))
	}
	return figure - int64(min(removed-added, uint64(figure)))
}

// rebalanced returns a figure of account 1 once SetUsage has changed that of a volume.
func rebalanced(figure, before, after int64) int64 {
	if isLost(before) || isLost(after) {
		return figure
	}
	return moved(figure, uint64(before), uint64(after))
}

// accountAt returns the account of the places at the end of a way.
func (r *reader) accountAt(way way) uint64 {
	if len(way) > 1 && r.hasAccount(way[1].inode) {
		return way[1].inode
	}
	return meta.Root
}

func (r *reader) hasAccount(inode uint64) bool {
	if r.accountless[inode] {
		return false
	}
	has := r.value(r.key(accounts, inode)) != ""
	if !has && r.accountless != nil {
		if len(r.accountless) >= maxTallies {
			clear(r.accountless)
		}
		r.accountless[inode] = true
	}
	return has
}

func (r *reader) accountOf(f *found) uint64 {
	if f.isOrphan() {
		return f.account
	}
	return r.accountAt(f.way)
}

func (r *reader) isVolume(f *found) bool {
	return f.isDirectory() && len(f.way) == 1 && r.hasAccount(f.inode)
}

// toll is what a write does to an account.
type toll struct {
	account                  uint64
	files                    int64
	addedBytes, removedBytes uint64
	// lacksRoom says that the write needs room, and there is none (§20).
	lacksRoom bool
	// unlimited says that the account's limits do not bind the write (§10).
	unlimited bool
}

// markShift is how many bits of a file limit lie beneath meta.AwaitingMark.
const markShift = 56

func (a account) affords(t toll) bool {
	if t.unlimited {
		return true
	}
	if a.fileLimit>>markShift == meta.AwaitingMark {
		a.fileLimit &= 1<<markShift - 1
	}
	return !exceeds(a.files, uint64(max(t.files, 0)), a.fileLimit) && !exceeds(a.bytes, t.addedBytes-min(t.addedBytes, t.removedBytes), a.byteLimit)
}

// pay changes the account, unless that would take it over a limit.
func (w *writer) pay(t toll) bool {
	if t.files == 0 && t.addedBytes == t.removedBytes {
		return true
	}
	key := w.key(accounts, t.account)
	before := w.value(key)
	if before == "" {
		return true
	}
	a := readAccount(before)
	if !a.affords(t) {
		return false
	}
	a.files = moved(a.files, uint64(max(t.files, 0)), uint64(max(-t.files, 0)))
	a.bytes = moved(a.bytes, t.addedBytes, t.removedBytes)
	w.set(key, before, encode(&w.scribe, a))
	return true
}
