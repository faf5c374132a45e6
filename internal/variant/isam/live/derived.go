package live

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"sort"
	"strings"

	"ledgerline/meta"
)

// SharedBit is set in the minor number of a shared lease in LeasesByInode, so that exclusive ones come first.
const SharedBit = 1 << 63

// indexes are named after their major and minor numbers. Those that are sets of numbers have the major number 0.
type indexes struct {
	// Deadlines has the deadline and the number of each timer.
	Deadlines        Calendar
	LeasesBySession  Groups
	HandlesBySession Groups
	// LeasesByInode leaves locks out.
	LeasesByInode Groups

	AllSessions   Index
	EndedSessions Index
	EndedFeedSet  Index
	// liveByName and revokedByName have sessions under the serial numbers of their tenants.
	liveByName    Index
	revokedByName Index

	// Watched is replaced and never changed, so a view may keep it.
	Watched Watched
}

// Watched is the keys of all watch records, in order.
type Watched []WatchKey

func (w Watched) search(key WatchKey) (int, bool) {
	return slices.BinarySearchFunc(w, key, func(a, b WatchKey) int {
		return cmp.Or(cmp.Compare(a.Directory, b.Directory), cmp.Compare(a.Class, b.Class))
	})
}

// Any reports whether a directory has a feed of either class.
func (w Watched) Any(directory uint64) bool {
	at, _ := w.search(WatchKey{Directory: directory})
	return at < len(w) && w[at].Directory == directory
}

// Numbers is a set that can be compared: each number takes eight bytes, in ascending order.
type Numbers string

// Len returns how many numbers there are.
func (n Numbers) Len() int { return len(n) / 8 }

// At returns one of the numbers.
func (n Numbers) At(i int) uint64 { return binary.BigEndian.Uint64([]byte(n[8*i : 8*i+8])) }

// toggled adds a number that is absent, and removes one that is present.
func (n Numbers) toggled(number uint64) Numbers {
	i := sort.Search(n.Len(), func(i int) bool { return n.At(i) >= number })
	if i < n.Len() && n.At(i) == number {
		return n[:8*i] + n[8*i+8:]
	}
	return n[:8*i] + Numbers(binary.BigEndian.AppendUint64(nil, number)) + n[8*i:]
}

// Quota is a table of which each name has a share.
type Quota int

// The quotas of spec/SPEC.md §10.
const (
	SessionQuota Quota = iota
	HandleQuota
	LeaseQuota
	RetryQuota
	WatchQuota
	CacheQuota
	quotas
)

// Use has a count for each quota.
type Use [quotas]int32

// census counts what each name uses.
//
// A tenant's use is its watches and cache leases, and the use of its holders. Neither is kept once its use is nothing.
type census struct {
	Total      Use
	names      map[string]*tenant
	holders    hashed[uint64, holder]
	lastSerial uint64
}

// tenant is a caller's name.
type tenant struct {
	name   string
	serial uint64
	use    Use
}

// holder is a session number that some record has.
type holder struct {
	// tenant is nil while there is no session record.
	tenant *tenant
	use    Use
	// retries has the ID of each of its retry records.
	retries queue
}

// UseOf returns what a name uses of a table.
func (c *census) UseOf(name string, quota Quota) int {
	t := c.names[name]
	if t == nil {
		return 0
	}
	return int(t.use[quota])
}

// Intern returns a copy of a name, which its sessions share if they can.
func (c *census) Intern(name string) string {
	t := c.names[name]
	if t == nil {
		return strings.Clone(name)
	}
	return t.name
}

// RetryIDs returns those of a session's retry records, in ascending order. The result is valid until one of the records changes.
func (c *census) RetryIDs(session uint64) []uint64 { return c.holders.get(session).retries.all() }

// WarmRetryIDs must come well after WarmUse, if it is not to wait.
func (c *census) WarmRetryIDs(session uint64) { c.holders.get(session).retries.warmEnds() }

// WarmUse makes it quicker, for a while, to give a session a record or to take one away.
func (c *census) WarmUse(session uint64) { c.holders.warm(session) }

func (c *census) tenant(name string) *tenant {
	t := c.names[name]
	if t == nil {
		c.lastSerial++
		t = &tenant{name: name, serial: c.lastSerial}
		c.names[name] = t
	}
	return t
}

func (c *census) chargeName(t *tenant, quota Quota, change int) {
	t.use[quota] += int32(change)
	if change < 0 && t.use == (Use{}) {
		delete(c.names, t.name)
	}
}

func (c *census) chargeSession(session uint64, quota Quota, change int) {
	if change == 0 {
		return
	}
	h := c.holders.at(session)
	c.Total[quota] += int32(change)
	h.use[quota] += int32(change)
	if h.tenant != nil {
		c.chargeName(h.tenant, quota, change)
	}
	if change < 0 && h.use == (Use{}) {
		c.holders.remove(session)
	}
}

// attach gives a holder's use to a tenant, or with a sign of -1 takes it away.
func (c *census) attach(h *holder, t *tenant, sign int) {
	for quota, count := range h.use {
		c.chargeName(t, Quota(quota), sign*int(count))
	}
	h.tenant = nil
	if sign > 0 {
		h.tenant = t
	}
}

