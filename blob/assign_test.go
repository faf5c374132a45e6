package blob_test

import (
	"errors"
	"io/fs"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"ledgerline/blob"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func (a *archive) fails(err, want error, what string) {
	a.Helper()
	if !errors.Is(err, want) {
		a.Errorf("%s: got %v, want %v", what, err, want)
	}
}

func (a *archive) open(where string) error {
	_, err := blob.Open(a.Context(), a.client, where)
	return err
}

func TestOnlyTheClustersStoreOpens(t *testing.T) {
	eachBackend(t, func(t *testing.T, where string) {
		a := newArchive(t, where)
		a.fails(a.open(where), nil, "its own store")
		a.fails(a.open(where+"/mistyped"), blob.ErrWrongStore, "a place that does not exist")
		other := newArchive(t, t.TempDir())
		other.fails(other.open(where), blob.ErrWrongStore, "another cluster's store")

		// A restored cluster has the attribute of the one that was backed up.
		assignment := must(a.client.GetXattr(t.Context(), "/", meta.StoreXattr))
		must(other.session.SetXattr(t.Context(), "/", meta.StoreXattr, assignment))
		other.fails(other.open(""), blob.ErrNoStore, "a restored cluster")
		must(0, other.trust(where))
		other.fails(other.open(""), nil, "a restored cluster that was given a store")
		a.fails(a.open(""), nil, "the first cluster afterwards")
	})
}

func TestMovingAStore(t *testing.T) {
	old, moved, stale := t.TempDir(), t.TempDir(), t.TempDir()
	a := newArchive(t, old)
	must(0, os.CopyFS(stale, os.DirFS(old)))
	file := a.write("f", "text")
	a.fails(blob.Assign(t.Context(), a.client, stale, blob.RequireContents), blob.ErrIncomplete, "a copy from before a write")
	must(0, os.CopyFS(moved, os.DirFS(old)))
	a.fails(blob.Assign(t.Context(), a.dial(gatewaytest.User), moved, blob.RequireContents), meta.NotPermitted, "as a user")
	must(0, blob.Assign(t.Context(), a.client, moved, blob.RequireContents))

	_, err := a.Put(t.Context(), file, strings.NewReader("late"), 4)
	a.fails(err, blob.ErrWrongStore, "writing to the former store")
	a.fails(a.open(old), blob.ErrWrongStore, "the former store")
	a.fails(a.open(stale), blob.ErrWrongStore, "a copy of the former store")
	a.Store = must(blob.Open(t.Context(), a.client, ""))
	a.holds(file, "text")

	a.fails(blob.Assign(t.Context(), a.client, stale+"/missing", blob.RequireNothing), fs.ErrNotExist, "a folder that does not exist")
	a.fails(blob.Assign(t.Context(), a.client, stale, blob.RequireNothing), nil, "accepting the loss")
}

// asUser calls do on a thread that the file system takes for a user's, and that ends with it.
func asUser(uid int, do func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		must(0, errors.Join(syscall.Setfsgid(uid), syscall.Setfsuid(uid)))
		do()
	}()
	<-done
}
