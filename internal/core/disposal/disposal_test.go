package disposal

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	directiveRound = 100
	now            = time.Hour
)

// testKey signs by prefixing its certificate.
type testKey string

func (k testKey) Verify(message, signature []byte) bool {
	return string(signature) == string(k)+string(message)
}

// identify reads a certificate of the form "ID KIND VARIANT INCARNATION ISSUER".
func identify(certificate []byte) (*node.Peer, error) {
	peer := &node.Peer{Key: testKey(certificate)}
	var issuer string
	_, err := fmt.Sscan(string(certificate), &peer.ID, &peer.Kind, &peer.Variant, &peer.Incarnation, &issuer)
	if issuer != "authority" {
		err = errors.New("an unknown issuer")
	}
	return peer, err
}

// cellOf has three monitors. An executor such as "a1@x" is of variant a, on machine x.
func cellOf(executors string) *Cell {
	cell := &Cell{Monitors: []string{"m1", "m2", "m3"}, Identify: identify}
	for _, name := range strings.Fields(executors) {
		id, machine, _ := strings.Cut(name, "@")
		cell.Executors = append(cell.Executors, Executor{ID: id, Variant: id[:1], Machine: machine, FirstIncarnation: 1})
	}
	return cell
}

func durability(id string, incarnation, round uint64) *wire.Evidence {
	s := &wire.Statement{
		Kind: wire.Statement_DURABILITY, Executor: id, Incarnation: incarnation, Subject: wire.Number(round), Digests: make([]byte, sha256.Size),
	}
	return signed(s, fmt.Sprintf("%s executor %s %d authority", id, id[:1], incarnation))
}

func signed(s *wire.Statement, certificate string) *wire.Evidence {
	s.Signature = append([]byte(certificate), s.Signed()...)
	return &wire.Evidence{Statement: s, Certificate: []byte(certificate)}
}

// reportOf decommissions incarnation 1 of a1, and shows that some executors are durable after that.
func reportOf(durable string) *wire.DisposalReport {
	report := &wire.DisposalReport{AskedAt: int64(now), Directives: []*wire.Directive{{Id: "a1", Decommissioned: 1, Round: directiveRound}}}
	for _, id := range strings.Fields(durable) {
		report.DurabilityProofs = append(report.DurabilityProofs, durability(id, 1, directiveRound+1))
	}
	return report
}

