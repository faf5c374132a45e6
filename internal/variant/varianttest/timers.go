package varianttest

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// The timer rules of §7.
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
	latest    variant.Round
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
			f.next.Now += 10 * time.Millisecond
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
	// So does the session, but not the leases that end with it.
	f.next.LeaseTime += 5000
	f.next.Decisions = []variant.Timer{{ID: f.session, Deadline: f.deadlines[f.session]}}
	f.apply()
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
	f.latest = s.round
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
	request.Session, request.ID = f.session, f.lastID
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
		if f.wait(pollEvery); elapsed%roundEvery == 0 {
			f.apply()
		}
		f.poll()
	}
}

func (f *referee) poll() {
	now := f.next.Now
	reached := f.latest.LeaseTime + uint64(min(now-f.latest.Now, horizon).Milliseconds())
	fail := func(timer variant.Timer, problem string) {
		f.t.Fatalf("timer %+v %s; now is %v, and the latest round came at %v with lease time %d; %+v",
			timer, problem, now, f.latest.Now, f.latest.LeaseTime, f.timers[timer])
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

// testPurgeSchedule checks the last paragraph of §8.
func testPurgeSchedule(t *testing.T, v Variant) {
	const soonest, latest, tick = 100 * time.Millisecond, time.Second, 5 * time.Millisecond
	r := newRig(t, v)
	wants := func() bool { return r.hosts[0].machine.WantsPurge(r.next.Now) }
	idle := func() {
		r.round()
		r.wait(tick)
	}
	for i := range 12 {
		var waited time.Duration
		for ; !wants(); waited += tick {
			if idle(); waited >= latest {
				t.Fatalf("no purge wanted for %v", waited)
			}
		}
		if i > 0 && waited < soonest {
			t.Fatalf("a purge wanted %v after the last", waited)
		}
		for range i % 2 * 50 {
			if idle(); !wants() {
				t.Fatal("the variant stopped wanting a purge, though no round brought one")
			}
		}
		r.purge()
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
