package rules

import (
	"cmp"
	"slices"

	"ledgerline/internal/variant/pagelog/shelf"
	"ledgerline/meta"
)

// Retry records (§6) are freed, refused and kept as each write is emitted, so freeing cuts no run.

// ledger lists one session's retry records by falling ID, so that freeing takes them from its end and reads none.
// A session gets one when it first asks to free any, and the others pay for no index.
type ledger []ledgerLine

type ledgerLine struct {
	id    uint64
	units int
}

// spareLines is the room that a ledger keeps however short it has become.
const spareLines = 64

func lineOf(record string) ledgerLine { return ledgerLine{readRetry(record).id, retryUnits(record)} }

func compareLines(a, b ledgerLine) int { return cmp.Compare(b.id, a.id) }

// follow is given a slot's record before and after a change. It does nothing to a ledger that is nil.
func (l *ledger) follow(before, after string) {
	if l == nil {
		return
	}
	if before != "" {
		i, _ := slices.BinarySearchFunc(*l, lineOf(before), compareLines)
		*l = slices.Delete(*l, i, i+1)
		l.trim()
	}
	if after != "" {
		line := lineOf(after)
		i, _ := slices.BinarySearchFunc(*l, line, compareLines)
		*l = slices.Insert(*l, i, line)
	}
}

// trim keeps the memory of all ledgers in proportion to the records, which quotas bound.
func (l *ledger) trim() {
	if cap(*l) > 4*len(*l)+spareLines {
		*l = append(ledger(nil), *l...)
	}
}

func (w *writer) ledgerOf(session uint64) *ledger {
	l := w.ledgers[session]
	if l != nil {
		return l
	}
	l = new(ledger)
	start, end := w.under(retries, session)
	w.scan(start, end, meta.RetrySlots, func(_, value string) bool {
		*l = append(*l, lineOf(value))
		return true
	})
	slices.SortFunc(*l, compareLines)
	w.ledgers[session] = l
	return l
}

// findRetryRoom finishes the first table of §6 for a write: it frees what the write asks, and applies the last two rows.
func (w *writer) findRetryRoom(i int) {
	r := &w.run
	c := &r.calls[i]
	r.overloaded[i] = false
	if r.retryKeys[i] == "" {
		return
	}
	if slices.Contains(r.freeing, c.Session) {
		w.admitAgain(i)
	}
	if r.admissions[i] != admitted {
		return
	}
	a := &r.allowances[i]
	if c.Unanswered != 0 {
		w.freeRetries(i)
		// Freeing only adds to an allowance, and a write whose allowance is nearly spent is the first of its run.
		if a.outOf(retryQuota) {
			*a = w.allowanceOf(&c.Caller)
		}
	}
	r.overloaded[i] = r.retries[i] == "" && a.outOf(retryQuota) || a.overdrawn
	if r.overloaded[i] && !keepsOrGivesUp(c) {
		r.refusals[i] = meta.Overloaded
	}
}

// admitAgain follows an earlier write's freeing. That can make a write stale, but lets none run that was not going to.
func (w *writer) admitAgain(i int) {
	r := &w.run
	r.sessions[i] = w.session(r.calls[i].Session)
	r.retries[i] = w.value(r.retryKeys[i])
	again, refusal := w.admit(i)
	if again == turnedAway {
		r.admissions[i] = turnedAway
		r.refusals[i] = refusal
	}
}

func (w *writer) freeRetries(i int) {
	r := &w.run
	c := &r.calls[i]
	r.freeing = append(r.freeing, c.Session)
	if r.sessions[i].floor < c.Unanswered-1 {
		w.amendSession(c.Session, func(s *session) { s.floor = c.Unanswered - 1 })
	}
	l := w.ledgerOf(c.Session)
	units := 0
	for freed := 0; freed < meta.FreeRetries && len(*l) > 0; freed++ {
		lowest := (*l)[len(*l)-1]
		if lowest.id >= c.Unanswered {
			break
		}
		*l = (*l)[:len(*l)-1]
		units += lowest.units
		key := w.retryKey(c.Session, lowest.id)
		w.eraseUnread(key)
		if key == r.retryKeys[i] {
			r.retries[i] = ""
		}
	}
	l.trim()
	w.census.count(c.Caller.Name, retryQuota, -units)
}

// keepsOrGivesUp reports whether a write does no more than that to what its session holds.
func keepsOrGivesUp(c *meta.Call) bool {
	return c.Op == meta.OpRenew || c.Op == meta.OpRelease || c.Op == meta.OpClose && c.Flags&meta.AndSet == 0
}

// keepsAnswer reports whether a write leaves a retry record.
func (r *run) keepsAnswer(i int, answer meta.Code) bool {
	switch {
	case r.admissions[i] == continuing:
		return answer == meta.OK
	case r.admissions[i] != admitted || r.retryKeys[i] == "":
		return false
	case r.overloaded[i]:
		return answer == meta.OK && r.calls[i].Op != meta.OpRenew
	}
	return answer != meta.NeedsHeavy && answer != meta.PlaceNeeded && answer != meta.Cached
}

func (w *writer) keepReply(i int, reply string) {
	r := &w.run
	c := &r.calls[i]
	w.setRetry(r.retryKeys[i], r.retries[i], encode(&w.scribe, retry{c.ID, w.leaseTime, reply}), c.Caller.Name)
}

func (w *writer) deleteRetry(kept shelf.Entry, holder string) {
	w.setRetry(kept.Key, kept.Value, "", holder)
}

func (w *writer) setRetry(key, before, after, holder string) {
	w.set(key, before, after)
	w.census.count(holder, retryQuota, retryUnits(after)-retryUnits(before))
	w.ledgers[numberIn(key, 0)].follow(before, after)
}
