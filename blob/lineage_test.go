package blob_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// changeEra returns once the gateway has heard of the era that something begins.
func (a *archive) changeEra(begin func()) {
	present := func() uint64 { return must(a.client.Lineage(a.Context(), 0, false)).Reigns[0].ID }
	before := present()
	begin()
	gatewaytest.Eventually(a, "an era begins", func() bool { return present() != before })
}

func (a *archive) elect() (past []*wire.Era) {
	a.changeEra(func() { past = a.cell.Elect() })
	return past
}

func (a *archive) rollBackTo(past []*wire.Era) { a.changeEra(func() { a.cell.Descend(past) }) }

// putForgotten stores contents, in an era that the cell then forgets, for a file that it is yet to number.
func (a *archive) putForgotten(number uint64) *meta.Attr {
	past := a.elect()
	file := &meta.Attr{Inode: number, Version: number}
	content := must(a.Put(a.Context(), file, strings.NewReader("text"), 4))
	file.Size, file.Digest, file.Locator = content.Size, content.Digest, content.Locator
	a.rollBackTo(past)
	return file
}

func (a *archive) save(path, text string) *meta.Attr {
	file := a.write(path, text)
	must(0, a.Confirm(a.Context(), file))
	return file
}

func TestWhatACellHasForgottenIsSparedWhoeverLooksAndWhen(t *testing.T) {
	eachBackend(t, func(t *testing.T, where string) {
		a := newArchive(t, where)
		forgotten := a.putForgotten(100)
		a.fails(blob.Resume(t.Context(), a.client), blob.ErrOtherFounding, "starting")
		a.collects(0, "before the cell has come so far")
		a.drawNumbers("/", 100)
		a.collects(0, "once it has")
		must(0, a.assign(where))
		a.write("f", "first")
		a.write("f", "second")
		a.collects(1, "a later file")
		a.holds(forgotten, "text")
		a.fails(blob.Resume(t.Context(), a.client), nil, "starting again")

		got := must(a.Collect(t.Context(), a.client, false))
		if got.Spared != 1 || got.Stranger == "" || !strings.HasPrefix(forgotten.Locator, got.Stranger) {
			t.Errorf("the collection does not tell of %s: %+v", forgotten.Locator, got)
		}
		got = must(a.CollectAcceptingLoss(t.Context(), a.client, false))
		if got.Unreferenced != 1 {
			t.Errorf("on the administrator's word: %+v", got)
		}
	})
}

// The operator moves away the blob that a collection names, and puts it back when the store has been set.
func TestAForgottenBlobThatIsPutBackIsSpared(t *testing.T) {
	where := t.TempDir()
	a := newArchive(t, where)
	forgotten := a.putForgotten(100)
	a.collects(0, "before the cell has come so far")
	inside, outside := filepath.Join(where, forgotten.Locator), filepath.Join(t.TempDir(), "blob")
	must(0, os.Rename(inside, outside))
	must(0, a.assign(where))
	a.drawNumbers("/", 100)
	must(0, os.Rename(outside, inside))

	_, refusal := a.Collect(t.Context(), a.client, false)
	_, err := os.Stat(inside)
	if err != nil {
		t.Errorf("the collection (%v) removed a blob that was known to be forgotten: %v", refusal, err)
	}
}

// Both histories have the file, and only one removes it.
func TestWhatACloneStillPointsAtIsSpared(t *testing.T) {
	a := newArchive(t, t.TempDir())
	shared := a.save("shared", "text")
	a.putForgotten(100)
	must(0, a.session.Unlink(t.Context(), "shared"))
	a.collects(0, "beside a clone")
	a.holds(shared, "text")
}

