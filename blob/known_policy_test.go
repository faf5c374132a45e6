//go:build known

package blob_test

import (
	"strings"
	"testing"

	"ledgerline/blob"
	"ledgerline/internal/daemon/gateway/gatewaytest"
)

func TestABucketInWhichAUserCanDeleteIsRefused(t *testing.T) {
	a, bucket := newArchive(t, t.TempDir()), newFakeBucket(t)
	if a.assign(bucket.where) != nil {
		return
	}
	hers, err := blob.Open(t.Context(), a.dial(gatewaytest.User), "")
	if err != nil {
		return
	}
	a.Store = hers
	file := a.write("deed", "text")
	name, _, _ := strings.Cut(file.Locator, "+")
	hers.Overwrite(t.Context(), name, nil)
	if a.Check(t.Context(), file, nil) != nil {
		t.Error("the bucket was accepted, and a user has destroyed a file's contents")
	}
}
