package monitor_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/revocation"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
	"ledgerline/meta"
)

func TestAnAdministratorWhoFillsTheListCanStillBeRevokedAndUndoesNothing(t *testing.T) {
	c := newCell(t)
	order := func(administrator, entry string) {
		c.tellLeader(&wire.Message{Body: &wire.Message_Command{Command: &wire.Command{Kind: wire.Command_REVOKE, Serial: entry, IssuerName: administrator}}})
	}
	order("admin", "accomplice")
	order("thief", revocation.Lapse("accomplice", time.Unix(1, 0)))
	for serial := range revocation.MaxEntries/4 + 1 {
		order("thief", fmt.Sprint(serial))
	}
	c.run(node.Second)
	if last := fmt.Sprint(revocation.MaxEntries / 4); slices.Contains(c.history.Revoked, last) {
		t.Fatal("nothing stops the thief")
	}
	thief := revocation.OfName("thief", 100)
	order("admin", thief)
	c.run(node.Second)
	for _, entry := range []string{thief, "accomplice"} {
		if !slices.Contains(c.history.Revoked, entry) {
			t.Errorf("a list of %d entries lacks %s", len(c.history.Revoked), entry)
		}
	}
}

func (c *cell) expectSentBack(submission *wire.Submission, meanwhile func()) {
	c.t.Helper()
	c.refusals = nil
	submission.Bundles = []*wire.Bundle{{Gateway: gateway.ID, Id: 1, Cost: 1, Count: 1}}
	c.tellLeader(&wire.Message{Body: &wire.Message_Submission{Submission: submission}})
	meanwhile()
	c.run(node.Second)
	if c.view.GetCounters().GetWrites() > 0 || len(c.refusals) != 1 {
		c.t.Errorf("%d writes were ordered; the refusals are %v", c.view.GetCounters().GetWrites(), c.refusals)
	}
}

func TestABundleThatWasJudgedByAnOldListIsSentBack(t *testing.T) {
	c := newCell(t)
	old := revocation.Edition(c.history.GetRevoked())
	c.orderRevoked("mallory")
	c.run(node.Second)
	c.expectSentBack(&wire.Submission{Revocations: old}, func() {})
}

// A gateway's clock that is ahead makes the write wait for the next readings.
func TestABundleThatWaitsThroughARevocationIsSentBack(t *testing.T) {
	c := newCell(t)
	c.expectSentBack(&wire.Submission{WallTime: c.view.WallTime + int64(weekend)}, func() {
		c.orderRevoked("mallory")
		for busy := true; busy; {
			busy = c.step()
		}
	})
}

func TestAMonitorThatMissedARevocationTakesNoAdmissionFromItsBearer(t *testing.T) {
	c := newCell(t)
	leader := c.loseAFollower()[0]
	lagging := c.monitor(c.cutOff)
	c.orderRevoked("11")
	c.run(node.Second)
	for _, m := range c.monitors {
		m.env = m.env.AfterPowerCut()
	}
	c.cutOff = leader
	c.openMonitors()
	c.run(2 * node.Second)
	for _, serial := range []string{"11", "12"} {
		refusal := c.outcomeOf(lagging.env.Self().ID, &wire.Command{Kind: wire.Command_ADMIT, Issuer: serial}).Error
		if strings.Contains(refusal, "revoked") != (serial == "11") {
			t.Errorf("the administrator %s is answered %q", serial, refusal)
		}
	}
}

// Either monitor may lead, and either may be the only one that the word came to with the revocations.
func TestAnAdmissionsRevocationsAreInItsFirstRound(t *testing.T) {
	for _, informed := range []string{"m2", "m3"} {
		for _, powerFails := range []bool{false, true} {
			c, last := waitingForM1(t)
			for _, e := range c.executors {
				e.head = nil // so the leader proposes nothing
			}
			word := &wire.Command{Kind: wire.Command_ADMIT, Revoked: []string{"11"}}
			c.monitor(informed).Receive(gateway, &wire.Message{Body: &wire.Message_Command{Command: word}})
			c.monitor(map[string]string{"m2": "m3", "m3": "m2"}[informed]).Receive(gateway, admitCommand)
			c.run(node.Second)
			if !slices.Contains(c.history.GetRevoked(), "11") {
				t.Errorf("the new leader tells the gateway of %q", c.history.GetRevoked())
			}
			for _, e := range c.executors {
				e.head = new(wire.Head)
			}
			if powerFails {
				c.cutOff = ""
				c.rebootAll()
			}
			c.run(5 * node.Second)
			rounds := c.roundsSaved(last + 1)
			if len(rounds) == 0 || !slices.Equal(rounds[0].Control.GetRevoke(), word.Revoked) {
				t.Fatalf("after a word to %s, with power failing %t, the rounds are %v", informed, powerFails, rounds)
			}
			if !slices.Equal(c.history.Revoked, word.Revoked) || !c.serves() {
				t.Errorf("after a word to %s, the list is %q and the view %v", informed, c.history.Revoked, c.view)
			}
		}
	}
}

func TestARevocationSendsNobodyTheWholeList(t *testing.T) {
	c := newCell(t)
	c.orderRevoked("first")
	c.run(node.Second)
	leader := c.monitor(c.view.Leader)
	var entries, copies int
	leader.env.OnSend = func(letter nodetest.Letter) {
		entries += len(letter.GetHistory().GetRevoked())
		if letter.To == "a1" && letter.GetStateCopy() != nil {
			copies++
		}
	}
	const revocations = 50
	certified := c.view.Certified
	for serial := range revocations {
		c.orderRevoked(fmt.Sprint(serial))
		c.run(1)
	}
	c.run(node.Second)
	if entries != revocations || c.history.AddedTo == 0 {
		t.Errorf("the gateway was sent %d entries for %d", entries, revocations)
	}
	kept := new(wire.State)
	err := proto.Unmarshal(c.executor("a1").kept.State, kept)
	if err != nil || len(kept.Revoked) != revocations+1 || copies > int(c.view.Certified-certified) {
		t.Errorf("the last of %d copies in %d checkpoints has %d entries: %v", copies, c.view.Certified-certified, len(kept.Revoked), err)
	}

	leader.Link(gateway, true)
	c.run(1)
	if len(c.history.Revoked) != revocations+1 || c.history.AddedTo != 0 {
		t.Errorf("a new link is told %v", c.history)
	}
}

func TestAGatewayOfTheLastReleaseIsToldEveryRevocationEachTime(t *testing.T) {
	c := newCell(t)
	old := *gateway
	old.LastRules = meta.NewestRules // so that it is served
	c.monitor(c.view.Leader).Link(&old, true)
	for _, serial := range []string{"11", "22", "33"} {
		c.orderRevoked(serial)
		c.run(node.Tenth)
	}
	if len(c.history.Revoked) != 3 || c.history.AddedTo != 0 {
		t.Errorf("it is told %v", c.history)
	}
}
