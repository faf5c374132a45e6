package monitor_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/revocation"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
	"ledgerline/meta"
)

// Such a leader may have been replaced without knowing it.
func TestALeaderThatCannotCommitFeedsNoNewSubscription(t *testing.T) {
	c := newCell(t)
	c.cutOff = c.view.Leader
	seat := c.seat(0)
	seat.subscribe(seat.wanted - 3)
	c.run(2 * node.Tenth)
	if len(seat.received) > 0 {
		t.Errorf("a leader that hears no follower sent %d rounds", len(seat.received))
	}
	c.cutOff = ""
	c.run(2 * node.Tenth)
	if len(seat.received) < 3 {
		t.Errorf("a leader that commits again sent %d rounds", len(seat.received))
	}
}

func TestALateSeatIsReplacedAndKeepsItsData(t *testing.T) {
	c := newCell(t)
	late := c.view.Seats[2].Executor
	c.executor(late).dawdles = true
	c.run(5 * node.Second)
	ejections := c.history.GetEjections()
	if len(ejections) != 1 || ejections[0].Executor != late || ejections[0].Reason != wire.Ejection_LATE || c.view.Voting != wire.SeatCount {
		t.Fatalf("%d seats vote, after the ejections %v", c.view.Voting, ejections)
	}
	for _, member := range c.view.Members {
		if member.Decommissioned != 0 || (member.Terminated != 0) != (member.Id == late) {
			t.Errorf("%s was late, and the wardens are told %v", late, member)
		}
	}
}

// The seat may share a disk with the monitors.
func TestAStallOfTheLogMakesNoSeatLate(t *testing.T) {
	c := newCell(t)
	seat := c.seat(2)
	seat.dawdles = true
	c.run(node.Second)
	c.disksStalled = true
	c.run(5 * node.Second)
	c.disksStalled = false
	seat.dawdles = false
	c.run(3 * node.Second)
	if len(c.history.GetEjections()) > 0 || c.view.Voting != wire.SeatCount {
		t.Errorf("%d seats vote, after the ejections %v", c.view.Voting, c.history.GetEjections())
	}
}

func TestOneSeatCannotThrottleTheRatedLoad(t *testing.T) {
	for name, want := range map[string]struct {
		dawdling, load int
		refused        bool
	}{
		"one dawdles at the rated load": {1, ratedLoad, false},
		"two dawdle at the rated load":  {2, ratedLoad, true},
		"none dawdles far above it":     {0, 10 * ratedLoad, false},
		"one dawdles far above it":      {1, 10 * ratedLoad, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCell(t)
			for i := range want.dawdling {
				c.seat(i).dawdles = true
			}
			// It ends before any seat is found late.
			for tick := range 18 * node.Tenth {
				calls := uint32(want.load / int(node.Second))
				bundle := &wire.Bundle{Gateway: gateway.ID, Id: uint64(tick), Cost: calls, Count: calls}
				c.tellLeader(&wire.Message{Body: &wire.Message_Submission{Submission: &wire.Submission{Bundles: []*wire.Bundle{bundle}}}})
				c.run(1)
			}
			if (len(c.refusals) > 0) != want.refused {
				t.Errorf("%d bundles were refused", len(c.refusals))
			}
		})
	}
}

func TestAPurgeTakesTheWishOfTwoSeats(t *testing.T) {
	for wishing := range uint(1 << wire.SeatCount) {
		c := newCell(t)
		for _, standby := range c.executors {
			standby.reports = &wire.Reports{WantsPurge: true}
		}
		for i := range wire.SeatCount {
			c.seat(i).reports = &wire.Reports{WantsPurge: wishing>>i&1 == 1}
		}
		purged := slices.ContainsFunc(c.roundsOf(node.Second), (*wire.Round).GetPurge)
		if purged != (bits.OnesCount(wishing) >= 2) {
			t.Errorf("with the standbys and the seats %03b wishing, purged is %v", wishing, purged)
		}
	}
}

func TestPurgesKeepPaceWithTheWritesOnlyWhileTheSeatsPress(t *testing.T) {
	const writesPerTick = 1500
	for _, askEvery := range []node.Ticks{node.Tenth / 2, 2 * node.Tenth} {
		c := newCell(t)
		var rounds []*wire.Round
		c.onRound(func(round *wire.Round) { rounds = append(rounds, round) })
		for tick := range 2 * node.Second {
			for i := range wire.SeatCount {
				c.seat(i).reports = &wire.Reports{WantsPurge: tick%askEvery == 0}
			}
			bundle := &wire.Bundle{Gateway: gateway.ID, Id: uint64(tick), Count: writesPerTick, Cost: writesPerTick}
			c.tellLeader(&wire.Message{Body: &wire.Message_Submission{Submission: &wire.Submission{Bundles: []*wire.Bundle{bundle}}}})
			c.run(1)
		}
		purges, since, most := 0, 0, 0
		for _, round := range rounds {
			if round.Purge {
				purges, since = purges+1, 0
			}
			since += writesPerTick * len(round.Writes)
			if purges >= 2 {
				most = max(most, since)
			}
		}
		keptPace := most > 0 && most <= meta.PurgeWork+2*meta.PurgeFollows
		if presses := askEvery < node.Tenth; presses && !keptPace || !presses && purges != int(2*node.Second/askEvery) {
			t.Errorf("with wishes every %v there were %d purges, up to %d writes apart", askEvery.Duration(), purges, most)
		}
	}
}

func TestSeedsDifferThoughTheSeatsRepeatTheirEntropy(t *testing.T) {
	c := newCell(t)
	for _, e := range c.executors {
		e.reports = &wire.Reports{Entropy: []byte("always the same")}
	}
	seen := map[string]bool{}
	for _, round := range c.roundsOf(node.Second) {
		if seen[string(round.Seed)] {
			t.Fatalf("the seed %x came twice", round.Seed)
		}
		seen[string(round.Seed)] = true
	}
}

