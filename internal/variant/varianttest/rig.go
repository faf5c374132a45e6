package varianttest

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

// The callers of every test.
var (
	root    = meta.Caller{Name: "root", Admin: true}
	alice   = meta.Caller{Name: "alice", User: meta.User{UID: 1, GID: 10}}
	bob     = meta.Caller{Name: "bob", User: meta.User{UID: 2, GID: 20, Groups: []uint32{30, 10}}}
	carol   = meta.Caller{Name: "carol", User: meta.User{UID: 3, GID: 30}}
	admin   = meta.Caller{Name: "admin", Admin: true, User: meta.User{UID: 4, GID: 40}}
	super   = meta.Caller{Name: "super"}
	callers = []meta.Caller{root, alice, bob, carol, admin, super}
)

// rig gives the same rounds to the model and to any number of variants.
type rig struct {
	t       testing.TB
	model   *model.Machine
	checker model.Checker
	// auditedRecords is the largest state whose invariants are checked after every round. One that is
	// n times as large is checked after every n'th, and unchecked counts the rounds since the last.
	auditedRecords, unchecked int
	hosts                     []*host
	// next is the coming round. A test sets its times, decisions and purge, and may fix its seed.
	next variant.Round
	now  time.Duration // the executors' clock
	// begun is the round that the model has begun, or nil.
	begun *step
	// observe, unless nil, is called when a round has begun, with no call, and after each of its writes.
	observe func(call *meta.Call, reply []byte)
}

func newRig(t testing.TB, variants ...Variant) *rig { return newLoadedRig(t, nil, 0, variants...) }

// newLoadedRig begins with a state that no variant made (§16).
func newLoadedRig(t testing.TB, records record.Batch, leaseTime uint64, variants ...Variant) *rig {
	r := &rig{t: t, auditedRecords: 3000, next: variant.Round{Number: 1, Rules: meta.NewestRules, LeaseTime: leaseTime}, now: 7 * time.Second}
	store := model.New()
	must(t, "model", store.Load(records))
	r.model = store.NewMachine(leaseTime, r.now)
	for _, v := range variants {
		r.join(v)
	}
	return r
}

// join adds a variant, whose store is loaded with the model's present records.
func (r *rig) join(v Variant) {
	k := newManager(r.t, v)
	k.fill(r.model.Export(), r.next.LeaseTime)
	r.hosts = append(r.hosts, newHost(k, r.now))
}

// leap raises the base as an import or a recovery does (§16).
func (r *rig) leap(rise uint64) { r.reload(r.model.Leap(rise)) }

// unanchor takes the protection from every locked path outside vaults, so the checker must forget them.
func (r *rig) unanchor() {
	r.reload(r.model.Unanchored())
	r.checker = model.Checker{TrueAccounts: r.checker.TrueAccounts}
}

// reload has the model and every variant go on with a new store, which has these records.
func (r *rig) reload(records record.Batch) {
	r.finish()
	store := model.New()
	must(r.t, "model", store.Load(records))
	r.model = store.NewMachine(r.next.LeaseTime, r.now)
	former := r.hosts
	r.hosts = nil
	for _, old := range former {
		old.stop()
		r.join(old.variant)
		h := r.hosts[len(r.hosts)-1]
		h.random = old.random
		h.ahead = old.ahead
		h.behind = old.behind
	}
}

// wait moves every clock on.
func (r *rig) wait(d time.Duration) {
	r.next.WallTime += d.Nanoseconds()
	r.next.LeaseTime += uint64(d.Milliseconds())
	r.now += d
}

func (r *rig) begin() {
	s := &step{round: r.next, now: r.now}
	s.round.Seed = cmp.Or(s.round.Seed, sha256.Sum256(binary.BigEndian.AppendUint64(nil, s.round.Number)))
	r.next.Number++
	r.next.Decisions = nil
	r.next.Purge = false
	r.begun = s
	r.model.Begin(&s.round, s.now, &s.results)
	if r.observe != nil {
		r.observe(nil, nil)
	}
}

// add adds a call to the round that has begun. It returns the reply to a write, and nil for a read.
func (r *rig) add(call meta.Call) []byte {
	err := call.Check()
	if err != nil {
		r.t.Fatalf("the test is wrong: %s: %v", describeCall(&call), err)
	}
	if call.Needs() > r.begun.round.Rules {
		r.t.Fatalf("the test is wrong: %s needs newer rules", describeCall(&call))
	}
	if call.Op.IsRead() {
		r.begun.reads = append(r.begun.reads, call)
		return nil
	}
	r.begun.round.Writes = append(r.begun.round.Writes, call)
	reply := r.model.Write(&call)
	if call.Op == meta.OpRename && call.Flags&meta.Hidden != 0 && meta.Code(reply[0]) == meta.OK {
		r.checker.Forget("/" + call.Path)
	}
	if r.observe != nil {
		r.observe(&call, reply)
	}
	return reply
}

