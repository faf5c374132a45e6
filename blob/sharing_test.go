package blob_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"ledgerline/blob"
)

// member is a user, whose group is the store's.
const member = 1001

// groupsFolder is as docs/MOUNT.md advises.
func groupsFolder(t *testing.T) string {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as another user")
	}
	where := t.TempDir()
	must(0, errors.Join(os.Chmod(filepath.Dir(where), 0o711), os.Chown(where, 0, member), os.Chmod(where, fs.ModeSetgid|0o770)))
	return where
}

func (a *archive) keepsMemberFrom(where, locator string) {
	a.Helper()
	path := filepath.Join(where, locator)
	asUser(member, func() {
		if found := must(filepath.Glob(where + "/*/??/*")); len(found) > 0 {
			a.Errorf("a member found %v", found)
		}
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
	where := groupsFolder(t)
	a := newArchive(t, where)
	deed := a.save("deed", "secret")
	a.keepsMemberFrom(where, deed.Locator)
	asUser(member, func() { a.holds(a.save("hers", "text"), "text") })
	a.holds(deed, "secret")
}

func TestAStoreThatAnOlderReleaseLeftOpenIsClosed(t *testing.T) {
	for what, command := range map[string]func(a *archive, where string){
		"collect":   func(a *archive, _ string) { a.collects(0, "an old store") },
		"store set": func(a *archive, where string) { must(0, a.assign(where)) },
	} {
		t.Run(what, func(t *testing.T) {
			where := groupsFolder(t)
			a := newArchive(t, where)
			deed := a.save("deed", "secret")
			must(0, filepath.WalkDir(where, func(path string, entry fs.DirEntry, err error) error {
				if err != nil || !entry.IsDir() {
					return err
				}
				return os.Chmod(path, fs.ModeSetgid|0o770)
			}))
			must(0, os.Chown(filepath.Dir(filepath.Join(where, deed.Locator)), member, -1))
			command(a, where)
			a.keepsMemberFrom(where, deed.Locator)
		})
	}
}

func TestACollectionTakesABlobFromItsWriter(t *testing.T) {
	where := groupsFolder(t)
	a := newArchive(t, where)
	var kept *os.File
	var locator string
	asUser(member, func() {
		locator = a.save("deed", "text").Locator
		must(0, os.Chmod(filepath.Join(where, locator), 0o600))
		kept = must(os.OpenFile(filepath.Join(where, locator), os.O_WRONLY, 0))
		spoilt := filepath.Join(where, a.save("spoilt", "text").Locator)
		must(0, errors.Join(os.Chmod(spoilt, 0o600), os.WriteFile(spoilt, []byte("fake"), 0)))
	})
	defer kept.Close()
	if got := must(a.Collect(t.Context(), a.client, false)); got != (blob.Collection{Examined: 2, Unguarded: 1}) {
		t.Errorf("collected %+v", got)
	}
	must(kept.WriteString("fake"))
	a.keepsMemberFrom(where, locator)
	a.holds(must(a.client.Stat(t.Context(), "deed")), "text")
}

// The policy is the one that docs/MOUNT.md gives for users' keys.
func TestABucketShowsNoContentsAndNeedsNoRightToDestroy(t *testing.T) {
	objects := s3mem.New()
	must(0, objects.CreateBucket("archive"))
	s3 := gofakes3.New(objects).Server()
	var limited atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		lists := strings.Trim(r.URL.Path, "/") == "archive"
		writes := r.Method == http.MethodPut && !r.URL.Query().Has("partNumber") || r.Method == http.MethodPost && r.URL.Query().Has("uploadId")
		if limited.Load() && (lists || r.Method == http.MethodDelete || writes && r.Header.Get("If-None-Match") != "*") {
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
