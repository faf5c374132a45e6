// Package rules is spec/SPEC.md as tables. Each operation is a row of data, in operations.go, which says
// what to find, lists conditions with their answers, and lists effects. interpreter.go runs those rows.
//
// Many goroutines plan ahead, by running the finding part of rows against the latest view and
// fetching what it lacks in batches. One worker then applies a round's writes in order.
// Section numbers in comments are the specification's.
package rules

import (
	"ledgerline/internal/variant/isam/field"
	"ledgerline/internal/variant/isam/live"
	"ledgerline/meta"
)

// operation is a row of the rules. Its columns are run in this order.
type operation struct {
	// find only reads, and must be safe to run on any view.
	find steps
	// refuse gives the answer of its first clause that holds.
	refuse clauses
	// draft works out what the write would do, and changes only the request.
	draft steps
	// disturbs is looked at only while some directory has a cache lease.
	disturbs directories
	effects  steps
	reply    steps

	// ahead is run by plans alone, after find, to fetch what the later columns will read.
	ahead steps
}

type step func(*request)

type steps []step

// condition is about the state before the operation. It is given the subject, unless ofTarget says otherwise.
type condition func(*request, *found) bool

type clause struct {
	when   condition
	answer meta.Code
}

type clauses []clause

// Answers that the interpreter replaces.
const (
	carryOn meta.Code = 255 - iota
	subjectsRefusal
	targetsRefusal
	keptReply
)

// request is one call on its way through a row. It is reused, with its buffers.
type request struct {
	rows
	*shared
	// ways are the plan's, and are not added to by a read that shares it with others.
	ways       *ways
	sharesPlan bool
	moment
	// writer is nil unless this is the worker's request.
	*writer

	call *meta.Call
	// trails has the plan's for Path and ToPath.
	trails [2]trail
	findings

	// out holds the reply, from replyStart on.
	out        field.Writer
	replyStart int
	scratch    field.Writer
	listing    listing
}

// moment is what a request knows of its round.
type moment struct {
	rules     meta.Rules
	now       int64
	leaseTime uint64
	watched   *live.Watched
	// leap is above every number that a lost round may have used (§16).
	leap uint64
	// hasJobs says whether the state has a job. The worker keeps it true to each write.
	hasJobs bool
	// trashFrom is a key below which the state has no trash record. The worker keeps that true too.
	trashFrom string
	// auditMode is that with which the round began, or for a read that which it left.
	auditMode meta.AuditMode
}

// findings is what the column find leaves for the others.
type findings struct {
	subject, target found
	handle          live.Handle
	lease           numberedLease
	watch           live.Watch
	xattr           xattr
	trashed         trashed
	reach           reach
	// astray says that a plan has met a directory that does not exist, which an earlier write may yet supply.
	astray bool
}

type numberedLease struct {
	number uint64
	live.Lease
}

// xattr is small and has its value, or is large and has the record of its length, or does not exist.
type xattr struct {
	isSmall bool
	value   []byte
	length  field.Reader
}

func (r *request) has(flags meta.Flags) bool { return r.call.Flags&flags != 0 }

func (r *request) isHeavy() bool { return r.has(meta.Heavy) || r.call.Op == meta.OpPin }

func (r *request) user() *meta.User { return &r.call.Caller.User }

// foresight is what a plan has found out for one call.
type foresight struct {
	trails [2]trail
	noted  span
	// inode is probably the subject.
	inode uint64
}

func (r *request) begin(call *meta.Call, known foresight) {
	r.call = call
	r.trails = known.trails
	r.noted = known.noted
	r.findings = findings{}
	r.replyStart = len(r.out)
}

func (r *request) run(column steps) {
	for _, s := range column {
		s(r)
	}
}

// verdict returns the answer of the first clause that holds, or carryOn.
func (r *request) verdict(column clauses) meta.Code {
	for _, c := range column {
		if !c.when(r, &r.subject) {
			continue
		}
		switch c.answer {
		case subjectsRefusal:
			return r.subject.refusal
		case targetsRefusal:
			return r.target.refusal
		}
		return c.answer
	}
	return carryOn
}

// interpret appends the reply of a row to out.
func (r *request) interpret(op *operation) meta.Code {
	r.run(op.find)
	answer := r.verdict(op.refuse)
	if r.writer != nil {
		// A write that succeeds without effect has a reply too, which may read the draft.
		r.draft.reset()
		if answer == carryOn {
			answer = r.takeEffect(op)
		}
	}
	if answer == carryOn {
		answer = meta.OK
	}
	r.out.Byte(byte(answer))
	if answer != meta.OK {
		return answer
	}
	r.run(op.reply)
	if r.call.Cached != 0 {
		r.giveUpCacheLease()
	}
	return answer
}

