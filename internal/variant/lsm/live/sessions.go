package live

import (
	"iter"
	"slices"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/meta"
)

// session is a session's record and all that belongs to it. It exists while it has either.
// Its use counts towards owner, which is nil exactly when record is.
type session struct {
	record []byte
	owner  *name
	use    use
	timer  timerID
	// These are of the record, and spare a write the wait for that.
	isLive          bool
	deadline, floor uint64

	retries slots
	handles handleTable
	leases  numberSet
	// retryIDs is nil until a write frees some of many retry records.
	retryIDs retryIDs
}

var blankSession session

func (t *Tables) sessionOrBlank(number uint64) *session {
	s := t.stripe(number).sessions.get(number)
	if s == nil {
		return &blankSession
	}
	return s
}

func (t *Tables) session(number uint64) *session {
	s := t.stripe(number).sessions.get(number)
	if s == nil {
		s = new(session)
		t.stripe(number).sessions.put(number, s)
	}
	return s
}

// charge counts a change in what a session has, and drops the session if that was the last of it.
func (t *Tables) charge(number uint64, s *session, quota Quota, rise int) {
	s.use[quota] += rise
	t.total[quota] += rise
	if s.owner != nil {
		s.owner.use[quota] += rise
	}
	if s.use == (use{}) {
		t.stripe(number).sessions.remove(number)
	}
}

func (t *Tables) setSession(number uint64, value []byte) {
	s := t.session(number)
	old := s.record
	s.record = value
	wasLive := s.isLive
	is := layout.ParseSession(value)
	s.isLive = is.IsLive()
	s.deadline = is.Deadline
	s.floor = is.Floor
	s.timer = t.Wheel.move(s.timer, number, is.Deadline)
	if wasLive && is.IsLive() && s.owner.text == string(is.Name) {
		return
	}
	if old != nil {
		t.disown(number, s)
	}
	if value != nil {
		t.adopt(number, s, is)
	}
	include(&t.allSessions, number, value != nil)
	include(&t.endedSessions, number, value != nil && is.IsEnded())
	t.charge(number, s, Sessions, count(value)-count(old))
}

func (t *Tables) disown(number uint64, s *session) {
	for quota, used := range s.use {
		s.owner.use[quota] -= used
	}
	s.owner.live.Delete(number)
	s.owner.revoked.Delete(number)
	t.dropIfIdle(s.owner)
	s.owner = nil
}

func (t *Tables) adopt(number uint64, s *session, record layout.Session) {
	s.owner = t.name(string(record.Name))
	for quota, used := range s.use {
		s.owner.use[quota] += used
	}
	include(&s.owner.live, number, record.IsLive())
	include(&s.owner.revoked, number, !record.IsLive() && !record.IsEnded())
}

func (t *Tables) setRetry(number, slot uint64, value []byte) {
	s := t.session(number)
	old := s.retries.exchange(slot, value)
	if s.retryIDs != nil {
		s.retryIDs.follow(old, value)
	}
	t.charge(number, s, RetryUnits, retryUnits(value)-retryUnits(old))
}

func retryUnits(value []byte) int {
	// Looking at the value would be a wait for memory.
	if len(value) < meta.RetryUnitBytes {
		return count(value)
	}
	return 1 + len(layout.ParseRetry(value).Reply)/meta.RetryUnitBytes
}

func (t *Tables) setHandle(number, handle uint64, value []byte) {
	s := t.session(number)
	old := s.handles.exchange(handle, value)
	t.countHandle(number, old, -1)
	t.countHandle(number, value, +1)
	t.charge(number, s, Handles, count(value)-count(old))
}

// Attempt is a write's session, and its request ID and lowest unanswered ID if it has them.
type Attempt struct{ Session, ID, Unanswered uint64 }

// Admits reports whether an attempt is new and meets none of the refusals that are common to writes (§6), and none of the denied facts is true of its claimant.
func (t *Tables) Admits(attempt Attempt, claimant Claimant, denied Standing) bool {
	s := t.sessionOrBlank(attempt.Session)
	if !s.isLive || s.owner.text != claimant.Name {
		return false
	}
	standing := t.standingOf(s.owner, claimant)
	if standing&denied != 0 || attempt.ID == 0 {
		return standing&denied == 0
	}
	kept := s.retries.find(attempt.ID % meta.RetrySlots)
	// Freeing may empty the slot, but otherwise only makes room.
	replaces := kept.value != nil && kept.head >= attempt.Unanswered
	hasRoom := standing&Overdrawn == 0 && (replaces || standing&OutOf(RetryUnits) == 0)
	return hasRoom && attempt.ID > max(s.floor, kept.head)
}

// DeadlineOf returns a session's deadline.
func (t *Tables) DeadlineOf(session uint64) uint64 { return t.sessionOrBlank(session).deadline }

// FloorOf returns a session's floor.
func (t *Tables) FloorOf(session uint64) uint64 { return t.sessionOrBlank(session).floor }

// SessionsAbove returns the lowest sessions of any kind above a number.
func (t *Tables) SessionsAbove(number uint64, limit int) []uint64 {
	return lowest(&t.allSessions, number+1, limit)
}

// SessionsOf returns a name's lowest sessions that are live, or if asked live or revoked.
func (t *Tables) SessionsOf(text string, revokedToo bool, limit int) []uint64 {
	n := t.nameOrBlank(text)
	numbers := lowest(&n.live, 0, limit)
	if revokedToo {
		numbers = append(numbers, lowest(&n.revoked, 0, limit)...)
		slices.Sort(numbers)
	}
	return numbers[:min(len(numbers), limit)]
}

// HasLeases reports whether a session has any lease.
func (t *Tables) HasLeases(number uint64) bool { return t.sessionOrBlank(number).leases.count() > 0 }

// Belongings returns the first keys of a session's records in the order of the purge: leases, handles, retry records, and its own.
func (t *Tables) Belongings(number uint64, limit int) (keys []layout.Key) {
	s := t.sessionOrBlank(number)
	keys = make([]layout.Key, 0, min(s.leases.count()+s.handles.count()+len(s.retries), limit)+1)
	for _, lease := range s.leases.lowest(limit) {
		keys = append(keys, layout.Leases.Of(lease))
	}
	if len(keys) == limit {
		return keys
	}
	s.handles.scan(func(handle uint64, _ []byte) bool {
		keys = append(keys, layout.Handles.Pair(number, handle))
		return len(keys) < limit
	})
	for _, kept := range s.retries[:min(len(s.retries), limit)] {
		keys = append(keys, layout.Retries.Pair(number, kept.number))
	}
	keys = append(keys, layout.Sessions.Of(number))
	return keys[:min(len(keys), limit)]
}

// KeptRetry is a retry record without its reply.
type KeptRetry struct{ Slot, ID, LeaseTime uint64 }

// RetriesOf yields a session's retry records by slot.
func (t *Tables) RetriesOf(number uint64) iter.Seq[KeptRetry] {
	return func(yield func(KeptRetry) bool) {
		for _, kept := range t.sessionOrBlank(number).retries {
			if !yield(KeptRetry{kept.number, kept.head, kept.leaseTime}) {
				return
			}
		}
	}
}
