package gateway

import (
	"fmt"
	"slices"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/voter"
	"ledgerline/meta"
)

// viewTicks is how often a leader sends its view.
const viewTicks = node.Second / 20

// throng is a hundred users of one gateway.
type throng struct {
	*paced
	users []*identity
	// counted is how many of the unanswered bundles step has counted.
	counted int
}

func newThrong() *throng {
	t := &throng{paced: newPaced("bob")}
	for i := range 100 {
		t.users = append(t.users, t.caller(fmt.Sprint(i), false))
	}
	return t
}

func (t *throng) ask(who *identity, request meta.Request, count int) {
	call := request.Append(append([]byte(nil), who.encoded...))
	for range count {
		t.submit(who, voter.Request{Op: request.Op, Weight: request.Weight(), Call: call, To: t})
	}
}

// all has each user send a request so many times.
func (t *throng) all(request meta.Request, count int) {
	for _, who := range t.users {
		t.ask(who, request, count)
	}
}

// step lets a tick pass, and returns the weight that reached the cell. If it answers, it does so first.
func (t *throng) step(answers bool) (weight int) {
	if answers {
		t.refuseAll()
		t.counted = 0
	}
	if t.ticks%viewTicks == 0 {
		t.run(1, false, func() {})
	} else {
		t.clock += node.Tick
		t.Tick()
		t.Flush()
	}
	for _, bundle := range t.env.bundles[t.counted:] {
		weight += int(bundle.Cost)
	}
	t.counted = len(t.env.bundles)
	return weight
}

// second returns the weight that reached the cell in a second, in every tenth of which each user sent a request so many times.
func (t *throng) second(request meta.Request, count int) (weight int) {
	for tick := range node.Second {
		if tick%node.Tenth == 0 {
			t.all(request, count)
		}
		weight += t.step(true)
	}
	return weight
}

var (
	lightRename = meta.Request{Op: meta.OpRename, Path: "x", ToPath: "y"}
	heavyRename = meta.Request{Op: meta.OpRename, Path: "x", ToPath: "y", Flags: meta.Heavy}
	longListing = meta.Request{Op: meta.OpList}
)

func TestAHundredUsersHaveLittleMoreInFlightThanOne(t *testing.T) {
	for what, request := range map[string]meta.Request{"light renames": lightRename, "heavy renames": heavyRename, "listings": longListing} {
		c := newThrong()
		c.all(request, 200)
		sent := c.run(node.Second/2, false, func() {})
		price := pacedCall{request: voter.Request{Op: request.Op, Weight: request.Weight()}, ofFollowUp: true}.price()
		most := ratedLoad*loneTime.Seconds() + 100*modestPrice + price
		if sent == 0 || float64(sent)*price > most {
			t.Fatalf("%d %s were in flight, at a price of %.0f each; want %.0f in all at most", sent, what, price, most)
		}
		if c.run(1, false, func() { c.ask(c.caller("bystander", false), lightRename, 1) }) != 1 {
			t.Errorf("a bystander had to wait for the %s", what)
		}
		// A user's own allowance holds back all its calls, so this is one who has only waited for the others.
		waiter := c.users[slices.IndexFunc(c.users, func(who *identity) bool { return who.account.pace.inFlight < modestPrice })]
		if c.run(1, false, func() { c.send(waiter, meta.OpKeepAlive, 1) }) != 1 {
			t.Errorf("a keepalive had to wait for the %s", what)
		}
		c.run(3*paceTicks, true, func() {})
		if answers := c.replies[meta.Overloaded] + c.replies[meta.NoMajority]; answers != 100*200+2 || c.company.crowd.inFlight != 0 {
			t.Errorf("the %s were answered %v, and %d is still in flight", what, c.replies, c.company.crowd.inFlight)
		}
	}
}

// Their floods wait as follow-ups. In a large cell a user's allowance covers the two that run, so its other queues are often empty.
func TestUsersOfHeavyRequestsAreOfTheCrowd(t *testing.T) {
	c := newThrong()
	c.users = c.users[:10]
	c.rating = 4 * ratedLoad
	c.lagMS = 400
	weight := 0
	for tick := range 3 * node.Second {
		if tick%node.Tenth == 0 {
			c.all(heavyRename, 20)
		}
		if tick == 2*node.Second {
			weight = 0
		}
		weight += c.step(tick%viewTicks == 0)
	}
	expectAbout(t, "in weight, while a holder lags far", weight, int(c.rating)/16)
}

