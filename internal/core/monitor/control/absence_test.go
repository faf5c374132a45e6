package control

import (
	"math"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// cellLongWithoutAnExecutor has no standbys, and has cut some checkpoints since c1 went down, none of which it could trim.
func cellLongWithoutAnExecutor(checkpoints int) *cell {
	c := newCell([]string{"a1", "b1", "c1"})
	c.run(node.Second)
	c.puppet("c1").down = true
	c.announce(c.puppet("c1"))
	for c.run(node.Second); c.state.LastCut() != c.state.Certified; {
		c.run(1)
	}
	for range checkpoints {
		next := proto.CloneOf(c.state.Checkpoint(c.state.Certified))
		next.Number++
		next.Audit = nil
		c.state.Checkpoints = append(c.state.Checkpoints, next)
		c.state.Certified++
	}
	for _, id := range []string{"a1", "b1"} {
		c.puppet(id).attested = c.state.Certified
		c.work(c.puppet(id), "honest")
	}
	c.run(node.Second)
	return c
}

func (c *cell) cutsIn(ticks node.Ticks) uint64 {
	before := c.state.LastCut()
	c.run(ticks)
	return c.state.LastCut() - before
}

func TestCheckpointsThatCannotBeTrimmedAreCutSeldomUnlessAStoreIsCatchingUp(t *testing.T) {
	c := cellLongWithoutAnExecutor(9000)
	if cuts := c.cutsIn(10 * node.Second); cuts < 9 || cuts > 10 || c.control.Certifier.Full() {
		t.Errorf("it cut %d checkpoints in 10 s; full: %v", cuts, c.control.Certifier.Full())
	}
	c.restart(c.puppet("c1"))
	c.puppet("c1").feigns = true
	if cuts := c.cutsIn(10 * node.Second); cuts < 35 {
		t.Errorf("during a resync it cut %d checkpoints in 10 s", cuts)
	}
}

func TestAFullCellCutsNoCheckpointsUntilTheAbsentExecutorReturns(t *testing.T) {
	c := cellLongWithoutAnExecutor(32768)
	if cuts := c.cutsIn(10 * node.Second); cuts != 0 || !c.control.Certifier.Full() {
		t.Errorf("it cut %d checkpoints in 10 s; full: %v", cuts, c.control.Certifier.Full())
	}
	returned := c.puppet("c1")
	c.restart(returned)
	returned.flushing = true
	if c.cutsIn(node.Second) == 0 {
		t.Error("it cut no checkpoint with which the new copy could become durable")
	}
	returned.flushing = false
	c.run(5 * node.Second)
	if c.control.Certifier.Full() || len(c.state.Checkpoints) > 100 || c.judge.Voting() != 3 {
		t.Errorf("it keeps %d checkpoints: %s", len(c.state.Checkpoints), c.status())
	}
}

func TestALiarCannotKeepAFullCellCuttingAtTheUsualPace(t *testing.T) {
	c := cellLongWithoutAnExecutor(32768 + 6*1024)
	c.puppet("a1").flushing = true
	if cuts := c.cutsIn(20 * node.Second); cuts > 2 {
		t.Errorf("it cut %d checkpoints in 20 s", cuts)
	}
}

// A leader that has never heard an executor cannot know which checkpoints it needs.
func TestKeptCheckpointsReturnUnderTheirBoundAtOnceThoughAnExecutorWasNeverHeard(t *testing.T) {
	c := runningCell(t, "c3: crash")
	c.census.Of("c3").Status = nil
	c.run(30 * node.Second)
	if c.state.Forgotten() > 4 {
		t.Fatalf("within the bound, checkpoints through %d were forgotten", c.state.Forgotten())
	}
	for _, p := range c.puppets {
		p.keptBytes = 600 << 20
	}
	c.run(node.Second / 2)
	if kept := c.state.Certified - c.state.Forgotten(); kept > 45 {
		t.Errorf("past the bound in bytes, %d checkpoints are still kept", kept)
	}
}

func TestStragglersThatKeepJustAheadOfWhatIsForgottenCannotHoldTheRest(t *testing.T) {
	c := runningCell(t, "c2 c3: become stuck-store", "c2: claim 3", "c3: claim 4", "run 30s")
	for _, p := range c.puppets {
		p.keptBytes = 1024 << 20
	}
	for before := c.state.Forgotten(); c.state.Forgotten() == before; {
		c.run(1)
	}
	if kept := c.state.Certified - c.state.Forgotten(); kept > 65 {
		t.Errorf("at twice the bound in bytes, %d checkpoints of 120 are still kept", kept)
	}
}

func TestCheckpointsAreKeptWhileTwoVariantsHaveRoomForThem(t *testing.T) {
	const kept = 40 << 30
	c := runningCell(t, "c3: crash", "run 30s")
	for _, p := range c.puppets {
		p.keptBytes, p.room = kept, new(uint64(kept/2))
	}
	for _, id := range []string{"a1", "a2", "b3", "c3"} {
		c.puppet(id).room = new(uint64(kept))
	}
	c.puppet("c1").keptBytes = 1 << 60
	if c.run(node.Second); c.state.Forgotten() > c.puppet("c3").claims {
		t.Fatalf("though two variants have room: %s", c.status())
	}
	c.puppet("b3").room = new(uint64(kept - 1))
	if c.run(node.Second); c.state.Certified-c.state.Forgotten() > 45 || !strings.Contains(c.status(), "c3 fell behind the kept checkpoints") {
		t.Errorf("though only one variant has room: %s", c.status())
	}
}

func TestTheCertificatesThatAreKeptFitASnapshot(t *testing.T) {
	c := runningCell(t, "c3: crash", "run 5s")
	for c.state.LastCut() != c.state.Certified {
		c.run(1)
	}
	const most = math.MaxInt64
	for c.state.Certified < wire.MaxKept-20 {
		next := proto.CloneOf(c.state.Checkpoint(c.state.Certified))
		next.Number++
		next.Size, next.WallTime, next.LeaseTime, next.Signature = most, most, most, make([]byte, 80)
		next.Audit = &wire.Audit{Start: make([]byte, 300), Seed: most}
		c.state.Checkpoints = append(c.state.Checkpoints, next)
		c.state.Certified++
	}
	c.state.Agreed = c.state.Certified
	for _, p := range c.puppets[:len(c.puppets)-1] {
		p.attested, p.holds, p.claims = c.state.Certified, c.state.Certified, c.state.Certified
	}
	c.run(2 * node.Second)
	if size := proto.Size(c.state.State); len(c.state.Checkpoints) < wire.MaxKept-20 || size > wire.MaxMessageBytes*2/3 {
		t.Errorf("%d certificates take %d bytes", len(c.state.Checkpoints), size)
	}
	if c.run(10 * node.Second); len(c.state.Checkpoints) > 45 || !strings.Contains(c.status(), "c3 fell behind the kept checkpoints") {
		t.Errorf("past the bound: %s", c.status())
	}
}
