package checkpoint_test

import (
	"errors"
	"testing"

	"ledgerline/internal/core/checkpoint"
	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

var losses = map[string]func(disk.FS, string) error{
	"emptied": func(folder disk.FS, name string) error {
		f, err := folder.Open(name)
		if err != nil {
			return err
		}
		return errors.Join(f.Truncate(0), f.Close())
	},
	"removed": disk.FS.Remove,
}

// halfBuilt returns an executor whose store has a mark, and lacks records.
func halfBuilt(t *testing.T) (*cell, *executor) {
	c := newCell(t, "a1", "b1", "c1")
	c.forgetThePast()
	e := c.add("d1", habit{flushEvery: 1})
	for e.store.mark == 0 {
		c.churn(1)
	}
	if e.status().Phase != wire.Status_REBUILDING {
		t.Fatal("the resync ended too soon")
	}
	return c, e
}

// smallFiles returns each file beside the store and the checkpoint log by itself, and then all together.
func smallFiles(t *testing.T, folder disk.FS) (sets [][]string) {
	names, err := folder.List(".")
	if err != nil {
		t.Fatal(err)
	}
	var all []string
	for _, name := range names {
		if name != "store" && name != "checkpoints" {
			sets = append(sets, []string{name})
			all = append(all, name)
		}
	}
	return append(sets, all)
}

func TestHalfAStoreIsNotWholeWhicheverFileIsLost(t *testing.T) {
	_, e := halfBuilt(t)
	for how, lose := range losses {
		for _, names := range smallFiles(t, e.env.Disk()) {
			_, e := halfBuilt(t)
			folder := e.env.AfterPowerCut().Disk()
			for _, name := range names {
				if err := lose(folder, name); err != nil {
					t.Fatal(err)
				}
			}
			holds, err := checkpoint.HoldsStore(folder)
			if holds || err != nil && !errors.Is(err, node.ErrDamaged) {
				t.Errorf("with %q %s, it holds a store: %v (%v)", names, how, holds, err)
			}
		}
	}
}

// asOfEarlierRelease leaves a folder as releases 0.4.0 and 0.5.0 did.
func asOfEarlierRelease(t *testing.T, folder disk.FS) {
	_, err := disk.ReadFile(folder, "resync")
	if err := errors.Join(err, folder.Remove("standing")); err != nil {
		t.Fatal(err)
	}
}

func TestAStoreOfAnEarlierReleaseIsTakenForWhatItIs(t *testing.T) {
	c, e := halfBuilt(t)
	asOfEarlierRelease(t, e.env.Disk())
	c.cutPower(e)
	if phase := e.status().Phase; phase != wire.Status_REBUILDING {
		t.Fatalf("half a store is %v", phase)
	}
	c.awaitCurrent(e)
	asOfEarlierRelease(t, e.env.Disk())
	c.cutPower(e)
	if phase := e.status().Phase; phase != wire.Status_WHOLE {
		t.Errorf("a whole store is %v", phase)
	}
}

func TestAResyncOutlastsACrashWhileItRemovesTheStore(t *testing.T) {
	c := newCell(t, "a1", "b1", "c1")
	c.forgetThePast()
	e := c.add("d1", habit{flushEvery: 1})
	for e.status().Phase != wire.Status_REBUILDING {
		c.churn(1)
	}
	if err := disk.Replace(e.env.Disk(), storeFile, []byte("half")); err != nil {
		t.Fatal(err)
	}
	c.cutPower(e)
	c.awaitCurrent(e)
}

// An executor that cannot start gives no word on its journal, for which a leader may be waiting.
func TestAResyncWhoseListIsSpoiltBeginsAgain(t *testing.T) {
	c, e := halfBuilt(t)
	if err := disk.Replace(e.env.Disk(), "resync", []byte("spoilt")); err != nil {
		t.Fatal(err)
	}
	c.cutPower(e)
	if phase := e.status().Phase; phase != wire.Status_REBUILDING {
		t.Fatalf("half a store is %v", phase)
	}
	c.awaitCurrent(e)
}

func TestAStoreIsWholeIfAnEarlierReleaseEndedItsResync(t *testing.T) {
	c, e := halfBuilt(t)
	unfinished := e.env.AfterPowerCut().Disk()
	c.awaitCurrent(e)
	// That release empties the list, and leaves the other small files as they were.
	sets := smallFiles(t, unfinished)
	for _, name := range sets[len(sets)-1] {
		data, err := disk.ReadFile(unfinished, name)
		if err := errors.Join(err, disk.Replace(e.env.Disk(), name, data)); err != nil {
			t.Fatal(err)
		}
	}
	if err := disk.Replace(e.env.Disk(), "resync", nil); err != nil {
		t.Fatal(err)
	}
	c.cutPower(e)
	if phase := e.status().Phase; phase != wire.Status_WHOLE {
		t.Errorf("a whole store is %v", phase)
	}
}
