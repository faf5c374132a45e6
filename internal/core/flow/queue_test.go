package flow

import (
	"fmt"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

const (
	perSecond = int(userShare * ratedLoad)
	wide      = 1 << 20
)

// lone is one gateway's queue, under a leader that says what the test wants.
type lone struct {
	*Queue[call]
	clock  time.Duration
	budget wire.Budget
	// elsewhere are the names of which another gateway tells.
	elsewhere []string
	names     map[string]*Name[call]
	// The cell answers so much weight in a tick, oldest first.
	capacity meta.Weight
	inFlight fifo[call]
	// passed counts each name's calls, and those of its renewals apart. refused counts by the reply.
	passed, refused map[string]int
	// told is the sum of what the leader has been told.
	told wire.Demand
}

func newLone(window uint32, elsewhere ...string) *lone {
	l := &lone{elsewhere: elsewhere, names: map[string]*Name[call]{}, capacity: wide}
	l.budget.Window, l.budget.Full = window, true
	l.Queue = NewQueue(l, func() time.Duration { return l.clock })
	l.run(node.Tenth, func() {})
	return l
}

func (l *lone) Pass(k call) {
	k.from.Sent(k.Weight, k.Urgent)
	l.inFlight.push(k)
	l.passed[k.name]++
}

func (l *lone) Refuse(k call, reply []byte) {
	l.refused[k.name]++
	l.refused[string(reply)]++
}

// send is a user's, unless the name is "admin".
func (l *lone) send(name string, op meta.Op, weight meta.Weight, count int) {
	n := l.names[name]
	if n == nil {
		n = &Name[call]{Pace: NewPace(name, name == "admin")}
		l.names[name] = n
	}
	if op == meta.OpRenew {
		name += " renews"
	}
	cost := CostOf(op, weight, 0)
	for range count {
		submit(l.Queue, n, cost, call{Cost: cost, name: name, from: n})
	}
}

func (l *lone) crowd(users int, op meta.Op, weight meta.Weight, count int) {
	for i := range users {
		l.send(fmt.Sprint(i), op, weight, count)
	}
}

// run does some work in each tick.
func (l *lone) run(ticks node.Ticks, work func()) {
	l.passed, l.refused = map[string]int{}, map[string]int{}
	callers := &wire.Callers{Gateway: "other"}
	for _, name := range l.elsewhere {
		callers.Names = append(callers.Names, HashOf(name))
	}
	for range ticks {
		l.clock += node.Tick
		l.See(&wire.View{RatedLoad: ratedLoad, Budget: &l.budget, Callers: []*wire.Callers{callers}}, "self")
		demand := l.Tick().GetDemand()
		l.told.Calls += demand.GetCalls()
		l.told.RefusesRenewals = l.told.RefusesRenewals || demand.GetRefusesRenewals()
		for done := meta.Weight(0); done < l.capacity && !l.inFlight.empty(); {
			k := l.inFlight.pop()
			k.from.Answered(k.Weight, k.Urgent, true)
			done += k.Weight
		}
		work()
		l.Release()
	}
}

const flooded = 200 * int(node.Second)

func (l *lone) flood(name string, op meta.Op) int {
	l.run(node.Second, func() { l.send(name, op, 1, 200) })
	return l.passed[name]
}

func expectAbout(t *testing.T, what string, got, want int) {
	t.Helper()
	if got < want*9/10 || got > want*11/10 {
		t.Errorf("%s: got %d, want about %d", what, got, want)
	}
}

func TestOnlyAUserInCompanyIsPaced(t *testing.T) {
	for what, c := range map[string]struct {
		elsewhere []string
		name      string
		op        meta.Op
		want      int
	}{
		"a lone user":                  {nil, "ada", meta.OpCreate, flooded},
		"a lone user of two gateways":  {[]string{"ada"}, "ada", meta.OpCreate, flooded},
		"an administrator in company":  {[]string{"bob"}, "admin", meta.OpCreate, flooded},
		"a user's reads in company":    {[]string{"bob"}, "ada", meta.OpStat, perSecond},
		"its keepalives":               {[]string{"bob"}, "ada", meta.OpKeepAlive, perSecond},
		"its writes":                   {[]string{"bob"}, "ada", meta.OpCreate, perSecond / (1 + changePrice)},
		"its reads on one of two ways": {[]string{"ada", "bob"}, "ada", meta.OpStat, perSecond / 2},
	} {
		l := newLone(wide, c.elsewhere...)
		l.flood(c.name, c.op)
		expectAbout(t, what, l.flood(c.name, c.op), c.want)
	}
}

func TestCompanyEndsWhenOthersOnlyKeepTheirSessionsAlive(t *testing.T) {
	l := newLone(wide)
	l.send("bob", meta.OpStat, 1, 1)
	expectAbout(t, "beside another's request", l.flood("ada", meta.OpStat), perSecond)
	l.run(presentTicks+node.Second, func() { l.send("bob", meta.OpKeepAlive, 1, 1) })
	expectAbout(t, "beside keepalives", l.flood("ada", meta.OpStat), flooded)
}

func TestAFloodDelaysNeitherOthersNorItsOwnRenewalsAndIsAnsweredOnce(t *testing.T) {
	l := newLone(wide, "bob")
	passed := l.flood("ada", meta.OpStat)
	l.run(1, func() {
		l.send("ada", meta.OpRenew, 1, 1)
		l.send("bob", meta.OpStat, 1, 10)
	})
	if l.passed["ada renews"] != 1 || l.passed["bob"] != 10 {
		t.Errorf("only %v passed beside the flood", l.passed)
	}
	passed += l.passed["ada"]
	l.run(2*patienceTicks, func() {})
	if refused := l.refused[string(overPace)]; refused == 0 || refused+passed+l.passed["ada"] != flooded || l.weight != 0 {
		t.Errorf("%d passed and %v were refused, and %d is still in flight", passed+l.passed["ada"], l.refused, l.weight)
	}
	if l.told.Calls > int64(perSecond) {
		t.Errorf("one user's flood counts as %d calls offered to the cell", l.told.Calls)
	}
}

func TestAUserHasLittleInFlightHoweverSlowlyItIsAnswered(t *testing.T) {
	for commitMS, flight := range map[uint32]time.Duration{0: flightTime, 10: flightTime + 20*time.Millisecond} {
		l := newLone(wide, "bob")
		l.capacity, l.budget.CommitMs = 0, commitMS
		l.run(node.Second/2, func() { l.send("ada", meta.OpStat, 1, 10) })
		expectAbout(t, "in flight", l.passed["ada"], int(float64(perSecond)*flight.Seconds()))
	}
}

func TestAHundredUsersHaveNoMoreInFlightThanTheBudgetAndABystanderGoesFirst(t *testing.T) {
	const window = 2000
	for _, weight := range []meta.Weight{1, 70, meta.HeavyWeight} {
		l := newLone(window, "bob")
		l.run(node.Tenth, func() { l.crowd(100, meta.OpRename, weight, 20) })
		l.capacity = 0
		l.run(node.Tenth, func() {})
		if most := overbooking*window + float64(weight); l.weight == 0 || float64(l.weight) > most {
			t.Fatalf("%d was in flight in calls of %d; want %.0f at most", l.weight, weight, most)
		}
		l.run(1, func() { l.send("7", meta.OpRenew, 1, 1) })
		if l.passed["7 renews"] != 1 {
			t.Errorf("a renewal had to wait for calls of %d", weight)
		}
		l.capacity = 2
		l.run(2, func() { l.send("bystander", meta.OpStat, 1, 1) })
		if l.passed["bystander"] == 0 {
			t.Errorf("only %v passed, in calls of %d", l.passed, weight)
		}
	}
}

// Clients retry NO_MAJORITY, and hardly retry OVERLOADED.
func TestThoseWhoWaitedInAnOutageAreNotCalledAnOverloadAndAreThenServed(t *testing.T) {
	l := newLone(2000, "bob")
	l.capacity = 0
	l.run(15*node.Tenth, func() { l.crowd(10, meta.OpList, 8, 1) })
	if l.refused[string(CellFull)]+l.refused[string(overPace)] > 0 || l.refused[string(noMajority)] == 0 {
		t.Errorf("the refusals were %v", l.refused)
	}
	l.capacity = wide
	l.run(2*node.Second, func() {})
	l.run(node.Second, func() { l.crowd(10, meta.OpList, 8, 1) })
	expectAbout(t, "afterwards", l.passed["0"], int(node.Second))
}

func TestNamesAreServedEquallyByPrice(t *testing.T) {
	l := newLone(500)
	l.capacity = 100
	work := func() {
		l.crowd(19, meta.OpRename, meta.HeavyWeight, 1)
		l.send("cheap", meta.OpStat, 1, 50)
	}
	l.run(2*node.Second, work)
	l.run(long, work)
	expectAbout(t, "cheap calls, beside the price of heavy ones", l.passed["cheap"], l.passed["0"]*int(meta.HeavyWeight+renamePrice))
}

func TestAnOverloadIsRefusedAtOnceAndKeepsTheQueueShort(t *testing.T) {
	l := newLone(500)
	l.capacity = 100
	l.run(3*node.Second, func() { l.send("admin", meta.OpStat, 1, 200) })
	var atOnce int
	l.run(node.Second, func() {
		before := l.refused[string(CellFull)]
		l.send("admin", meta.OpStat, 1, 200)
		atOnce += l.refused[string(CellFull)] - before
	})
	expectAbout(t, "refused on arrival", atOnce, flooded/2)
	expectAbout(t, "waiting", int(l.names["admin"].queued), int(l.capacity)*int(shedTicks-1))
}

// A user with a bulk job must keep its leases, however little the cell takes on, and whoever floods it with keepalives.
func TestNoFloodCostsAUserARenewal(t *testing.T) {
	for what, flood := range map[string]Cost{"listings": {Weight: 70}, "heavy calls": {Weight: meta.HeavyWeight}, "keepalives": {Weight: 1, Urgent: true}} {
		l := newLone(leastWindow)
		l.capacity = 80
		op := meta.OpStat
		if flood.Urgent {
			op = meta.OpKeepAlive
		}
		l.run(node.Second, func() { l.crowd(39, op, flood.Weight, 3) })
		l.run(3*node.Second, func() {
			l.crowd(39, op, flood.Weight, 3)
			l.send("ada", meta.OpStat, 1, 20)
			l.send("ada", meta.OpRenew, 1, 1)
		})
		if l.refused["ada renews"] > 0 || l.passed["ada renews"] < int(3*node.Second)-5 || l.passed["ada"] == 0 {
			t.Errorf("beside %s, %d renewals and %d others passed, and %d were refused", what, l.passed["ada renews"], l.passed["ada"], l.refused["ada renews"])
		}
	}
}

func TestAFloodOfKeepalivesStarvesNobody(t *testing.T) {
	l := newLone(500)
	l.capacity = 100
	work := func() {
		l.crowd(19, meta.OpKeepAlive, 1, 10)
		l.send("ada", meta.OpStat, 1, 2)
	}
	l.run(2*node.Second, work)
	l.run(2*node.Second, work)
	expectAbout(t, "another user", l.passed["ada"], 2*int(2*node.Second))
}

func TestOnlyTheRefusalOfAModestRenewalStopsLeaseTime(t *testing.T) {
	l := newLone(500)
	l.capacity = 10
	l.run(3*node.Second, func() { l.crowd(3, meta.OpKeepAlive, 1, 50) })
	if l.refused["0"] == 0 || l.told.RefusesRenewals {
		t.Errorf("%d of a flood were refused, and the leader was told: %v", l.refused["0"], l.told.RefusesRenewals)
	}
	l.capacity = 0
	l.run(1, func() { l.send("ada", meta.OpRenew, 1, 5) })
	l.run(2*node.Second, func() {})
	if l.refused["ada renews"] == 0 || !l.told.RefusesRenewals {
		t.Errorf("%d renewals were refused, and the leader was told: %v", l.refused["ada renews"], l.told.RefusesRenewals)
	}

	gate := NewGate(ratedLoad)
	gate.Hear("g1", &l.told)
	for range newsTicks {
		if gate.AdmitsRenewals() {
			t.Fatal("lease time runs")
		}
		gate.Tick(Backlogs{}, Progress{})
	}
	if !gate.AdmitsRenewals() {
		t.Error("the gateway's word does not lapse")
	}
}

func TestQuietNamesAreForgotten(t *testing.T) {
	l := newLone(500)
	l.capacity = 10
	l.run(2*node.Second, func() { l.crowd(5, meta.OpStat, 1, 50) })
	l.run(long, func() {})
	if left := len(l.backlogged) + len(l.line) + len(l.held) + len(l.present); left > 0 {
		t.Errorf("%d entries are left", left)
	}
}

func TestALeaderOfTheLastReleaseSetsNoBudget(t *testing.T) {
	l := newLone(leastWindow)
	l.See(&wire.View{Term: 2, RatedLoad: ratedLoad}, "self")
	l.send("admin", meta.OpStat, 1, 10_000)
	expectAbout(t, "sent at once", l.passed["admin"], 10_000)
}

// passWithRoom is all that the queue does for a call of a user who has company, when there is room.
func passWithRoom(tb testing.TB) func() {
	l := newLone(wide, "bob")
	l.Queue.clock = func() time.Duration {
		l.clock += time.Second
		return l.clock
	}
	n := &Name[call]{Pace: NewPace("ada", false)}
	return func() {
		cost := CostOf(meta.OpCreate, 1, 100)
		if !l.Passes(n, cost) {
			tb.Fatal("a call had to wait")
		}
		n.Sent(cost.Weight, cost.Urgent)
		n.Answered(cost.Weight, cost.Urgent, true)
	}
}

func TestACallThatFindsRoomAllocatesNothing(t *testing.T) {
	if allocations := testing.AllocsPerRun(1000, passWithRoom(t)); allocations > 0 {
		t.Errorf("it made %v allocations", allocations)
	}
}

func BenchmarkACallThatFindsRoom(b *testing.B) {
	pass := passWithRoom(b)
	for b.Loop() {
		pass()
	}
}

func TestAUsersRenewalsPassWhileItsWritesAreHeldUp(t *testing.T) {
	l := newLone(wide, "bob")
	l.capacity = 0
	l.run(15*node.Tenth, func() {
		l.send("ada", meta.OpCreate, 1, 10)
		l.send("ada", meta.OpRenew, 1, 1)
	})
	expectAbout(t, "renewals", l.passed["ada renews"], int(15*node.Tenth))
}

// An administrator's name may stand for many clients, of which one reads large xattrs without end.
func TestAFloodOfFollowUpsLeavesItsNamesOtherCallsTheirTurns(t *testing.T) {
	l := newLone(firstWindow)
	l.send("admin", meta.OpStat, 1, 1)
	step := CostOf(meta.OpGetXattr, meta.HeavyWeight, 0)
	step.Continues = true
	steps := 0
	l.run(5*node.Second, func() {
		l.capacity = 0
		if l.now%node.Tenth == 0 {
			l.capacity = meta.HeavyWeight
			l.send("admin", meta.OpStat, 1, 5)
		}
		for ; steps-l.passed["steps"]-l.refused["steps"] < 30; steps++ {
			submit(l.Queue, l.names["admin"], step, call{Cost: step, name: "steps", from: l.names["admin"]})
		}
	})
	if l.refused["admin"] > 0 || l.passed["steps"] < 25 {
		t.Errorf("%v passed, and %d of the other calls were refused", l.passed, l.refused["admin"])
	}
}
