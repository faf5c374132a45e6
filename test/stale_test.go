package test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// Past one lost disk the cell may stop, but it must answer nothing stale and destroy
// nothing. The command that its alarm names then brings back every confirmed write.
func TestAStaleLogIsRefusedAndDestroysNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		disks      int
		rolledBack bool
	}{
		"two lost and one lagging":        {disks: 2},
		"two rolled back and one lagging": {disks: 2, rolledBack: true},
		"all lost":                        {disks: 3},
		"all rolled back":                 {disks: 3, rolledBack: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, setup{})
			before := r.awaitWhole()
			r.makeLogStale(before, c.disks, c.rolledBack)
			r.awaitAlarm("ledgerline recover")
			for end := time.Now().Add(lateness); time.Now().Before(end); {
				r.expectRefusals()
			}
			r.expectEjectedOnly()
			for _, n := range before.Nodes {
				if n.Kind == "executor" && syscall.Kill(n.PID, 0) != nil {
					t.Errorf("%s was stopped", n.ID)
				}
			}
			off := r.inject(cell.OnMachine(cell.Kill, r.Machines()[0]).Lasting(untilHealed))
			r.mustCommand("recover", "--dir", r.Deployment())
			r.heal(off)
			r.serve()
			r.do(meta.Request{Op: meta.OpStat, Path: "confirmed"})
		})
	}
}

// Of the seats that hold the lost rounds, one is left: another is down, and the third has lost its disk.
func TestOneExecutorsSignedRoundProvesALogStale(t *testing.T) {
	r := start(t, noStandbys)
	before := r.awaitWhole()
	actives := before.With("active")
	outages := r.forgetConfirmed(before, 3, true)
	r.inject(cell.On(cell.Kill, actives[1].ID).Lasting(untilHealed))
	outages = append(outages, r.inject(cell.On(cell.Kill, actives[2].ID).Lasting(untilHealed)))
	r.must(r.BehindTheWardens(func() error { return os.RemoveAll(actives[2].Dir) }))
	r.heal(outages...)
	r.awaitAlarm("is stale: " + actives[0].ID + " hold")
	r.expectRefusals()
	r.expectEjectedOnly()
	r.abandon()
}

// The seats are rolled back with the monitors, and confirm their log. The standbys know
// better, and must say so without waiting for their stores, which take long to open if they are large.
func TestExecutorsRefuteALogBeforeTheirStoresAreOpen(t *testing.T) {
	r := start(t, setup{})
	before := r.awaitWhole()
	r.abandon()
	rolledBack := slices.Concat(before.With("leader"), before.With("follower"), before.With("active"))
	older := map[string]string{}
	frozen := r.inject(cell.OnMachine(cell.Pause, r.Machines()[0]).Lasting(untilHealed))
	for _, n := range rolledBack {
		older[n.ID] = r.TempDir()
		r.must(exec.Command("cp", "-a", n.Dir+"/.", older[n.ID]).Run())
	}
	r.heal(frozen)
	r.do(meta.Request{Op: meta.OpCreate, Path: "confirmed"})
	confirmedBy := r.awaitWhole().Checkpoint + 2
	r.await("the standbys to have the file", func(s cell.Status) bool { return s.Checkpoint > confirmedBy+4 })

	for _, n := range before.With("standby") {
		r.inject(cell.On(fault.StallOpen, n.ID).Lasting(untilHealed))
	}
	off := r.inject(cell.OnMachine(cell.Kill, r.Machines()[0]).Lasting(untilHealed))
	for _, n := range rolledBack {
		r.must(os.RemoveAll(n.Dir))
		r.must(os.CopyFS(n.Dir, os.DirFS(older[n.ID])))
	}
	r.heal(off)
	r.await("the log to be refuted", func(s cell.Status) bool {
		ctx, cancel := context.WithTimeout(r.Context(), time.Second)
		defer cancel()
		_, err := r.client.Stat(ctx, "confirmed")
		if errors.Is(err, meta.NotFound) {
			r.Fatal("a stale log answered that a confirmed file does not exist")
		}
		return hasAlarm(s, "is stale")
	})
	r.expectRefusals()
}

// makeLogStale has the file "confirmed" created, and then leaves no monitor that
// knows of it. So many lose their disks at one moment, and the rest were cut off.
func (r *rig) makeLogStale(status cell.Status, disks int, rolledBack bool) {
	r.heal(r.forgetConfirmed(status, disks, rolledBack)...)
}

// forgetConfirmed is makeLogStale, but leaves the monitors away until the outages are healed.
func (r *rig) forgetConfirmed(status cell.Status, disks int, rolledBack bool) (outages []int) {
	monitors := append(status.With("leader"), status.With("follower")...)
	older := map[string]string{}
	for _, n := range monitors[:disks] {
		older[n.ID] = r.TempDir()
		if rolledBack {
			r.copyFolder(n, older[n.ID])
		}
	}
	for _, n := range monitors[disks:] {
		outages = append(outages, r.inject(cell.On(cell.Partition, n.ID).Lasting(untilHealed)))
	}
	r.serve()
	r.do(meta.Request{Op: meta.OpCreate, Path: "confirmed"})

	for _, n := range monitors[:disks] {
		outages = append(outages, r.inject(cell.On(cell.Kill, n.ID).Lasting(untilHealed)))
	}
	r.await("the monitors to be gone", func(s cell.Status) bool { return s.Leader == "" })
	for _, n := range monitors[:disks] {
		r.must(r.BehindTheWardens(func() error {
			return errors.Join(os.RemoveAll(n.Dir), os.CopyFS(n.Dir, os.DirFS(older[n.ID])))
		}))
	}
	return outages
}

// copyFolder freezes a node meanwhile, so that the copy is one that a crash could have left.
func (r *rig) copyFolder(n cell.Node, to string) {
	frozen := r.inject(cell.On(cell.Pause, n.ID).Lasting(untilHealed))
	r.must(exec.Command("cp", "-a", n.Dir+"/.", to).Run())
	r.heal(frozen)
}
