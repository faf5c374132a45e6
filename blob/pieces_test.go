package blob_test

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/core/locator"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

const mebibyte = 1 << 20

// largeText ends within a piece, and no two of its pieces are alike.
func largeText(seed byte) string {
	text := make([]byte, blob.LargeBytes+mebibyte/3)
	must(rand.NewChaCha8([32]byte{seed}).Read(text))
	return string(text)
}

func blobName(file *meta.Attr) string {
	name, _, _ := strings.Cut(file.Locator, "+")
	return name
}

func hasRoot(text string) bool {
	parts, _ := locator.Parse(text)
	return parts.Root != ""
}

func (a *archive) read(file *meta.Attr) client.ContentsReader {
	reader := must(a.Read(a.Context(), file))
	a.Cleanup(func() { reader.Close() })
	return reader
}

// readsByRanges checks that a file holds a text, and that reading it takes no scratch copy.
func (a *archive) readsByRanges(file *meta.Attr, text string) {
	a.Helper()
	reader := a.read(file)
	if _, isWhole := reader.(*os.File); isWhole {
		a.Fatalf("inode %d was fetched whole", file.Inode)
	}
	if got := must(io.ReadAll(io.NewSectionReader(reader, 0, 1<<40))); string(got) != text {
		a.Fatalf("inode %d holds other bytes", file.Inode)
	}
}

func (a *archive) as(caller meta.Caller) *archive {
	other := &archive{T: a.T, cell: a.cell, client: a.dial(caller)}
	other.session = must(other.client.OpenSession(a.Context(), time.Minute))
	other.Store = must(blob.Open(a.Context(), other.client, ""))
	return other
}

func TestAReaderChecksEachPieceThatItTouches(t *testing.T) {
	eachBackend(t, func(t *testing.T, where string) {
		a, ctx, text := newArchive(t, where), t.Context(), largeText(1)
		a.readsByRanges(a.write("even", text[:blob.LargeBytes]), text[:blob.LargeBytes])
		file := a.write("f", text)
		a.readsByRanges(file, text)
		if file.Digest != sha256.Sum256([]byte(text)) {
			t.Error("the digest is not the SHA-256 of the contents")
		}

		stored := a.Stored(ctx, blobName(file))
		damaged := bytes.Clone(stored[:7*mebibyte+5])
		damaged[4*mebibyte-1]++
		a.Overwrite(ctx, blobName(file), damaged)
		reader, got := must(a.client.FS(ctx, a.Store).Open("f")).(client.ContentsReader), make([]byte, 10)
		defer reader.Close()
		for offset, isIntact := range map[int]bool{0: true, 2*mebibyte - 5: true, 3*mebibyte - 5: false, 4 * mebibyte: true, 7 * mebibyte: false, 8 * mebibyte: false} {
			count, err := reader.ReadAt(got, int64(offset))
			if isIntact != (err == nil) || isIntact == errors.Is(err, blob.ErrPiece) || string(got[:count]) != text[offset:][:count] {
				t.Errorf("at %d it read %q, %v", offset, got[:count], err)
			}
		}
		a.Overwrite(ctx, blobName(file), nil)
		_, err := a.read(file).ReadAt(got, 0)
		if !errors.Is(err, blob.ErrPiece) || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("without the blob it gave %v", err)
		}

		a.Overwrite(ctx, blobName(file), stored)
		for what, change := range map[string]func(*meta.Attr){
			"digest":   func(f *meta.Attr) { f.Digest[0]++ },
			"shrunk":   func(f *meta.Attr) { f.Size-- },
			"huge":     func(f *meta.Attr) { f.Size = 1<<63 - 1 },
			"borrowed": func(f *meta.Attr) { f.Inode++ },
		} {
			wrong := *file
			change(&wrong)
			_, err = a.Read(ctx, &wrong)
			if err == nil {
				t.Errorf("%s: the file was opened", what)
			}
		}
	})
}