func TestEverySeatsEntropyGoesIntoTheSeed(t *testing.T) {
	firstSeed := func(seat int, entropy string) []byte {
		c := newCell(t)
		c.seat(seat).reports = &wire.Reports{Entropy: []byte(entropy)}
		return c.roundsOf(node.Tenth)[0].Seed
	}
	for seat := range wire.SeatCount {
		seed := firstSeed(seat, "heads")
		if !bytes.Equal(seed, firstSeed(seat, "heads")) || bytes.Equal(seed, firstSeed(seat, "tails")) {
			t.Errorf("with all else the same, the seed does not follow the entropy of seat %d", seat)
		}
	}
}

func TestARevocationOutlastsLaterOnesAndAPowerCut(t *testing.T) {
	c := newCell(t)
	var revoked []string
	for _, serial := range []string{"11", "22", "33"} {
		c.tellLeader(&wire.Message{Body: &wire.Message_Command{Command: &wire.Command{Kind: wire.Command_REVOKE, Serial: serial}}})
		c.run(node.Tenth)
		revoked = append(revoked, serial)
		if !slices.Equal(c.history.Revoked, revoked) {
			t.Fatalf("the gateway is told %v, want %v", c.history.Revoked, revoked)
		}
	}
	c.cutPower()
	if !slices.Equal(c.history.Revoked, revoked) {
		t.Errorf("after a power cut the gateway is told %v, want %v", c.history.Revoked, revoked)
	}
}

// A leader that answered sooner could take the order with it.
func TestAnOrderIsAnsweredOnlyOnceItIsCommitted(t *testing.T) {
	c := newCell(t)
	leader, holder := c.monitor(c.view.Leader), c.view.Seats[0].Executor
	var outcome *wire.Outcome
	passOn := leader.env.OnSend
	leader.env.OnSend = func(letter nodetest.Letter) {
		outcome = cmp.Or(outcome, letter.GetOutcome())
		if passOn != nil {
			passOn(letter)
		}
	}
	c.tellLeader(&wire.Message{Body: &wire.Message_Command{Command: &wire.Command{Kind: wire.Command_EJECT, Executor: holder}}})
	if outcome != nil {
		t.Fatalf("it was answered with %q while only the leader knew of it", outcome.Error)
	}
	c.run(node.Tenth)
	if outcome == nil || outcome.Error != "" {
		t.Errorf("the answer is %v", outcome)
	}
}

func TestAnOrderWithAnExpiredCertificateIsRefused(t *testing.T) {
	c := newCell(t)
	now := c.monitor(c.view.Leader).env.Wall().Unix()
	for serial, expires := range map[string]int64{"by an expired one": now - 60, "by a valid one": now + 60} {
		c.tellLeader(&wire.Message{Body: &wire.Message_Command{Command: &wire.Command{Kind: wire.Command_REVOKE, Serial: serial, IssuerExpires: expires}}})
	}
	c.run(node.Second)
	if revoked := c.history.GetRevoked(); len(revoked) != 1 || revoked[0] != "by a valid one" {
		t.Errorf("the revocations are %q", revoked)
	}
}

func (c *cell) orderRevoked(entries ...string) {
	for _, entry := range entries {
		c.tellLeader(&wire.Message{Body: &wire.Message_Command{Command: &wire.Command{Kind: wire.Command_REVOKE, Serial: entry}}})
	}
}

// The power is cut as soon as the leader has committed, so the followers have the entry and do not know that it counts.
func TestNoMonitorThatHoldsTheRevocationOfANameTakesItsAdmission(t *testing.T) {
	c := newCell(t)
	leader := c.view.Leader
	c.monitor(leader).env.OnSend = func(letter nodetest.Letter) {
		if len(letter.GetHistory().GetRevoked()) > 0 {
			c.cutOff = leader
		}
	}
	c.orderRevoked(revocation.OfName("former", 100))
	for len(c.history.GetRevoked()) == 0 {
		if !c.step() {
			c.run(1)
		}
	}
	for _, m := range c.monitors {
		m.env = m.env.AfterPowerCut()
	}
	c.openMonitors()
	for issued, want := range map[int64]bool{100: true, 101: false} {
		refusals := 0
		for _, m := range c.monitors {
			m.env.OnSend = func(letter nodetest.Letter) {
				if strings.Contains(letter.GetOutcome().GetError(), "revoked") {
					refusals++
				}
			}
			order := &wire.Command{Kind: wire.Command_ADMIT, Issuer: "11", IssuerName: "former", IssuerIssued: issued}
			m.Receive(gateway, &wire.Message{Body: &wire.Message_Command{Command: order}})
		}
		if refusals >= 2 != want {
			t.Errorf("%d monitors bar the certificate that was issued at %d", refusals, issued)
		}
	}
}

func TestRevocationsOfExpiredCertificatesMakeRoom(t *testing.T) {
	c := newCell(t)
	now := c.monitor(c.view.Leader).env.Wall()
	c.orderRevoked("valid", revocation.Lapse("valid", now.Add(time.Hour)), "for good")
	for i := range revocation.MaxEntries/4 + 1 {
		serial := fmt.Sprint(i)
		c.orderRevoked(serial, revocation.Lapse(serial, now.Add(-time.Hour)))
	}
	c.run(node.Second)
	c.orderRevoked("last")
	c.run(node.Second)
	want := []string{"valid", revocation.Lapse("valid", now.Add(time.Hour)), "for good", "last"}
	if got := c.history.Revoked; !slices.Equal(got, want) {
		t.Errorf("the list has %d entries, want %q", len(got), want)
	}
}
