package blob_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"reflect"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func must[T any](value T, err error) T { return gatewaytest.Must(value, err) }

// archive is a pretend cell and its store.
type archive struct {
	*testing.T
	*blob.Store
	cell    *gatewaytest.Cell
	client  *client.Client
	session *client.Session
}

func newArchive(t *testing.T, where string) *archive {
	return newArchiveOn(t, where, gatewaytest.Start(t, 1))
}

func newArchiveOn(t *testing.T, where string, cell *gatewaytest.Cell) *archive {
	a := &archive{T: t, cell: cell}
	a.client = a.dial(gatewaytest.Admin)
	a.session = must(a.client.OpenSession(t.Context(), time.Minute))
	must(0, a.trust(where))
	a.Store = must(blob.Open(t.Context(), a.client, ""))
	return a
}

func (a *archive) dial(caller meta.Caller) *client.Client {
	c := must(client.Dial(a.Context(), must(client.LoadConfig(a.cell.Config(caller))), client.Options{Patience: time.Minute}))
	a.Cleanup(c.Close)
	return c
}

// eachBackend runs a test on a folder and on a bucket.
func eachBackend(t *testing.T, test func(t *testing.T, where string)) {
	t.Run("folder", func(t *testing.T) { test(t, t.TempDir()) })
	t.Run("bucket", func(t *testing.T) { test(t, newFakeBucket(t).where+"/some/prefix") })
}

// put stores contents for a file, which it makes if need be, and returns the
// step that points the file at them.
func (a *archive) put(path, text string) (commit func() error) {
	file, err := a.client.Stat(a.Context(), path)
	if err != nil {
		file = must(a.session.Create(a.Context(), path, 0o644, client.Content{}))
	}
	content := must(a.Put(a.Context(), file, strings.NewReader(text), int64(len(text))))
	return func() error {
		_, err := a.session.Do(a.Context(), &meta.Request{
			Op: meta.OpSetAttr, At: file.Inode, IfVersion: file.Version, Set: meta.SetContent,
			Size: content.Size, Digest: content.Digest, Value: content.Locator,
		})
		return err
	}
}

// point names the file by its number, and so needs no version.
func (a *archive) point(inode uint64, content client.Content) *meta.Attr {
	return &must(a.session.Do(a.Context(), &meta.Request{
		Op: meta.OpSetAttr, At: inode, Set: meta.SetContent, Size: content.Size, Digest: content.Digest, Value: content.Locator,
	})).Attr
}

func (a *archive) write(path, text string) *meta.Attr {
	must(0, a.put(path, text)())
	return must(a.client.Stat(a.Context(), path))
}

func (a *archive) holds(file *meta.Attr, want string) {
	a.Helper()
	scratch := must(a.Fetch(a.Context(), file))
	defer scratch.Close()
	if got := must(io.ReadAll(scratch)); string(got) != want {
		a.Errorf("inode %d holds %.20q, want %.20q", file.Inode, got, want)
	}
}

// Collect first empties the trash, so that a test sees what else keeps a blob. trash_test.go does not.
func (a *archive) Collect(ctx context.Context, c *client.Client, dryRun bool) (blob.Collection, error) {
	must(0, a.client.EmptyTrash(a.Context()))
	return a.Store.Collect(ctx, c, dryRun)
}

func (a *archive) CollectAcceptingLoss(ctx context.Context, c *client.Client, dryRun bool) (blob.Collection, error) {
	must(0, a.client.EmptyTrash(a.Context()))
	return a.Store.CollectAcceptingLoss(ctx, c, dryRun)
}

func (a *archive) collects(want int, why string) {
	a.Helper()
	dry := must(a.Collect(a.Context(), a.client, true))
	if got := must(a.Collect(a.Context(), a.client, false)); !reflect.DeepEqual(got, dry) || got.Unreferenced != want {
		a.Fatalf("%s: collected %+v after a dry run's %+v, want %d", why, got, dry, want)
	}
}

func TestFetchChecksWhatItReturns(t *testing.T) {
	eachBackend(t, func(t *testing.T, where string) {
		a := newArchive(t, where)
		// It has holes, and is large enough for a bucket to take it in parts.
		text := strings.Repeat("text"+strings.Repeat("\x00", 1<<20), 17)
		file := a.write("f", text)
		a.holds(file, text)
		a.holds(&meta.Attr{Size: 3}, "\x00\x00\x00")
		if file.Digest != sha256.Sum256([]byte(text)) {
			t.Error("the digest is not the SHA-256 of the contents")
		}
		file = a.write("f", "short")
		for what, change := range map[string]func(*meta.Attr){
			"digest":   func(f *meta.Attr) { f.Digest[0]++ },
			"shrunk":   func(f *meta.Attr) { f.Size-- },
			"grown":    func(f *meta.Attr) { f.Size++ },
			"borrowed": func(f *meta.Attr) { f.Inode++ },
			"climbing": func(f *meta.Attr) { f.Locator = f.Locator[:16] + "/../" + f.Locator },
		} {
			wrong := *file
			change(&wrong)
			if _, err := a.Fetch(t.Context(), &wrong); err == nil {
				t.Errorf("%s: the contents were returned", what)
			}
		}
	})
}

