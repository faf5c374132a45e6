package blob_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"golang.org/x/sys/unix"

	"ledgerline/blob"
	"ledgerline/meta"
)

// member is a user, whose group is the store's.
const member = 1001

func reachableFolder(t *testing.T) string {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as another user")
	}
	where := t.TempDir()
	must(0, errors.Join(os.Chmod(filepath.Dir(where), 0o711), os.Chown(where, 0, member), os.Chmod(where, 0o755)))
	return where
}

// openToGroup leaves a store as older releases did, with some blobs that a member has saved.
func openToGroup(where string, hers ...*meta.Attr) {
	must(0, filepath.WalkDir(where, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		return errors.Join(os.Chown(path, -1, member), os.Chmod(path, fs.ModeSetgid|0o770))
	}))
	for _, file := range hers {
		must(0, os.Chown(filepath.Join(where, file.Locator), member, member))
	}
}

func (a *archive) keepsMemberFrom(where, locator string) {
	a.Helper()
	path := filepath.Join(where, locator)
	asUser(member, func() {
		if found := must(filepath.Glob(where + "/*/??/*")); len(found) > 0 {
			a.Errorf("a member found %v", found)
		}
		_, err := os.ReadFile(path)
		a.fails(err, fs.ErrPermission, "reading a blob")
		a.fails(os.Remove(path), fs.ErrPermission, "removing a blob")
		a.fails(os.Chmod(path, 0o600), fs.ErrPermission, "making it writable")
		a.fails(os.Chmod(filepath.Dir(path), 0o777), fs.ErrPermission, "opening its folder")
		for ; path != where; path = filepath.Dir(path) {
			a.fails(os.Rename(path, path+"-away"), fs.ErrPermission, "moving "+path)
		}
		cluster, _, _ := strings.Cut(locator, "/")
		a.fails(os.WriteFile(filepath.Join(where, cluster, "cells/forged"), nil, 0o600), fs.ErrPermission, "forging a lineage")
	})
}

func TestTheStoresGroupReadsAndDestroysNothingOfAnothers(t *testing.T) {
	where := reachableFolder(t)
	a := newArchive(t, where)
	deed := a.save("deed", "secret")
	a.keepsMemberFrom(where, deed.Locator)
	a.holds(deed, "secret")
}

func TestAFolderThatOthersMayWriteIsRefusedUnchanged(t *testing.T) {
	old := t.TempDir()
	a := newArchive(t, old)
	must(0, os.WriteFile(filepath.Join(old, "not of the store"), nil, 0o600))
	for _, where := range []string{t.TempDir(), old} {
		for _, mode := range []fs.FileMode{0o770, fs.ModeSticky | 0o703} {
			must(0, os.Chmod(where, mode))
			a.fails(a.assign(where), blob.ErrShared, "setting a folder of mode "+mode.String())
			if got := must(os.Stat(where)).Mode() &^ fs.ModeDir; got != mode {
				t.Errorf("its mode became %v", got)
			}
		}
	}
}

// She can store nothing that would be hers, even before the store has been closed.
func TestAUserCannotDestroyHerOwnRetainedDeposit(t *testing.T) {
	where := reachableFolder(t)
	a := newArchive(t, where)
	deed := a.save("deed", "text")
	must(a.session.Do(t.Context(), &meta.Request{Op: meta.OpRetain, Path: "deed", RetainMode: meta.Compliance, Until: math.MaxInt64}))
	depositFails := func() {
		_, err := a.Put(t.Context(), deed, strings.NewReader("hers"), 4)
		a.fails(err, fs.ErrPermission, "storing as a member")
	}
	openToGroup(where, deed)
	asUser(member, depositFails)
	must(0, a.assign(where))
	asUser(member, depositFails)
	a.keepsMemberFrom(where, deed.Locator)
	a.holds(deed, "text")
}

func TestAStoreThatAnOlderReleaseLeftOpenIsClosedAndItsBlobsTaken(t *testing.T) {
	for what, command := range map[string]func(a *archive, where string){
		"collect":   func(a *archive, _ string) { a.collects(0, "an old store") },
		"store set": func(a *archive, where string) { must(0, a.assign(where)) },
		"after chmod": func(a *archive, where string) {
			must(0, os.Chmod(where, 0o750))
			must(0, a.assign(where))
		},
	} {
		t.Run(what, func(t *testing.T) {
			where := reachableFolder(t)
			a := newArchive(t, where)
			deed := a.save("deed", "text")
			path := filepath.Join(where, deed.Locator)
			openToGroup(where, deed)
			must(0, os.Chown(filepath.Dir(path), member, -1))
			var kept *os.File
			asUser(member, func() {
				must(0, os.Chmod(path, 0o600))
				kept = must(os.OpenFile(path, os.O_WRONLY, 0))
			})
			defer kept.Close()
			command(a, where)
			must(kept.WriteString("fake"))
			a.keepsMemberFrom(where, deed.Locator)
			a.holds(deed, "text")
		})
	}
}

