package blob_test

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"ledgerline/blob"
)

func TestTheManyPartsOfAStreamHaveOneSize(t *testing.T) {
	const partBytes = 100
	blob.SendInPartsOf(t, partBytes)
	b, text := newFakeBucket(t), largeText(1)[:1900*partBytes]
	a := newArchive(t, b.where)
	b.serveWith(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("partNumber") && r.ContentLength != partBytes {
			t.Errorf("a part has %d bytes", r.ContentLength)
		}
		b.s3.ServeHTTP(w, r)
	})
	stream, _ := a.stream("f", text)
	must(stream.ReadAt(make([]byte, 1), 0))
}

func TestAStreamGoesOnWhenItsUploadHasNoPartsLeft(t *testing.T) {
	const partBytes = 200_000
	blob.SendInPartsOf(t, partBytes)
	b, text := newFakeBucket(t), largeText(1)
	segments := len(text)/(blob.StageInSmallSegments(t)*partBytes) + 1
	a := newArchive(t, b.where)
	a.save("bystander", "text")
	stream, file := a.stream("f", text)
	if string(must(io.ReadAll(io.NewSectionReader(stream, 0, 1<<40)))) != text {
		t.Error("it read other bytes back")
	}
	var copies atomic.Int32
	b.serveWith(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Amz-Copy-Source") != "" {
			copies.Add(1)
		} else if r.URL.Query().Has("partNumber") {
			t.Error("a part was sent again")
		}
		b.s3.ServeHTTP(w, r)
	})
	a.readsByRanges(a.point(file.Inode, must(stream.Put(file))), text)
	a.unlink("f")
	if got := must(a.Collect(t.Context(), a.client, false)); got.Uploads != segments || segments < 3 || copies.Load() == 0 {
		t.Errorf("after %d copies it collected %+v, want %d uploads", copies.Load(), got, segments)
	}
}
