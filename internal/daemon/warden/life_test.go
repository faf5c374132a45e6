package warden

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/disposal"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/daemon/pki"
)

var begunAgain = &wire.Life{At: wire.LeastLife, BeganAt: wire.LeastLife}

// returning is the warden of an executor that has a store, and has yet to hear a monitor.
type returning struct {
	*supervisor
	check     func(error)
	authority *pki.Authority
}

func newReturning(t *testing.T) *returning {
	r := &returning{check: (&machine{t: t}).check}
	var err error
	r.authority, err = pki.NewAuthority()
	r.check(err)
	g := &cellGroup{name: spreadCell.Name, warden: &Warden{dir: t.TempDir(), ordersDir: t.TempDir()}, log: slog.New(slog.DiscardHandler)}
	g.founding.dir, g.founding.cell = g.warden.ordersDir, g.name
	g.reports.Store(new(disposal.Reports))
	g.config.Store(&config{disposal: disposalOf(spreadCell, r.authority.Trust())})
	r.supervisor = &supervisor{group: g, node: *spreadCell.Node("a2"), folder: folder(filepath.Join(t.TempDir(), "a2")), log: g.log}
	return r
}

// keep leaves a copy of the monitors' state in a folder, signed by a node of some kind.
func (r *returning) keep(dir string, state *wire.State, kind node.Kind) {
	signer, err := r.authority.IssueNode(pki.Node{Cell: spreadCell.Name, ID: "n1", Kind: string(kind), Incarnation: 1})
	r.check(err)
	stateCopy := new(wire.StateCopy)
	stateCopy.State, err = proto.Marshal(state)
	r.check(err)
	stateCopy.Signature = ed25519.Sign(signer.Key, stateCopy.Signed())
	kept, err := proto.MarshalOptions{}.MarshalAppend([]byte{1}, &wire.KeptState{Copy: stateCopy, Monitors: [][]byte{signer.Certificate.Raw}})
	r.check(err)
	digest := wire.Hash(kept)
	r.check(errors.Join(os.MkdirAll(dir, 0o700), disk.Replace(osdisk.Dir(dir), "monitor-state", slices.Concat(digest[:], kept))))
}

func TestOnlyAStoreFromBeforeTheCellBeganAgainIsKeptAside(t *testing.T) {
	recovered := &wire.Life{At: begunAgain.At + 1, BeganAt: begunAgain.At}
	for name, given := range map[string]struct {
		latest *wire.Life
		store  *wire.State
		signer node.Kind
		leaves bool
	}{
		"a former life":                 {begunAgain, &wire.State{Round: 9}, node.Monitor, true},
		"one before a later recovery":   {recovered, &wire.State{Round: 9}, node.Monitor, true},
		"one that a recovery gave up":   {&wire.Life{At: recovered.At}, &wire.State{Round: 9, BeganAt: begunAgain.At}, node.Monitor, true},
		"this life":                     {begunAgain, &wire.State{Round: 9, BeganAt: begunAgain.At}, node.Monitor, false},
		"this life, before round 1":     {begunAgain, new(wire.State), node.Monitor, false},
		"the life that was recovered":   {recovered, &wire.State{Round: 9, BeganAt: begunAgain.At}, node.Monitor, false},
		"a later life than is known":    {begunAgain, &wire.State{Round: 9, BeganAt: recovered.At}, node.Monitor, false},
		"a copy that a liar has forged": {begunAgain, &wire.State{Round: 9}, node.Executor, false},
	} {
		r := newReturning(t)
		r.keep(string(r.folder), given.store, given.signer)
		r.group.hearLife(&wire.DisposalReport{Life: given.latest})
		r.check(r.leaveFormerLife(t.Context()))
		kept := r.formerStore()
		if r.folder.hasData() == given.leaves || (kept != "" && folder(kept).hasData()) != given.leaves {
			t.Errorf("%s: the store is kept as %q", name, kept)
		}
	}
}

func TestAFormerLifesStoreThatWasSetAsideIsNotDeletedAndBarsNoRebuild(t *testing.T) {
	r := newReturning(t)
	r.keep(string(r.folder)+AsideMark+"1", &wire.State{Round: 9}, node.Monitor)
	r.group.hearLife(&wire.DisposalReport{Life: begunAgain})
	r.check(r.leaveFormerLife(t.Context()))
	if r.folder.oldStore().path != "" || !folder(r.formerStore()).hasData() {
		t.Errorf("%q is set aside, and %q is kept", r.folder.oldStore().path, r.formerStore())
	}
}

