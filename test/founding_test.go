package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/warden"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/tools/deploy"
	"ledgerline/meta"
)

// Every machine boots without its disk, keys and all, and only one has kept its warden's note.
func TestADeployedCellIsNotFoundedAgainOnEmptyDisks(t *testing.T) {
	r := start(t, setup{machines: 3, settings: "standbys = 0"})
	r.do(meta.Request{Op: meta.OpMkdir, Path: "confirmed", Mode: 0o755})
	d := &disaster{rig: r}
	d.stopWardens()
	away := t.TempDir()
	eachFolder := func(do func(used, kept string)) {
		for _, machine := range r.Machines() {
			for _, name := range []string{"data", "keys"} {
				do(filepath.Join(r.Folder(machine), name), filepath.Join(away, machine+name))
			}
		}
	}
	eachFolder(func(used, kept string) { r.must(os.Rename(used, kept)) })
	for _, machine := range r.Machines()[1:] {
		r.must(os.RemoveAll(filepath.Join(deploy.Folder(r.Deployment()).Machine(machine), warden.FoundedDir)))
	}
	d.switchOn()
	r.await("every monitor to say that the cell has begun before", func(s cell.Status) bool {
		return strings.Count(strings.Join(s.Alarms, "\n"), "has begun before") == 3
	})
	printed, err := r.tryAdmit()
	if err == nil {
		t.Errorf("admit founded the cell again: %s", printed)
	}
	r.expectNoLeader()

	d.outages = nil
	d.stopWardens()
	eachFolder(func(used, kept string) {
		r.must(os.RemoveAll(used))
		r.must(os.Rename(kept, used))
	})
	d.switchOn()
	r.serve()
	r.do(meta.Request{Op: meta.OpStat, Path: "confirmed"})
}

func TestUpRefusesACellWhoseDataIsMissing(t *testing.T) {
	r := prepare(t)
	dir := t.TempDir()
	r.installFirst(setup{})
	t.Cleanup(func() { r.stop(dir) })
	var err error
	args := []string{"--cells", "2", "--gateways", "1", "--standbys", "0"}
	r.Cell, err = cell.Start(r.patiently(), cell.Options{Dir: dir, Programs: r.installed, Args: args, Progress: t.Output()})
	r.must(err)
	d := &disaster{rig: r}
	d.stopWardens()
	layout, err := cluster.Read(filepath.Join(r.Deployment(), deploy.LocalLayoutName))
	r.must(err)
	for _, c := range layout.Cells {
		data := warden.DataDir(r.Deployment(), c.Name, "")
		r.must(os.Rename(data, data+".away"))
		r.must(os.MkdirAll(filepath.Join(data, "lost+found"), 0o700))
		began := time.Now()
		printed, err := r.command("up", "--dir", r.Deployment())
		if err == nil || !strings.Contains(printed, "the data of "+c.Name+" is missing") {
			t.Fatalf("without the data of %s, up ran for %v: %v", c.Name, time.Since(began), err)
		}
		r.must(os.RemoveAll(data))
		r.must(os.Rename(data+".away", data))
	}
	d.switchOn()
	r.awaitWhole()
}
