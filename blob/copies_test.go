package blob_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func copyOfStore(t *testing.T, where string) string {
	copied := t.TempDir()
	must(0, os.CopyFS(copied, os.DirFS(where)))
	return copied
}

// takeAddress puts a copy in a store's place, and returns where the store is then.
func takeAddress(t *testing.T, copied, where string) (oldDisk string) {
	oldDisk = t.TempDir() + "/old"
	must(0, errors.Join(os.Rename(where, oldDisk), os.Rename(copied, where)))
	return oldDisk
}

func (a *archive) markFiles(files ...*meta.Attr) blob.Mark {
	m := must(a.BeginMark(a.Context(), "backup"))
	must(0, a.FinishMarkOf(a.Context(), m, "digest", func(visit func(*meta.Attr)) error {
		for _, file := range files {
			visit(file)
		}
		return nil
	}))
	return m
}

func TestACopyIsNotComparedWithItself(t *testing.T) {
	for _, inTrash := range []bool{false, true} {
		where := t.TempDir()
		a := newArchive(t, where)
		file := a.write("f", "text")
		copied := copyOfStore(t, where)
		must(0, overwrite(filepath.Join(copied, file.Locator), "te"))
		if inTrash {
			a.unlink("f")
			must(0, os.Remove(filepath.Join(copied, file.Locator)))
		}
		must(0, errors.Join(os.Rename(where, t.TempDir()+"/old"), os.Symlink(copied, where)))
		a.fails(a.assign(copied), blob.ErrIncomplete, "a bad copy to which the former address leads")
	}
}

func TestANewStoreMustHaveWhatABackupNames(t *testing.T) {
	for _, atSameAddress := range []bool{false, true} {
		where := t.TempDir()
		a := newArchive(t, where)
		dead, named := a.write("f", "dead"), a.write("f", "text")
		a.markFiles(named)
		a.unlink("f")
		must(0, a.client.EmptyTrash(t.Context()))
		assign := func(spoil func(copied string) error) error {
			copied := copyOfStore(t, where)
			must(0, spoil(copied))
			if !atSameAddress {
				return a.assign(copied)
			}
			oldDisk := takeAddress(t, copied, where)
			defer takeAddress(t, oldDisk, where)
			return a.assign(where)
		}
		a.fails(assign(func(dir string) error { return os.Remove(dir + "/" + named.Locator) }), blob.ErrIncomplete, "a missing blob")
		a.fails(assign(func(dir string) error { return overwrite(dir+"/"+named.Locator, "test") }), blob.ErrIncomplete, "an altered blob")
		if t.Failed() {
			return
		}
		a.holds(a.save("g", "saves go on"), "saves go on")
		a.fails(assign(func(dir string) error { return os.Remove(dir + "/" + dead.Locator) }), nil, "no garbage")
	}
}

func TestANewStoreMustHaveWhatAnotherHistoryNeeds(t *testing.T) {
	where := t.TempDir()
	a := newArchive(t, where)
	forgotten := a.putForgotten(100)
	copied := copyOfStore(t, where)
	must(0, os.Remove(filepath.Join(copied, forgotten.Locator)))
	a.fails(a.assign(copied), blob.ErrIncomplete, "a copy without what a rollback undid")
	a.fails(a.assign(copyOfStore(t, where)), nil, "a true copy")
}

func TestAMarkThatTheStoreLacksIsMissed(t *testing.T) {
	where := t.TempDir()
	a := newArchive(t, where)
	file := a.write("f", "text")
	early := copyOfStore(t, where)
	m := a.markFiles(file)
	takeAddress(t, early, where)
	a.fails(a.assign(where), blob.ErrIncomplete, "a copy from before the export")
	a.unlink("f")
	a.collects(0, "in that copy")
	must(0, a.ReleaseMark(t.Context(), m.ID))
	a.fails(a.assign(where), nil, "once the mark is released")
	a.collects(1, "once the mark is released")
}

func TestAStreamIsSavedWholeAfterACopyTookTheAddress(t *testing.T) {
	for _, isAssigned := range []bool{true, false} {
		where, text := t.TempDir(), largeText(1)
		a := newArchive(t, where)
		stream, file := a.stream("f", text[:1000])
		takeAddress(t, copyOfStore(t, where), where)
		if isAssigned {
			must(0, a.assign(where))
		}
		must(stream.Write([]byte(text[1000:])))
		file = a.point(file.Inode, must(stream.Put(file)))
		must(0, a.Confirm(t.Context(), file))
		a.fails(a.Check(t.Context(), file, nil), nil, "reading it back")
	}
}

// interrupted calls a function before it is read.
type interrupted struct {
	*strings.Reader
	before func()
}

func (r interrupted) ReadAt(buffer []byte, offset int64) (int, error) {
	r.before()
	return r.Reader.ReadAt(buffer, offset)
}

