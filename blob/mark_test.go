package blob_test

import (
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"ledgerline/blob"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func (a *archive) finishMark(m blob.Mark, files ...*meta.Attr) error {
	return a.FinishMark(a.Context(), m, "digest", func(visit func(string)) error {
		for _, file := range files {
			visit(file.Locator)
		}
		return nil
	})
}

func TestAMarkSparesWhatItsBackupNamesUntilItIsReleased(t *testing.T) {
	eachBackend(t, func(t *testing.T, where string) {
		a, ctx := newArchive(t, where), t.Context()
		a.write("f", "dead before")
		named := a.write("f", "named")
		first, second := must(a.BeginMark(ctx, "first")), must(a.BeginMark(ctx, "second"))
		a.write("f", "dead after")
		a.write("f", "living")
		must(0, a.finishMark(first, named))
		a.collects(0, "beside an export that runs, or was killed")
		must(0, a.finishMark(second, named))
		a.collects(2, "what no backup names")
		must(0, a.assign(where))

		must(0, a.ReleaseMark(ctx, first.ID))
		a.fails(a.ReleaseMark(ctx, first.ID), blob.ErrNoMark, "releasing it again")
		got := must(a.CollectAcceptingLoss(ctx, a.client, false))
		want := blob.Mark{ID: second.ID, Backup: "second", SHA256: "digest", Blobs: 1}
		if got.Marked == nil || got.Marked.Blobs != 1 || !slices.Equal(got.Marked.By, []blob.Sparing{{Mark: want, Spared: 1}}) {
			t.Errorf("the collection tells of %+v", got.Marked)
		}
		a.holds(named, "named")

		users := must(blob.OpenReadOnly(ctx, a.dial(gatewaytest.User), ""))
		a.fails(users.ReleaseMark(ctx, second.ID), meta.NotPermitted, "releasing as a user")
		_, err := users.BeginMark(ctx, "hers")
		a.fails(err, meta.NotPermitted, "marking as a user")
		if marks := must(a.Marks(ctx)); !slices.Equal(marks, []blob.Mark{want}) {
			t.Errorf("the marks are %+v", marks)
		}
		must(0, a.ReleaseMark(ctx, second.ID))
		a.collects(1, "once both are released")
	})
}

func TestACollectionThatIsRunningHeedsANewMark(t *testing.T) {
	for name, acceptsLoss := range map[string]bool{"careful": false, "accepting loss": true} {
		t.Run(name, func(t *testing.T) {
			a := newArchive(t, t.TempDir())
			file := a.save("f", "text")
			var asked, exported atomic.Bool
			a.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
				if !exported.Load() && slices.ContainsFunc(calls, func(call meta.Call) bool { return call.At == file.Inode }) {
					asked.Store(true)
					return gatewaytest.Overloaded
				}
				return gatewaytest.Answered
			})
			collect := a.Collect
			if acceptsLoss {
				collect = a.CollectAcceptingLoss
			}
			var collection errgroup.Group
			collection.Go(func() error {
				_, err := collect(t.Context(), a.client, false)
				return err
			})
			gatewaytest.Eventually(t, "the collection asks for the file", asked.Load)
			must(0, a.finishMark(must(a.BeginMark(t.Context(), "backup")), file))
			must(0, a.session.Unlink(t.Context(), "f"))
			exported.Store(true)
			must(0, collection.Wait())
			a.holds(file, "text")
		})
	}
}

func TestADamagedMarkSparesEverything(t *testing.T) {
	where := t.TempDir()
	a := newArchive(t, where)
	for what, spoil := range map[string]func(stem string) error{
		"no list":         func(stem string) error { return os.Remove(stem + ".blobs") },
		"a torn list":     func(stem string) error { return overwrite(stem+".blobs", "abc") },
		"an altered list": func(stem string) error { return overwrite(stem+".blobs", "abcdefgh") },
		"a torn record":   func(stem string) error { return overwrite(stem+".done", `{"sha256":"d`) },
	} {
		m := must(a.BeginMark(t.Context(), what))
		must(0, a.finishMark(m, a.write("f", "text")))
		must(0, a.session.Unlink(t.Context(), "f"))
		must(0, spoil(must(filepath.Glob(where + "/*/cells"))[0]+"/backup-"+m.ID))
		a.collects(0, what)
		must(0, a.ReleaseMark(t.Context(), m.ID))
		a.collects(1, "after "+what)
	}
}

func overwrite(path, text string) error {
	must(0, os.Remove(path))
	return os.WriteFile(path, []byte(text), 0o600)
}

func TestAMarkThatDidNotHoldCannotBeFinished(t *testing.T) {
	a := newArchive(t, t.TempDir())
	released := must(a.BeginMark(t.Context(), "released"))
	must(0, a.ReleaseMark(t.Context(), released.ID))
	a.fails(a.finishMark(released), blob.ErrNoMark, "finishing a mark that was released")

	left := must(a.BeginMark(t.Context(), "left behind"))
	must(0, blob.Assign(t.Context(), a.client, t.TempDir(), blob.RequireNothing))
	a.fails(a.finishMark(left), blob.ErrWrongStore, "finishing a mark in the former store")
}

func TestAStoreIsNotReplacedByACopyWithoutItsMarks(t *testing.T) {
	old, early, late := t.TempDir(), t.TempDir(), t.TempDir()
	a := newArchive(t, old)
	file := a.write("f", "text")
	must(0, os.CopyFS(early, os.DirFS(old)))
	must(0, a.finishMark(must(a.BeginMark(t.Context(), "backup")), file))
	must(0, os.CopyFS(late, os.DirFS(old)))
	a.fails(a.assign(early), blob.ErrIncomplete, "a copy from before the export")
	must(0, a.assign(late))
	a.Store = must(blob.Open(t.Context(), a.client, ""))
	must(0, a.session.Unlink(t.Context(), "f"))
	a.collects(0, "in the copy")
}