func TestABucketIsAskedOnlyForTheRangesThatAreRead(t *testing.T) {
	b, text := newFakeBucket(t), largeText(1)
	a := newArchive(t, b.where)
	file := a.write("f", text)
	var sent, tries atomic.Int64
	for name, handler := range map[string]http.HandlerFunc{
		"counted": func(w http.ResponseWriter, r *http.Request) {
			sent.Add(int64(b.answer(r).Body.Len()))
			b.s3.ServeHTTP(w, r)
		},
		"without ranges": func(w http.ResponseWriter, r *http.Request) {
			r.Header.Del("Range")
			b.s3.ServeHTTP(w, r)
		},
		"failing": func(w http.ResponseWriter, r *http.Request) {
			if tries.Add(1)%2 == 1 {
				refuse(w, r, 503, "ServiceUnavailable")
				return
			}
			b.s3.ServeHTTP(w, r)
		},
	} {
		b.serveWith(handler)
		got := make([]byte, 10)
		_, err := a.read(file).ReadAt(got, 5*mebibyte+3)
		if err != nil || string(got) != text[5*mebibyte+3:][:10] {
			t.Errorf("%s: it read %q, %v", name, got, err)
		}
	}
	if want := int64(mebibyte + 9*sha256.Size); sent.Load() != want {
		t.Errorf("the bucket sent %d bytes, want %d", sent.Load(), want)
	}

	// With the blob's key stream, whoever could guess one piece would learn a part of the first.
	first := sha256.Sum256([]byte(text[:mebibyte]))
	ofHashes, ofBlob := make([]byte, len(first)), make([]byte, len(first))
	subtle.XORBytes(ofHashes, first[:], a.Stored(t.Context(), blobName(file)+".hashes"))
	subtle.XORBytes(ofBlob, []byte(text[:len(first)]), a.Stored(t.Context(), blobName(file)))
	if bytes.Equal(ofHashes, ofBlob) || bytes.Equal(ofHashes, make([]byte, len(first))) {
		t.Error("the piece hashes have no key stream of their own")
	}
}

func TestLostPieceHashesCostOnlySpeedAndAreMadeAgain(t *testing.T) {
	eachBackend(t, func(t *testing.T, where string) {
		a, ctx, text := newArchive(t, where), t.Context(), largeText(1)
		file := a.write("f", text)
		name := blobName(file) + ".hashes"
		altered := a.Stored(ctx, name)
		altered[40]++
		for _, damage := range [][]byte{altered, nil} {
			a.Overwrite(ctx, name, damage)
			if got := must(io.ReadAll(a.read(file).(*os.File))); string(got) != text {
				t.Error("it read other bytes")
			}
			a.fails(a.Check(ctx, file, nil), blob.ErrHashes, "a check")
			must(0, a.RemakeHashes(ctx, file, nil))
			a.readsByRanges(file, text)
		}

		second := t.TempDir()
		must(0, os.MkdirAll(filepath.Dir(filepath.Join(second, name)), 0o700))
		must(0, os.WriteFile(filepath.Join(second, blobName(file)), a.Stored(ctx, blobName(file)), 0o600))
		a.Overwrite(ctx, name, nil)
		a.Overwrite(ctx, blobName(file), []byte("damaged"))
		a.fails(a.RemakeHashes(ctx, file, nil), blob.ErrCorrupt, "hashing a damaged blob")
		must(0, a.Repair(ctx, file, must(a.OpenReplica(ctx, second))))
		a.readsByRanges(file, text)

		file.Locator = file.Locator[:len(file.Locator)-64] + strings.Repeat("0", 64)
		a.fails(a.Check(ctx, file, nil), blob.ErrCorrupt, "a check of a false root")
	})
}

