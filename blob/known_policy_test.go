//go:build known

package blob_test

import (
	"net/http"
	"strings"
	"testing"

	"ledgerline/blob"
)

func TestABucketInWhichAnybodyCanDeleteIsRefused(t *testing.T) {
	a, bucket := newArchive(t, t.TempDir()), newFakeBucket(t)
	if a.assign(bucket.where) != nil {
		return
	}
	a.Store = must(blob.Open(t.Context(), a.client, ""))
	file := a.write("deed", "text")
	name, _, _ := strings.Cut(file.Locator, "+")
	must(http.DefaultClient.Do(must(http.NewRequest(http.MethodDelete, bucket.where+"/"+name, nil)))).Body.Close()
	if a.Check(t.Context(), file, nil) != nil {
		t.Error("the bucket was accepted, and a stranger has destroyed a file's contents")
	}
}
