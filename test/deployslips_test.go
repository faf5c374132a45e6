package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"

	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/orders"
	"ledgerline/internal/daemon/warden"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/tools/deploy"
	"ledgerline/meta"
)

const ofFewNodes = "variants = ['lsm', 'btree', 'isam']\ngateways = 2\nstandbys = 0\n"

// startFleetOnCopies has three machines, which see nothing of what a plain `deploy` writes.
func startFleetOnCopies(t *testing.T) *fleet {
	f := prepareFleet(t, ofFewNodes)
	f.copiesFolders = true
	for _, name := range []string{"a", "b", "c"} {
		f.list(name, "")
	}
	f.start()
	f.awaitFirstLayoutOf("cell-0")
	return f
}

func (f *fleet) awaitFirstLayoutOf(name string) {
	for machine := range f.wardens {
		f.await(machine+" to hear of the layout of "+name, func(cell.Status) bool {
			_, err := os.Stat(f.path("data", machine, "layouts", name))
			return err == nil
		})
	}
}

func TestApplyWithdrawsAStepThatWasNeverCopied(t *testing.T) {
	f := startFleetOnCopies(t)
	delete(f.machines, "a")
	f.list("d", "")
	f.deploy()
	delete(f.machines, "d")
	f.list("a", "")
	f.must(f.deployCommand("deployment", "--apply").Run())
	for _, n := range f.layout().Cells[0].Nodes {
		if n.Moves > 0 {
			t.Errorf("%s has moved", n.ID)
		}
	}
	f.awaitFoldersSent()
	f.awaitSeatsApart()
}

func TestACellThatWasNeverCopiedIsNotAdded(t *testing.T) {
	f := startFleetOnCopies(t)
	for _, flags := range [][]string{nil, {"--apply"}} {
		f.settings = ofFewNodes + "cells = 2"
		f.deploy()
		f.settings = ofFewNodes
		f.must(f.deployCommand("deployment", flags...).Run())
		if cells := len(f.layout().Cells); cells != 1 {
			t.Fatalf("deploy %v leaves %d cells", flags, cells)
		}
	}
	f.settings = ofFewNodes + "cells = 2"
	f.deploy()
	first := f.layout()
	f.deploy()
	if again := f.layout(); !reflect.DeepEqual(again.Cells, first.Cells) {
		t.Error("a repeated run has written a rival of the first, which may be on its way to the machines")
	}
	f.must(f.deployCommand("deployment", "--apply").Run())
	f.awaitFirstLayoutOf("cell-1")
}

func TestAPlainDeployPutsNoNewCellOnALostMachine(t *testing.T) {
	f := startFleetOnCopies(t)
	f.lose("b")
	f.await("the loss to be noticed", func(s cell.Status) bool { return strings.Contains(strings.Join(s.Alarms, "\n"), "machine b is lost") })
	f.settings = ofFewNodes + "cells = 2"
	printed, err := f.tryDeploy()
	if err == nil || !strings.Contains(printed, "no machine may run") || len(f.layout().Cells) != 1 {
		t.Errorf("deploy ended with %v:\n%s", err, printed)
	}
}

func TestACellThatIsAddedToAnImportedClusterDrawsNewNumbers(t *testing.T) {
	f := startFleetOnCopies(t)
	f.stopWardens()
	imported := f.layout()
	imported.ImportedAt = time.Now().Unix()
	f.must(deploy.Folder(f.path("deployment")).Write(imported))
	f.settings = ofFewNodes + "cells = 2"
	for name := range f.machines {
		f.copyOver("deployment", name)
		f.boot(name)
	}
	f.awaitSeatsApart()
	f.must(f.deployCommand("deployment", "--apply").Run())
	session, err := f.client.OpenSession(f.patiently(), patience)
	f.must(err)
	f.await("a volume in the new cell", func(cell.Status) bool {
		_, err := session.MakeVolume(f.patiently(), "/new", 0o755, "cell-1")
		return err == nil
	})
	const numbersOfACell = 1 << 48
	drawn := f.do(meta.Request{Op: meta.OpStat, Path: "/new"}).Attr.Inode % numbersOfACell
	if drawn < 1000 {
		t.Errorf("the added cell drew %d, as any earlier cell of its name did", drawn)
	}
}

