package blob_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/meta"
)

// period is short of the sessions' lives, and far longer than a test takes.
const period = 10 * time.Minute

// newLargeArchive returns one that has been swept, so that collections work from the trash.
func newLargeArchive(t *testing.T, where string) *archive {
	blob.TakeEveryStoreForLarge(t)
	a := newArchive(t, where)
	a.session = must(a.client.OpenSession(t.Context(), time.Hour))
	must(0, a.client.SetTrashPeriod(t.Context(), period))
	a.write("bystander", "is never examined")
	a.gives(blob.Collection{Examined: 1}, "the first run")
	return a
}

func (a *archive) gives(want blob.Collection, why string) {
	a.Helper()
	got := must(a.Store.Collect(a.Context(), a.client, false))
	got.Marked, got.Stranger = nil, ""
	if got != want {
		a.Fatalf("%s: collected %+v, want %+v", why, got, want)
	}
}

func (a *archive) unlink(path string) {
	must(a.session.Do(a.Context(), &meta.Request{Op: meta.OpUnlink, Path: path}))
}

func TestACollectionFollowsTheTrash(t *testing.T) {
	eachBackend(t, func(t *testing.T, where string) {
		a := newLargeArchive(t, where)
		old, removed, linked := a.write("f", "old"), a.write("g", "removed"), a.write("h", "linked")
		a.write("f", "new")
		must(a.session.Do(t.Context(), &meta.Request{Op: meta.OpLink, Path: "h", ToPath: "i"}))
		a.unlink("g")
		a.unlink("h")
		a.gives(blob.Collection{FromTrash: true}, "within the period")
		swept := must(a.CollectWith(t.Context(), a.client, blob.CollectOptions{AcceptLoss: true}))
		if swept != (blob.Collection{Examined: 5, Trashed: 2}) {
			t.Errorf("a sweep within the period collected %+v", swept)
		}
		a.holds(old, "old")
		restored := must(a.session.Create(t.Context(), "restored", 0o644, client.Content{}))
		restored = a.point(restored.Inode, must(a.Duplicate(t.Context(), restored, removed)))

		a.cell.Skip(period + time.Minute)
		a.unlink("i")
		a.gives(blob.Collection{FromTrash: true, Examined: 3, Unreferenced: 2, Trashed: 1}, "after the period")
		a.holds(linked, "linked")
		a.holds(restored, "removed")
		if left := must(a.client.Gauges(t.Context(), 0)).Records; left != 1 {
			t.Errorf("%d records are left", left)
		}
		a.cell.Skip(2*period + time.Minute)
		a.gives(blob.Collection{Examined: 4, Unrecorded: 1}, "after a record has lapsed")
		a.cell.Skip(period + time.Minute)
		a.gives(blob.Collection{FromTrash: true, Examined: 1, Unreferenced: 1}, "a period later")
		a.gives(blob.Collection{FromTrash: true}, "after that sweep")
		a.put("f", "a crashed writer's")
		must(a.session.Do(t.Context(), &meta.Request{Op: meta.OpSetAttr, Path: "f", Set: meta.SetMtimeNow}))
		a.cell.Skip(30 * 24 * time.Hour)
		a.gives(blob.Collection{Examined: 4, Unreferenced: 1}, "after a month")
	})
}

func TestWhatWasMarkedOrDroppedEarlyNeedsNoSweep(t *testing.T) {
	eachBackend(t, func(t *testing.T, where string) {
		a := newLargeArchive(t, where)
		marked := a.write("f", "marked")
		mark := must(a.BeginMark(t.Context(), "backup"))
		a.unlink("f")
		a.cell.Skip(period + time.Minute)
		for range 2 {
			a.gives(blob.Collection{FromTrash: true, Examined: 1}, "beside a mark")
		}
		a.holds(marked, "marked")
		must(0, a.ReleaseMark(t.Context(), mark.ID))
		dropped, live := a.write("g", "dropped"), a.write("h", "live")
		a.unlink("g")
		must(0, a.client.EmptyTrash(t.Context()))
		must(0, a.NoteDropped(t.Context(), []string{dropped.Locator, live.Locator}))
		a.gives(blob.Collection{FromTrash: true, Examined: 3, Unreferenced: 2}, "after its release")
		a.gives(blob.Collection{FromTrash: true}, "in the end")
		a.holds(live, "live")
	})
}

func TestACollectionFromTheTrashSparesWhatAnotherHistoryMayPointAt(t *testing.T) {
	eachBackend(t, func(t *testing.T, where string) {
		a := newLargeArchive(t, where)
		shared := a.write("f", "shared")
		past := a.elect()
		a.save("g", "the clone's")
		a.rollBackTo(past)
		a.unlink("f")
		a.cell.Skip(period + time.Minute)
		a.gives(blob.Collection{FromTrash: true, Examined: 1, Spared: 1}, "beside a clone")
		a.holds(shared, "shared")
	})
}

func TestANewStoreMustHaveTheTrashToo(t *testing.T) {
	where, next := t.TempDir(), t.TempDir()
	a := newArchive(t, where)
	removed := a.write("f", "removed")
	a.unlink("f")
	must(0, exec.Command("cp", "-a", where+"/.", next).Run())
	must(0, os.Remove(filepath.Join(next, removed.Locator)))
	err := blob.Assign(t.Context(), a.client, next, blob.RequireContents)
	if !errors.Is(err, blob.ErrIncomplete) {
		t.Errorf("without the trash's blob: %v", err)
	}
	must(0, a.client.EmptyTrash(t.Context()))
	must(0, blob.Assign(t.Context(), a.client, next, blob.RequireContents))
}

// The cell says that an orphan is gone as soon as its holder has ended, but only the purge puts its record.
func TestASweepSparesAnOrphanThatThePurgeHasYetToRecord(t *testing.T) {
	a := newArchive(t, t.TempDir())
	first := a.write("f", "first")
	a.write("busy", "keeps the purge from reaching the orphan")
	open := func(path string) {
		must(a.session.Do(t.Context(), &meta.Request{Op: meta.OpOpen, Path: path, Access: meta.Write}))
	}
	var opening sync.WaitGroup
	for range 64 { // each has handles for one round of the purge
		opening.Go(func() {
			for range meta.PurgeWork / 8 {
				open("busy")
			}
		})
	}
	opening.Wait()
	open("f")
	a.unlink("busy")
	a.unlink("f")
	orphan := must(a.client.Do(t.Context(), &meta.Request{Op: meta.OpStat, At: first.Inode})).Attr
	last := a.point(orphan.Inode, must(a.Put(t.Context(), &orphan, strings.NewReader("last"), 4)))
	must(0, a.session.Close(t.Context()))
	must(a.Store.Collect(t.Context(), a.client, false))
	a.holds(last, "last")
}

func TestTheTrashMarkerOfAnEarlierReleaseIsNoOtherFounding(t *testing.T) {
	where := t.TempDir()
	a := newArchive(t, where)
	a.write("f", "dead")
	a.write("f", "text")
	cells := must(filepath.Glob(where + "/*/cells"))[0]
	must(0, os.WriteFile(cells+"/0-has-a-trash-so-use-a-newer-ledgerline", nil, 0o400))
	a.collects(1, "beside the marker")
	a.fails(a.assign(where), nil, "setting the store again")
}