func TestABlobThatCannotBeTakenStopsNoCollectionAndIsTakenByTheNext(t *testing.T) {
	where := reachableFolder(t)
	a := newArchive(t, where)
	deed := a.save("deed", "text")
	a.save("doomed", "text")
	must(0, a.session.Unlink(t.Context(), "doomed"))
	openToGroup(where, deed)
	kept := must(os.OpenFile(filepath.Join(where, deed.Locator), os.O_WRONLY, 0))
	defer kept.Close()
	must(unix.FcntlInt(kept.Fd(), unix.F_SETLEASE, unix.F_WRLCK)) // as its owner may, so that nobody else can open it
	if got := must(a.Collect(t.Context(), a.client, false)); got != (blob.Collection{Examined: 2, Unreferenced: 1, Unguarded: 1}) {
		t.Errorf("collected %+v", got)
	}
	must(unix.FcntlInt(kept.Fd(), unix.F_SETLEASE, unix.F_UNLCK))
	a.collects(0, "once the lease has ended")
	must(kept.WriteString("fake"))
	a.holds(deed, "text")
}

func TestAnotherUserIsRefusedBeforeHerFirstSave(t *testing.T) {
	where := reachableFolder(t)
	a := newArchive(t, where)
	openToGroup(where)
	must(0, syscall.Seteuid(member))
	err := a.open("")
	must(0, syscall.Seteuid(0))
	a.fails(err, blob.ErrNotOwner, "opening the store as a member")
}

func TestAFoldersOwnerAndRootReadEachOthersBlobs(t *testing.T) {
	where := reachableFolder(t)
	must(0, os.Chown(where, member, member))
	a := newArchive(t, where)
	byRoot := a.save("f", "by root")
	var hers *meta.Attr
	asUser(member, func() {
		// Fetch would need her to have a right to $TMPDIR.
		if text, err := os.ReadFile(filepath.Join(where, byRoot.Locator)); string(text) != "by root" {
			t.Errorf("the owner reads %q (%v)", text, err)
		}
		hers = a.save("g", "hers")
	})
	a.holds(hers, "hers")
}

// The policy is the one that docs/operating/STORE.md gives for users' keys.
func TestABucketShowsNoContentsAndNeedsNoRightToDestroy(t *testing.T) {
	objects := s3mem.New()
	must(0, objects.CreateBucket("archive"))
	s3 := gofakes3.New(objects).Server()
	var limited atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		lists := strings.Trim(r.URL.Path, "/") == "archive"
		writes := r.Method == http.MethodPut && !r.URL.Query().Has("partNumber") || r.Method == http.MethodPost && r.URL.Query().Has("uploadId")
		if r.Header.Get("Authorization") == "" || limited.Load() && (lists || r.Method == http.MethodDelete || writes && r.Header.Get("If-None-Match") != "*") {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		s3.ServeHTTP(w, r)
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	a := newArchive(t, server.URL+"/archive")

	limited.Store(true)
	a.Store = must(blob.Open(t.Context(), a.client, ""))
	text := strings.Repeat("secret", 3<<20) // it goes in parts
	for _, text := range []string{"first", "second", "secret"} {
		a.holds(a.save("small", text), text)
	}
	large := a.save("large", text)
	a.holds(large, text)
	limited.Store(false)
	a.collects(2, "with an administrator's keys")

	copied := t.TempDir()
	for _, object := range must(objects.ListBucket("archive", nil, gofakes3.ListBucketPage{})).Contents {
		stored := must(io.ReadAll(must(objects.GetObject("archive", object.Key, nil)).Contents))
		if bytes.Contains(stored, []byte("secret")) || strings.Contains(object.Key, "+") {
			t.Errorf("%s can be read with the bucket's keys alone", object.Key)
		}
		path := filepath.Join(copied, object.Key)
		must(0, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, stored, 0o400)))
	}
	must(0, a.assign(copied))
	a.Store = must(blob.Open(t.Context(), a.client, ""))
	a.holds(large, text)
}