// end ends the round, answers its reads, and passes it on to the variants.
func (r *rig) end() *step {
	r.t.Helper()
	s := r.begun
	r.begun = nil
	r.model.End()
	s.results.Changes = s.results.Changes.Sorted()
	for i := range s.reads {
		s.answers = append(s.answers, r.model.Ask(&s.reads[i]))
	}
	r.unchecked++
	if r.unchecked*r.auditedRecords >= r.model.Records() {
		r.checkInvariants()
	}
	for _, h := range r.hosts {
		h.submit(s)
	}
	return s
}

func (r *rig) checkInvariants() {
	r.unchecked = 0
	if r.model.Records() == 0 {
		return // No round has come yet.
	}
	if raceDetector {
		return // The same rounds are checked without it, in a fraction of the time.
	}
	must(r.t, fmt.Sprintf("the model or the specification is wrong: after round %d", r.next.Number-1), r.checker.Check(r.model))
}

// round applies the writes among the calls as one round, and then makes the reads. The test
// fails if a variant differs from the model, though one that plans ahead may do so only later.
func (r *rig) round(calls ...meta.Call) *step {
	r.t.Helper()
	r.begin()
	for _, call := range calls {
		r.add(call)
	}
	return r.end()
}

// ask makes a read of the model alone, as root.
func (r *rig) ask(request meta.Request) meta.Reply {
	request.Flags |= meta.Heavy
	return r.decode(r.model.Ask(&meta.Call{Caller: root, Request: request}))
}

func (r *rig) decode(encoded []byte) (reply meta.Reply) {
	err := reply.Decode(string(encoded))
	if err != nil {
		r.t.Fatalf("the model's reply %x: %v", encoded, err)
	}
	return reply
}

// expect makes one call that must get the code.
func (r *rig) expect(code meta.Code, caller meta.Caller, request meta.Request) meta.Reply {
	r.t.Helper()
	call := meta.Call{Caller: caller, Request: request}
	reply := r.decode(r.round(call).replies()[0])
	if reply.Code != code {
		r.t.Fatalf("%s: the model answers %v, want %v", describeCall(&call), reply.Code, code)
	}
	return reply
}

// repeat makes n writes, in large rounds, all of which must get the code. It returns the last reply.
func (r *rig) repeat(code meta.Code, caller meta.Caller, n int, request func(i int) meta.Request) meta.Reply {
	r.t.Helper()
	const perRound, storeEvery = 2000, 8
	last := code.Reply()
	for i := 0; i < n; {
		r.begin()
		for end := min(n, i+perRound); i < end; i++ {
			call := meta.Call{Caller: caller, Request: request(i)}
			last = r.add(call)
			if meta.Code(last[0]) != code {
				r.t.Fatalf("%d: %s: the model answers %v, want %v", i, describeCall(&call), meta.Code(last[0]), code)
			}
		}
		r.end()
		if r.next.Number%storeEvery == 0 {
			r.storeAll()
		}
	}
	return r.decode(last)
}

// openSessions returns the first of n sessions with consecutive numbers.
func (r *rig) openSessions(caller meta.Caller, n int) uint64 {
	request := meta.Request{Op: meta.OpOpenSession, TTL: meta.MaxTTLMillis}
	return r.repeat(meta.OK, caller, n, func(int) meta.Request { return request }).Session + 1 - uint64(n)
}

func (r *rig) purge() *step {
	r.next.Purge = true
	return r.round()
}

func (r *rig) storeAll() {
	for _, h := range r.hosts {
		h.storeAll()
	}
}

// restart makes every variant store all that it has, and start from there.
func (r *rig) restart() {
	r.storeAll()
	for _, h := range r.hosts {
		h.stop()
		h.start()
	}
}

// finish checks that every store ends up with the model's records.
func (r *rig) finish() {
	r.checkInvariants()
	r.storeAll()
	for _, h := range r.hosts {
		h.checkAll("at the end")
	}
}

// replies returns the replies to the writes, and then those to the reads.
func (s *step) replies() (replies [][]byte) {
	for i := range s.round.Writes {
		replies = append(replies, s.results.Reply(i))
	}
	return append(replies, s.answers...)
}

func (s *step) calls() []meta.Call { return slices.Concat(s.round.Writes, s.reads) }
