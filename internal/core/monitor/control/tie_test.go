package control

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// In these tests one record has rotted in a1, and every copy of c sides with it. Both answer first.
const (
	threeVariants = "a1 c1 b1 c2 c3 a2 a3 b2 b3"
	fourVariants  = "a1 c1 b1 c2 a2 b2 b3 d1 d2"
)

func cellOf(t *testing.T, executors string, commands ...string) *cell {
	c := newCell(strings.Fields(executors))
	c.run(node.Second)
	c.obey(t, commands...)
	return c
}

func (c *cell) obey(t *testing.T, commands ...string) {
	t.Helper()
	for _, command := range commands {
		if err := c.do(command); err != nil {
			t.Fatalf("%q was refused: %v", command, err)
		}
	}
}

func (c *cell) expectDecommissioned(t *testing.T, want string) {
	t.Helper()
	var decommissioned []string
	for _, p := range c.puppets {
		if c.state.DirectiveOf(p.id).GetDecommissioned() > 0 {
			decommissioned = append(decommissioned, p.id)
		}
	}
	slices.Sort(decommissioned)
	if got := strings.Join(decommissioned, " "); got != want {
		t.Errorf("decommissioned are %q, want %q\n%s", got, want, c.status())
	}
}

func TestARottenCopyAndALiarAreOutvotedByTwoOtherVariants(t *testing.T) {
	cellOf(t, fourVariants, "a1 c: become rotten", "run 2s").expectDecommissioned(t, "a1 c1 c2")
}

func TestARottenCopyIsDecommissionedWhereEachVariantHasOne(t *testing.T) {
	cellOf(t, "a1 c1 b1", "a1: become rotten", "run 2s").expectDecommissioned(t, "a1")
}

func TestAVerdictWaitsForTheCopiesThatCouldChangeIt(t *testing.T) {
	c := cellOf(t, fourVariants, "a1 c: become rotten", "a2 b2 d: become stuck-store", "run 2s")
	c.expectDecommissioned(t, "")
	c.obey(t, "a2 b2 d: become honest", "run 1s")
	c.expectDecommissioned(t, "a1 c1 c2")
}

func TestALiarsSilentCopyDoesNotDelayItsDecommissioning(t *testing.T) {
	cellOf(t, threeVariants, "c2: become rotten", "c3: become no-audits", "run 1s").expectDecommissioned(t, "c2")
}

func TestACopyThatNeverAnswersIsAwaitedForAMinute(t *testing.T) {
	c := cellOf(t, threeVariants, "c2: become rotten", "b3: become no-audits", "run 50s")
	c.expectDecommissioned(t, "")
	c.obey(t, "run 12s")
	c.expectDecommissioned(t, "c2")
}

func TestATieDecommissionsNobodyAndStandsUntilASideIsRebuilt(t *testing.T) {
	c := cellOf(t, threeVariants, "a1 c: become rotten", "run 2s")
	c.expectDecommissioned(t, "")

	// The sweep has moved on, and so has the lead.
	c.obey(t, "a1 c: become honest", "elect", "run 70s")
	if len(c.state.Ties) != 1 || !strings.Contains(c.status(), "(a1 c1 c2 c3 against a2 a3 b1 b2 b3)") {
		t.Errorf("there are %d ties: %s", len(c.state.Ties), c.status())
	}
	c.obey(t, "b1: rotate", "run 3s")
	c.expectDecommissioned(t, "")

	// Other judging goes on, and the liar cannot end the tie by giving up its own copies.
	c.obey(t, "b2: complain checkpoint c3=false", "run 1s")
	c.expectDecommissioned(t, "c3")
	if len(c.state.Ties) != 1 {
		t.Errorf("there are %d ties", len(c.state.Ties))
	}

	c.obey(t, "c3: restart", "run 1s", "a1: rebuild", "run 1s")
	c.expectDecommissioned(t, "a1 c3")
	if len(c.state.Ties) != 0 || strings.Contains(c.status(), "differ") {
		t.Errorf("the tie outlasts the rotten copy: %s", c.status())
	}
}

func TestALiarAloneMakesNoTie(t *testing.T) {
	c := cellOf(t, "a1 c1 b1", "b1: crash", "run 5s", "c1: become rotten", "run 2s")
	c.expectDecommissioned(t, "")
	if len(c.state.Ties) != 0 || !strings.Contains(c.status(), "too few variants answer to tell which are sound (a1 against c1)") {
		t.Errorf("there are %d ties: %s", len(c.state.Ties), c.status())
	}
}

func TestAComplaintThatLeavesOutWitnessesDecommissionsNobody(t *testing.T) {
	for _, executors := range []string{threeVariants, fourVariants} {
		c := cellOf(t, executors,
			"c2: complain range a1=false c2=false b1=true",
			"c2: complain range a1=false c1=false c2=false b1=true b2=true b3=true",
			"run 1s")
		c.expectDecommissioned(t, "")
	}
}

func TestAComplaintHasEveryCopyAuditedOnItsRangeWhileTheSweepGoesOn(t *testing.T) {
	c := cellOf(t, threeVariants)
	request := &wire.RangeRequest{Checkpoint: c.state.Certified, Start: []byte("disputed")}
	complaint := &wire.Complaint{Range: request}
	for i, id := range []string{"a1", "b1"} {
		s := c.puppet(id).says(wire.Statement_RANGE, request.Checkpoint, digest(uint64(i), false))
		s.Subject = request.Subject()
		s.Signature = testKey(id).sign(s.Signed())
		complaint.Statements = append(complaint.Statements, s)
	}
	var ordered, swept int
	c.onCommit = func(entry *wire.Control, _ []*wire.Seat) {
		switch {
		case entry.Audit == nil:
		case bytes.Equal(entry.Audit.Start, request.Start):
			ordered++
		default:
			swept++
		}
		if bytes.Equal(c.state.AuditCursor, request.Start) {
			t.Error("a new leader would go on with the sweep from where a complainer chose")
		}
	}
	for range 50 {
		c.control.Certifier.Complaint("c2", complaint)
		c.run(node.Tenth)
	}
	if ordered == 0 || swept < ordered-1 {
		t.Errorf("%d audits were of the disputed range, and %d of the sweep", ordered, swept)
	}
}
