package blob_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"ledgerline/blob"
	"ledgerline/meta"
)

// textInParts returns one that buckets take in two parts, until the test ends.
func textInParts(t *testing.T) string {
	blob.SendInPartsOf(t, 100_000)
	return strings.Repeat("0123456789", 15_000)
}

// fakeBucket serves on loopback, through a handler that a test may replace.
type fakeBucket struct {
	objects *s3mem.Backend
	s3      http.Handler
	where   string
	handler atomic.Value
	// allowedUnsigned is the one method that needs no keys, if any.
	allowedUnsigned atomic.Value
}

// ofAVersion follows a method in allowedUnsigned, for the requests that name a version.
const ofAVersion = " of a version"

func newFakeBucket(t *testing.T) *fakeBucket {
	b := &fakeBucket{objects: s3mem.New()}
	must(0, b.objects.CreateBucket("archive"))
	b.s3 = copyingParts(gofakes3.New(b.objects).Server())
	b.serveWith(b.s3.ServeHTTP)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		right := r.Method
		if r.URL.Query().Has("versionId") {
			right += ofAVersion
		}
		if r.Header.Get("Authorization") == "" && b.allowedUnsigned.Load() != right {
			refuse(w, r, http.StatusForbidden, "AccessDenied")
			return
		}
		b.handler.Load().(http.HandlerFunc)(w, r)
	}))
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	b.where = server.URL + "/archive"
	return b
}

// copyingParts adds UploadPartCopy to a server that lacks it.
func copyingParts(s3 http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		wanted := r.Header.Get("X-Amz-Copy-Source-Range")
		if wanted == "" {
			s3.ServeHTTP(w, r)
			return
		}
		get := httptest.NewRequest(http.MethodGet, "/"+r.Header.Get("X-Amz-Copy-Source"), nil)
		get.Header.Set("Range", wanted)
		source, stored := httptest.NewRecorder(), httptest.NewRecorder()
		s3.ServeHTTP(source, get)
		if source.Code >= http.StatusMultipleChoices {
			refuse(w, r, source.Code, "NoSuchKey")
			return
		}
		put := httptest.NewRequest(http.MethodPut, r.URL.String(), source.Body)
		put.Header.Set("Content-Length", strconv.Itoa(source.Body.Len()))
		s3.ServeHTTP(stored, put)
		fmt.Fprintf(w, "<CopyPartResult><ETag>%s</ETag></CopyPartResult>", stored.Header().Get("ETag"))
	}
}

func (b *fakeBucket) serveWith(handler http.HandlerFunc) { b.handler.Store(handler) }

func (b *fakeBucket) answer(r *http.Request) *httptest.ResponseRecorder {
	answer := httptest.NewRecorder()
	b.s3.ServeHTTP(answer, r)
	return answer
}

// shows counts a text in a listing of the bucket.
func (b *fakeBucket) shows(listing, text string) int {
	return strings.Count(b.answer(httptest.NewRequest(http.MethodGet, "/archive?"+listing, nil)).Body.String(), text)
}

func refuse(w http.ResponseWriter, r *http.Request, status int, code string) {
	_, _ = io.Copy(io.Discard, r.Body)
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

func TestOnePassingFaultOfABucketFailsNoCall(t *testing.T) {
	for name, fault := range map[string]func(*fakeBucket, http.ResponseWriter, *http.Request){
		"a broken connection": func(*fakeBucket, http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"a lost answer": func(b *fakeBucket, _ http.ResponseWriter, r *http.Request) {
			b.answer(r)
			panic(http.ErrAbortHandler)
		},
		"half an answer": func(b *fakeBucket, w http.ResponseWriter, r *http.Request) {
			answer := b.answer(r)
			maps.Copy(w.Header(), answer.Header())
			w.Header().Set("Content-Length", strconv.Itoa(answer.Body.Len()))
			w.WriteHeader(answer.Code)
			_, _ = w.Write(answer.Body.Next(answer.Body.Len() / 2))
			w.(http.Flusher).Flush()
			panic(http.ErrAbortHandler)
		},
		"503": func(_ *fakeBucket, w http.ResponseWriter, r *http.Request) { refuse(w, r, 503, "ServiceUnavailable") },
		"409": func(_ *fakeBucket, w http.ResponseWriter, r *http.Request) {
			refuse(w, r, 409, "ConditionalRequestConflict")
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newFakeBucket(t)
			var struck sync.Map
			b.serveWith(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Connection", "close") // or net/http would hide some faults
				_, spared := struck.LoadOrStore(fmt.Sprint(r.Method, slices.Sorted(maps.Keys(r.URL.Query())), strings.Count(r.URL.Path, "/")), true)
				if spared || name == "409" && r.Header.Get("If-None-Match") == "" {
					b.s3.ServeHTTP(w, r)
				} else {
					fault(b, w, r)
				}
			})
			a := newArchive(t, b.where)
			for _, text := range []string{"a short text", textInParts(t)} {
				struck.Clear()
				a.holds(a.save("f", text), text)
			}
			struck.Clear()
			if got := must(a.Collect(t.Context(), a.client, false)); got.Examined != 2 || got.Unreferenced != 1 || b.shows("uploads", "<Upload>") != 0 {
				t.Errorf("collected %+v, and left %d uploads", got, b.shows("uploads", "<Upload>"))
			}
		})
	}
}

