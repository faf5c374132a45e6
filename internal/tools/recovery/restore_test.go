package recovery

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/warden"
)

func setAside(f *Folder, incarnation uint64) *Folder {
	f.Name = fmt.Sprint(f.Node, warden.AsideMark, incarnation)
	f.Incarnation = incarnation + 1
	return f
}

func TestADecommissionedStoreIsRestoredInPlace(t *testing.T) {
	p := newPast(t).runTo(32)
	p.commit(&wire.Control{Ejections: []*wire.Ejection{
		{Executor: "e1", Incarnation: 2, Rebuild: true}, {Executor: "e2", Incarnation: 1, Rebuild: true}, {Executor: "e3", Incarnation: 1, Rebuild: true},
	}})
	p.copyState()
	waiting := p.folder("e1", 3, 33)
	waiting.Incarnation = 2
	folders := []*Folder{waiting, setAside(p.folder("e2", 2, 25), 1), p.folder("e3", 3, 33)}
	p.expectObstacle("condemned: e1, e2.aside-1, e3.", acceptLoss, folders...)
	choices := Choices{Restore: []string{"e1"}, Trust: []string{"e1"}, AcceptLoss: true}
	recovered := p.expectLog(33, choices, folders...)
	for id, retired := range map[string]uint64{"e1": 2, "e2": 1, "e3": 1} {
		if got := recovered.DirectiveOf(id).GetDecommissioned(); got != retired {
			t.Errorf("%s is decommissioned through incarnation %d", id, got)
		}
	}

	// The machine has no keys left.
	log, _ := p.decide(choices, folders...)
	machine := p.machine(t.TempDir())
	_, err := Install(machine, log)
	for id, want := range map[string]uint64{"e1": 3, "e3": 1} {
		if got := warden.Incarnation(machine.Dir, machine.Trust, p.cell.Node(id).Identity(p.cell.Name)); err != nil || got != want {
			t.Errorf("%s starts as incarnation %d (%v)", id, got, err)
		}
	}
}

func TestOnlyOneWholeStoreOfItsOwnIsRestoredToAnExecutor(t *testing.T) {
	p := newPast(t).runTo(25)
	halfBuilt := setAside(p.folder("e2", 2, 25), 1)
	halfBuilt.HoldsStore = false
	moved := p.folder("e3", 2, 25)
	moved.Name = "e3@elsewhere"
	folders := []*Folder{p.folder("e1", 2, 25), setAside(p.folder("e1", 2, 25), 1), halfBuilt, moved}
	gathered := []*Gathered{{Origin: p.machine("").origin(), Machine: "local", Folders: folders}}
	for _, choices := range []Choices{
		{Restore: []string{"e1", "e1.aside-1"}}, {Restore: []string{halfBuilt.Name}}, {Restore: []string{moved.Name}},
		{Restore: []string{"e1.aside-2"}}, {Restore: []string{"e1.aside-1"}, Without: []string{"e1.aside-1"}},
	} {
		_, err := Decide(p.cell, p.authority.Trust(), gathered, choices)
		if err == nil {
			t.Errorf("%+v was accepted", choices)
		}
	}
}

// The executor's folder is a symlink to another disk, and so leads nowhere at some of these moments.
func TestARestoreCanBeRunAgainAfterACrash(t *testing.T) {
	p := newPast(t).runTo(25)
	choices := Choices{Restore: []string{"e1.aside-1"}, AcceptLoss: true}
	log, report := p.decide(choices, setAside(p.folder("e1", 2, 25), 1), p.folder("e2", 2, 25))
	first := new(wire.State)
	if log == nil || proto.Unmarshal(log.State, first) != nil {
		t.Fatal(report)
	}
	displaced := fmt.Sprint("own.", asidePrefix, first.RecoveredAt)
	for _, found := range [][]string{
		{"own.aside-1/old", "own/new"},
		{"own.aside-1/old", displaced + "/new"},
		{"own.aside-1/old", displaced + "/new", "own"},
		{"own/old", displaced + "/new"},
	} {
		machine := p.machine(t.TempDir())
		otherDisk := t.TempDir()
		link := warden.DataDir(machine.Dir, p.cell.Name, "e1")
		err := errors.Join(os.MkdirAll(filepath.Dir(link), 0o700), os.Symlink(filepath.Join(otherDisk, "own"), link))
		for _, name := range found {
			err = errors.Join(err, os.MkdirAll(filepath.Join(otherDisk, name), 0o700))
		}
		_, installErr := Install(machine, log)
		_, oldErr := os.Stat(filepath.Join(link, "old"))
		_, newErr := os.Stat(filepath.Join(otherDisk, displaced, "new"))
		err = errors.Join(err, installErr, oldErr, newErr)
		if err != nil {
			t.Errorf("from %v: %v", found, err)
		}
	}
	_, err := Install(p.machine(t.TempDir()), log)
	if err == nil {
		t.Error("a folder that is not there was restored")
	}
}