// The original goes on in the same era, so the blob's name is one that the snapshot's history could have given.
func TestASaveThatWasOnItsWayAtASnapshotIsSpared(t *testing.T) {
	a := newArchive(t, t.TempDir())
	before := must(a.session.Create(t.Context(), "f", 0o644, client.Content{}))
	commit := a.put("f", "text")
	present := must(a.client.Lineage(t.Context(), 0, false)).Reigns[0]
	snapshot := []*wire.Era{{Id: present.ID, Began: present.Began, Ended: before.Ctime}}
	must(0, commit())
	file := must(a.client.Stat(t.Context(), "f"))
	must(0, a.Confirm(t.Context(), file))

	a.rollBackTo(snapshot)
	a.write("f", "other")
	a.collects(0, "after the rollback")
	a.holds(file, "text")
}

func TestElectionsKeepNothingFromBeingCollected(t *testing.T) {
	where := t.TempDir()
	a := newArchive(t, where)
	for range 3 {
		a.save("f", "text")
		a.save("f", "text")
		a.save("old", "text")
		a.elect()
	}
	past := a.elect()
	a.collects(7, "after elections")
	if traces := must(filepath.Glob(where + "/*/saved-*")); len(traces) != 2*3 {
		t.Errorf("three eras have left the traces %v", traces)
	}
	a.rollBackTo(past[len(past)-1:])
	must(0, a.session.Unlink(t.Context(), "old"))
	a.collects(1, "a blob of an era that the monitors no longer keep")
}

func TestABlobOfAnOlderReleaseIsReadAndGoesOnlyOnTheAdministratorsWord(t *testing.T) {
	where := t.TempDir()
	a := newArchive(t, where)
	file := a.write("f", "text")
	older := file.Locator[:strings.LastIndex(file.Locator, "-")]
	must(0, os.Rename(filepath.Join(where, file.Locator), filepath.Join(where, older)))
	a.holds(a.point(file.Inode, client.Content{Size: file.Size, Digest: file.Digest, Locator: older}), "text")
	must(0, a.session.Unlink(t.Context(), "f"))
	a.collects(0, "a blob that names no era")
	if got := must(a.CollectAcceptingLoss(t.Context(), a.client, false)); got.Unreferenced != 1 {
		t.Errorf("on the administrator's word: %+v", got)
	}
}

// The clone has saved only in its first cell, and its second still has the file.
func TestACloneThatShowsInOneCellIsSparedInAll(t *testing.T) {
	a := newArchive(t, t.TempDir())
	a.cell.Grow(1)
	a.client = a.dial(gatewaytest.Admin)
	a.session = must(a.client.OpenSession(t.Context(), time.Minute))
	must(0, blob.Resume(t.Context(), a.client))
	a.Store = must(blob.Open(t.Context(), a.client, ""))
	must(a.session.MakeVolume(t.Context(), "v", 0o755, "cell-1"))
	shared := a.save("v/shared", "text")
	a.putForgotten(100)
	must(0, a.session.Unlink(t.Context(), "v/shared"))
	a.collects(0, "beside a clone")
	a.holds(shared, "text")
}

// The collection has the lineage of one history, and hears from the other that the file is gone.
func TestARollbackDuringACollectionCostsNoBlob(t *testing.T) {
	a := newArchive(t, t.TempDir())
	past := a.elect()
	file := a.save("f", "text")
	must(0, a.session.Unlink(t.Context(), "f"))
	var asked, rolledBack atomic.Bool
	a.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if !rolledBack.Load() && slices.ContainsFunc(calls, func(call meta.Call) bool { return call.At == file.Inode }) {
			asked.Store(true)
			return gatewaytest.Overloaded
		}
		return gatewaytest.Answered
	})
	var got blob.Collection
	var collection errgroup.Group
	collection.Go(func() (err error) {
		got, err = a.Collect(t.Context(), a.client, false)
		return err
	})
	gatewaytest.Eventually(t, "the collection asks for the file", asked.Load)
	a.rollBackTo(past)
	rolledBack.Store(true)
	must(0, collection.Wait())
	if got.Unreferenced != 0 || got.Spared != 1 {
		t.Fatalf("collected %+v", got)
	}
	a.holds(file, "text")
}
