package test

import (
	"slices"
	"testing"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// recoverThree leaves a cell of three executors switched off, with a new log that has yet to leap.
func recoverThree(t *testing.T) (d *disaster, drawn uint64) {
	r := start(t, setup{up: slices.Concat(threeVariants, noStandbys.up)})
	d = &disaster{rig: r, before: r.awaitWhole()}
	r.abandon()
	// No checkpoint with this file is certified, so the rounds before the leap give a liar something to lie about.
	withholding := []int{r.inject(cell.InEveryCopy(fault.WithholdDigests, "lsm")), r.inject(cell.InEveryCopy(fault.WithholdDigests, "isam"))}
	for _, incident := range withholding {
		r.awaitEffect(incident)
	}
	_, drawn = r.drawNumbers("kept")
	d.switchOff()
	r.heal(withholding...)
	d.lose(d.monitors()...)
	d.recover([]string{"--accept-loss"})
	return d, drawn
}

// expectLeapt also demands that no variant but the given one has lost its store.
func (d *disaster) expectLeapt(drawn uint64, suspect string) {
	d.Helper()
	whole := d.awaitWhole()
	d.do(meta.Request{Op: meta.OpStat, Path: "kept"})
	const leastLeap = 1 << 32
	next, _ := d.drawNumbers("next")
	if next < drawn+leastLeap {
		d.Errorf("the numbers went from %d only to %d", drawn, next)
	}
	for _, n := range executorsOf(d.before) {
		if n.Variant != suspect && whole.Node(n.ID).Incarnation != n.Incarnation {
			d.Errorf("%s was honest, and has lost its store: %+v", n.ID, whole.Ejections)
		}
	}
	d.mustCommand("fsck")
}

// The third variant is away at first, so the liar's word stands against one honest word.
func TestALiarAtTheLeapOnlyMakesTheCellWait(t *testing.T) {
	for _, lie := range []fault.Kind{fault.LieChanges, fault.WithholdDigests} {
		t.Run(string(lie), func(t *testing.T) {
			d, drawn := recoverThree(t)
			lying := d.inject(cell.InEveryCopy(lie, "btree"))
			away := d.inject(cell.InEveryCopy(fault.StallOpen, "isam"))
			d.switchOn()
			d.await("two variants to execute for a seat", func(s cell.Status) bool {
				idle := func(n cell.Node) bool { return n.Variant != "isam" && n.Challenges == 0 }
				return s.Leader != "" && s.Node(s.Leader).PID != d.before.Node(s.Leader).PID && !slices.ContainsFunc(executorsOf(s), idle)
			})
			time.Sleep(lateness)
			if seated := d.Status().With("active"); len(seated) > 0 {
				t.Errorf("the leap was passed on one variant's word: %+v", seated)
			}
			d.heal(away)
			d.await("the honest variants to be seated", func(s cell.Status) bool { return len(s.With("active")) >= 2 })
			d.do(meta.Request{Op: meta.OpCreate, Path: "beside-the-liar"})
			d.heal(lying)
			d.expectLeapt(drawn, "btree")
		})
	}
}

// One variant gets its rounds so late that the leap has been certified, and the others have gone on, when it executes that.
func TestALaggardReplaysAcrossTheLeap(t *testing.T) {
	d, drawn := recoverThree(t)
	lagging := d.inject(cell.InEveryCopy(fault.Lag, "btree").By(lateness))
	d.switchOn()
	d.await("two variants to be seated", func(s cell.Status) bool {
		return len(s.With("active")) >= 2 && s.Node(s.Leader).PID != d.before.Node(s.Leader).PID
	})
	d.do(meta.Request{Op: meta.OpCreate, Path: "meanwhile"})
	time.Sleep(2 * lateness)
	d.heal(lagging)
	d.expectLeapt(drawn, "")
}