func TestACopyFromBeforeARotationWritesNoFolders(t *testing.T) {
	f := startFleetOnCopies(t)
	f.must(os.CopyFS(f.path("copy"), os.DirFS(f.path("deployment"))))
	f.mustCommand("cert", "rotate", "--dir", f.path("deployment"))
	expectRefusal := func(after string) {
		plain := f.deployCommand("copy")
		plain.Stdout, plain.Stderr = nil, nil
		printed, err := plain.CombinedOutput()
		if err == nil || !strings.Contains(string(printed), "newer keys") {
			t.Errorf("after %s, deploy ended with %v:\n%s", after, err, printed)
		}
	}
	f.copyOver("deployment", "a")
	expectRefusal("rotate")

	f.must(deploy.Folder(f.path("deployment")).Retire())
	f.stopWardens()
	for name := range f.machines {
		f.copyOver("deployment", name)
		f.boot(name)
	}
	f.awaitSeatsApart()
	expectRefusal("retire")
}

func (f *fleet) stopWardens() {
	for name, warden := range f.wardens {
		f.must(errors.Join(warden.Process.Signal(syscall.SIGTERM), warden.Wait()))
		delete(f.wardens, name)
	}
}

func TestAStaleCopyOfTheFolderRemovesNoCell(t *testing.T) {
	f := startFleetOnCopies(t)
	f.must(os.CopyFS(f.path("copy"), os.DirFS(f.path("deployment"))))
	f.settings = ofFewNodes + "cells = 2"
	f.must(f.deployCommand("deployment", "--apply").Run())
	f.awaitFirstLayoutOf("cell-1")
	f.settings = ofFewNodes
	if f.deployCommand("copy").Run() == nil {
		t.Error("deploy wrote folders without the second cell")
	}

	// Out of the wardens' reach it would, and any number of times.
	stale := deploy.Folder(f.path("copy"))
	layout, err := stale.Layout()
	f.must(err)
	layout.Serial += 100
	f.must(stale.Write(layout))
	for name := range f.wardens {
		f.copyOver("copy", name)
	}
	apply := f.deployCommand("copy", "--apply")
	apply.Stdout, apply.Stderr = nil, nil
	printed, err := apply.CombinedOutput()
	if !strings.Contains(string(printed), "a cell cannot be removed") {
		t.Errorf("--apply ended with %v:\n%s", err, printed)
	}
	f.settings = ofFewNodes + "cells = 2"
	f.must(f.deployCommand("copy", "--apply").Run())
	mended, err := cluster.Read(f.path("etc", "a", orders.LayoutName))
	f.must(err)
	if len(mended.Cells) != 2 || mended.Cells[1].Lineage.Base != f.layout().Cells[1].Lineage.Base {
		t.Errorf("the machine's folder has these cells: %+v", mended.Cells)
	}
	f.do(meta.Request{Op: meta.OpStat})
}

func TestAStaleCopyOfTheFolderUndoesNoSetting(t *testing.T) {
	f := startFleetOnCopies(t)
	f.must(os.CopyFS(f.path("copy"), os.DirFS(f.path("deployment"))))
	expectRating := func(rating int) {
		for name := range f.wardens {
			f.await(name+" to go by its rating", func(cell.Status) bool {
				var noted warden.SettingsNote
				encoded, _ := os.ReadFile(f.path("data", name, "settings.json"))
				layout, err := cluster.Read(f.path("etc", name, orders.LayoutName))
				return err == nil && json.Unmarshal(encoded, &noted) == nil && layout.Cells[0].RatedLoad == rating && !noted.Differs(layout)
			})
		}
	}
	f.settings = ofFewNodes + "rated_load = 7000\nrotate_every = '0s'\nexecutor_memory = '300 MiB'"
	f.must(f.deployCommand("deployment", "--apply").Run())
	expectRating(7000)

	// Neither an edit nor any number of runs makes the copy the later one.
	f.stopWardens()
	f.settings = ofFewNodes + "rated_load = 6000\nrotate_every = '12h'\nexecutor_memory = '256 MiB'"
	for range 3 {
		f.must(f.deployCommand("copy").Run())
	}
	for name := range f.machines {
		f.copyOver("copy", name)
		f.boot(name)
	}
	expectRating(7000)
	f.do(meta.Request{Op: meta.OpStat})
	if f.deployCommand("copy").Run() == nil {
		t.Error("deploy took the copy for current")
	}
	watch := f.deployCommand("copy", "--watch")
	f.must(watch.Start())
	f.await("the watch to catch up", func(cell.Status) bool { return len(orders.EditsIn(f.path("etc", "a"))) > 1 })
	f.must(watch.Process.Kill())
	_ = watch.Wait()
	if sent, err := cluster.Read(f.path("etc", "a", orders.LayoutName)); err != nil || sent.Cells[0].RatedLoad != 7000 {
		t.Fatalf("the watch has undone the setting: %v", err)
	}
	f.must(f.deployCommand("copy", "--apply").Run())
	expectRating(6000)
}

