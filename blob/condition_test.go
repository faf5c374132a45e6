package blob_test

import (
	"net/http"
	"strings"
	"syscall"
	"testing"

	"ledgerline/blob"
)

// refuseIf has the bucket give one answer to some requests, and serve the others.
func (b *fakeBucket) refuseIf(status int, code string, refuses func(*http.Request) bool) {
	b.serveWith(func(w http.ResponseWriter, r *http.Request) {
		if refuses(r) {
			refuse(w, r, status, code)
		} else {
			b.s3.ServeHTTP(w, r)
		}
	})
}

func isPut(r *http.Request) bool { return r.Method == http.MethodPut }

// freeze moves the objects whose names end so to a cold storage class.
func (b *fakeBucket) freeze(suffix string) {
	b.refuseIf(http.StatusForbidden, "InvalidObjectState", func(r *http.Request) bool {
		return r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, suffix)
	})
}

func TestAFullBucketGivesENOSPCAndCanBeCollected(t *testing.T) {
	for code, status := range map[string]int{"XMinioStorageFull": 507, "Unheard": 507, "XMinioAdminBucketQuotaExceeded": 400, "QuotaExceeded": 403} {
		t.Run(code, func(t *testing.T) {
			b := newFakeBucket(t)
			a := newArchive(t, b.where)
			dead, file := a.save("f", "dead"), a.save("f", "text")
			a.elect()
			b.refuseIf(status, code, isPut)
			for _, text := range []string{"short", textInParts(t)} {
				_, err := a.Put(t.Context(), file, strings.NewReader(text), int64(len(text)))
				a.fails(err, syscall.ENOSPC, "a save")
			}
			a.collects(1, "a full bucket")
			if b.shows("", blobName(dead)) > 0 {
				t.Error("the dead blob is left")
			}
			b.serveWith(b.s3.ServeHTTP)
			a.collects(0, "once it has room")
			if b.shows("", "/reign-") == 0 {
				t.Error("the link was never stored")
			}
		})
	}
}

func TestAnInternalErrorThatNamesAFullDiskGivesENOSPC(t *testing.T) {
	b := newFakeBucket(t)
	a := newArchive(t, b.where)
	file := a.save("f", "text")
	b.serveWith(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "<Error><Code>InternalError</Code><Message>cause(no space left on device)</Message></Error>", http.StatusInternalServerError)
	})
	_, err := a.Put(t.Context(), file, strings.NewReader("more"), 4)
	a.fails(err, syscall.ENOSPC, "a save")
}

func TestACollectionRemovesBeforeAnyWriteCanFail(t *testing.T) {
	b := newFakeBucket(t)
	a := newArchive(t, b.where)
	dead := a.save("f", "dead")
	a.save("f", "text")
	a.elect()
	b.refuseIf(http.StatusForbidden, "AccessDenied", isPut) // so some servers say that they are full
	_, err := a.Collect(t.Context(), a.client, false)
	if err == nil || b.shows("", blobName(dead)) > 0 {
		t.Errorf("it gave %v, and left %d dead blobs", err, b.shows("", blobName(dead)))
	}
}

func TestWhatIsDroppedFromTheTrashOfAFullStoreIsFound(t *testing.T) {
	blob.TakeEveryStoreForLarge(t)
	b := newFakeBucket(t)
	a, ctx := newArchive(t, b.where), t.Context()
	dropped := a.write("f", "dead")
	a.gives(blob.Collection{Examined: 1}, "the first sweep")
	a.write("f", "text")
	b.refuseIf(http.StatusInsufficientStorage, "XMinioStorageFull", isPut)
	must(0, a.client.EmptyTrash(ctx))
	a.fails(a.NoteDropped(ctx, []string{dropped.Locator}), nil, "telling of a dropped record")
	a.gives(blob.Collection{Examined: 2, Unreferenced: 1, Full: true}, "in a store that stays full")
}

func TestAColdObjectIsNotBlamed(t *testing.T) {
	b := newFakeBucket(t)
	a := newArchive(t, b.where)
	file := a.write("f", largeText(1))
	for _, name := range []string{blobName(file), blobName(file) + ".hashes"} {
		b.freeze(name)
		a.fails(a.Check(t.Context(), file, nil), blob.ErrCold, "checking "+name)
	}
}

func TestAColdMarkSparesEveryBlob(t *testing.T) {
	b := newFakeBucket(t)
	a, ctx := newArchive(t, b.where), t.Context()
	a.write("f", "in no backup")
	named := a.write("f", "in the backup")
	must(0, a.finishMark(must(a.BeginMark(ctx, "backup")), named))
	a.write("f", "text")
	for _, part := range []string{".done", ".blobs"} {
		b.freeze(part)
		got := must(a.Collect(ctx, a.client, false))
		if got.Unreferenced != 0 || got.Marked.Blobs != 2 || !got.Marked.By[0].Cold || got.Marked.By[0].Damaged {
			t.Errorf("with a cold %s, collected %+v and kept %+v", part, got, got.Marked)
		}
	}
	b.freeze(".done")
	if marks := must(a.Marks(ctx)); len(marks) != 1 || !marks[0].Cold || marks[0].Missing {
		t.Errorf("the marks are %+v", marks)
	}
	a.fails(a.assign(b.where), blob.ErrCold, "setting a store whose mark cannot be checked")
	b.serveWith(b.s3.ServeHTTP)
	a.collects(1, "once the mark is restored")
}

func TestAColdNoteMakesACollectionSweep(t *testing.T) {
	blob.TakeEveryStoreForLarge(t)
	b := newFakeBucket(t)
	a, ctx := newArchive(t, b.where), t.Context()
	dropped := a.write("f", "dead")
	a.gives(blob.Collection{Examined: 1}, "the first sweep")
	a.write("f", "text")
	must(0, a.client.EmptyTrash(ctx))
	must(0, a.NoteDropped(ctx, []string{dropped.Locator}))
	b.refuseIf(http.StatusForbidden, "InvalidObjectState", func(r *http.Request) bool {
		return r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/dead-")
	})
	a.gives(blob.Collection{Examined: 2, Unreferenced: 1}, "beside a cold note")
}