func TestNoSaveIsConfirmedOnADiskThatACopyHasReplaced(t *testing.T) {
	ctx, where := t.Context(), t.TempDir()
	a := newArchive(t, where)
	replaceBy := func(copied string) (oldDisk string) {
		defer func() { must(0, a.assign(where)) }()
		return takeAddress(t, copied, where)
	}
	file := a.write("f", "old")
	move := sync.OnceFunc(func() { replaceBy(copyOfStore(t, where)) })
	file = a.point(file.Inode, must(a.Put(ctx, file, interrupted{strings.NewReader("text"), move}, 4)))
	a.fails(errors.Join(a.Confirm(ctx, file), a.Check(ctx, file, nil)), nil, "a blob that was being written")
	if t.Failed() {
		return
	}

	elsewhere := t.TempDir() + "/share"
	must(0, os.Symlink(where, elsewhere))
	lagging := must(blob.Open(ctx, a.client, elsewhere))
	copied := copyOfStore(t, where)
	commit := a.put("f", "late")
	must(0, errors.Join(os.Remove(elsewhere), os.Symlink(replaceBy(copied), elsewhere), commit()))
	file = must(a.client.Stat(ctx, "f"))
	a.fails(a.Confirm(ctx, file), meta.OutcomeUnknown, "a blob that was written, and not yet pointed at")
	_, err := lagging.Put(ctx, file, strings.NewReader("text"), 4)
	a.fails(err, blob.ErrWrongStore, "a machine that still has the old disk")
}

func TestACollectionPutsTheLastReleasesMarksOnTheRoll(t *testing.T) {
	where := t.TempDir()
	a := newArchive(t, where)
	file := a.write("f", "text")
	early, withoutRoll := copyOfStore(t, where), must(a.client.GetXattr(t.Context(), "/", meta.StoreXattr))
	a.markFiles(file)
	must(a.session.SetXattr(t.Context(), "/", meta.StoreXattr, withoutRoll))
	end := must(filepath.Glob(where + "/*/cells/*.done"))[0]
	record, _, _ := strings.Cut(string(must(os.ReadFile(end))), `,"sums_sha256"`)
	must(0, errors.Join(overwrite(end, record+"}"), os.RemoveAll(strings.TrimSuffix(end, "done")+"sums")))
	a.unlink("f")
	a.collects(0, "beside the mark")
	a.fails(a.assign(where), nil, "the store itself")

	lacking := copyOfStore(t, where)
	must(0, os.Remove(filepath.Join(lacking, file.Locator)))
	for what, copied := range map[string]string{"mark": early, "blob": lacking} {
		takeAddress(t, copied, where)
		a.fails(a.assign(where), blob.ErrIncomplete, "a copy without the "+what)
	}
}

func TestANewStoreMustHaveThePieceHashesOfWhatABackupNames(t *testing.T) {
	where := t.TempDir()
	a := newArchive(t, where)
	a.markFiles(a.write("f", largeText(1)))
	a.unlink("f")
	must(0, a.client.EmptyTrash(t.Context()))
	copied := copyOfStore(t, where)
	must(0, os.Remove(must(filepath.Glob(copied + "/*/*/*.large.*"))[0]))
	a.fails(a.assign(copied), blob.ErrIncomplete, "a copy without them")
	a.fails(a.assign(copyOfStore(t, where)), nil, "a true copy")
}

func TestACopyFromTheMiddleOfAnExportIsRefused(t *testing.T) {
	where := t.TempDir()
	a := newArchive(t, where)
	m := a.markFiles(a.write("f", "text"))
	for _, part := range must(filepath.Glob(where + "/*/*/*" + m.ID + ".*")) {
		must(0, os.Remove(part))
	}
	if marks := must(filepath.Glob(where + "/*/*/*" + m.ID + "*")); len(marks) != 1 {
		t.Fatalf("the store has %q, and not only the mark's first part", marks)
	}
	a.fails(a.assign(where), blob.ErrIncomplete, "a copy with the start of a mark")
}

func TestNoWriteOnlySaveIsConfirmedOnADiskThatACopyHasReplaced(t *testing.T) {
	for _, want := range []error{meta.OutcomeUnknown, nil} {
		ctx, where := t.Context(), t.TempDir()
		a := newArchive(t, where)
		file := must(a.session.Create(ctx, "f", 0o622, client.Content{}))
		user := a.dial(gatewaytest.User)
		hers, copied := must(blob.Open(ctx, user, "")), copyOfStore(t, where)
		content := must(hers.Put(ctx, file, strings.NewReader("text"), 4))
		if want == nil {
			copied = copyOfStore(t, where)
		}
		takeAddress(t, copied, where)
		must(0, a.assign(where))
		a.session = must(user.OpenSession(ctx, time.Minute))
		a.fails(hers.Confirm(ctx, a.point(file.Inode, content)), want, "a save whose reply hides the locator")
	}
}
