package varianttest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/variant"
	"ledgerline/meta"
)

// The timer rules of §9.
const (
	horizon        = 1000 * time.Millisecond
	firstWithin    = 20 * time.Millisecond
	refireEarliest = 400 * time.Millisecond
	refireLatest   = 700 * time.Millisecond

	pollEvery = 2 * time.Millisecond
)

// referee polls one variant's timers by a simulated clock, and fails the test
// when one fires that must not, or does not that must.
type referee struct {
	*rig
	timers    map[variant.Timer]*timerHistory // those that may yet fire
	deadlines deadlines
	latest    *step
	limit     int // given to Fired

	session, lastID uint64
}

type timerHistory struct {
	dueAt, firedAt time.Duration // 0 until then
	decided        bool
}

func testTimers(t *testing.T, v Variant) {
	run := func(name string, test func(*referee)) {
		t.Run(name, func(t *testing.T) {
			f := &referee{rig: newRig(t, v), timers: map[variant.Timer]*timerHistory{}, deadlines: deadlines{}, limit: 1000}
			f.wait(90 * time.Second)
			f.session = f.send(meta.Request{Op: meta.OpOpenSession, TTL: 4000}).Session
			test(f)
			f.pass(6*time.Second, 10*time.Millisecond)
		})
	}
	run("fire and fire again", func(f *referee) { f.acquire(10, 100, 999, 2500) })
	run("no rounds", func(f *referee) {
		f.acquire(100, 900, 950, 951, 1500)
		f.pass(3*time.Second, time.Hour)
	})
	run("lease time stands still", func(f *referee) {
		f.acquire(100)
		for range 100 {
			f.now += 10 * time.Millisecond
			f.apply()
			f.poll()
		}
	})
	run("lease time jumps", func(f *referee) {
		f.acquire(100, 70_000, meta.MaxTTLMillis)
		for _, millis := range []uint64{69_000, meta.MaxTTLMillis - 71_000} {
			f.next.LeaseTime += millis
			f.apply()
			f.pass(1500*time.Millisecond, 10*time.Millisecond)
		}
	})
	run("renewed or released", testTimersReplaced)
	run("decided", testTimersDecided)
	run("revoked", testTimersRevoked)
	run("cache records", testCacheTimers)
	run("after Start", func(f *referee) {
		f.acquire(10, 500, 3000)
		f.pass(200*time.Millisecond, 10*time.Millisecond)
		f.restart()
		for timer := range f.timers {
			f.timers[timer] = &timerHistory{}
		}
		f.pass(time.Second, time.Hour)
	})
	run("a few at a time", func(f *referee) {
		f.limit = 3
		f.acquire(slices.Repeat([]uint32{100}, 50)...)
	})
	run("random", testTimersRandom)
}

func testTimersReplaced(f *referee) {
	for _, pause := range []time.Duration{50 * time.Millisecond, 300 * time.Millisecond} { // before firing, and after
		leases := f.acquire(100, 100, 1000)
		f.pass(pause, 10*time.Millisecond)
		f.send(meta.Request{Op: meta.OpRenew, Lease: leases[0].ID, TTL: 800})
		f.send(meta.Request{Op: meta.OpRelease, Lease: leases[1].ID})
		f.send(meta.Request{Op: meta.OpRenew, Lease: leases[2].ID, TTL: 10}) // keeps its deadline
		f.send(meta.Request{Op: meta.OpKeepAlive})
		f.pass(2*time.Second, 10*time.Millisecond)
	}
	f.acquire(100)
	f.send(meta.Request{Op: meta.OpCloseSession})
}

func testTimersDecided(f *referee) {
	leases := f.acquire(100, 300, 300, meta.MaxTTLMillis)
	f.pass(200*time.Millisecond, 10*time.Millisecond)
	// The first has fired and is done. The second has not, and owes a firing.
	f.next.LeaseTime += 200
	f.next.Decisions = leases[:2]
	f.apply()
	f.pass(2*time.Second, 10*time.Millisecond)
	// So does the session. Its leases are dead, and keep their timers until the purge deletes them.
	f.next.LeaseTime += 5000
	f.next.Decisions = []variant.Timer{{ID: f.session, Deadline: f.deadlines[f.session]}}
	f.apply()
	f.pass(2*time.Second, 10*time.Millisecond)
	f.next.Purge = true
	f.apply()
}

