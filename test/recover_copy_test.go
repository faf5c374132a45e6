package test

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"ledgerline/meta"
)

// The nodes were moved to a new disk, which then fails to mount.
func TestRecoverAsksWhenOriginalsComeBackAfterTheCellRanOnTheirCopies(t *testing.T) {
	r := start(t, noStandbys)
	d := &disaster{rig: r, before: r.awaitWhole()}
	r.abandon()
	r.do(meta.Request{Op: meta.OpCreate, Path: "first"})
	d.switchOff()
	d.replaceWithCopies()
	d.restart()
	r.do(meta.Request{Op: meta.OpCreate, Path: "second"})
	d.switchOff()
	d.lose(d.before.Nodes...)
	for _, n := range d.before.Nodes {
		r.must(os.Rename(n.Dir+".original", n.Dir))
	}
	d.lose(d.monitors()...)
	d.expectObstacle(nil, "the folders could be old copies", "--accept-loss")
}

// A release that keeps no marks may have run on the originals.
func TestRecoverAsksWhenCopiesWerePutBackAfterTheLastMark(t *testing.T) {
	r := start(t, noStandbys)
	d := &disaster{rig: r, before: r.awaitWhole()}
	r.abandon()
	r.do(meta.Request{Op: meta.OpCreate, Path: "first"})
	d.switchOff()
	d.replaceWithCopies()
	d.lose(d.monitors()...)
	d.expectObstacle(nil, "the folders could be old copies", "--accept-loss")
}

func (d *disaster) replaceWithCopies() {
	time.Sleep(50 * time.Millisecond) // files' times are coarse
	for _, n := range d.before.Nodes {
		d.must(os.Rename(n.Dir, n.Dir+".original"))
		d.must(exec.Command("cp", "-a", n.Dir+".original", n.Dir).Run())
	}
}