// Clients retry NO_MAJORITY, and hardly retry OVERLOADED.
func TestUsersWhoWaitedForRoomInAnOutageAreNotCalledAnOverloadAndAreThenServed(t *testing.T) {
	c := newThrong()
	for range 15 {
		c.all(longListing, 1)
		for range node.Tenth {
			c.step(false)
		}
	}
	if c.replies[meta.Overloaded] > 0 || c.replies[meta.NoMajority] == 0 {
		t.Errorf("the replies were %v", c.replies)
	}
	// The cell is back, and a liar lags.
	c.lagMS = 400
	c.second(longListing, 0)
	c.second(longListing, 0)
	if got, want := c.second(longListing, 1), 1000*int(longListing.Weight()); got != want {
		t.Errorf("afterwards a weight of %d reached the cell, of %d", got, want)
	}
}

// slowSeat holds the weight that it has yet to do of each tick's orders, oldest first.
type slowSeat []int

func (s *slowSeat) work(weight int) {
	for len(*s) > 0 && (*s)[0] <= weight {
		weight -= (*s)[0]
		*s = (*s)[1:]
	}
	if len(*s) > 0 {
		(*s)[0] -= weight
	}
}

// The two fastest seats do about the rating, so the leader sees no overload. The third does a third of it.
func TestTheCrowdGivesWayToAHolderThatCannotDoItsRatedWeight(t *testing.T) {
	const behindTicks, lateTicks = node.Second / 2, 2 * node.Second
	for what, request := range map[string]meta.Request{"heavy renames": heavyRename, "listings": longListing} {
		c := newThrong()
		var third slowSeat
		var behind node.Ticks
		for tick := range 8 * node.Second {
			if tick%node.Tenth == 0 {
				c.all(request, 10)
			}
			third = append(third, c.step(tick%13 == 0))
			third.work(ratedLoad / 3 / int(node.Second))
			lag := node.Ticks(len(third))
			c.lagMS = uint32(lag.Duration().Milliseconds())
			if lag >= behindTicks {
				behind++
			}
		}
		if behindTicks+behind > lateTicks*3/4 {
			t.Errorf("beside %s, it was behind for %v", what, behind.Duration())
		}
	}
}

func TestALiarHoldsTheCrowdBelowTheRatingOnlyOnALoan(t *testing.T) {
	c := newThrong()
	c.users = c.users[:10]
	admin := c.caller("admin", true)
	modest := c.caller("modest", false)
	c.lagMS = 400
	c.second(longListing, 20)
	expectAbout(t, "in weight, at first", c.second(longListing, 20), ratedLoad/16)
	passed := c.run(1, false, func() {
		c.send(admin, meta.OpStat, 1000)
		c.send(modest, meta.OpStat, 10)
	})
	if passed < 1010 {
		t.Errorf("only %d requests of those outside the crowd reached the cell", passed)
	}
	for range 12 {
		c.second(longListing, 20)
	}
	var later int
	for range 10 {
		later += c.second(longListing, 20)
	}
	if later < 10*ratedLoad*85/100 {
		t.Errorf("later a weight of %d a second reached the cell, which is rated for %d", later/10, ratedLoad)
	}
}

func TestTheCrowdIsServedEquallyByPrice(t *testing.T) {
	c := newThrong()
	c.users = c.users[:19]
	cheap := c.caller("cheap", false)
	c.lagMS = 200
	c.second(heavyRename, 20)
	c.all(heavyRename, 20)
	c.send(cheap, meta.OpStat, 10_000)
	waitingAfter := func(ticks node.Ticks) int {
		for range ticks {
			c.step(true)
		}
		return len(cheap.account.pace.others)
	}
	before := waitingAfter(standingTicks + node.Tenth)
	expectAbout(t, "of one user in twenty, in half a second", before-waitingAfter(node.Second/2), ratedLoad/20/2)
}

// tally counts the replies to some calls, apart from all others.
type tally map[meta.Code]int

