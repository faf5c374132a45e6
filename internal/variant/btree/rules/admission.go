package rules

import (
	"bytes"

	"ledgerline/meta"
)

// This file has what a session does for every write (§6).

func isRetried(call *meta.Call) bool { return call.Session != 0 && call.Op.NeedsID() }

func slotOf(call *meta.Call) uint16 { return uint16(call.ID % meta.RetrySlots) }

// An admission says on what terms a write runs, which decides whether its answer is kept.
type admission int

const (
	asUsual admission = iota
	// A write is excused if it runs although its name has no retry units to spare.
	excused
	// A continuing one has the ID of a retry record, and takes the next step.
	continuing
)

// admit returns the reply to a write that its session does not let run, or nil. It may free retry records either way.
func (t *task) admit() (reply []byte, terms admission) {
	s := t.session(t.Session)
	reply, terms = t.screen(s)
	if reply != nil || terms == continuing || !isRetried(t.Call) {
		return reply, terms
	}
	t.freeRetries()
	switch {
	case !t.lacksRetryUnits(s):
		return nil, asUsual
	case t.Op == meta.OpRenew || t.onlyGivesUp():
		return nil, excused
	}
	return meta.Overloaded.Reply(), asUsual
}

// screen is admit as far as the first four rows of its table. It changes nothing.
func (t *task) screen(s session) (reply []byte, terms admission) {
	if t.Session == 0 || t.Op == meta.OpOpenSession {
		return nil, asUsual
	}
	code := t.checkSession(s)
	if code != meta.OK {
		return code.Reply(), asUsual
	}
	if !isRetried(t.Call) {
		return nil, asUsual
	}
	last := s.holdings.retries.in(slotOf(t.Call))
	switch {
	case last.id == t.ID && t.continues(last.reply):
		return nil, continuing
	case last.id == t.ID:
		return last.reply, asUsual
	case last.id > t.ID || t.ID <= s.floor:
		return meta.StaleRequest.Reply(), asUsual
	}
	return nil, asUsual
}

// freeRetries is for a write that has passed screen, and continues no record.
func (t *task) freeRetries() {
	if t.Unanswered == 0 {
		return
	}
	s := t.session(t.Session)
	t.raiseFloor(t.Session, s, t.Unanswered-1)
	for range meta.FreeRetries {
		oldest := s.holdings.retries.oldest()
		if !oldest.exists() || oldest.id >= t.Unanswered {
			return
		}
		// Any record that this round has put has its lease time.
		if oldest.leaseTime == t.leaseTime {
			t.machine.report.fleeting[retrySlot{t.Session, oldest.slot}] = true
		}
		t.deleteRetry(t.Session, oldest.slot)
	}
}

func (t *task) raiseFloor(number uint64, s session, floor uint64) {
	if floor > s.floor {
		s.floor = floor
		t.ledger.setSession(number, s)
	}
}

func (t *task) deleteRetry(session uint64, slot uint16) {
	t.ledger.deleteRetry(session, slot)
	t.machine.report.deleteRetry(session, slot)
}

// continues says that the write is the step of an Unhold for which a reply asks.
func (t *task) continues(reply []byte) bool {
	if t.Op != meta.OpUnhold || t.Cursor == 0 {
		return false
	}
	return bytes.HasSuffix(reply, encoder{}.byte(moreSection).byte(cursorSection).uint(t.Cursor))
}

func (t *task) lacksRetryUnits(s session) bool {
	if t.spareRetryUnits() > 0 {
		return false
	}
	reusesSlot := s.holdings.retries.in(slotOf(t.Call)).exists()
	return !reusesSlot && t.isOutOf(retryQuota) || !t.isOperator() && s.client.use[retryQuota] >= 2*t.allowance(retryQuota)
}

// onlyGivesUp says that the write does no more than end a lease or a handle.
func (t *task) onlyGivesUp() bool {
	return t.Op == meta.OpRelease || t.Op == meta.OpClose && !t.has(meta.AndSet)
}

// keepsAnswer says that a write which has run leaves a retry record.
func (t *task) keepsAnswer(code meta.Code, terms admission) bool {
	switch terms {
	case excused:
		return code == meta.OK && t.onlyGivesUp()
	case continuing:
		return code == meta.OK
	}
	return isRetried(t.Call) && code != meta.NeedsHeavy && code != meta.PlaceNeeded && code != meta.Cached
}