func TestOnlyAnAdministratorGivesARootAndOnlyToALargeFile(t *testing.T) {
	a, ctx, text := newArchive(t, t.TempDir()), t.Context(), largeText(1)
	must(a.session.Mkdir(ctx, "d", 0o777))
	user := a.as(gatewaytest.User)
	small, hers := a.write("small", text[:blob.LargeBytes-1]), user.write("d/hers", text)
	if hasRoot(small.Locator) || hasRoot(hers.Locator) || a.CountNames(ctx, ".large") != 0 {
		t.Fatalf("the locators are %s and %s", small.Locator, hers.Locator)
	}
	content := must(a.Put(ctx, hers, strings.NewReader(text), int64(len(text))))
	_, err := user.session.SetContent(ctx, "d/hers", content)
	a.fails(err, meta.NotPermitted, "a user's root")
	_, err = must(user.session.Open(ctx, "d/hers", meta.Write)).CloseWithContent(ctx, content)
	a.fails(err, meta.NotPermitted, "a user's root with a close")

	hers = a.point(hers.Inode, content)
	restored := must(user.session.Create(ctx, "d/restored", 0o644, client.Content{}))
	a.holds(must(user.session.SetContent(ctx, "d/restored", must(user.Duplicate(ctx, restored, hers)))), text)
}

func TestPieceHashesLiveAndDieWithTheirBlob(t *testing.T) {
	eachBackend(t, func(t *testing.T, where string) {
		a, ctx, text := newLargeArchive(t, where), t.Context(), largeText(1)
		removed := a.write("f", text)
		mark := must(a.BeginMark(ctx, "backup"))
		must(0, a.finishMark(mark, removed))
		a.unlink("f")
		must(a.CollectWith(ctx, a.client, blob.CollectOptions{Sweep: true}))
		restored := must(a.session.Create(ctx, "restored", 0o644, client.Content{}))
		restored = a.point(restored.Inode, must(a.Duplicate(ctx, restored, removed)))

		a.cell.Skip(period + time.Minute)
		a.gives(blob.Collection{FromTrash: true, Examined: 1}, "beside a mark")
		a.readsByRanges(removed, text)
		must(0, a.ReleaseMark(ctx, mark.ID))
		a.gives(blob.Collection{FromTrash: true, Examined: 1, Unreferenced: 1}, "after its release")
		if left := a.CountNames(ctx, blobName(removed)); left != 0 {
			t.Errorf("%d names are left of the dead blob", left)
		}

		a.Overwrite(ctx, blobName(removed)+".hashes", []byte("stored late"))
		must(a.CollectWith(ctx, a.client, blob.CollectOptions{Sweep: true}))
		if a.CountNames(ctx, blobName(removed)) != 0 {
			t.Error("a sweep left piece hashes that have no blob")
		}
		a.readsByRanges(restored, text)
	})
}

func TestANewStoreMustHaveThePieceHashes(t *testing.T) {
	former, next, text := t.TempDir(), t.TempDir(), largeText(1)
	a := newArchive(t, former)
	file := a.write("f", text)
	must(0, os.CopyFS(next, os.DirFS(former)))
	hashes := filepath.Join(next, blobName(file)+".hashes")
	must(0, os.Rename(hashes, hashes+"~"))
	a.fails(a.assign(next), blob.ErrIncomplete, "a copy without them")
	must(0, os.Rename(hashes+"~", hashes))
	must(0, a.assign(next))
	a.as(gatewaytest.Admin).readsByRanges(file, text)
}

func TestADamagedBlobIsNotDuplicated(t *testing.T) {
	a, ctx := newArchive(t, t.TempDir()), t.Context()
	removed := a.write("f", largeText(1))
	a.Overwrite(ctx, blobName(removed), []byte(largeText(2)))
	a.Overwrite(ctx, blobName(removed)+".hashes", nil)
	restored := must(a.session.Create(ctx, "restored", 0o644, client.Content{}))
	_, err := a.Duplicate(ctx, restored, removed)
	a.fails(err, blob.ErrCorrupt, "making the copy")
}