// testTimersRevoked has a session that keeps its timer, and one that loses it.
func testTimersRevoked(f *referee) {
	f.acquire(100, 3000)
	f.send(meta.Request{Op: meta.OpOpenSession, TTL: 500})
	f.apply(meta.Call{Caller: root, Request: meta.Request{Op: meta.OpRevoke, Name: root.Name}})
	f.pass(5*time.Second, 10*time.Millisecond)
	f.apply(meta.Call{Caller: root, Request: meta.Request{Op: meta.OpRevoke, Name: root.Name, Flags: meta.Override}})
}

func testTimersRandom(f *referee) {
	random := rand.New(rand.NewPCG(4, 4))
	for range 600 {
		f.acquire(10 + random.Uint32N(1500))
		timers := f.deadlines.timers()
		timer := timers[random.IntN(len(timers))]
		f.send([]meta.Request{
			{Op: meta.OpRenew, Lease: timer.ID, TTL: 10 + random.Uint32N(500)},
			{Op: meta.OpRelease, Lease: timer.ID},
			{Op: meta.OpKeepAlive},
			{Op: meta.OpOpenSession, TTL: 10 + random.Uint32N(1000)},
		}[random.IntN(4)])
		f.next.LeaseTime += random.Uint64N(10)
		for _, timer := range f.deadlines.timers() {
			if timer.ID != f.session && timer.Deadline <= f.next.LeaseTime && random.IntN(20) == 0 {
				f.next.Decisions = append(f.next.Decisions, timer)
			}
		}
		f.apply()
		f.pass(time.Duration(1+random.IntN(8))*pollEvery, time.Hour)
		if random.IntN(20) == 0 {
			f.hosts[0].storeAll()
		}
	}
}

// apply runs a round, and follows the timers that it starts and ends.
func (f *referee) apply(calls ...meta.Call) *step {
	s := f.round(calls...)
	f.latest = s
	f.deadlines.follow(s.results.Changes)
	for i, timer := range s.round.Decisions {
		if !slices.Contains(s.results.Void, i) {
			f.timers[timer].decided = true
		}
	}
	for timer, history := range f.timers {
		if f.deadlines[timer.ID] != timer.Deadline && (!history.decided || history.firedAt != 0) {
			delete(f.timers, timer)
		}
	}
	for id, deadline := range f.deadlines {
		if timer := (variant.Timer{ID: id, Deadline: deadline}); f.timers[timer] == nil {
			f.timers[timer] = &timerHistory{}
		}
	}
	return s
}

func (f *referee) send(request meta.Request) meta.Reply {
	f.lastID++
	request.Session = f.session
	request.ID = f.lastID
	return f.decode(f.apply(meta.Call{Caller: root, Request: request}).results.Reply(0))
}

func (f *referee) acquire(ttlsMillis ...uint32) (timers []variant.Timer) {
	for _, ttl := range ttlsMillis {
		lease := f.send(meta.Request{Op: meta.OpAcquire, LeaseMode: meta.Shared, TTL: ttl}).Lease
		timers = append(timers, variant.Timer{ID: lease.ID, Deadline: lease.Deadline})
	}
	return timers
}

// pass lets time go by, with an empty round now and then.
func (f *referee) pass(d, roundEvery time.Duration) {
	for elapsed := pollEvery; elapsed <= d; elapsed += pollEvery {
		f.wait(pollEvery)
		if elapsed%roundEvery == 0 {
			f.apply()
		}
		f.poll()
	}
}

func (f *referee) poll() {
	now := f.now
	reached := f.latest.round.LeaseTime + uint64(min(now-f.latest.now, horizon).Milliseconds())
	fail := func(timer variant.Timer, problem string) {
		f.t.Fatalf("timer %+v %s; now is %v, and the latest round came at %v with lease time %d; %+v",
			timer, problem, now, f.latest.now, f.latest.round.LeaseTime, f.timers[timer])
	}
	for _, timer := range f.fired(now) {
		switch history := f.timers[timer]; {
		case history == nil:
			fail(timer, "fired, though it has ended or never was")
		case history.firedAt == 0 && timer.Deadline > reached:
			fail(timer, "fired before it was due")
		case history.firedAt != 0 && now-history.firedAt < refireEarliest:
			fail(timer, "fired again too soon")
		case history.decided:
			delete(f.timers, timer)
		default:
			history.firedAt = now
		}
	}
	for timer, history := range f.timers {
		switch {
		case history.firedAt != 0 && now-history.firedAt > refireLatest:
			fail(timer, "did not fire again in time")
		case history.firedAt != 0 || timer.Deadline > reached:
		case history.dueAt == 0:
			history.dueAt = now
		case now-history.dueAt >= firstWithin:
			fail(timer, "did not fire in time")
		}
	}
}