// Each case that keeps the store differs in one thing from one that deletes it.
func TestEachClauseOfTheRuleForDeleting(t *testing.T) {
	const (
		oneMachine    = "a1 a2 b1 b2 c1 c2 d1"
		threeMachines = "a1@x a2@y b1@y b2@z c1@z c2@x"
		twoMachines   = "a1@x a2@y b1@y b2@x c1@x c2@y"
	)
	type change func(*Cell, *wire.DisposalReport)
	wrong := func(_ *Cell, r *wire.DisposalReport) { r.Directives[0].Wrong = true }
	useless := func(_ *Cell, r *wire.DisposalReport) { r.Directives[0].Useless = true }
	kept := func(_ *Cell, r *wire.DisposalReport) { r.Directives[0].Kept = 1 }
	laterKept := func(_ *Cell, r *wire.DisposalReport) { r.Directives[0].Decommissioned, r.Directives[0].Kept = 2, 2 }
	first := func(with *wire.Evidence) change {
		return func(_ *Cell, r *wire.DisposalReport) { r.DurabilityProofs[0] = with }
	}
	certified := func(certificate string) change {
		return first(signed(durability("a2", 1, directiveRound+1).Statement, certificate))
	}
	for _, c := range []struct {
		name, executors, durable string
		change                   change
		deleted                  bool
	}{
		{"three variants", oneMachine, "a2 b1 c1", nil, true},
		{"three other variants", oneMachine, "b1 c1 d1", nil, true},
		{"two variants", oneMachine, "b1 c1", nil, false},
		{"a layout of two variants", "a1 a2 b1", "a2 b1", nil, false},
		{"four copies of two variants", oneMachine, "b1 b2 c1 c2", nil, false},
		{"its own successor", oneMachine, "a2 b1 c1", first(durability("a1", 2, directiveRound+1)), true},
		{"its own decommissioned copy", oneMachine, "a1 b1 c1", nil, false},

		{"its own variant and another, twice each", oneMachine + " a3", "a2 a3 b1 b2", nil, true},
		{"its own variant twice, and another once", oneMachine + " a3", "a2 a3 b1", nil, false},
		{"its own variant once, and another twice", oneMachine, "a2 b1 b2", nil, false},
		{"twice each, on two machines each", threeMachines + " a3@z", "a2 a3 b1 b2", nil, true},
		{"twice each, but one on one machine", threeMachines + " a3@y", "a2 a3 b1 b2", nil, false},
		{"a useless store, and two other variants twice each", oneMachine, "b1 b2 c1 c2", useless, true},
		{"a useless store, and another variant once", oneMachine, "b1 b2 c1", useless, false},
		{"the last useless store of its variant", "a2 a1 b1 b2 c1 c2", "b1 b2 c1 c2", useless, false},
		{"the only copies of its own variant and another", "a1 b1 c1", "a1 b1", first(durability("a1", 2, directiveRound+1)), true},
		{"its successor, and one of another variant's two copies", "a1 b1 b2 c1", "a1 b1", first(durability("a1", 2, directiveRound+1)), false},
		{"its successor alone", "a1 b1 c1", "a1", first(durability("a1", 2, directiveRound+1)), false},
		{"a useless store, and the only copies of two other variants", "a1 a2 b1 c1", "b1 c1", useless, false},
		{"its witnesses are suspects", oneMachine, "a2 b1 b2 c1 c2 d1", kept, false},
		{"a later incarnation's witnesses are suspects", oneMachine, "a2 b1 c1", laterKept, true},

		{"a liar, and two others", oneMachine, "b1 c1", wrong, true},
		{"a liar, its own variant and one other", oneMachine, "a2 b1", wrong, false},
		{"a later incarnation lied", oneMachine, "b1 c1", func(_ *Cell, r *wire.DisposalReport) {
			r.Directives[0].Wrong = true
			r.Directives[0].Decommissioned = 2
		}, false},
		{"a later incarnation is decommissioned too", oneMachine, "a2 b1 c1", func(_ *Cell, r *wire.DisposalReport) { r.Directives[0].Decommissioned = 2 }, true},

		{"no directive", oneMachine, "a2 b1 c1", func(_ *Cell, r *wire.DisposalReport) { r.Directives = nil }, false},
		{"only a termination", oneMachine, "a2 b1 c1", func(_ *Cell, r *wire.DisposalReport) { r.Directives[0].Decommissioned = 0 }, false},
		{"a copy that is decommissioned", oneMachine, "a2 b1 c1", func(_ *Cell, r *wire.DisposalReport) {
			r.Directives = append(r.Directives, &wire.Directive{Id: "b1", Decommissioned: 1, Round: directiveRound + 5})
		}, false},
		{"a copy no later than the directive", oneMachine, "a2 b1 c1", first(durability("a2", 1, directiveRound)), false},
		{"a copy left behind by a move", oneMachine, "a2 b1 c1", func(c *Cell, _ *wire.DisposalReport) { c.Executors[1].FirstIncarnation = 2 }, false},
		{"a copy that is not in the layout", oneMachine, "a9 b1 c1", nil, false},
		{"an executor that is not in the layout", oneMachine, "a2 b1 c1", func(c *Cell, _ *wire.DisposalReport) { c.Executors = c.Executors[1:] }, false},
		{"an old report", oneMachine, "a2 b1 c1", func(_ *Cell, r *wire.DisposalReport) { r.AskedAt -= int64(maxAge) + 1 }, false},

		{"no statement", oneMachine, "a2 b1 c1", first(new(wire.Evidence)), false},
		{"a false signature", oneMachine, "a2 b1 c1", func(_ *Cell, r *wire.DisposalReport) { r.DurabilityProofs[0].Statement.Subject[0]++ }, false},
		{"another kind of statement", oneMachine, "a2 b1 c1", func(_ *Cell, r *wire.DisposalReport) {
			r.DurabilityProofs[0].Statement.Kind = wire.Statement_CHECKPOINT
			r.DurabilityProofs[0] = signed(r.DurabilityProofs[0].Statement, string(r.DurabilityProofs[0].Certificate))
		}, false},
		{"a true certificate", oneMachine, "a2 b1 c1", certified("a2 executor a 1 authority"), true},
		{"an unknown issuer", oneMachine, "a2 b1 c1", certified("a2 executor a 1 stranger"), false},
		{"another executor's key", oneMachine, "a2 b1 c1", certified("a1 executor a 1 authority"), false},
		{"another incarnation's key", oneMachine, "a2 b1 c1", certified("a2 executor a 2 authority"), false},
		{"another variant's key", oneMachine, "a2 b1 c1", certified("a2 executor b 1 authority"), false},
		{"a monitor's key", oneMachine, "a2 b1 c1", certified("a2 monitor a 1 authority"), false},

		{"three machines", threeMachines, "a2 b2 c2", nil, true},
		{"two machines of three", threeMachines, "a2 b1 c1", nil, false},
		{"three machines, but not by three variants", "a1@x a2@x b1@x b2@y c1@y c2@z", "a2 b1 c1 c2", nil, false},
		{"two machines of three, with two variants on each", threeMachines + " a3@z", "a2 b1 b2 c1", nil, true},
		{"two machines of three, with one variant on one", threeMachines + " a3@z", "a2 a3 b2 c1", nil, false},
		{"a liar, and two machines", threeMachines, "b1 c1", wrong, true},
		{"a liar, and one machine", threeMachines, "b2 c1", wrong, false},
		{"both of two machines", twoMachines, "a2 b1 c1", nil, true},
		{"one of two machines", twoMachines, "a2 b1 c2", nil, false},
	} {
		cell := cellOf(c.executors)
		report := reportOf(c.durable)
		if c.change != nil {
			c.change(cell, report)
		}
		reports := Reports{"m1": report, "m2": report, "m3": report}
		if deleted := reports.MayDelete(cell, "a1", 1, now); deleted != c.deleted {
			t.Errorf("%s: deleted is %v", c.name, deleted)
		}
	}
}