func (r *request) takeEffect(op *operation) meta.Code {
	r.run(op.draft)
	answer := r.verdict(ofEveryDraft)
	if answer == carryOn && r.live.Total[live.CacheQuota] > 0 {
		answer = r.recall(op.disturbs)
	}
	if answer == carryOn {
		for _, s := range r.draft.sightings {
			r.record(s, meta.OK)
		}
		r.run(op.effects)
		r.run(afterEveryWrite)
	}
	return answer
}

func slotOf(call *meta.Call) live.RetryKey { return live.RetryKeyOf(call.Session, call.ID) }

// write adds to interpret what is common to writes (§6).
func (r *request) write() {
	call := r.call
	op := operationOf(call)
	if call.Session == 0 || call.Op == meta.OpOpenSession {
		r.interpretWrite(op)
		return
	}
	r.session = r.live.Sessions.Get(call.Session)
	answer := r.verdict(ofTheSession)
	if answer == carryOn && call.Op.NeedsID() {
		r.retry = r.live.Retries.Get(slotOf(call))
		if continuesRetry(r, nil) {
			if r.interpretWrite(op) == meta.OK {
				r.keepReply()
			}
			return
		}
		answer = r.claimSlot()
	}
	if answer == keptReply {
		r.out.Rest(r.retry.Reply)
		return
	}
	isExcused := answer == meta.Overloaded && needsNoRetryUnit(r, nil)
	if answer != carryOn && !isExcused {
		r.out.Byte(byte(answer))
		return
	}
	answer = r.interpretWrite(op)
	isKept := call.Op.NeedsID() && answer != meta.NeedsHeavy && answer != meta.PlaceNeeded && answer != meta.Cached
	if isExcused {
		isKept = answer == meta.OK && givesUp(r, nil)
	}
	if isKept {
		r.keepReply()
	}
}

// claimSlot frees records between its two verdicts, so that a name which is out of retry units can help itself.
func (r *request) claimSlot() meta.Code {
	answer := r.verdict(ofTheSlot)
	if answer != carryOn {
		return answer
	}
	if r.call.Unanswered != 0 {
		r.freeRetries()
	}
	if !retriesAreScarce(r, nil) {
		return carryOn
	}
	return r.verdict(ofScarceRetries)
}

func (r *request) freeRetries() {
	call := r.call
	if call.Unanswered-1 > r.session.Floor {
		r.session.Floor = call.Unanswered - 1
		r.live.Sessions.Set(call.Session, r.session)
	}
	for range meta.FreeRetries {
		ids := r.live.RetryIDs(call.Session)
		if len(ids) == 0 || ids[0] >= call.Unanswered {
			return
		}
		if ids[0] == r.retry.ID {
			r.retry = live.Retry{}
		}
		r.live.Retries.Delete(live.RetryKeyOf(call.Session, ids[0]))
	}
}

func (r *request) keepReply() {
	r.live.Retries.Set(slotOf(r.call), live.Retry{ID: r.call.ID, LeaseTime: r.leaseTime, Reply: string(r.out[r.replyStart:])})
}

// foresee runs the part of a row that a plan can. The conditions of writes are left out, since they read what only the worker may.
func (r *request) foresee() {
	op := operationOf(r.call)
	r.run(op.find)
	if r.subject.refusal != meta.OK || r.target.refusal != meta.OK {
		return
	}
	if len(op.ahead) > 0 && r.call.Op.IsRead() && r.verdict(op.refuse) != carryOn {
		return
	}
	r.run(op.ahead)
	if r.call.Cached != 0 {
		r.fetchLeased()
	}
	r.out = r.out[:0]
}

// Ways to make conditions from others.

func not(c condition) condition { return func(r *request, f *found) bool { return !c(r, f) } }

func all(conditions ...condition) condition {
	return func(r *request, f *found) bool {
		for _, c := range conditions {
			if !c(r, f) {
				return false
			}
		}
		return true
	}
}

func either(a, b condition) condition {
	return func(r *request, f *found) bool { return a(r, f) || b(r, f) }
}

func ofTarget(c condition) condition {
	return func(r *request, _ *found) bool { return c(r, &r.target) }
}

// where makes clauses depend on a further condition.
func where(also condition, column clauses) (narrowed clauses) {
	for _, c := range column {
		narrowed = append(narrowed, clause{all(also, c.when), c.answer})
	}
	return narrowed
}

// aboutTarget turns clauses about the subject into clauses about the target.
func aboutTarget(column clauses) (turned clauses) {
	for _, c := range column {
		turned = append(turned, clause{ofTarget(c.when), c.answer})
	}
	return turned
}

// only makes steps depend on a condition.
func only(when condition, column ...step) step {
	return func(r *request) {
		if when(r, &r.subject) {
			r.run(column)
		}
	}
}