func (t tally) Deliver(_ uint64, reply []byte) { t[meta.Code(reply[0])]++ }

// A user with a bulk job is of the crowd. Its leases must outlast a holder that lags, be that a liar or a hung one.
func TestTheLoanCostsTheCrowdNoRenewal(t *testing.T) {
	for what, test := range map[string]struct {
		rating   uint32
		others   meta.Request
		perTenth int
	}{
		"many renewals beside listings":     {ratedLoad, longListing, 50},
		"few renewals beside heavy renames": {ratedLoad / 16, heavyRename, 1},
	} {
		c := newThrong()
		c.users = c.users[:19]
		c.rating = test.rating
		c.lagMS = 400
		ada := c.caller("ada", false)
		renewals := tally{}
		for range 50 {
			c.all(test.others, 20)
			c.send(ada, meta.OpStat, 1200)
			for range test.perTenth {
				c.submit(ada, voter.Request{Op: meta.OpRenew, Weight: 1, Call: []byte("call"), To: renewals})
			}
			for range node.Tenth {
				c.step(true)
			}
		}
		// The cell of these tests answers NO_MAJORITY to all that reaches it.
		if sent := renewals[meta.NoMajority]; renewals[meta.Overloaded] > 0 || sent < 49*test.perTenth {
			t.Errorf("%s: of %d, %d reached the cell and %d were refused", what, 50*test.perTenth, sent, renewals[meta.Overloaded])
		}
	}
}

func TestAFloodOfKeepalivesGetsNoMoreThanTheRatingAndStarvesNobody(t *testing.T) {
	c := newThrong()
	c.users = c.users[:19]
	c.lagMS = 400
	ada := c.caller("ada", false)
	keepAlive := meta.Request{Op: meta.OpKeepAlive}
	c.second(keepAlive, 1200)
	stats := tally{}
	weight := 0
	for range 3 {
		for range 1000 {
			c.submit(ada, voter.Request{Op: meta.OpStat, Weight: 1, Call: []byte("call"), To: stats})
		}
		clear(stats)
		weight = c.second(keepAlive, 1200)
	}
	if weight > ratedLoad*11/10 {
		t.Errorf("a weight of %d a second reached the cell, which is rated for %d", weight, ratedLoad)
	}
	if share := ratedLoad / 16 / 20; stats[meta.NoMajority] < share*9/10 {
		t.Errorf("another user of the crowd had %d requests sent in a second; want %d", stats[meta.NoMajority], share)
	}
}

// The flooders' queues have stood for longer, and each of them could use a quarter of what is withheld.
func TestAFloodOfKeepalivesCostsALaterUserNoRenewal(t *testing.T) {
	const users, rating = 40, ratedLoad / 16
	const perTenth = rating / users / 10 / 2 // half of an equal share
	c := newThrong()
	c.users = c.users[:users-1]
	c.rating = rating
	c.lagMS = 400
	keepAlive := meta.Request{Op: meta.OpKeepAlive}
	c.second(keepAlive, 100)
	ada := c.caller("ada", false)
	renewals := tally{}
	for range 50 {
		c.all(keepAlive, 100)
		c.send(ada, meta.OpStat, 100)
		for range perTenth {
			c.submit(ada, voter.Request{Op: meta.OpRenew, Weight: 1, Call: []byte("call"), To: renewals})
		}
		for range node.Tenth {
			c.step(true)
		}
	}
	if sent := renewals[meta.NoMajority]; renewals[meta.Overloaded] > 0 || sent < 49*perTenth {
		t.Errorf("of %d, %d reached the cell and %d were refused", 50*perTenth, sent, renewals[meta.Overloaded])
	}
}

// No liar can make a cell starved, and its rating is no measure of what its seats can do.
func TestAStarvedCellHoldsAFloodOfKeepalivesDown(t *testing.T) {
	c := newThrong()
	c.users = c.users[:19]
	c.lagMS = 400
	c.starved = true
	keepAlive := meta.Request{Op: meta.OpKeepAlive}
	c.second(keepAlive, 1200)
	weight := c.second(keepAlive, 1200)
	if weight > ratedLoad/64 {
		t.Errorf("a weight of %d a second reached a cell that cannot do its rating of %d", weight, ratedLoad)
	}
}
