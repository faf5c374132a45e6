package blob_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/tools/health"
	"ledgerline/meta"
)

func (a *archive) assign(where string) error {
	return blob.Assign(a.Context(), a.client, where, blob.RequireContents)
}

// refusesToCollect also looks whether a blob is still there.
func (a *archive) refusesToCollect(want error, file *meta.Attr, what string) {
	a.Helper()
	_, err := a.Collect(a.Context(), a.client, false)
	a.fails(err, want, "collecting "+what)
	a.holds(file, "text")
}

// drawNumbers has the cell of a directory come further.
func (a *archive) drawNumbers(dir string, count int) {
	for range count {
		must(a.client.Do(a.Context(), &meta.Request{Op: meta.OpSetAttr, Path: dir}))
	}
}

func (a *archive) runIn(machine, dir string) {
	a.cell.RunIn(machine, dir)
	gatewaytest.Eventually(a, "the status to show the folder", func() bool {
		monitor := must(a.client.Status(a.Context())).Cells[0].Nodes[0]
		return monitor.Machine == machine && strings.HasPrefix(monitor.Dir, dir+"/")
	})
}

func TestACellThatBeganAgainIsNotGivenItsOldStore(t *testing.T) {
	eachBackend(t, func(t *testing.T, where string) {
		a := newArchive(t, where)
		file := a.write("f", "text")
		a.cell.Empty()
		a.drawNumbers("/", 50)
		a.fails(a.assign(where), blob.ErrOtherFounding, "setting the old store")
		a.fails(blob.Assign(t.Context(), a.client, where, blob.RequireNothing), blob.ErrOtherFounding, "setting it though incomplete")
		a.refusesToCollect(blob.ErrOtherFounding, file, "in the new cell")
	})
}

func TestASecondCellThatBeganAgainCollectsNothingOfItsFormerSelf(t *testing.T) {
	where := t.TempDir()
	a := newArchive(t, where)
	second := a.cell.Grow(1)[1]
	a.client = a.dial(gatewaytest.Admin)
	a.session = must(a.client.OpenSession(t.Context(), time.Minute))
	a.Store = must(blob.Open(t.Context(), a.client, ""))
	must(a.session.MakeVolume(t.Context(), "v", 0o755, "cell-1"))
	a.write("v/f", "old")
	file := a.write("v/f", "text")
	a.refusesToCollect(blob.ErrNoStore, file, "in a cell that was only just added")
	must(0, blob.Resume(t.Context(), a.client))
	a.collects(1, "once the added cell knows the store")

	second.Empty()
	for range 50 {
		must(a.client.Do(t.Context(), &meta.Request{Op: meta.OpSetAttr, At: 1<<48 | meta.Root}))
	}
	a.refusesToCollect(blob.ErrNoStore, file, "before the new cell knows the store")
	a.fails(blob.Resume(t.Context(), a.client), blob.ErrOtherFounding, "starting, which only warns")
	a.collects(0, "in the new cell")
	a.holds(file, "text")

	a.session = must(a.client.OpenSession(t.Context(), time.Minute))
	must(a.session.MakeVolume(t.Context(), "w", 0o755, "cell-1"))
	a.write("w/f", "old")
	later := a.write("w/f", "later")
	must(0, a.assign(where))
	a.Store = must(blob.Open(t.Context(), a.client, ""))
	a.collects(1, "of the new cell's own blobs")
	a.holds(later, "later")
	a.holds(file, "text")
}

