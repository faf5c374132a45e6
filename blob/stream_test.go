package blob_test

import (
	"crypto/sha256"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// stream makes a file, and writes a text for it in sizes that fit no part or piece.
func (a *archive) stream(path, text string) (*blob.Stream, *meta.Attr) {
	file := must(a.session.Create(a.Context(), path, 0o644, client.Content{}))
	stream := must(a.Stream(a.Context(), file))
	a.Cleanup(func() { stream.Close() })
	must(io.CopyBuffer(stream, io.LimitReader(strings.NewReader(text), 1<<40), make([]byte, 300_001)))
	return stream, file
}

func (a *archive) touch(path string) *meta.Attr {
	return &must(a.session.Do(a.Context(), &meta.Request{Op: meta.OpSetAttr, Path: path, Set: meta.SetMtimeNow})).Attr
}

func TestAStreamIsSavedForWhicheverVersionItsFileHasReached(t *testing.T) {
	eachBackend(t, func(t *testing.T, where string) {
		blob.SendInPartsOf(t, 700_000)
		a, ctx, text := newArchive(t, where), t.Context(), largeText(1)+strings.Repeat("\x00", 200_000)
		stream, file := a.stream("f", text)
		must(stream.Put(file))
		file = a.touch("f")
		a.collects(1, "the blob of a save that came too late")
		_, err := stream.Write([]byte("more"))
		if err == nil {
			t.Error("it took bytes that could change a saved blob")
		}

		content := must(stream.Put(file))
		file = a.point(file.Inode, content)
		saved := stream.Saved(ctx, content)
		defer saved.Close()
		if string(must(io.ReadAll(io.NewSectionReader(saved, 0, 1<<40)))) != text || file.Digest != sha256.Sum256([]byte(text)) {
			t.Error("it saved other bytes")
		}
		must(0, a.Check(ctx, file, nil))
		a.readsByRanges(file, text)
		if a.CountNames(ctx, ".staged") != 0 {
			t.Error("what was staged is left")
		}
	})
}

func TestAStreamLosesNothingWhenItsBucketRefuses(t *testing.T) {
	blob.SendInPartsOf(t, 700_000)
	b, text := newFakeBucket(t), largeText(1)
	a := newArchive(t, b.where)
	stream, file := a.stream("f", "")
	b.serveWith(func(w http.ResponseWriter, r *http.Request) { refuse(w, r, 403, "AccessDenied") })
	taken, err := io.Copy(stream, io.LimitReader(strings.NewReader(text), 1<<40))
	if err == nil {
		t.Fatal("it took all of the text into memory")
	}
	b.serveWith(b.s3.ServeHTTP)
	must(io.WriteString(stream, text[taken:]))

	b.serveWith(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			b.s3.ServeHTTP(w, r)
			return
		}
		b.answer(r)
		refuse(w, r, 403, "AccessDenied") // the upload is complete, and the writer cannot know
	})
	_, err = stream.Put(file)
	if err == nil {
		t.Fatal("a refused save succeeded")
	}

	for _, copiesParts := range []bool{true, false} {
		var readBack atomic.Bool
		b.serveWith(func(w http.ResponseWriter, r *http.Request) {
			readBack.CompareAndSwap(false, r.Header.Get("Range") != "")
			if !copiesParts && r.Header.Get("X-Amz-Copy-Source") != "" {
				refuse(w, r, 501, "NotImplemented")
				return
			}
			b.s3.ServeHTTP(w, r)
		})
		file = a.point(file.Inode, must(stream.Put(file)))
		if readBack.Load() == copiesParts {
			t.Errorf("that the bucket copies parts is %v, and so is that the stream was read back", copiesParts)
		}
		a.readsByRanges(file, text)
	}
}

func TestACollectionTakesOnlyStreamsThatAreOver(t *testing.T) {
	b := newFakeBucket(t)
	for _, where := range []string{t.TempDir(), b.where} {
		a := newArchive(t, where)
		a.save("bystander", "text")
		takes := func(want int, why string) {
			t.Helper()
			if got := must(a.Collect(t.Context(), a.client, false)); got.Uploads != want {
				t.Fatalf("%s: collected %+v, want %d uploads", why, got, want)
			}
		}
		slow, _ := a.stream("slow", "text")
		a.stream("removed", "text")
		a.stream("copied again", "text")
		a.touch("slow")
		a.unlink("removed")
		a.save("copied again", "text")
		takes(1, "at first")
		a.cell.Skip(8 * 24 * time.Hour)
		a.session = must(a.client.OpenSession(t.Context(), time.Minute))
		takes(1, "after a week")
		takes(0, "in the end")
		file := a.touch("slow")
		a.holds(a.point(file.Inode, must(slow.Put(file))), "text")
	}
}

func TestACollectionSparesTheStreamOfAnotherHistory(t *testing.T) {
	a := newArchive(t, t.TempDir())
	past := a.elect()
	defer must(a.Stream(t.Context(), &meta.Attr{Inode: 1000, Version: 1000})).Close()
	a.rollBackTo(past)
	if got := must(a.Collect(t.Context(), a.client, false)); got.Uploads != 0 || got.Stranger == "" {
		t.Errorf("collected %+v", got)
	}
}

func TestWhoMayStreamAndHowMuch(t *testing.T) {
	a, ctx := newArchive(t, t.TempDir()), t.Context()
	a.cell.Grow(1)
	a = a.as(gatewaytest.Admin)
	must(0, blob.Resume(ctx, a.client))
	must(a.session.MakeVolume(ctx, "v", 0o755, "cell-1"))
	first, file := a.stream("v/f", "text")
	_, err := a.as(gatewaytest.User).Stream(ctx, file)
	a.fails(err, blob.ErrNoStreams, "a user's stream")
	for range 31 {
		defer must(a.Stream(ctx, file)).Close()
	}
	_, err = a.Stream(ctx, file)
	a.fails(err, blob.ErrTooManyStreams, "one more")
	a.readsByRanges(a.point(file.Inode, must(first.Put(file))), "text")
	first.Close()
	must(a.Stream(ctx, file)).Close()
}