func TestEachOfAMajorityMustProveADeletionAlone(t *testing.T) {
	cell := cellOf("a1 a2 b1 c1")
	whole := reportOf("a2 b1 c1")
	for _, c := range []struct {
		name     string
		monitors int
		reports  Reports
		deleted  bool
	}{
		{"one of three", 3, Reports{"m1": whole}, false},
		{"two of three", 3, Reports{"m1": whole, "m3": whole}, true},
		{"two, and one that denies", 3, Reports{"m1": whole, "m2": new(wire.DisposalReport), "m3": whole}, true},
		{"one, and a stranger", 3, Reports{"m1": whole, "m9": whole}, false},
		{"parts of a proof", 3, Reports{"m1": reportOf("a2 b1"), "m2": reportOf("b1 c1"), "m3": whole}, false},
		{"two of four", 4, Reports{"m1": whole, "m2": whole}, false},
		{"three of five", 5, Reports{"m1": whole, "m2": whole, "m5": whole}, true},
	} {
		cell.Monitors = []string{"m1", "m2", "m3", "m4", "m5"}[:c.monitors]
		if deleted := c.reports.MayDelete(cell, "a1", 1, now); deleted != c.deleted {
			t.Errorf("%s: deleted is %v", c.name, deleted)
		}
	}
}

func TestADirectiveIsAsHighAsAMajoritySays(t *testing.T) {
	for _, c := range []struct {
		said []uint64
		want uint64
	}{
		{[]uint64{9, 0, 0}, 0},
		{[]uint64{0, 9, 2}, 2},
		{[]uint64{3, 3, 0}, 3},
		{[]uint64{3, 3, 1, 0}, 1},
		{[]uint64{5, 1, 4, 2, 3}, 3},
	} {
		cell := new(Cell)
		reports := Reports{}
		for i, n := range c.said {
			cell.Monitors = append(cell.Monitors, fmt.Sprint("m", i))
			directives := []*wire.Directive{{Id: "b1", Decommissioned: 99, Terminated: 99}, {Id: "a1", Decommissioned: n, Terminated: 10 * n}}
			if n > 0 {
				reports[cell.Monitors[i]] = &wire.DisposalReport{Directives: directives}
			}
		}
		decommissioned, terminated := reports.Directive(cell, "a1")
		if got := []uint64{decommissioned, terminated}; !slices.Equal(got, []uint64{c.want, 10 * c.want}) {
			t.Errorf("of %v, the directive is %v", c.said, got)
		}
	}
}

// Its witnesses may be a rotten copy and a liar, so their two variants are not enough.
func TestAStoreThatFollowsAKeptOneNeedsThreeVariants(t *testing.T) {
	for durable, want := range map[string]bool{"b1 c1": false, "a2 b1 c1": true} {
		report := reportOf(durable)
		report.Directives[0] = &wire.Directive{Id: "a1", Decommissioned: 2, Round: directiveRound, Wrong: true, Kept: 1}
		if (Reports{"m1": report, "m2": report}).MayDelete(cellOf("a1 a2 b1 c1"), "a1", 2, now) != want {
			t.Errorf("with %s durable, deleted is not %v", durable, want)
		}
	}
}

// The liar c signs no durability statement, and a1 has been rebuilt. Until its old store goes, it cannot be again.
func TestALiarBlocksNoRebuildInAPoolWithoutStandbys(t *testing.T) {
	report := reportOf("b1")
	report.DurabilityProofs = append(report.DurabilityProofs, durability("a1", 2, directiveRound+1))
	if !(Reports{"m1": report, "m2": report, "m3": report}).MayDelete(cellOf("a1 b1 c1"), "a1", 1, now) {
		t.Error("the old store stays for as long as the liar likes")
	}
}
