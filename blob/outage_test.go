package blob_test

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"ledgerline/blob"
	"ledgerline/meta"
)

func TestARepairThatFailsLeavesWhatWasThere(t *testing.T) {
	b := newFakeBucket(t)
	ctx, a, second := t.Context(), newArchive(t, b.where), t.TempDir()
	replica := must(a.OpenReplica(ctx, second))
	large := a.write("large", largeText(1))
	files := []*meta.Attr{a.write("whole", "text"), a.write("in parts", textInParts(t))}
	for _, file := range files {
		path := filepath.Join(second, blobName(file))
		must(0, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, a.Stored(ctx, blobName(file)), 0o600)))
	}
	b.serveWith(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			refuse(w, r, http.StatusForbidden, "AccessDenied")
		} else {
			b.s3.ServeHTTP(w, r)
		}
	})
	for _, err := range []error{a.Repair(ctx, files[0], replica), a.Repair(ctx, files[1], replica), a.RemakeHashes(ctx, large, nil)} {
		if err == nil {
			t.Error("a repair succeeded in a bucket that takes nothing")
		}
	}
	for _, file := range append(files, large) {
		a.fails(a.Check(ctx, file, nil), nil, "after a repair that failed")
	}

	b.serveWith(b.s3.ServeHTTP)
	for _, file := range files {
		a.Overwrite(ctx, blobName(file), []byte("damage"))
		a.fails(a.Repair(ctx, file, replica), nil, "a repair over a damaged object")
	}
}

// The bucket is back each time that a read has given up, and gone again for the next. It refuses, since that spares the tries.
func TestAnOutageIsNotBlamedOnABlob(t *testing.T) {
	b := newFakeBucket(t)
	a := newArchive(t, b.where)
	file := a.write("f", "text")
	check := func(refuses func(r *http.Request) bool) error {
		b.serveWith(func(w http.ResponseWriter, r *http.Request) {
			if refuses(r) {
				refuse(w, r, http.StatusForbidden, "AccessDenied")
			} else {
				b.s3.ServeHTTP(w, r)
			}
		})
		return a.Check(t.Context(), file, nil)
	}
	var first, each atomic.Int64
	a.fails(check(func(*http.Request) bool { return first.Add(1) == 1 }), nil, "one outage")
	a.fails(check(func(*http.Request) bool { return each.Add(1)%3 != 2 }), blob.ErrAway, "an outage for each read")
	err := check(func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, blobName(file)) })
	if err == nil || errors.Is(err, blob.ErrAway) {
		t.Errorf("a blob that alone cannot be read gave %v", err)
	}
}

func TestAFolderThatIsAwayIsNotTakenForOneWithoutMarks(t *testing.T) {
	where := t.TempDir()
	a := newArchive(t, where)
	must(a.BeginMark(t.Context(), "backup"))
	must(0, errors.Join(os.Rename(where, t.TempDir()+"/unmounted"), os.Mkdir(where, 0o700)))
	_, err := a.Marks(t.Context())
	a.fails(err, fs.ErrNotExist, "listing the marks")
}

// The server keeps its names and its contents apart. It answers 501, the one failure of its own that spares the tries.
func TestNoBlobIsBlamedWhileABucketServesOnlyNames(t *testing.T) {
	b := newFakeBucket(t)
	a := newArchive(t, b.where)
	file, other := a.write("f", "text"), a.write("g", "more")
	check := func(away ...*meta.Attr) error {
		b.serveWith(func(w http.ResponseWriter, r *http.Request) {
			for _, f := range away {
				if r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, blobName(f)) {
					refuse(w, r, http.StatusNotImplemented, "InternalError")
					return
				}
			}
			b.s3.ServeHTTP(w, r)
		})
		return a.Check(t.Context(), file, nil)
	}
	for range 2 {
		a.fails(check(file, other), blob.ErrAway, "no contents at all")
		err := check(file)
		if err == nil || blob.IsSilence(err) {
			t.Errorf("a blob that alone cannot be read gave %v", err)
		}
	}
}

// rot has a bucket answer for some objects as a server does that checks its own sums. It answers 501, which spares the tries.
func (b *fakeBucket) rot(suffix string, mayList bool) {
	b.serveWith(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, suffix):
			refuse(w, r, http.StatusNotImplemented, "SlowDownRead")
		case !mayList && r.URL.Query().Has("list-type"):
			refuse(w, r, http.StatusForbidden, "AccessDenied")
		default:
			b.s3.ServeHTTP(w, r)
		}
	})
}

func TestOneRottenObjectIsNoOutageToKeysThatCannotList(t *testing.T) {
	b := newFakeBucket(t)
	a := newArchive(t, b.where)
	must(a.session.Mkdir(t.Context(), "d", 0o755))
	file, alone := a.write("f", "text"), a.write("d/alone", "text")
	a.write("g", "more")
	b.rot(blobName(alone), false)
	a.fails(a.Check(t.Context(), alone, nil), blob.ErrUnreadable, "after a save")
	b.rot(blobName(file), false)
	a.fails(must(blob.OpenUnnoticed(t.Context(), a.client, "")).Check(t.Context(), file, nil), blob.ErrUnreadable, "beside another file")
}

func TestARottenMarkSparesEveryBlob(t *testing.T) {
	for _, part := range []string{".done", ".blobs"} {
		b := newFakeBucket(t)
		a := newArchive(t, b.where)
		a.markFiles(a.write("kept", "text"))
		a.write("f", "first")
		a.write("f", "second")
		b.rot(part, true)
		got := must(a.Collect(t.Context(), a.client, false))
		if got.Unreferenced != 0 || got.Marked == nil || len(must(a.Marks(t.Context()))) != 1 {
			t.Errorf("with a rotten %s, it collected %+v", part, got)
		}
	}
}