// copyOver gives a machine its folder from one copy of the deployment's.
func (f *fleet) copyOver(folder, machine string) {
	f.must(exec.Command("cp", "-rT", f.path(folder, "machines", machine), f.path("etc", machine)).Run())
}

func TestACellThatTwoCopiesOfTheFolderAddBeginsOnce(t *testing.T) {
	f := startFleetOnCopies(t)
	f.must(os.CopyFS(f.path("copy"), os.DirFS(f.path("deployment"))))
	f.settings = ofFewNodes + "cells = 2"
	listFor := func(machine string) {
		for name := range f.machines {
			f.list(name, `cells = ["cell-0"]`)
		}
		f.list(machine, "")
	}
	folders := map[string]string{"a": "deployment", "b": "copy"}
	for machine, folder := range folders {
		listFor(machine)
		f.must(f.deployCommand(folder).Run())
	}
	for machine, folder := range folders {
		f.copyOver(folder, machine)
	}
	hasRun := func(machine string) bool {
		_, err := os.Stat(f.path("data", machine, "keys", "cell-1", "m1.pem"))
		return err == nil
	}
	f.await("the new cell to start", func(cell.Status) bool { return hasRun("a") || hasRun("b") })
	winner, loser := "a", "b"
	if hasRun("b") {
		winner, loser = loser, winner
	}
	listFor(winner)
	f.must(f.deployCommand(folders[loser], "--apply").Run())
	if hasRun(loser) {
		t.Error("two machines have started the same monitor")
	}
}

func TestAMachineThatMissedARecoveryFromAStaleFolderTakesItsLayout(t *testing.T) {
	f := prepareFleet(t, ofFewNodes)
	f.copiesFolders = true
	recovering := []string{"a", "b", "c"}
	for _, name := range recovering {
		f.list(name, "")
	}
	f.list("d", "drain = true")
	f.start()
	f.must(os.CopyFS(f.path("copy"), os.DirFS(f.path("deployment"))))
	f.list("c", "drain = true")
	f.list("d", "")
	f.must(f.deployCommand("copy", "--apply").Run())
	f.do(meta.Request{Op: meta.OpMkdir, Path: "/kept", Mode: 0o755})

	f.stopWardens()
	decide := []string{"recover", "--dir", f.path("deployment"), "--accept-loss"}
	for _, name := range recovering {
		f.copyOver("deployment", name)
		f.mustCommand("recover", "gather", f.path(name), "--machine", f.path("etc", name), "--data", f.path("data", name))
		decide = append(decide, f.path(name))
	}
	f.mustCommand(decide...)
	f.boot("d")
	for _, name := range recovering {
		f.mustCommand("recover", "install", f.path("deployment", "cell-0.recovered"), "--machine", f.path("etc", name), "--data", f.path("data", name))
		f.boot(name)
	}
	f.await("the wardens to agree on a layout", func(cell.Status) bool {
		recovered, _ := os.ReadFile(f.path("data", "a", "layouts", "cell-0"))
		missed, _ := os.ReadFile(f.path("data", "d", "layouts", "cell-0"))
		return bytes.Equal(recovered, missed)
	})
	f.awaitSeatsApart() // with every node where the stale folder has it
	f.do(meta.Request{Op: meta.OpStat, Path: "/kept"})
}
