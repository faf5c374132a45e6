package blob_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"strings"
	"testing"

	"ledgerline/blob"
	"ledgerline/client"
)

func (bucket *fakeBucket) fillFrom(folder string) {
	must(0, fs.WalkDir(os.DirFS(folder), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			data := must(os.ReadFile(folder + "/" + name))
			dated := map[string]string{"Last-Modified": "Mon, 04 Jan 2027 12:00:00 GMT"}
			_, err = bucket.objects.PutObject("archive", name, dated, bytes.NewReader(data), int64(len(data)), nil)
		}
		return err
	}))
}

func TestAFoldersPlainBlobsAreRefusedInABucket(t *testing.T) {
	folder, bucket := t.TempDir(), newFakeBucket(t)
	a := newArchive(t, folder)
	a.write("deed", "a secret deed")
	bucket.fillFrom(folder)
	for _, requirement := range []blob.Requirement{blob.RequireContents, blob.RequireNothing} {
		err := blob.AssignWith(t.Context(), a.client, bucket.where, blob.AssignOptions{Requirement: requirement, TrustPolicy: true})
		if where := must(blob.Where(t.Context(), a.client)); !errors.Is(err, blob.ErrPlain) || where != folder {
			t.Errorf("got %v, and the store is %s", err, where)
		}
	}
}

func TestADuplicateOfAPlainBlobIsEncryptedInABucket(t *testing.T) {
	folder, bucket := t.TempDir(), newFakeBucket(t)
	a := newArchive(t, folder)
	former := a.write("former", "a secret deed")
	bucket.fillFrom(folder)
	must(0, blob.AssignWith(t.Context(), a.client, bucket.where, blob.AssignOptions{AcceptPlain: true, TrustPolicy: true}))
	a.Store = must(blob.Open(t.Context(), a.client, ""))

	file := must(a.session.Create(t.Context(), "back", 0o600, client.Content{}))
	file = a.point(file.Inode, must(a.Duplicate(t.Context(), file, former)))
	a.holds(file, "a secret deed")
	name, _, _ := strings.Cut(file.Locator, "+")
	stored := must(io.ReadAll(must(bucket.objects.GetObject("archive", name, nil)).Contents))
	if bytes.Contains(stored, []byte("secret")) {
		t.Errorf("%s can be read with the bucket's keys alone", name)
	}
}
