package gateway

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc/credentials"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/voter"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

const (
	ratedLoad = 40_000
	perSecond = int(userShare * ratedLoad)
)

// paced is a gateway of a rated cell, in a time of its own.
type paced struct {
	*stalled
	clock time.Duration
	// These are what the leader says: the rated load, how long rounds take, how far a holder lags, and whether the cell is starved.
	rating, waitMS, lagMS uint32
	starved               bool
	// elsewhere are the names of which another gateway tells.
	elsewhere []string
	// ordered counts the requests that reached the cell, and urgent those of them that were.
	ordered, urgent int
}

func newPaced(elsewhere ...string) *paced {
	p := &paced{stalled: newStalled(), rating: ratedLoad, elsewhere: elsewhere}
	p.now = func() time.Duration { return p.clock }
	p.run(node.Tenth, true, func() {})
	return p
}

func (p *paced) caller(name string, admin bool) *identity {
	return newIdentity(p.gateway, meta.Caller{Admin: admin}, credentials.TLSInfo{}, newAccount(name, userQuota))
}

func (p *paced) send(who *identity, op meta.Op, count int) {
	for range count {
		p.submit(who, voter.Request{Op: op, Weight: 1, Call: []byte("call"), To: p})
	}
}

// run does some work in each tick, and returns how many requests reached the cell meanwhile.
func (p *paced) run(ticks node.Ticks, answering bool, work func()) int {
	before := p.ordered
	for range ticks {
		p.clock += node.Tick
		callers := &wire.Callers{Gateway: "other"}
		for _, name := range p.elsewhere {
			callers.Names = append(callers.Names, hashOf(name))
		}
		view := &wire.View{Leader: leader.ID, RatedLoad: p.rating, WaitMs: p.waitMS, Callers: []*wire.Callers{callers}}
		view.Members = []*wire.Member{{Role: wire.Member_SERVING}, {Role: wire.Member_ACTIVE, LagMs: p.lagMS}}
		view.Starved = p.starved
		p.Receive(leader, &wire.Message{Body: &wire.Message_View{View: view}})
		p.Tick()
		sent := len(p.env.bundles)
		work()
		p.Flush()
		for _, bundle := range p.env.bundles[sent:] {
			p.ordered += int(bundle.Count)
			if bundle.Urgent {
				p.urgent += int(bundle.Count)
			}
		}
		if answering {
			p.refuseAll()
		}
	}
	return p.ordered - before
}

func (p *paced) flood(who *identity, op meta.Op) int {
	return p.run(node.Second, true, func() { p.send(who, op, 200) })
}

const flooded = 200 * int(node.Second)

func expectAbout(t *testing.T, what string, got, want int) {
	t.Helper()
	if got < want*9/10 || got > want*11/10 {
		t.Errorf("%s: %d requests reached the cell, want about %d", what, got, want)
	}
}

func TestOnlyAUserInCompanyIsPaced(t *testing.T) {
	for what, c := range map[string]struct {
		elsewhere []string
		admin     bool
		op        meta.Op
		want      int
	}{
		"a lone user":                  {nil, false, meta.OpCreate, flooded},
		"a lone user of two gateways":  {[]string{"ada"}, false, meta.OpCreate, flooded},
		"an administrator in company":  {[]string{"bob"}, true, meta.OpCreate, flooded},
		"a user's reads in company":    {[]string{"bob"}, false, meta.OpStat, perSecond},
		"its keepalives":               {[]string{"bob"}, false, meta.OpKeepAlive, perSecond},
		"its writes":                   {[]string{"bob"}, false, meta.OpCreate, perSecond / (1 + changePrice)},
		"its reads on one of two ways": {[]string{"ada", "bob"}, false, meta.OpStat, perSecond / 2},
	} {
		p := newPaced(c.elsewhere...)
		ada := p.caller("ada", c.admin)
		p.flood(ada, c.op)
		expectAbout(t, what, p.flood(ada, c.op), c.want)
	}
}

func TestCompanyEndsWhenOthersOnlyKeepTheirSessionsAlive(t *testing.T) {
	p := newPaced()
	ada, bob := p.caller("ada", false), p.caller("bob", false)
	p.send(bob, meta.OpStat, 1)
	expectAbout(t, "beside another's request", p.flood(ada, meta.OpStat), perSecond)
	p.run(presentTicks+node.Second, true, func() { p.send(bob, meta.OpKeepAlive, 1) })
	expectAbout(t, "beside keepalives", p.flood(ada, meta.OpStat), flooded)
}

func TestAFloodDelaysNeitherOthersNorItsOwnKeepalivesAndIsAnsweredOnce(t *testing.T) {
	p := newPaced("bob")
	ada, bob := p.caller("ada", false), p.caller("bob", false)
	p.flood(ada, meta.OpStat)
	p.run(1, true, func() {
		p.send(ada, meta.OpKeepAlive, 1)
		p.send(bob, meta.OpStat, 10)
	})
	if p.urgent != 1 || bob.account.pace.waits() {
		t.Error("a request waited behind the flood")
	}
	p.run(2*paceTicks, true, func() {})
	refused, passed := p.replies[meta.Overloaded], p.replies[meta.NoMajority]
	if refused == 0 || refused+passed != flooded+11 || ada.account.pace.inFlight != 0 {
		t.Errorf("the replies were %v, and %d is still in flight", p.replies, ada.account.pace.inFlight)
	}
}

func TestAUserHasLittleInFlightHoweverSlowlyItIsAnswered(t *testing.T) {
	p := newPaced("bob")
	ada := p.caller("ada", false)
	sent := p.run(node.Second/2, false, func() { p.send(ada, meta.OpStat, 10) })
	expectAbout(t, "a cell that does not answer", sent, int(float64(perSecond)*flightTime.Seconds()))

	p = newPaced("bob")
	p.waitMS = uint32(2 * flightTime.Milliseconds())
	ada = p.caller("ada", false)
	half := p.run(node.Second/2, false, func() { p.send(ada, meta.OpStat, 10) })
	expectAbout(t, "the same, when it is known to be slow", half, sent/2)

	p = newPaced()
	ada = p.caller("ada", false)
	sent = p.run(node.Second/2, false, func() { p.send(ada, meta.OpStat, 100) })
	expectAbout(t, "the same, with nobody else in it", sent, int(ratedLoad*loneTime.Seconds()))
}

func TestACrowdSharesTheRatedLoadWhileAHolderLags(t *testing.T) {
	const users = 10
	p := newPaced()
	var crowd []*identity
	for i := range users {
		crowd = append(crowd, p.caller(fmt.Sprint(i), false))
	}
	modest := p.caller("modest", false)
	settledPace := func() int {
		flood := func() {
			for _, who := range crowd {
				p.send(who, meta.OpStat, 100)
			}
			p.send(modest, meta.OpStat, 1)
		}
		p.run(node.Second, true, flood)
		sent := p.run(node.Second, true, flood)
		if modest.account.pace.waits() {
			t.Error("a user who asks for little waits with the crowd")
		}
		return sent - int(node.Second)
	}
	p.lagMS = 200
	expectAbout(t, "while a holder lags", settledPace(), ratedLoad)
	p.starved = true
	expectAbout(t, "in a starved cell", settledPace(), ratedLoad/256)
	p.lagMS = 0
	expectAbout(t, "once all keep up", settledPace(), users*perSecond)
}
