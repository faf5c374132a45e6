package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ledgerline/internal/daemon/warden"
	"ledgerline/internal/lab/cell"
)

// No executor has a store in its own folder. One that was set aside is behind the other, and its key is decommissioned.
func TestRecoverRestoresStoresThatWereSetAside(t *testing.T) {
	d := prepareDisaster(t, noStandbys)
	seats := d.before.With("active")
	rebuilt, last, lost := seats[0], seats[1], seats[2]
	absence := d.inject(cell.On(cell.Kill, rebuilt.ID).Lasting(untilHealed))
	d.awaitEjected(rebuilt.ID)
	d.mustCommand("rebuild", rebuilt.ID)
	older := d.await("the store to be set aside", func(s cell.Status) bool { return s.Node(rebuilt.ID).SetAside != "" }).Node(rebuilt.ID).SetAside
	d.serve()
	d.switchOff()
	d.heal(absence)
	d.lose(lost)
	d.lose(d.monitors()...)
	newer := fmt.Sprint(last.Dir, warden.AsideMark, last.Incarnation)
	d.must(os.Rename(last.Dir, newer))

	both := filepath.Base(older) + "," + filepath.Base(newer)
	d.expectObstacle([]string{"--accept-loss"}, "No executor has a store", "--restore", filepath.Base(older), filepath.Base(newer))
	printed, _ := d.command("recover", "--dir", d.Deployment())
	if strings.Contains(printed, "--without") || strings.Contains(printed, "The new log") {
		t.Error("recover described a log with no store, or advised giving up the only stores")
	}
	d.expectObstacle([]string{"--restore", both}, "--accept-loss")
	d.recover([]string{"--accept-loss", "--restore", both}, "is put back")
	d.expectNothingLost()
	d.mustCommand("fsck")
}

// The monitors have their log. The one executor that followed it to the end has no store, as when
// a crash cuts a resync short, so it serves none of the checkpoints whose certificates it has.
func TestRecoverBringsOldStoresForwardByTheMonitorsLog(t *testing.T) {
	d := prepareDisaster(t, setup{})
	old := []cell.Node{d.one("standby", "btree"), d.one("standby", "lsm")}
	unfinished := d.before.With("active")[0]
	var absences []int
	for _, n := range old {
		absences = append(absences, d.inject(cell.On(cell.Kill, n.ID).Lasting(untilHealed)))
	}
	left := d.Status().Checkpoint
	d.await("the others to go ahead", func(s cell.Status) bool { return s.Checkpoint > left+4 })
	d.switchOff()
	d.heal(absences...)

	var names []string
	for _, n := range old {
		aside := fmt.Sprint(n.Dir, warden.AsideMark, n.Incarnation)
		d.must(os.Rename(n.Dir, aside))
		names = append(names, filepath.Base(aside))
	}
	for _, n := range executorsOf(d.before) {
		if n.ID != unfinished.ID {
			d.lose(n)
		}
	}
	d.must(os.RemoveAll(filepath.Join(unfinished.Dir, "store")))
	d.forgetFirstCheckpoint(unfinished)
	d.recover([]string{"--accept-loss", "--restore", strings.Join(names, ",")})
	d.expectNothingLost()
}
