package recovery

import (
	"crypto/ed25519"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/monitor"
	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/voter"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/daemon/warden"
	"ledgerline/internal/tools/planner"
	"ledgerline/meta"
)

// past is a cell's history as its leader made it. Every tenth round cuts a checkpoint, and the next certifies it.
type past struct {
	confirmed map[string]voter.Confirmed
	t         *testing.T
	cell      *cluster.Cell
	authority *pki.Authority
	leader    *pki.Credentials
	state     *state.State
	rounds    []*wire.JournalEntry
	stateCopy *wire.StateCopy
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newPast(t *testing.T) *past {
	layout := must(planner.Local(planner.DefaultPlan().Shape))
	p := &past{t: t, cell: &layout.Cells[0], state: state.Genesis()}
	p.authority = must(pki.OpenAuthority(filepath.Join(t.TempDir(), "authority.pem")))
	p.leader = p.keyOf("m1")
	p.confirmed = map[string]voter.Confirmed{}
	for _, id := range p.cell.Describe().Gateways {
		p.confirmed[id] = voter.Confirmed{}
	}
	control := new(wire.Control)
	for i, id := range []string{"e1", "e2", "e3"} {
		control.Seatings = append(control.Seatings, &wire.Seating{Index: uint32(i), Seat: &wire.Seat{Executor: id}})
	}
	p.commit(control)
	p.copyState()
	return p
}

func (p *past) node(id string) cluster.Node {
	return p.cell.Nodes[slices.IndexFunc(p.cell.Nodes, func(n cluster.Node) bool { return n.ID == id })]
}

func (p *past) keyOf(id string) *pki.Credentials {
	n := p.node(id)
	return must(p.authority.IssueNode(n.Identity(p.cell.Name)))
}

func (p *past) sign(message []byte) []byte { return ed25519.Sign(p.leader.Key, message) }

func (p *past) copyState() {
	p.stateCopy = &wire.StateCopy{State: must(proto.Marshal(p.state.Copy()))}
	p.stateCopy.Signature = p.sign(p.stateCopy.Signed())
}

func (p *past) commit(control *wire.Control) {
	control.Cut = p.state.Round%10 == 9
	if p.state.LastCut() > p.state.Certified {
		control.Certify = proto.CloneOf(p.state.Checkpoint(p.state.LastCut()))
		control.Certify.Signature = p.sign(control.Certify.Signed())
	}
	round := &wire.Round{Rules: uint32(meta.OldestRules), WallTime: time.Now().UnixNano(), Control: control}
	encoded := must(proto.Marshal(round))
	p.state.Apply(round, encoded)
	signature := wire.SignRound(p.sign, p.state.RecoveredAt, p.state.Round, p.state.Hash)
	p.rounds = append(p.rounds, &wire.JournalEntry{Number: p.state.Round, Hash: p.state.Hash, Round: encoded, Signature: signature})
}

func (p *past) runTo(round uint64) *past {
	for p.state.Round < round {
		p.commit(new(wire.Control))
	}
	return p
}

// branch returns a past that shares this one's rounds so far.
func (p *past) branch() *past {
	other := *p
	other.state = &state.State{State: proto.CloneOf(p.state.State)}
	other.rounds = slices.Clone(p.rounds)
	return &other
}

// folder is an executor's that has logged some checkpoints, and journaled through a round.
func (p *past) folder(id string, checkpoint, round uint64) *Folder {
	f := &Folder{Name: id, Node: id, Variant: p.node(id).Variant, Incarnation: 1, HoldsStore: true}
	f.Kept = &wire.KeptState{Copy: p.stateCopy, Monitors: [][]byte{p.leader.Certificate.Raw}}
	f.Certificates = slices.Clone(p.state.Checkpoints[1 : checkpoint+1])
	for _, r := range p.rounds[:round] {
		f.Rounds = append(f.Rounds, proto.CloneOf(r))
	}
	return f
}

func (p *past) machine(dir string) Machine {
	return Machine{Name: "local", Dir: dir, Cell: p.cell, Trust: p.authority.Trust()}
}

// standbys returns a folder for each executor that has none. It never held a seat, and its store is being rebuilt.
func (p *past) standbys(folders []*Folder) (others []*Folder) {
	for _, n := range p.cell.Nodes {
		if n.Variant != "" && !slices.ContainsFunc(folders, func(f *Folder) bool { return f.Node == n.ID }) {
			others = append(others, &Folder{Name: n.ID, Node: n.ID, Variant: n.Variant, Incarnation: 1, Certificates: p.state.Checkpoints[:1]})
		}
	}
	return others
}

// decide returns a nil log if there are obstacles.
func (p *past) decide(choices Choices, folders ...*Folder) (log *Log, report string) {
	return p.decideOnOnly(choices, slices.Concat(folders, p.standbys(folders))...)
}

func (p *past) decideOnOnly(choices Choices, folders ...*Folder) (log *Log, report string) {
	gathered := &Gathered{Origin: p.machine("").origin(), Machine: "local", Folders: folders, Confirmed: p.confirmed}
	plan := must(Decide(p.cell, p.authority.Trust(), []*Gathered{gathered}, choices))
	log, _ = plan.Log(time.Now())
	return log, plan.Report().String()
}

// expectLog installs the log, and returns the state that a monitor then reaches.
func (p *past) expectLog(lastRound uint64, choices Choices, folders ...*Folder) *state.State {
	p.t.Helper()
	log, report := p.decide(choices, folders...)
	if log == nil {
		p.t.Fatal(report)
	}
	dir := p.t.TempDir()
	_, err := Install(p.machine(dir), log)
	installed, readErr := monitor.ReadLog(osdisk.Dir(warden.DataDir(dir, p.cell.Name, "m2")), new(p.cell.Describe()))
	if err != nil || readErr != nil {
		p.t.Fatal(errors.Join(err, readErr))
	}
	recovered := installed.State
	// A leader leaps when it finds that its log ends where the recovery's did.
	if recovered.Round != lastRound || recovered.RecoveredThrough != lastRound || !slices.Equal(recovered.Hash, p.rounds[lastRound-1].Hash) {
		p.t.Errorf("the log ends with round %d, and should with the cell's round %d\n%s", recovered.Round, lastRound, report)
	}
	return recovered
}

func (p *past) expectObstacle(words string, choices Choices, folders ...*Folder) {
	p.t.Helper()
	log, report := p.decide(choices, folders...)
	if log != nil || !strings.Contains(report, words) {
		p.t.Errorf("want an obstacle that says %q:\n%s", words, report)
	}
}

var acceptLoss = Choices{AcceptLoss: true}

func TestTheOldLogsOrdersDoNotUpsetTheNew(t *testing.T) {
	p := newPast(t).runTo(32)
	p.commit(&wire.Control{Revoke: []string{"early"}, Seatings: []*wire.Seating{{Index: wire.SeatCount, Seat: &wire.Seat{Executor: "e5", Base: 1}}}})
	p.copyState()
	p.commit(&wire.Control{Retire: "e1", Promotions: []*wire.Promotion{{Seat: 0, Executor: "e5"}}, Revoke: []string{"late"}})
	p.runTo(45)
	p.expectObstacle("the journal of e5 is missing", Choices{}, p.folder("e1", 3, 34), p.folder("e2", 3, 45), p.folder("e3", 2, 40))
	recovered := p.expectLog(45, Choices{}, p.folder("e5", 3, 44), p.folder("e2", 3, 45), p.folder("e3", 2, 40))
	if recovered.Certified != 3 || recovered.LastCut() != 4 || !slices.Equal(recovered.Revoked, []string{"early", "late"}) {
		t.Errorf("the state is %v", recovered)
	}
}

func TestACellWithNoCheckpointYetIsRecovered(t *testing.T) {
	p := newPast(t).runTo(5)
	p.expectLog(5, Choices{}, p.folder("e1", 0, 5), p.folder("e2", 0, 4), p.folder("e3", 0, 4))
}

func TestAnExecutorsKeySignsNoRound(t *testing.T) {
	p := newPast(t).runTo(25)
	forger := p.branch()
	forger.leader = p.keyOf("e1")
	forger.runTo(28)
	folders := []*Folder{forger.folder("e1", 2, 28), p.folder("e2", 2, 25), p.folder("e3", 2, 25), forger.folder("e5", 2, 28)}
	p.expectObstacle("probably forged", acceptLoss, folders...)
	p.expectLog(25, Choices{AcceptLoss: true, Without: []string{"e1", "e5"}}, folders...)
}

func TestAnotherClustersMonitorSignsNothing(t *testing.T) {
	p := newPast(t).runTo(25)
	forger := p.branch()
	forger.leader = newPast(t).leader
	forger.commit(&wire.Control{Revoke: []string{"the administrator's"}})
	forger.copyState()
	forger.runTo(35)
	p.expectObstacle("probably forged", acceptLoss, forger.folder("e1", 3, 0), p.folder("e2", 2, 25), p.folder("e3", 2, 25))
	recovered := p.expectLog(25, Choices{}, forger.folder("e1", 2, 25), p.folder("e2", 2, 25), p.folder("e3", 2, 25))
	if len(recovered.Revoked) > 0 {
		t.Errorf("a forged copy revoked %v", recovered.Revoked)
	}
}

func TestAlteredRoundsAreTakenFromAnotherFolder(t *testing.T) {
	p := newPast(t).runTo(25)
	liar := p.folder("e1", 2, 25)
	liar.Rounds[22].Round = liar.Rounds[21].Round
	p.expectLog(25, Choices{}, liar, p.folder("e2", 2, 24), p.folder("e3", 2, 21))
}

func TestUnsignedRoundsNeedTwoVariantsOrTheOperator(t *testing.T) {
	p := newPast(t).runTo(25)
	for _, r := range p.rounds {
		r.Signature = nil
	}
	p.expectLog(24, Choices{}, p.folder("e1", 2, 24), p.folder("e2", 2, 24), p.folder("e3", 2, 22))
	folders := []*Folder{p.folder("e1", 2, 25), p.folder("e2", 2, 24), p.folder("e3", 2, 22)}
	p.expectObstacle("e1 holds 1 rounds", acceptLoss, folders...)
	p.expectLog(25, Choices{Trust: []string{"e1"}}, folders...)
}

func TestRoundsBeyondAGapAreNotDroppedInSilence(t *testing.T) {
	p := newPast(t).runTo(29)
	gapped := p.folder("e1", 2, 29)
	gapped.Rounds = gapped.Rounds[26:]
	p.expectObstacle("Some were committed", acceptLoss, gapped, p.folder("e2", 2, 24), p.folder("e3", 2, 24))
}

func TestStandbysAloneMayHaveLostWrites(t *testing.T) {
	p := newPast(t).runTo(29)
	standbys := []*Folder{p.folder("e4", 2, 0), p.folder("e5", 1, 0)}
	p.expectObstacle("may be lost.", Choices{}, standbys...)
	p.expectLog(20, acceptLoss, standbys...)
	survivor := &Folder{Name: "m1", Node: "m1", Rounds: p.rounds}
	p.expectLog(29, acceptLoss, append(standbys, survivor)...)
}

func TestAnOldCopyOfASeatsFolderCountsAsMissing(t *testing.T) {
	p := newPast(t).runTo(205)
	p.expectObstacle("the journal of e3 is missing or old", Choices{}, p.folder("e1", 20, 205), p.folder("e2", 20, 205), p.folder("e3", 2, 25))
}

func TestADecommissionedStoreIsNotReliedOn(t *testing.T) {
	p := newPast(t).runTo(32)
	p.commit(&wire.Control{Ejections: []*wire.Ejection{{Executor: "e1", Incarnation: 1, Rebuild: true}}})
	p.copyState()
	p.expectObstacle("Only the variant btree", acceptLoss, p.folder("e1", 3, 33), p.folder("e2", 2, 25))
	recovered := p.expectLog(33, Choices{}, p.folder("e1", 3, 33), p.folder("e2", 2, 25), p.folder("e3", 2, 25))
	if recovered.Certified != 2 || recovered.DirectiveOf("e1").GetDecommissioned() != 1 {
		t.Errorf("the state is %v", recovered)
	}
}

func TestAStaleLogThatWentOnIsIgnored(t *testing.T) {
	p := newPast(t).runTo(22)
	stale := &Folder{Name: "m1", Node: "m1", Rounds: p.branch().runTo(60).rounds}
	p.runTo(27)
	p.expectLog(27, Choices{}, stale, p.folder("e1", 2, 27), p.folder("e2", 2, 27), p.folder("e3", 2, 27))
}

func TestTwoHistoriesNeedTheOperator(t *testing.T) {
	p := newPast(t).runTo(22)
	abandoned := p.branch().runTo(95)
	p.runTo(45)
	far := abandoned.folder("e4", 9, 0)
	far.Certificates = far.Certificates[7:]
	for _, other := range []*Folder{abandoned.folder("e4", 3, 0), far} {
		folders := []*Folder{p.folder("e1", 4, 45), p.folder("e2", 4, 45), p.folder("e3", 4, 45), other}
		p.expectObstacle("different histories", acceptLoss, folders...)
		p.expectLog(45, Choices{Without: []string{"e4"}}, folders...)
	}
	p.expectObstacle("different histories", acceptLoss, p.folder("e1", 2, 25), p.folder("e2", 2, 25), abandoned.folder("e3", 2, 25))
}

func TestAnEarlierRecoveryDoesNotReplaceALaterOne(t *testing.T) {
	p := newPast(t).runTo(25)
	folders := []*Folder{p.folder("e1", 2, 25), p.folder("e2", 2, 25), p.folder("e3", 2, 25)}
	machine := p.machine(t.TempDir())
	earlier, _ := p.decide(Choices{}, folders...)
	_, err := Install(machine, earlier)
	if err != nil {
		t.Fatal(err)
	}
	later, _ := p.decide(Choices{}, append(folders, Gather(machine).Folders...)...)
	_, err = Install(machine, later)
	if err != nil {
		t.Fatal(err)
	}
	_, err = Install(machine, earlier)
	if err == nil {
		t.Error("the earlier log was installed")
	}
}

// The others' stores are sound, and their journals hold every round since.
func TestALiarThatSkipsACheckpointIsNotTheOneToTrust(t *testing.T) {
	p := newPast(t).runTo(45)
	liar := p.folder("e1", 4, 45)
	liar.Certificates = slices.Delete(liar.Certificates, 2, 3)
	folders := []*Folder{liar, p.folder("e2", 2, 45), p.folder("e3", 2, 45), p.folder("e4", 2, 0)}
	recovered := p.expectLog(45, Choices{}, folders...)
	if recovered.Certified != 2 {
		t.Errorf("the log begins at checkpoint %d, which the others' stores cannot reach", recovered.Certified)
	}
	// A store that is ahead of the log cannot help to certify the checkpoints before its own.
	p.expectObstacle("Only the variant lsm", acceptLoss, liar, p.folder("e2", 2, 45))
	// Without their journals, going back would lose rounds.
	liar.Rounds = nil
	p.expectObstacle("Only the variant lsm", acceptLoss, liar, p.folder("e2", 2, 25), p.folder("e3", 2, 25))
}

func TestOnlyTrueSignaturesEnterTheNewLog(t *testing.T) {
	p := newPast(t).runTo(25)
	folders := p.seats(2, 25)
	padded := proto.CloneOf(folders[0].Certificates[0])
	padded.Signature = append(padded.Signature, make([]byte, 1000)...)
	folders[0].Certificates[0] = padded
	recovered := p.expectLog(25, Choices{}, folders...)
	if !proto.Equal(recovered.Checkpoint(1), p.state.Checkpoint(1)) {
		t.Errorf("the log has a signature of %d bytes", len(recovered.Checkpoint(1).Signature))
	}
}

func TestASlowClockStillGivesTheNewLogTheHighestTerm(t *testing.T) {
	began := time.Now()
	p := newPast(t).runTo(3)
	for _, term := range []uint64{2, uint64(began.AddDate(1, 0, 0).UnixMilli())} {
		gathered := &Gathered{Origin: p.machine("").origin(), Machine: "local", Folders: append(p.seats(0, 3), p.follower("m1", term, 3))}
		plan := must(Decide(p.cell, p.authority.Trust(), []*Gathered{gathered}, acceptLoss))
		recoveredAt := must(must(plan.Log(began.Add(-time.Hour))).RecoveredAt())
		if recoveredAt <= term || recoveredAt < uint64(began.UnixMilli()) {
			t.Errorf("after term %d and a round at %d, the new log begins in term %d", term, began.UnixMilli(), recoveredAt)
		}
	}
}
