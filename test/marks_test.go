package test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/meta"
)

func TestACollectionSparesWhatABackupNames(t *testing.T) {
	r := start(t, noStandbys)
	r.awaitWhole()
	r.abandon()
	where, file := t.TempDir(), filepath.Join(t.TempDir(), "backup")
	r.must(blob.Assign(r.patiently(), r.client, where, blob.RequireContents))
	store := r.reachContents()
	session, err := r.client.OpenSession(r.patiently(), time.Hour)
	r.must(err)
	earlier, plain, linked := r.saveOwnName("earlier"), r.saveOwnName("plain"), r.saveOwnName("linked")
	_, err = session.Link(r.patiently(), "linked", "link")
	r.must(err)
	r.must(session.Unlink(r.patiently(), "earlier"))

	if _, err = r.command("export", file, "--store", t.TempDir()); err == nil {
		t.Error("an export that could not reach the store succeeded")
	}
	if _, err = r.command("export", filepath.Join(file, "missing", "backup")); err == nil {
		t.Error("an export into a missing folder succeeded")
	}
	r.mustCommand("trash", "drop", "/")
	r.mustCommand("export", file, "--store", t.TempDir(), "--no-mark")
	r.mustCommand("export", file)
	marks, err := store.Marks(r.patiently())
	if err != nil || len(marks) != 1 || marks[0].Blobs != 2 {
		t.Fatalf("the exports left the marks %+v (%v)", marks, err)
	}

	for _, name := range []string{"plain", "linked", "link"} {
		r.must(session.Unlink(r.patiently(), name))
	}
	expectGone := func(files ...*meta.Attr) {
		for _, file := range files {
			if _, err := os.Stat(filepath.Join(where, file.Locator)); err == nil {
				t.Errorf("%s was not collected", file.Locator)
			}
		}
	}
	r.mustCommand("trash", "drop", "/")
	r.mustCommand("collect")
	r.expectContents(store, plain, "plain")
	r.expectContents(store, linked, "linked")
	expectGone(earlier)
	r.mustCommand("store", "release", marks[0].ID)
	r.mustCommand("collect")
	expectGone(plain, linked)
}