func TestACopyOfAFolderLeavesTheOriginalsStoreAlone(t *testing.T) {
	original, copied := t.TempDir(), t.TempDir()
	where := filepath.Join(original, "contents")
	must(0, os.Mkdir(where, 0o700))
	a := newArchive(t, where)
	a.runIn("local", original)
	must(0, a.assign(where))
	file := a.write("f", "text")
	must(0, os.CopyFS(copied, os.DirFS(original)))
	markers := must(filepath.Glob(where + "/*/store-*"))

	a.runIn("local", copied)
	must(0, a.session.Unlink(t.Context(), "f"))
	a.refusesToCollect(blob.ErrMoved, file, "in the copy")
	a.fails(blob.Resume(t.Context(), a.client), blob.ErrMoved, "starting the copy")
	_, err := blob.Open(t.Context(), a.dial(gatewaytest.User), "")
	a.fails(err, blob.ErrMoved, "opening the store as a user")
	_, err = a.Put(t.Context(), file, strings.NewReader("late"), 4)
	a.fails(err, blob.ErrMoved, "saving in the copy")
	a.expectAlarm(true)

	must(0, a.assign(filepath.Join(copied, "contents")))
	originals := a.Store
	a.Store = must(blob.Open(t.Context(), a.client, ""))
	a.collects(1, "in the copy's own store")
	a.Store = originals
	a.holds(file, "text")
	_, err = os.Stat(markers[0])
	a.fails(err, nil, "looking for the original's marker")
}

func TestWhatCountsAsAMove(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "cell")
	renew := func() {
		must(0, os.Rename(dir, t.TempDir()+"/old"))
		must(0, os.Mkdir(dir, 0o700))
	}
	must(0, os.Mkdir(dir, 0o700))
	where := t.TempDir()
	a := newArchive(t, where)
	file := a.write("f", "text")

	a.runIn("local", dir)
	must(0, a.assign(where))
	renew()
	a.refusesToCollect(blob.ErrMoved, file, "in a copy at the same path, which shares the store")

	a.runIn("db1", "/var/lib/ledgerline")
	must(0, a.assign(where))
	a.Store = must(blob.Open(t.Context(), a.client, ""))
	a.runIn("db2", "/srv/ledgerline")
	a.collects(0, "after a machine was replaced")
	a.runIn("db1", "/tmp/copy")
	a.refusesToCollect(blob.ErrMoved, file, "in a copy of a deployment's data")
}

func TestAHalfCopiedStoreIsRefused(t *testing.T) {
	old := t.TempDir()
	a := newArchive(t, old)
	named := a.write("f", "text")
	nameless := a.write("g", "text")
	must(a.session.Open(t.Context(), "g", meta.Read))
	must(0, a.session.Unlink(t.Context(), "g"))
	for what, spoil := range map[string]func(dir string) error{
		"an empty blob":            func(dir string) error { return os.WriteFile(filepath.Join(dir, named.Locator), nil, 0o600) },
		"a blob of zeros":          func(dir string) error { return os.WriteFile(filepath.Join(dir, named.Locator), make([]byte, 4), 0o600) },
		"no blob for an open file": func(dir string) error { return os.Remove(filepath.Join(dir, nameless.Locator)) },
	} {
		next := t.TempDir()
		must(0, os.CopyFS(next, os.DirFS(old)))
		must(0, spoil(next))
		a.fails(a.assign(next), blob.ErrIncomplete, what)
		a.fails(a.open(old), nil, "the former store, after "+what)
	}

	// A file whose digest was always wrong keeps no true copy out.
	a.point(named.Inode, client.Content{Size: 4, Digest: meta.Digest{1}, Locator: named.Locator})
	next := t.TempDir()
	must(0, os.CopyFS(next, os.DirFS(old)))
	a.fails(a.assign(next), nil, "a true copy")
}

func TestAStoreIsNotReplacedWithoutABlobThatIsOnItsWay(t *testing.T) {
	old, next := t.TempDir(), t.TempDir()
	a := newArchive(t, old)
	a.write("f", "first")
	must(0, os.CopyFS(next, os.DirFS(old)))
	commit := a.put("f", "second")
	a.fails(a.assign(next), blob.ErrIncomplete, "a copy from before a save began")
	must(0, commit())
	file := must(a.client.Stat(t.Context(), "f"))
	a.fails(a.Confirm(t.Context(), file), nil, "confirming that save")
}

