package test

import (
	"os"
	"os/exec"
	"testing"

	"ledgerline/meta"
)

// The nodes were moved to a new disk, which then fails to mount.
func TestRecoverAsksWhenOriginalsComeBackAfterTheCellRanOnTheirCopies(t *testing.T) {
	r := start(t, noStandbys)
	d := &disaster{rig: r, before: r.awaitWhole()}
	r.abandon()
	r.do(meta.Request{Op: meta.OpCreate, Path: "first"})
	d.switchOff()
	for _, n := range d.before.Nodes {
		r.must(os.Rename(n.Dir, n.Dir+".original"))
		r.must(exec.Command("cp", "-a", n.Dir+".original", n.Dir).Run())
	}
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