func TestCollect(t *testing.T) {
	eachBackend(t, func(t *testing.T, where string) {
		a, ctx := newArchive(t, where), t.Context()
		a.collects(0, "an empty store")
		a.write("f", "first")
		a.write("f", "second")
		newArchive(t, where).collects(0, "another cluster's blobs")
		a.collects(1, "replaced contents")
		must(a.Put(ctx, &meta.Attr{Inode: 1 << 48}, strings.NewReader("x"), 1))
		a.collects(0, "a blob of a cell that was added since the client connected")

		winner, loser := a.put("f", "third"), a.put("f", "fourth")
		a.collects(0, "blobs on their way")
		must(0, winner())
		a.collects(2, "the replaced blob and the loser's")
		if err := loser(); !errors.Is(err, meta.VersionMismatch) {
			t.Fatalf("pointing at a collected blob: %v", err)
		}

		handle := must(a.session.Open(ctx, "f", meta.Read))
		must(0, a.session.Unlink(ctx, "f"))
		a.collects(0, "an open file with no name")
		a.holds(must(handle.Stat(ctx)), "third")
		must(0, handle.Close(ctx))
		a.collects(1, "a destroyed file")

		original := a.write("g", "moved")
		must(a.session.Mkdir(ctx, "d", 0o755))
		a.cell.Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{ // as an older gateway let it through
			Op: meta.OpCreate, Path: "d/g", Mode: 0o644, Size: original.Size, Digest: original.Digest, Value: original.Locator,
		}})
		must(0, a.session.Unlink(ctx, "g"))
		if got := must(a.CollectAcceptingLoss(ctx, a.client, false)); got.Unreferenced != 0 {
			t.Errorf("a locator that was moved to another inode, where no lineage vouches for the numbers: %+v", got)
		}
		a.collects(0, "a locator that was moved to another inode")
	})
}

func TestTheClientsView(t *testing.T) {
	a, ctx := newArchive(t, t.TempDir()), t.Context()
	must(a.session.MkdirAll(ctx, "deeds/1871/empty", 0o755))
	a.write("deeds/1871/mill.tiff", strings.Repeat("scan ", 5000))
	a.write("deeds/index", "mill")
	must(a.session.Create(ctx, "blank", 0o600, client.Content{}))
	must(a.session.Link(ctx, "deeds/index", "index"))
	must(a.session.Symlink(ctx, "deeds/index", "latest"))
	view := a.client.FS(ctx, a.Store)
	if err := fstest.TestFS(view, "deeds/1871/mill.tiff", "deeds/1871/empty", "blank", "index", "latest"); err != nil {
		t.Error(err)
	}
	if text := must(fs.ReadFile(view, "latest")); !bytes.Equal(text, []byte("mill")) {
		t.Errorf("read %q", text)
	}
	if _, err := view.Open("missing"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("opening a missing file: %v", err)
	}
	if _, err := a.dial(gatewaytest.User).FS(ctx, a.Store).Open("blank"); !errors.Is(err, fs.ErrPermission) {
		t.Errorf("opening another user's file: %v", err)
	}
}

// A restored file's locator names the cluster that was backed up.
func TestARestoredFilesLocatorOpensNoOtherFile(t *testing.T) {
	where := t.TempDir()
	secret := newArchive(t, where).write("secret", "sealed")
	restored := newArchive(t, where)
	restored.holds(secret, "sealed")
	thief := *secret
	thief.Inode++
	_, err := restored.Fetch(t.Context(), &thief)
	if err == nil {
		t.Error("a file's contents were read by giving its locator to another")
	}
}

// The gateway gives up on a search that a user has made long, or that her file keeps outrunning.
func TestAFileThatCannotBeFoundStopsNoCollection(t *testing.T) {
	a := newArchive(t, t.TempDir())
	a.write("f", "first")
	a.write("f", "second")
	kept := a.write("kept", "text")
	a.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if calls[0].Op == meta.OpPlaces {
			return gatewaytest.Overloaded
		}
		return gatewaytest.Answered
	})
	short := must(a.client.Do(t.Context(), &meta.Request{Op: meta.OpCreate, Path: "short backlink", Prefix: 1})).Attr
	must(a.Put(t.Context(), &short, strings.NewReader("x"), 1))
	if got := must(a.Collect(t.Context(), a.client, false)); got != (blob.Collection{Examined: 4, Unreferenced: 1, Unchecked: 1}) {
		t.Errorf("collected %+v", got)
	}
	a.holds(kept, "text")
}

func TestASaveOutlastsAnOverload(t *testing.T) {
	a := newArchive(t, t.TempDir())
	refusals := 0
	a.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if calls[0].Name != meta.StoreXattr || refusals == 8 { // more than a client's own retries
			return gatewaytest.Answered
		}
		refusals++
		return gatewaytest.Overloaded
	})
	a.holds(a.write("f", "text"), "text")
}

func TestACollectionFreesAFolderThatIsOutOfInodes(t *testing.T) {
	for garbage := range 2 {
		a := newArchive(t, t.TempDir())
		for range garbage + 1 {
			a.write("f", "text")
		}
		for _, name := range strings.Fields("a b c d e") {
			a.save(name, "text")
		}
		a.elect()
		before := a.CountNames(t.Context(), "/saved-")
		a.RunOutOfInodes(t.Context())
		a.collects(garbage, "in a full folder")
		if after := a.CountNames(t.Context(), "/saved-"); after >= before {
			t.Errorf("%d of %d traces are left", after, before)
		}
	}
}
