package recovery

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/warden"
)

// The cell was started once after the disaster, so each executor has made itself a store.
func TestAnEmptyStoreIsNoStoreToGoOnFrom(t *testing.T) {
	p := newPast(t).runTo(25)
	folders := []*Folder{setAside(p.folder("e1", 2, 25), 1), setAside(p.folder("e2", 2, 25), 1)}
	for _, id := range []string{"e1", "e2", "e3"} {
		folders = append(folders, &Folder{Name: id, Node: id, Variant: p.node(id).Variant, Incarnation: 2, HoldsStore: true})
	}
	_, report := p.decideOnOnly(acceptLoss, folders...)
	if strings.Contains(report, "keeps its store") || strings.Contains(report, "--without") || !strings.Contains(report, "--restore") {
		t.Errorf("want the advice to restore the only stores:\n%s", report)
	}
}

// withAStoreAside returns a warden's folder in which e4.aside-1 holds the file "kept", and a log for it.
func withAStoreAside(t *testing.T) (m Machine, e4 string, log *Log) {
	p := newPast(t).runTo(25)
	log, _ = p.decide(Choices{}, p.seats(2, 25)...)
	m = p.machine(t.TempDir())
	e4 = warden.DataDir(m.Dir, p.cell.Name, "e4")
	if err := os.MkdirAll(filepath.Join(e4+".aside-1", "kept"), 0o700); err != nil {
		t.Fatal(err)
	}
	return m, e4, log
}

func TestAFolderThatIsLeftOutGoesWhereNoWardenDeletesIt(t *testing.T) {
	m, e4, log := withAStoreAside(t)
	log.LeftOut = []string{"e4.aside-1"}
	for range 2 {
		must(Install(m, log))
		kept, doomed := must(filepath.Glob(e4+".before-recovery-*/kept")), must(filepath.Glob(e4+".aside-*"))
		if len(kept) != 1 || len(doomed) > 0 {
			t.Fatalf("%q are kept, and the warden would delete %q", kept, doomed)
		}
	}
}

func TestARestoreCanBeInstalledAgainFromALaterLog(t *testing.T) {
	m, e4, log := withAStoreAside(t)
	log.Restored = []string{"e4.aside-1"}
	for range 2 {
		_, err := Install(m, log)
		if _, missing := os.Stat(filepath.Join(e4, "kept")); err != nil || missing != nil {
			t.Fatal(err, missing)
		}
		makeAgain(t, log)
	}
}

// makeAgain gives a log a later time.
func makeAgain(t *testing.T, log *Log) {
	first := new(wire.State)
	if err := proto.Unmarshal(log.State, first); err != nil {
		t.Fatal(err)
	}
	first.RecoveredAt++
	log.State = must(proto.Marshal(first))
}

func TestALaterLogCanRestoreAStoreThatWasLeftOut(t *testing.T) {
	m, e4, log := withAStoreAside(t)
	log.LeftOut = []string{"e4.aside-1"}
	must(Install(m, log))
	makeAgain(t, log)
	log.LeftOut, log.Restored = nil, log.LeftOut
	_, err := Install(m, log)
	if _, missing := os.Stat(filepath.Join(e4, "kept")); err != nil || missing != nil {
		t.Fatal(err, missing)
	}
}

func TestNoExecutorIsLeftOnAStoreThatALaterLogLeavesOut(t *testing.T) {
	m, _, log := withAStoreAside(t)
	log.Restored = []string{"e4.aside-1"}
	must(Install(m, log))
	makeAgain(t, log)
	log.LeftOut, log.Restored = log.Restored, nil
	steps, err := Install(m, log)
	if err == nil || len(steps) > 0 {
		t.Errorf("it ended with %v, after %q", err, steps)
	}
}