func count(present bool) int {
	if present {
		return 1
	}
	return 0
}

// SessionsOf yields the live sessions of a name, or else its revoked ones, in order.
func (t *Tables) SessionsOf(name string, revoked bool) iter.Seq[uint64] {
	var serial uint64
	if t.names[name] != nil {
		serial = t.names[name].serial
	}
	if revoked {
		return t.revokedByName.Under(serial, 0)
	}
	return t.liveByName.Under(serial, 0)
}

func (t *Tables) timerChanged(number, before uint64, had bool, after uint64, has bool) {
	if had == has && before == after {
		return
	}
	if had {
		t.Deadlines.delete(Pair{before, number})
		t.tellOfTimer(Pair{before, number}, false)
	}
	if has {
		t.Deadlines.insert(Pair{after, number})
		t.tellOfTimer(Pair{after, number}, true)
	}
}

func (t *Tables) tellOfTimer(timer Pair, started bool) {
	if t.OnTimer != nil {
		t.OnTimer(timer, started)
	}
}

func (t *Tables) sessionChanged(id uint64, before, after Session) {
	t.timerChanged(id, before.Deadline, before.HasTimer(), after.Deadline, after.HasTimer())
	if before.Live() && after.Live() && before.Name == after.Name {
		return
	}
	h := t.holders.at(id)
	var named [2]Pair
	if h.tenant != nil {
		named[0] = Pair{h.tenant.serial, id}
	}
	renamed := before.Exists != after.Exists || before.Name != after.Name
	if renamed && before.Exists {
		t.attach(h, h.tenant, -1)
	}
	if renamed && after.Exists {
		t.attach(h, t.tenant(after.Name), +1)
	}
	if h.tenant != nil {
		named[1] = Pair{h.tenant.serial, id}
	}
	t.chargeSession(id, SessionQuota, count(after.Exists)-count(before.Exists))

	alone := Pair{0, id}
	t.AllSessions.follow(alone, before.Exists, alone, after.Exists)
	t.EndedSessions.follow(alone, before.Ended(), alone, after.Ended())
	t.liveByName.follow(named[0], before.Live(), named[1], after.Live())
	t.revokedByName.follow(named[0], before.Revoked(), named[1], after.Revoked())
}

func (t *Tables) handleChanged(key HandleKey, before, after Handle) {
	pair := Pair{key.Session, key.Handle}
	if before.Exists() {
		t.HandlesBySession.Delete(pair)
	}
	if after.Exists() {
		t.HandlesBySession.Insert(pair)
	}
	t.chargeSession(key.Session, HandleQuota, count(after.Exists())-count(before.Exists()))
	t.countOpener(key.Session, before, -1)
	t.countOpener(key.Session, after, +1)
}

func (t *Tables) leaseChanged(id uint64, before, after Lease) {
	t.timerChanged(id, before.Deadline, before.Exists(), after.Deadline, after.Exists())
	renewed := before
	renewed.Deadline = after.Deadline
	if renewed != after {
		t.indexLease(id, before, (*Groups).Delete, -1)
		t.indexLease(id, after, (*Groups).Insert, +1)
	}
}

func (t *Tables) indexLease(id uint64, l Lease, change func(*Groups, Pair), sign int) {
	if !l.Exists() {
		return
	}
	change(&t.LeasesBySession, Pair{l.Session, id})
	t.chargeSession(l.Session, LeaseQuota, sign)
	switch {
	case l.Space != 0:
		t.Locks.set(l.Inode, t.Locks.Get(l.Inode).toggled(id))
	case l.Mode == meta.Shared:
		change(&t.LeasesByInode, Pair{l.Inode, id | SharedBit})
	default:
		change(&t.LeasesByInode, Pair{l.Inode, id})
	}
}

func (t *Tables) retryChanged(key RetryKey, before, after Retry) {
	h := t.holders.at(key.Session)
	if before.Exists() {
		h.retries.remove(before.ID)
	}
	if after.Exists() {
		h.retries.add(after.ID)
	}
	t.chargeSession(key.Session, RetryQuota, after.units()-before.units())
}

func (t *Tables) watchChanged(key WatchKey, before, after Watch) {
	t.countFeed(before.Name, before.Exists(), after.Name, after.Exists())
	if before.Exists() == after.Exists() {
		return
	}
	at, _ := t.Watched.search(key)
	if after.Exists() {
		t.Watched = slices.Concat(t.Watched[:at], Watched{key}, t.Watched[at:])
	} else {
		t.Watched = slices.Concat(t.Watched[:at], t.Watched[at+1:])
	}
}

func (t *Tables) endedFeedChanged(feed uint64, before, after EndedFeed) {
	t.countFeed(before.Name, before.Exists, after.Name, after.Exists)
	t.EndedFeedSet.follow(Pair{0, feed}, before.Exists, Pair{0, feed}, after.Exists)
}

func (t *Tables) countFeed(before string, had bool, after string, has bool) {
	t.Total[WatchQuota] += int32(count(has) - count(had))
	if has {
		t.chargeName(t.tenant(after), WatchQuota, +1)
	}
	if had {
		t.chargeName(t.tenant(before), WatchQuota, -1)
	}
}