func TestAStoreIsJudgedByTheLifeThatItsExecutorStartedOn(t *testing.T) {
	r := newReturning(t)
	r.keep(string(r.folder), &wire.State{Round: 9}, node.Monitor)
	r.check(r.leaveFormerLife(t.Context()))
	r.keep(string(r.folder), &wire.State{Round: 99, BeganAt: begunAgain.At}, node.Monitor)
	r.group.hearLife(&wire.DisposalReport{Life: begunAgain})
	if !r.isDisowned() {
		t.Error("the leader's copy of the state hides whose store it is")
	}
}

func TestAFormerLifesStoreStaysInPlaceUntilAMonitorOfTheLatestAnswers(t *testing.T) {
	r := newReturning(t)
	r.keep(string(r.folder), &wire.State{Round: 9}, node.Monitor)
	r.group.learn(begunAgain)
	stopped, stop := context.WithCancel(t.Context())
	stop()
	if err := r.leaveFormerLife(stopped); err == nil || !r.folder.hasData() {
		t.Errorf("the executor may start, or its store has moved: %v", err)
	}
}

func TestAWardenNotesALifeTwiceAndForgetsWhatFormerOnesSaid(t *testing.T) {
	r := newReturning(t)
	g := r.group
	former := &wire.DisposalReport{Life: new(wire.Life), Directives: []*wire.Directive{{Id: "a2", Decommissioned: 1}}}
	g.hear("m1", former)
	g.hearLife(&wire.DisposalReport{Life: begunAgain})
	if len(*g.reports.Load()) > 0 || g.hearLife(former) {
		t.Error("a former life's directive still counts")
	}
	for _, dir := range []string{g.warden.dir, g.warden.ordersDir} {
		if noted := NotedLife(g.name, dir); !proto.Equal(noted, begunAgain) {
			t.Errorf("%s has noted %v", dir, noted)
		}
	}
}

func TestOnlyAnOperatorsWordBeginsANumberedLifeAndThatFollowsTheLast(t *testing.T) {
	r := newReturning(t)
	g, tomorrow := r.group, time.Now().Add(PermitLasts)
	beginsAt := func() uint64 {
		cell := new(node.Cell)
		g.describeLife(cell)
		return cell.BeginsAt
	}
	r.check(Permit(g.founding.dir, g.name, tomorrow))
	if beginsAt() != 0 || g.beginsAgain() {
		t.Error("a new cell begins as if it had had a life")
	}
	r.check(PermitAgain(g.founding.dir, g.name, tomorrow))
	if beginsAt() < wire.LeastLife || !g.beginsAgain() {
		t.Errorf("after `begin`, the cell begins at %d", beginsAt())
	}
	const fromAFastClock = 1 << 50
	g.learn(&wire.Life{At: fromAFastClock})
	if beginsAt() <= fromAFastClock {
		t.Errorf("the cell begins at %d, before its last life", beginsAt())
	}
}

// claimCheckpoint leaves one of round 500, from long ago.
func TestAStoreWithRoundsThatARecoveryGaveUpIsKeptWhenItsExecutorIsRebuilt(t *testing.T) {
	for through, isKept := range map[uint64]bool{499: true, 500: false} {
		r := newReturning(t)
		signer, err := r.authority.IssueNode(pki.Node{Cell: spreadCell.Name, ID: "m1", Kind: string(node.Monitor), Incarnation: 1})
		r.check(errors.Join(err, r.folder.create()))
		claimCheckpoint(r.check, string(r.folder), signer)
		r.group.hearLife(&wire.DisposalReport{Life: &wire.Life{At: wire.LeastLife, RecoveredThrough: through}})
		r.state.incarnation, r.state.decommissioned = 1, 1
		r.check(r.leaveFormerLife(t.Context()))
		if kept := r.formerStore(); (kept != "") != isKept {
			t.Errorf("after a recovery through round %d, the store is kept as %q", through, kept)
		}
	}
}
