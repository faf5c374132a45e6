package control

import (
	"slices"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// These tests ask whose word counts, and for what. The answer must not depend on
// which seat lies or who speaks first, so they try every order.
var seatOrders = [][]string{
	{"a1", "b1", "c1"}, {"a1", "c1", "b1"}, {"b1", "a1", "c1"}, {"b1", "c1", "a1"}, {"c1", "a1", "b1"}, {"c1", "b1", "a1"},
}

func (c *cell) puppet(id string) *puppet { return c.named([]string{id})[0] }

// suspects lists the executors against which the judge has a finding.
func (c *cell) suspects() (ids []string) {
	for _, p := range c.puppets {
		if c.judge.Accused(p.id) {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// cellAtACut returns a cell whose next checkpoint has been cut, and attested by nobody.
func cellAtACut(t *testing.T) (c *cell, checkpoint uint64) {
	c = runningCell(t, "*: become no-digests", "run 600ms")
	if c.state.LastCut() == c.state.Certified {
		t.Fatal("no checkpoint was cut")
	}
	return c, c.state.Certified + 1
}

func TestAComplaintComparesOnlyAnswersToOneQuestion(t *testing.T) {
	for question, test := range map[string]struct {
		change         func(*wire.Statement)
		decommissioned bool
	}{
		"the same range":        {change: func(*wire.Statement) {}, decommissioned: true},
		"another range":         {change: func(s *wire.Statement) { s.Subject = []byte("another") }},
		"an earlier checkpoint": {change: func(s *wire.Statement) { s.Number-- }},
		"a later checkpoint":    {change: func(s *wire.Statement) { s.Number++ }},
		"an audit":              {change: func(s *wire.Statement) { s.Kind = wire.Statement_AUDIT }},
	} {
		for _, order := range seatOrders {
			c := runningCell(t)
			complaint := new(wire.Complaint)
			for _, id := range slices.Concat(order, []string{"b2", "b3", "c3"}) {
				s := c.puppet(id).says(wire.Statement_RANGE, c.state.Certified, digest(1, false))
				if id == "a1" {
					s.Digests = digest(2, false)
					test.change(s)
				}
				s.Signature = testKey(id).sign(s.Signed())
				complaint.Statements = append(complaint.Statements, s)
			}
			c.judge.Complaint("c2", complaint)
			var want []string
			if test.decommissioned {
				want = []string{"a1"}
			}
			if !slices.Equal(c.suspects(), want) {
				t.Errorf("a1 answered otherwise on %s, in the order %v, and %v are accused", question, order, c.suspects())
			}
		}
	}
}

// Its warden has not heard of the directive, and restarts it with the same key and data.
func TestADecommissionedIncarnationIsFencedThoughItRestarts(t *testing.T) {
	c := runningCell(t, "a2: complain checkpoint c2=false", "round")
	decommissioned := c.puppet("c2")
	decommissioned.instance++
	for _, command := range []string{"c3: crash", "c1: crash", "run 3s"} {
		err := c.do(command)
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, p := range c.puppets {
		if c.judge.Fenced(p.peer()) != (p == decommissioned) {
			t.Errorf("%s is fenced: %v", p.id, p != decommissioned)
		}
	}
	if c.state.SeatOf("c2") >= 0 || slices.Contains(c.judge.AttestingVariants(""), "c") {
		t.Errorf("the decommissioned copy counts: %s", c.status())
	}

	c.restart(decommissioned)
	c.run(node.Second)
	if c.judge.Fenced(decommissioned.peer()) || c.state.SeatOf("c2") < 0 {
		t.Errorf("its next incarnation does not count: %s", c.status())
	}
}

func TestAnExecutorCannotRepeatOrChangeItsWord(t *testing.T) {
	for _, order := range seatOrders {
		c, checkpoint := cellAtACut(t)
		attest := func(id string, wrong bool) {
			p := c.puppet(id)
			c.control.Certifier.Statement(p.peer(), p.says(wire.Statement_CHECKPOINT, checkpoint, checkpointDigests(checkpoint, wrong)))
		}
		for range 100 {
			attest(order[0], true)
			attest(order[0], false)
		}
		attest(order[1], false)
		c.round()
		if c.state.Certified >= checkpoint {
			t.Fatalf("in the order %v, a changed word counted: %s", order, c.status())
		}
		attest(order[2], false)
		if !slices.Equal(c.suspects(), order[:1]) {
			t.Errorf("%s lied first, and %v are accused", order[0], c.suspects())
		}
	}
}

func TestEveryPartOfACertificateRestsOnTwoVariants(t *testing.T) {
	for part, falsify := range map[string]func(*wire.Statement){
		"size":   func(s *wire.Statement) { s.Subject = wire.Number(7) },
		"chain":  func(s *wire.Statement) { s.Digests[0]++ },
		"digest": func(s *wire.Statement) { s.Digests[len(s.Digests)-1]++ },
	} {
		for _, order := range seatOrders {
			c, checkpoint := cellAtACut(t)
			truth := checkpointDigests(checkpoint, false)
			for _, id := range order {
				p := c.puppet(id)
				s := p.says(wire.Statement_CHECKPOINT, checkpoint, slices.Clone(truth))
				if id == "a1" {
					falsify(s)
				}
				c.control.Certifier.Statement(p.peer(), s)
			}
			accused := c.suspects()
			c.round()
			got := c.state.Checkpoint(checkpoint)
			if got.Size != 0 || !slices.Equal(slices.Concat(got.Chain, got.Digest), truth) || !slices.Equal(accused, []string{"a1"}) {
				t.Errorf("a1 lied about the %s, in the order %v; %v are accused, and the certificate is %v", part, order, accused, got)
			}
		}
	}
}

// With no standby, only the third holder delivers.
func TestOneVariantAloneMakesNothingDue(t *testing.T) {
	for _, habit := range []string{"slow", "mute", "no-digests", "stuck-store"} {
		for _, behind := range []string{"a1 b1", "a1 c1", "b1 c1"} {
			c := runningCell(t, "a2 b2 c2 a3 b3 c3: crash", behind+": become "+habit)
			for range 65 * node.Second {
				c.run(1)
				for _, holder := range c.state.Seats[:wire.SeatCount] {
					if c.judge.Standing(holder).Behind || len(c.state.Ejections) > 0 {
						t.Fatalf("with %s both %s, %s is behind: %s", behind, habit, holder.Executor, c.status())
					}
				}
			}
		}
	}
}

// Load control goes by Settled and Stalled, and must not take work that no client can be answered for.
func TestAChallengerSettlesRoundsForTheJudgeButNotForClients(t *testing.T) {
	for _, order := range seatOrders {
		c := runningCell(t, order[0]+" "+order[1]+": become mute", "run 100ms")
		settled := c.judge.Settled()
		c.run(15 * node.Tenth)
		if c.judge.Deadlocked() || c.judge.Settled() != settled || c.judge.Stalled() < 15*node.Tenth || c.judge.Voting() != 1 {
			t.Errorf("only %s and the challengers have voted since round %d: %s", order[2], settled, c.status())
		}
	}
}

func TestAChallengerAndTheHolderOfItsVariantMakeNoMajority(t *testing.T) {
	for _, order := range seatOrders {
		liar := order[0][:1]
		c := runningCell(t, "*: become mute", order[0]+": become honest", order[0]+": rotate")
		c.named([]string{liar})[1].habit = "lying"
		c.puppet(order[0]).habit = "lying"
		c.run(3 * node.Second)
		if !c.judge.Standing(c.state.Seats[wire.SeatCount]).Started || !c.judge.Deadlocked() || len(c.state.Ejections) > 0 {
			t.Errorf("two copies of %s agreed: %s", liar, c.status())
		}
	}
}