func TestUnfinishedUploadsAreAborted(t *testing.T) {
	b := newFakeBucket(t)
	a := newArchive(t, b.where)
	file := a.write("f", "text")
	inParts := textInParts(t)
	breakOff := func(crashes bool) {
		ctx, cancel := context.WithCancel(t.Context())
		b.serveWith(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Query().Has("partNumber"):
				cancel()
			case crashes && r.Method == http.MethodDelete:
				refuse(w, r, http.StatusForbidden, "AccessDenied")
			default:
				b.s3.ServeHTTP(w, r)
			}
		})
		defer b.serveWith(b.s3.ServeHTTP)
		_, err := a.Put(ctx, file, strings.NewReader(inParts), int64(len(inParts)))
		a.fails(err, context.Canceled, "an upload that is cancelled")
	}
	expect := func(want int, when string) {
		if got := b.shows("uploads", "<Upload>"); got != want {
			t.Errorf("%s there are %d uploads", when, got)
		}
	}
	breakOff(false)
	expect(0, "after one was cancelled")
	breakOff(true)
	a.collects(0, "beside an upload")
	expect(1, "while one may yet be finished")
	a.write("f", "later")
	a.collects(1, "once it is of no use")
	expect(0, "after that collection")
}

func TestACollectionFreesTheVersionsOfABucket(t *testing.T) {
	b := newFakeBucket(t)
	must(0, b.objects.SetVersioningConfiguration("archive", gofakes3.VersioningConfiguration{Status: gofakes3.VersioningEnabled}))
	a := newArchive(t, b.where)
	nameOf := func(file *meta.Attr) string { return strings.Split(file.Locator, "+")[0] }
	hidden, dead, locked, living := a.write("f", "1"), a.write("f", "2"), a.write("f", "3"), a.write("f", "4")
	must(b.objects.DeleteObject("archive", nameOf(hidden))) // as the last release did
	b.serveWith(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete && r.URL.Query().Has("versionId") && strings.HasSuffix(r.URL.Path, nameOf(locked)) {
			refuse(w, r, http.StatusForbidden, "AccessDenied")
		} else {
			b.s3.ServeHTTP(w, r)
		}
	})
	if got := must(a.Collect(t.Context(), a.client, false)); got.Unreferenced != 2 || got.Locked != 1 {
		t.Errorf("beside Object Lock, collected %+v", got)
	}
	b.serveWith(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("versioning") {
			refuse(w, r, http.StatusForbidden, "AccessDenied")
		} else {
			b.s3.ServeHTTP(w, r)
		}
	})
	a.Store = must(blob.Open(t.Context(), a.client, ""))
	a.collects(1, "once the lock has ended, with keys that may not ask about versioning")
	for _, file := range []*meta.Attr{hidden, dead, locked} {
		if b.shows("versions", nameOf(file)) > 0 {
			t.Errorf("%s still has a version", nameOf(file))
		}
	}
	a.holds(living, "4")
}

func TestSavesShareTheRemovalOfTheirTraces(t *testing.T) {
	b := newFakeBucket(t)
	a := newArchive(t, b.where)
	var removals atomic.Int64
	b.serveWith(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete || r.URL.Query().Has("delete") {
			removals.Add(1)
		}
		b.s3.ServeHTTP(w, r)
	})
	for range 34 {
		a.save("f", "text")
	}
	if traces := b.shows("", "/saved-"); removals.Load() != 1 || traces != 2 {
		t.Errorf("%d requests have left %d traces", removals.Load(), traces)
	}
}

func TestAnAddressWithASecretIsRefusedAndNotRepeated(t *testing.T) {
	a := newArchive(t, t.TempDir())
	bucket := strings.TrimPrefix(newFakeBucket(t).where, "http://")
	for _, where := range []string{
		"http://key:hush@" + bucket, "http://hush@" + bucket, "http://key:hush/x@" + bucket, "s3://key:hush@" + bucket,
		"key:hush@" + bucket, "http:/key:hush@" + bucket, "http://" + bucket + "?key=hush", "http://" + bucket + "#hush",
	} {
		for _, err := range []error{a.assign(where), a.open(where)} {
			if err == nil || strings.Contains(err.Error(), "hush") {
				t.Errorf("%s: %v", where, err)
			}
		}
	}
}

func TestASecretThatTheLastReleaseStoredIsHiddenAndThenDropped(t *testing.T) {
	where := newFakeBucket(t).where
	a, ctx := newArchive(t, where), t.Context()
	clean := must(a.client.GetXattr(ctx, "/", meta.StoreXattr))
	exposed := strings.NewReplacer("http://", "http://key:hush@", "/archive", "/archive?hush#hush").Replace(clean)
	for what, drop := range map[string]func() error{
		"store set": func() error { return a.assign(where) },
		"up":        func() error { return blob.Resume(ctx, a.client) },
	} {
		must(a.session.SetXattr(ctx, "/", meta.StoreXattr, exposed))
		a.fails(a.open(""), nil, "opening the store")
		if shown := must(blob.Where(ctx, a.client)); shown != where {
			t.Errorf("the store is shown as %s", shown)
		}
		must(0, drop())
		edition := regexp.MustCompile(`"edition":"[A-Z2-7]+",`) // each `store set` draws one
		if kept := must(a.client.GetXattr(ctx, "/", meta.StoreXattr)); edition.ReplaceAllString(kept, "") != clean {
			t.Errorf("%s has left %s", what, kept)
		}
	}
	restored := newArchive(t, t.TempDir())
	must(restored.session.SetXattr(ctx, "/", meta.StoreXattr, exposed))
	if err := restored.open(""); !errors.Is(err, blob.ErrNoStore) || strings.Contains(err.Error(), "hush") {
		t.Errorf("a restored cluster says: %v", err)
	}
}
