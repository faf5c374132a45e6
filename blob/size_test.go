package blob_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"ledgerline/blob"
	"ledgerline/meta"
)

func TestASweepReadsTheTrashOnceHoweverManyBlobsThatKeeps(t *testing.T) {
	const files = 400
	for _, areMarked := range []bool{false, true} {
		a := newLargeArchive(t, t.TempDir())
		var removed []*meta.Attr
		for i := range files {
			removed = append(removed, a.write(fmt.Sprint(i), "text"))
			a.unlink(fmt.Sprint(i))
		}
		if areMarked {
			a.markFiles(removed...)
			must(0, a.client.EmptyTrash(t.Context()))
		}
		var readings atomic.Int64
		a.cell.BeforeEach(func(call *meta.Call) {
			if call.Op == meta.OpTrash && call.Cursor == 1 {
				readings.Add(1)
			}
		})
		blob.HoldInMemory(t, 20)
		got := a.collectWith(blob.CollectOptions{Sweep: true, DryRun: true})
		spared := got.Trashed
		if areMarked {
			spared = got.Marked.Blobs
		}
		if readings.Load() > 2 || spared != files || got.Unreferenced != 0 || got.More {
			t.Errorf("it read the trash %d times, and gave %+v", readings.Load(), got)
		}
	}
}

func TestAStoreIsCheckedWithOneReadOfEachBlob(t *testing.T) {
	const files = 40
	b := newFakeBucket(t)
	a := newArchive(t, b.where)
	var names []string
	for i := range files {
		names = append(names, blobName(a.write(fmt.Sprint(i), "text")))
	}
	var reads atomic.Int64
	b.serveWith(func(w http.ResponseWriter, r *http.Request) {
		for _, name := range names {
			if r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, name) {
				reads.Add(1)
			}
		}
		b.s3.ServeHTTP(w, r)
	})
	blob.HoldInMemory(t, 4)
	must(0, a.trust(b.where))
	if reads.Load() != files {
		t.Errorf("%d blobs took %d reads", files, reads.Load())
	}
}
