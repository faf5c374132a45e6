package lsm

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/lsm/live"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

// rivals applies the same rounds to a machine and to the model.
type rivals struct {
	*bench
	model variant.Machine
}

func newRivals(t *testing.T) *rivals {
	r := &rivals{bench: newBench(t)}
	var err error
	r.model, err = model.New().Start(0, 0)
	r.check(err)
	t.Cleanup(r.model.Stop)
	return r
}

// execute plans the round again while it is applied, since planners read the live tables meanwhile.
func (r *rivals) execute(m variant.Machine, round *variant.Round) (out variant.Results) {
	plan, err := m.Prepare(round)
	r.check(err)
	planned := make(chan error)
	go func() {
		again, err := m.Prepare(round)
		releasePlan(again)
		planned <- err
	}()
	view, err := m.Apply(round, plan, time.Duration(round.LeaseTime)*time.Millisecond, &out)
	r.check(cmp.Or(err, <-planned))
	view.Release()
	releasePlan(plan)
	return out
}

func releasePlan(plan variant.Plan) {
	if plan != nil {
		plan.Release()
	}
}

func (r *rivals) round(decisions []variant.Timer, requests []meta.Request) (replies []meta.Reply) {
	round := r.nextRound(meta.NewestRules, requests)
	round.Decisions = decisions
	want := r.execute(r.model, round)
	got := r.execute(r.machine, round)
	if !bytes.Equal(got.Replies, want.Replies) || !bytes.Equal(got.Changes.Sorted(), want.Changes.Sorted()) || !slices.Equal(got.Void, want.Void) {
		r.Fatalf("round %d differs from the model's", round.Number)
	}
	replies = make([]meta.Reply, len(requests))
	for i := range replies {
		r.check(replies[i].Decode(string(want.Reply(i))))
	}
	return replies
}

// TestABatchOfExpiriesEqualsTheModel has few inodes and sessions, so that many of a round's expiries are neighbours.
// Exclusive leases then show what is left on an inode, and the quota what is left in the sessions.
func TestABatchOfExpiriesEqualsTheModel(t *testing.T) {
	const files, rounds, grants = 150, 16, 250
	r := newRivals(t)
	random := rand.New(rand.NewPCG(1, 1))
	var requests []meta.Request
	for file := range files {
		requests = append(requests, meta.Request{Op: meta.OpCreate, Path: nameOf(file)})
	}
	r.round(nil, requests)
	var sessions []uint64
	for _, reply := range r.round(nil, slices.Repeat([]meta.Request{{Op: meta.OpOpenSession, TTL: 60_000}}, rounds+5)) {
		sessions = append(sessions, reply.Session)
	}
	var id uint64
	var expired, exclusive int
	for range rounds {
		r.leaseTime += 100
		r.purges = true
		decisions := r.machine.Fired(time.Duration(r.leaseTime)*time.Millisecond, 1<<20, nil)
		expired += len(decisions)
		for _, timer := range decisions[:len(decisions)/10] {
			decisions = append(decisions, timer, variant.Timer{ID: timer.ID, Deadline: timer.Deadline - 1})
		}
		random.Shuffle(len(decisions), func(i, j int) { decisions[i], decisions[j] = decisions[j], decisions[i] })
		requests = []meta.Request{{Op: meta.OpCloseSession, Session: sessions[0]}}
		sessions = sessions[1:]
		for range grants {
			id++
			requests = append(requests, meta.Request{
				Op: meta.OpAcquire, Session: sessions[random.IntN(len(sessions))], ID: id, Path: nameOf(random.IntN(1 + random.IntN(files))),
				LeaseMode: []meta.LeaseMode{meta.Shared, meta.Shared, meta.Shared, meta.Exclusive}[random.IntN(4)], TTL: 10 + random.Uint32N(200),
			})
		}
		for _, reply := range r.round(decisions, requests) {
			if reply.Lease.Mode == meta.Exclusive {
				exclusive++
			}
		}
	}
	r.leaseTime += 900
	r.round(r.machine.Fired(time.Duration(r.leaseTime)*time.Millisecond, 1<<20, nil), nil)
	left := r.machine.(*machine).history.Live().Total(live.Leases)
	if left != 0 {
		t.Errorf("%d leases are still counted after all have expired", left)
	}
	if expired < rounds*grants/4 || exclusive < rounds {
		t.Errorf("only %d leases expired, and %d exclusive ones were granted", expired, exclusive)
	}
}

// BenchmarkExpiries ends half a million leases of 40,000 sessions on half a million files, in rounds of several sizes. It reports the serial stage's wall time.
func BenchmarkExpiries(b *testing.B) {
	for _, size := range []int{128, 512, 2048} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			const leases = 1 << 19
			own := newBench(b)
			timers := own.grantMany(leases)
			runtime.GC()
			var spent time.Duration
			for decisions := range slices.Chunk(timers, size) {
				round := own.nextRound(meta.NewestRules, nil)
				round.Decisions = decisions
				began := time.Now()
				var out variant.Results
				view, err := own.machine.Apply(round, nil, 0, &out)
				spent += time.Since(began)
				own.check(err)
				view.Release()
				own.check(own.store.Apply(round.Number, out.Changes.Sorted()))
				own.machine.Stored(round.Number)
			}
			b.ReportMetric(float64(spent)/leases, "ns/op")
		})
	}
}

// grantMany returns the timers of new leases, in the order in which they would fire.
func (b *bench) grantMany(leases int) (timers []variant.Timer) {
	const sessionCount = 40_000
	random := rand.New(rand.NewPCG(1, 1))
	var sessions []uint64
	b.writeMany(sessionCount, func(int) meta.Request { return meta.Request{Op: meta.OpOpenSession, TTL: 60_000} },
		func(reply *meta.Reply) { sessions = append(sessions, reply.Session) })
	b.writeMany(leases, func(i int) meta.Request { return meta.Request{Op: meta.OpCreate, Path: nameOf(i)} }, func(*meta.Reply) {})
	b.writeMany(leases, func(i int) meta.Request {
		return meta.Request{
			Op: meta.OpAcquire, Session: sessions[i%sessionCount], ID: uint64(i + 1), Unanswered: uint64(i + 1),
			Path: nameOf(random.IntN(1 + random.IntN(leases))), LeaseMode: meta.Shared, TTL: 2000 + random.Uint32N(6000),
		}
	}, func(reply *meta.Reply) {
		timers = append(timers, variant.Timer{ID: reply.Lease.ID, Deadline: reply.Lease.Deadline})
	})
	slices.SortStableFunc(timers, func(x, y variant.Timer) int { return cmp.Compare(x.Deadline, y.Deadline) })
	b.leaseTime = 10_000
	return timers
}

func (b *bench) writeMany(count int, request func(int) meta.Request, answered func(*meta.Reply)) {
	const roundWrites = 2000
	for from := 0; from < count; from += roundWrites {
		var requests []meta.Request
		for i := from; i < min(from+roundWrites, count); i++ {
			requests = append(requests, request(i))
		}
		round := b.nextRound(meta.NewestRules, requests)
		var out variant.Results
		view, err := b.machine.Apply(round, nil, 0, &out)
		b.check(err)
		view.Release()
		for i := range requests {
			var reply meta.Reply
			b.check(reply.Decode(string(out.Reply(i))))
			if reply.Code != meta.OK {
				b.Fatalf("%v: %v", requests[i].Op, reply.Code)
			}
			answered(&reply)
		}
		b.check(b.store.Apply(round.Number, out.Changes.Sorted()))
		b.machine.Stored(round.Number)
	}
}
