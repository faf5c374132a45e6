package blob_test

import (
	"net/http"
	"testing"

	"ledgerline/blob"
)

func TestABucketInWhichAnybodyCanDestroyIsRefused(t *testing.T) {
	for allowed, want := range map[string]error{http.MethodDelete: blob.ErrOpenBucket, http.MethodPut: blob.ErrOpenBucket, http.MethodGet: nil} {
		a, bucket := newArchive(t, t.TempDir()), newFakeBucket(t)
		bucket.allowedUnsigned.Store(allowed)
		a.fails(a.assign(bucket.where), want, "a bucket that takes an unsigned "+allowed)
		if bucket.shows("", "probe") > 0 {
			t.Error("the probe is left")
		}
	}
}