// The administrator's machine does not reach the former store, so that keeps its marker.
func TestNoSaveIsConfirmedIntoAStoreThatWasReplacedFromAfar(t *testing.T) {
	old, next := t.TempDir(), t.TempDir()
	a := newArchive(t, old)
	elsewhere := old + "-elsewhere"
	must(0, os.Rename(old, elsewhere))
	a.Store = must(blob.Open(t.Context(), a.client, elsewhere))
	commit := a.put("f", "text")
	must(0, a.assign(next))
	must(0, commit())
	file := must(a.client.Stat(t.Context(), "f"))
	a.fails(a.Confirm(t.Context(), file), meta.OutcomeUnknown, "confirming a save that was on its way")
	_, err := a.Put(t.Context(), file, strings.NewReader("late"), 4)
	a.fails(err, blob.ErrWrongStore, "beginning another")
}

func TestAnAssignThatWasKilledIsFinishedOrUndoneByTheNext(t *testing.T) {
	for _, undo := range []bool{true, false} {
		old, next := t.TempDir(), t.TempDir()
		a := newArchive(t, old)
		file := a.write("f", "text")
		must(0, os.CopyFS(next, os.DirFS(old)))
		open := must(a.client.GetXattr(t.Context(), "/", meta.StoreXattr))
		must(a.session.SetXattr(t.Context(), "/", meta.StoreXattr, `{"closing":"KILLED",`+open[1:]))
		a.fails(a.open(""), blob.ErrClosed, "opening meanwhile")
		_, err := a.Put(t.Context(), file, strings.NewReader("late"), 4)
		a.fails(err, blob.ErrClosed, "saving meanwhile")
		a.expectAlarm(true)
		if undo {
			next = old
		}
		must(0, a.assign(next))
		a.Store = must(blob.Open(t.Context(), a.client, ""))
		a.holds(a.write("f", "again"), "again")
		a.expectAlarm(false)
	}
}

// expectAlarm asks whether `status` and the console would say that the store takes no saves.
func (a *archive) expectAlarm(want bool) {
	a.Helper()
	status, extras, err := health.Read(a.Context(), a.client)
	must(0, err)
	alarms := strings.Join(health.Judge(status, extras)[0].Alarms, "; ")
	if strings.Contains(alarms, "no contents can be saved") != want {
		a.Errorf("the alarms are %q", alarms)
	}
}

// The copy shares a store that lies outside the folder, and is told that it may keep it.
func TestACopyThatTakesTheStoreSparesWhatTheOriginalHadSaved(t *testing.T) {
	where := t.TempDir()
	a := newArchive(t, where)
	a.runIn("local", t.TempDir())
	must(0, a.assign(where))
	originals := a.putForgotten(100)
	a.runIn("local", t.TempDir())
	a.fails(blob.Resume(t.Context(), a.client), blob.ErrMoved, "starting the copy")
	a.drawNumbers("/", 100)
	must(0, a.assign(where))
	a.Store = must(blob.Open(t.Context(), a.client, ""))
	a.collects(0, "in the copy")
	a.holds(originals, "text")
}

// The copy is on a new disk, which has been mounted in the old one's place.
func TestAHalfCopiedStoreIsRefusedAtTheSameAddress(t *testing.T) {
	where := t.TempDir()
	a := newArchive(t, where)
	path := filepath.Join(where, a.write("f", "text").Locator)
	must(0, os.Remove(path))
	a.fails(a.assign(where), blob.ErrIncomplete, "a missing blob")
	must(0, os.WriteFile(path, nil, 0o600))
	a.fails(a.assign(where), blob.ErrIncomplete, "an empty blob")
	a.fails(blob.Assign(t.Context(), a.client, where, blob.RequireNothing), nil, "setting it though incomplete")
	must(0, os.WriteFile(path, []byte("text"), 0o600))
	a.fails(a.assign(where), nil, "a true copy")
}
