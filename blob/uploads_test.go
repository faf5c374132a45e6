package blob_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
)

// MinIO lists unfinished uploads for a whole name or for no prefix, and none for a folder.
func TestDeadUploadsAreAbortedInABucketThatListsNoneByFolder(t *testing.T) {
	b := newFakeBucket(t)
	a := newArchive(t, b.where)
	file := a.write("f", "text")
	inParts := textInParts(t)
	ctx, crash := context.WithCancel(t.Context())
	b.serveWith(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Query().Has("partNumber"):
			crash()
		case r.Method == http.MethodDelete:
			refuse(w, r, http.StatusForbidden, "AccessDenied")
		default:
			b.s3.ServeHTTP(w, r)
		}
	})
	_, err := a.Put(ctx, file, strings.NewReader(inParts), int64(len(inParts)))
	a.fails(err, context.Canceled, "an upload that is cancelled")
	b.serveWith(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("uploads") && strings.HasSuffix(r.URL.Query().Get("prefix"), "/") {
			_, _ = io.WriteString(w, "<ListMultipartUploadsResult></ListMultipartUploadsResult>")
			return
		}
		b.s3.ServeHTTP(w, r)
	})
	a.write("f", "later")
	a.collects(1, "once the upload is of no use")
	if b.shows("uploads", "<Upload>") > 0 {
		t.Error("the dead upload is still there")
	}
}