// fired asks until it is given less than the limit.
func (f *referee) fired(now time.Duration) (timers []variant.Timer) {
	for len(timers) <= len(f.timers) {
		had := len(timers)
		timers = f.hosts[0].machine.Fired(now, f.limit, timers)
		added := len(timers) - had
		if added < 0 || added > f.limit {
			f.t.Fatalf("Fired appended %d timers, with a limit of %d", added, f.limit)
		}
		if added < f.limit {
			break
		}
	}
	return timers
}

// testPurgeSchedule checks the last table of §13.
func testPurgeSchedule(t *testing.T, v Variant) {
	const ms = time.Millisecond
	run := func(name string, soonest, latest time.Duration, makeWork func(*rig)) {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, v)
			makeWork(r)
			for i := range 6 {
				if i%3 == 0 {
					r.restart()
				}
				checkPurgeWanted(r, soonest, latest)
				r.purge()
			}
		})
	}
	run("idle", 100*ms, time.Second, func(r *rig) { r.openSessions(alice, 1) })
	run("an ended session", 5*ms, 20*ms, func(r *rig) {
		session := r.openSessions(root, 1)
		r.repeat(meta.OK, root, 6*meta.PurgeWork, func(i int) meta.Request {
			return meta.Request{Op: meta.OpOpen, Session: session, ID: uint64(1 + i)}
		})
		r.expect(meta.OK, root, meta.Request{Op: meta.OpCloseSession, Session: session})
	})
	run("an ended feed", 5*ms, 20*ms, func(r *rig) {
		r.expect(meta.OK, root, meta.Request{Op: meta.OpWatch})
		r.repeat(meta.OK, root, 6*meta.PurgeEvents, func(int) meta.Request { return meta.Request{Op: meta.OpSetAttr, Set: meta.SetAtime} })
		r.expect(meta.OK, root, meta.Request{Op: meta.OpUnwatch})
	})
	run("a job", 5*ms, 20*ms, func(r *rig) {
		r.expect(meta.OK, root, meta.Request{Op: meta.OpWatch})
		r.expect(meta.OK, root, meta.Request{Op: meta.OpCreate, Path: "f"})
		r.repeat(meta.OK, root, meta.MaxSpread+1, func(i int) meta.Request {
			return meta.Request{Op: meta.OpLink, Path: "f", ToPath: fmt.Sprint(i)}
		})
		r.expect(meta.OK, root, meta.Request{Op: meta.OpSetAttr, Path: "f", Set: meta.SetAtime, Flags: meta.Heavy})
	})
	run("many retry units", 20*ms, 60*ms, func(r *rig) {
		const sessions = 12 // each reply below is five units
		first := r.openSessions(root, sessions)
		r.expect(meta.OK, root, meta.Request{Op: meta.OpCreate, Path: "f", Value: strings.Repeat("l", meta.MaxLocator)})
		r.repeat(meta.OK, root, 10_001, func(i int) meta.Request {
			return meta.Request{Op: meta.OpSetAttr, Path: "f", Session: first + uint64(i%sessions), ID: uint64(1 + i/sessions)}
		})
	})
}

// checkPurgeWanted is called just after a purge, or the machine's start.
func checkPurgeWanted(r *rig, soonest, latest time.Duration) {
	wants := func() bool { return r.hosts[0].machine.WantsPurge(r.now) }
	idle := func() {
		r.wait(max(latest/50, time.Millisecond))
		r.round()
	}
	began := r.now
	for !wants() {
		if r.now-began >= latest {
			r.t.Fatalf("no purge wanted for %v", r.now-began)
		}
		idle()
	}
	if r.now-began < soonest {
		r.t.Fatalf("a purge wanted %v after the last, or the machine's start", r.now-began)
	}
	for range 5 {
		idle()
		if !wants() {
			r.t.Fatal("the variant stopped wanting a purge, though no round brought one")
		}
	}
}

// testEntropy catches only a generator that is stuck or fills too little.
func testEntropy(t *testing.T, v Variant) {
	machine := newRig(t, v).hosts[0].machine
	var last []byte
	for _, length := range []int{32, 32, 13, 100} {
		p := make([]byte, length)
		machine.Entropy(p)
		if bytes.Equal(p, last) || bytes.Contains(p, make([]byte, 5)) {
			t.Fatalf("Entropy gave %x after %x", p, last)
		}
		last = p
	}
}
