package varianttest

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/variant"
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
	t     testing.TB
	model variant.Machine
	hosts []*host
	// next is the coming round. A test sets its rules, times, decisions and purge, and
	// may fix its seed.
	next variant.Round
}

func newRig(t testing.TB, variants ...Variant) *rig {
	r := &rig{t: t, next: variant.Round{Number: 1, Rules: meta.OldestRules, Now: 7 * time.Second}}
	var err error
	r.model, err = model.New().Start(0, r.next.Now)
	must(t, "model", err)
	for _, v := range variants {
		r.hosts = append(r.hosts, newHost(t, v, r.next.Now))
		r.next.Rules = v.newestRules()
	}
	return r
}

// wait moves every clock on.
func (r *rig) wait(d time.Duration) {
	r.next.WallTime += d.Nanoseconds()
	r.next.LeaseTime += uint64(d.Milliseconds())
	r.next.Now += d
}

// round applies the writes among the calls as one round, then makes the reads,
// and fails the test if any variant differs from the model.
func (r *rig) round(calls ...meta.Call) *step {
	r.t.Helper()
	s := &step{round: r.next}
	s.round.Seed = cmp.Or(s.round.Seed, sha256.Sum256(binary.BigEndian.AppendUint64(nil, s.round.Number)))
	r.next.Number, r.next.Decisions, r.next.Purge = r.next.Number+1, nil, false
	for _, call := range calls {
		if err := call.Check(); err != nil {
			r.t.Fatalf("the test is wrong: %s: %v", describeCall(&call), err)
		}
		if call.Needs() > s.round.Rules {
			r.t.Fatalf("the test is wrong: %s: not under rules %d", describeCall(&call), s.round.Rules)
		}
		if call.Op.IsRead() {
			s.reads = append(s.reads, call)
		} else {
			s.round.Writes = append(s.round.Writes, call)
		}
	}
	must(r.t, "model", r.model.Apply(&s.round, &s.results))
	s.results.Changes = s.results.Changes.Sorted()
	for i := range s.reads {
		s.answers = append(s.answers, r.ask(&s.reads[i]))
	}
	for _, h := range r.hosts {
		h.run(s)
	}
	return s
}

// ask makes a read of the model alone.
func (r *rig) ask(call *meta.Call) []byte {
	answer, err := r.model.Read(call, nil)
	must(r.t, "model", err)
	return answer
}

func (r *rig) decode(encoded []byte) (reply meta.Reply) {
	must(r.t, "the model's reply", reply.Decode(string(encoded)))
	return reply
}

// replies returns the replies to the writes, and then those to the reads.
func (s *step) replies() (replies [][]byte) {
	for i := range s.round.Writes {
		replies = append(replies, s.results.Reply(i))
	}
	return append(replies, s.answers...)
}

func (s *step) calls() []meta.Call { return slices.Concat(s.round.Writes, s.reads) }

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

// restart makes every variant store all that it has, and start from there.
func (r *rig) restart() {
	for _, h := range r.hosts {
		h.storeAll()
		h.stop()
		h.start()
	}
}

// finish checks that every store ends up with the model's records.
func (r *rig) finish() {
	for _, h := range r.hosts {
		h.storeAll()
		h.checkAll("at the end")
	}
}
