package blob_test

import (
	"net/http"
	"testing"

	"github.com/johannesboyne/gofakes3"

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

func TestABucketInWhichAnybodyCanDeleteVersionsIsRefused(t *testing.T) {
	a, bucket := newArchive(t, t.TempDir()), newFakeBucket(t)
	must(0, bucket.objects.SetVersioningConfiguration("archive", gofakes3.VersioningConfiguration{Status: gofakes3.VersioningEnabled}))
	bucket.allowedUnsigned.Store(http.MethodDelete + ofAVersion)
	a.fails(a.assign(bucket.where), blob.ErrOpenBucket, "a bucket whose versions need no keys")
	bucket.allowedUnsigned.Store("")
	a.fails(a.assign(bucket.where), nil, "a closed bucket with versions")
}
