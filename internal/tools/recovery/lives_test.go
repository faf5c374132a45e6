package recovery

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wal"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/daemon/warden"
)

func (p *past) seatsAt(round uint64) []*Folder {
	return []*Folder{p.folder("e1", round/10-1, round), p.folder("e2", round/10-1, round), p.folder("e3", round/10-1, round)}
}

func TestALogIsInstalledOnlyWithTheLayoutThatItWasMadeFor(t *testing.T) {
	p := newPast(t).runTo(30)
	log, _ := p.decide(Choices{}, p.seatsAt(30)...)
	with := func(machine string, moves uint64) []*wire.CellLayout_Node {
		return []*wire.CellLayout_Node{{Id: "m1", Machine: machine, Moves: moves}}
	}
	earlier := &wire.CellLayout{Cell: p.cell.Name, Serial: 1, Nodes: with("c", 0)}
	made := earlier.Child(0, with("d", 1))
	if err := log.Bind(made); err != nil {
		t.Fatal(err)
	}
	for name, given := range map[string]struct {
		inFolder *wire.CellLayout
		installs bool
	}{
		"the same":              {made, true},
		"a machine replaced":    {made.Child(0, with("d", 2)), true},
		"from before a move":    {earlier, false},
		"with a later move":     {made.Child(0, with("e", 2)), false},
		"of a rival deployment": {earlier.Child(5, with("d", 2)), false},
	} {
		m := p.machine(t.TempDir())
		m.Orders, m.Layout = t.TempDir(), given.inFolder
		_, err := Install(m, log)
		written := len(must(os.ReadDir(m.Dir))) + len(must(os.ReadDir(m.Orders)))
		if (err == nil) != given.installs || (written > 0) != given.installs {
			t.Errorf("%s: %d names were written, and the error is %v", name, written, err)
		}
	}
}

// An absent monitor has had elections in that life, which a fast clock numbered.
func TestARecoveryFollowsALifeFromTheFutureByMoreThanItsTerms(t *testing.T) {
	p := newPast(t).runTo(30)
	future := uint64(time.Now().AddDate(1, 0, 0).UnixMilli())
	p.state.RecoveredAt = future
	p.copyState()
	if recovered := p.expectLog(30, acceptLoss, p.seatsAt(30)...); recovered.RecoveredAt < future+1_000_000 {
		t.Errorf("the new log's term is only %d above the last recovery's", recovered.RecoveredAt-future)
	}
}

func TestARecoveryFollowsTheLifeThatAMachineHasNoted(t *testing.T) {
	p := newPast(t).runTo(30)
	m := p.machine(t.TempDir())
	if warden.NoteLife(m.Dir, p.cell.Name, &wire.Life{At: 9_000_000_000_000}) != nil {
		t.Fatal("cannot write the note")
	}
	log, _ := p.decide(Choices{}, p.seatsAt(30)...)
	if _, err := Install(m, log); err == nil {
		t.Error("a log was installed that the monitors would take no part with")
	}
	gathered := Gather(m)
	gathered.Folders = p.seatsAt(30)
	log = must(must(Decide(p.cell, p.authority.Trust(), []*Gathered{gathered}, acceptLoss)).Log(time.Now()))
	if _, err := Install(m, log); err != nil || must(log.RecoveredAt()) <= warden.NotedLife(p.cell.Name, m.Dir).At {
		t.Errorf("the log is of %d, and its installation gave %v", must(log.RecoveredAt()), err)
	}
}

func TestFoldersFromBeforeAndAfterABeginningAreNotMixed(t *testing.T) {
	p := newPast(t).runTo(30)
	former := p.folder("e4", 0, 0)
	p.state.BeganAt = wire.LeastLife
	p.copyState()
	folders := append(p.seatsAt(30), former)
	p.expectObstacle("of a former life: e4.", acceptLoss, folders...)
	recovered := p.expectLog(30, Choices{AcceptLoss: true, Without: []string{"e4"}}, folders...)
	if !proto.Equal(recovered.Life(), &wire.Life{At: recovered.RecoveredAt, BeganAt: wire.LeastLife, RecoveredThrough: 30}) {
		t.Errorf("the recovered life is %v", recovered.Life())
	}
}

func TestTheReportNamesAbsentMachinesThatAreAMajority(t *testing.T) {
	for absent, named := range map[int]bool{1: false, 2: true} {
		p := newPast(t).runTo(30)
		for i, n := range p.cell.Nodes {
			if n.Kind == node.Monitor && i < absent {
				p.cell.Nodes[i].Machine = "host-of-" + n.ID
			}
		}
		_, report := p.decide(acceptLoss, p.seatsAt(30)...)
		if strings.Contains(report, "host-of-m1, host-of-m2 are a majority") != named || strings.Contains(report, "are a majority") != named {
			t.Errorf("with %d away:\n%s", absent, report)
		}
	}
}

func TestALogIsNotInstalledWhereTheCellHasGoneOnSinceItWasGathered(t *testing.T) {
	for name, given := range map[string]struct {
		journaled                    uint64
		wasGathered, hasLog, refuses bool
	}{
		"unchanged":           {journaled: 30, wasGathered: true},
		"gone on":             {journaled: 31, wasGathered: true, refuses: true},
		"gone on in this log": {journaled: 31, wasGathered: true, hasLog: true},
		"given up":            {journaled: 31},
	} {
		p := newPast(t).runTo(30)
		log, _ := p.decide(Choices{}, p.seatsAt(30)...)
		m := p.machine(t.TempDir())
		if !given.wasGathered {
			delete(log.Reached, m.Name)
		}
		if given.hasLog {
			must(Install(m, log))
		}
		journal := must(wal.Open(osdisk.Dir(warden.DataDir(m.Dir, p.cell.Name, "e1")), "journal", nil))
		must(journal.Append(must(proto.Marshal(p.runTo(31).rounds[given.journaled-1]))))
		if err := errors.Join(journal.Write(), journal.Close()); err != nil {
			t.Fatal(err)
		}
		steps, err := Install(m, log)
		if (err != nil) != given.refuses || (steps == nil) != given.refuses {
			t.Errorf("%s: the steps are %q, and the error is %v", name, steps, err)
		}
	}
}
