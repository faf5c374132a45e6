package test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/drill"
	"ledgerline/internal/lab/workload"
	"ledgerline/meta"
)

func TestWipedStandbyCatchesUpWithWrites(t *testing.T) {
	writes := workload.Mix{workload.Create: 5, workload.SetXattr: 2, workload.SetAttr: 1, workload.RenameCrossDir: 1, workload.Unlink: 1}
	r := start(t, setup{load: drill.Load{Mix: writes, Files: form(20_000, 1_000_000), OpsPerS: form(2000, 4**soakRate)}})
	for _, variant := range r.Status().Variants() {
		r.age()
		began := time.Now()
		r.resync(r.one("standby", variant).ID)
		t.Logf("a wiped copy of %s was current after %v", variant, time.Since(began))
	}
	r.finish()
	r.expectEjectedOnly()
}

// The standby then takes a seat, where the final reading of every file would outvote it.
func TestResyncSurvivesACrash(t *testing.T) {
	r := start(t, setup{up: threeVariants, load: drill.Load{Files: form(20_000, 1_000_000)}})
	r.age()
	for _, variant := range form(r.Status().Variants()[:1], r.Status().Variants()) {
		standby := r.one("standby", variant)
		held := r.wipeUntilCopying(standby.ID, form[uint64](0, 100_000))
		crash := r.inject(cell.On(cell.Kill, standby.ID))
		r.heal(held)
		r.awaitRestart(crash)
		r.seat(standby)
	}
	r.finish()
}

func TestLastVariantIsNotBelievedAlone(t *testing.T) {
	r := start(t, setup{})
	r.age()
	survivor := r.actives()[0]
	lost := slices.DeleteFunc(slices.Clone(r.Status().Nodes), func(n cell.Node) bool { return n.Variant == "" || n.Variant == survivor.Variant })
	for _, kind := range []fault.Kind{cell.Pause, cell.WipeDisk} {
		for _, n := range lost {
			r.inject(cell.On(kind, n.ID))
		}
	}
	r.await("an alarm", func(s cell.Status) bool {
		return slices.ContainsFunc(s.Alarms, func(alarm string) bool { return strings.Contains(alarm, "trust") })
	})
	time.Sleep(lateness)
	r.expectRefusals()
	admin, err := r.client.Admin("")
	r.must(err)
	r.must(admin.Trust(r.patiently(), survivor.ID))
	r.serve()
}

// A forger must be judged at once. Bytes that it did not sign are no evidence
// that the monitor could tell from a liar's slander, until two variants have had some.
func TestCorruptServingIsRejected(t *testing.T) {
	t.Parallel()
	for name, setting := range map[string]fault.Setting{
		"damaged checkpoints": {Kind: fault.CorruptCheckpoints},
		"forged checkpoints":  {Kind: fault.CorruptCheckpoints, Forged: true},
		"damaged ranges":      {Kind: fault.CorruptRanges},
		"forged ranges":       {Kind: fault.CorruptRanges, Forged: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, setup{})
			variant := r.actives()[0].Variant // only a seated one makes checkpoints
			serving := r.inject(cell.Fault{Setting: setting, Variant: variant})
			if setting.Kind == fault.CorruptRanges {
				r.resyncUntilStruck(serving, variant)
			}
			r.awaitEffect(serving)
			// Bytes that it did not sign take the word of two variants, and one resync is only one's.
			if setting.Forged || setting.Kind == fault.CorruptCheckpoints {
				r.await("the sender to be judged", func(cell.Status) bool { return len(r.Account().Ejections) > 0 })
			}
			r.heal(serving)
			r.serve()
			r.expectNoErrors()
			r.expectEjectedOnly(r.copiesOf(variant)...)
		})
	}
}

// resyncUntilStruck wipes other variants' standbys, each of which must become
// current, until one has been served by a faulty copy. It returns that one.
func (r *rig) resyncUntilStruck(incident int, variant string) (served cell.Node) {
	r.Helper()
	for range 5 {
		for _, standby := range r.Status().With("standby") {
			if standby.Variant == variant {
				continue
			}
			r.resync(standby.ID)
			if !r.incident(incident).Effect.IsZero() {
				return standby
			}
		}
	}
	r.Fatalf("no copy of %s was ever asked to serve", variant)
	return served
}

func TestAuditFindsAnAlteredRecord(t *testing.T) {
	t.Parallel()
	for _, target := range []workload.Target{workload.Active, workload.Standby} {
		t.Run(string(target), func(t *testing.T) {
			r := start(t, setup{})
			r.do(meta.Request{Op: meta.OpMkdir, Path: "vault", Mode: 0o700})
			f := cell.Of(fault.CorruptState, target)
			f.Inode = r.do(meta.Request{Op: meta.OpCreate, Path: "vault/unread", Mode: 0o600}).Attr.Inode
			damage := r.inject(f)
			e := r.awaitEjection(damage, "wrong")
			t.Logf("found after %v", e.Seen.Sub(r.incident(damage).Effect))
			if !e.Rebuilt {
				t.Errorf("%s was not rebuilt", e.Node)
			}
			r.awaitRestart(damage)
			if mode := r.do(meta.Request{Op: meta.OpStat, At: f.Inode}).Attr.Mode; mode != 0o600 {
				t.Errorf("the mode has become %o", mode)
			}
			r.expectNoErrors()
		})
	}
}

// The directory fills several ranges, so their bounds are its longest keys, and guesses between those.
// A copy that is rebuilt is a source for the later ones, which compare its records with another variant's.
func TestEveryVariantResyncsADirectoryOfTheLongestNames(t *testing.T) {
	const makers, filesEach = 400, 200
	r := start(t, setup{})
	r.do(meta.Request{Op: meta.OpMkdir, Path: "huge", Mode: 0o755})
	var making errgroup.Group
	ctx := r.patiently()
	for maker := range makers {
		making.Go(func() (err error) {
			for n := maker * filesEach; n < (maker+1)*filesEach && err == nil; {
				_, err = r.client.Do(ctx, &meta.Request{Op: meta.OpCreate, Path: fmt.Sprintf("huge/%0*d", meta.MaxName, n), Mode: 0o644})
				if errors.Is(err, meta.Overloaded) {
					err = nil // It took no effect, and is sent again.
					continue
				}
				n++
			}
			return err
		})
	}
	r.must(making.Wait())
	for _, variant := range r.Status().Variants() {
		r.resync(r.one("standby", variant).ID)
	}
	r.awaitWhole()
	for _, n := range r.Status().Nodes {
		if n.Kind == "executor" && strings.Contains(r.nodeLog(n), "sources disagree") {
			t.Errorf("%s found two copies that differ", n.ID)
		}
	}
	r.expectEjectedOnly()
}
