package s3_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/front/s3/objects"
	model "ledgerline/internal/lab/s3model"
	"ledgerline/meta"
)

// blobWith returns the path of a blob in a folder that has a text, or is empty.
func blobWith(store, text string) (found string) {
	check(filepath.Walk(store, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Size() == int64(len(text)) {
			if data, _ := os.ReadFile(path); string(data) == text {
				found = path
			}
		}
		return nil // a trace has been replaced meanwhile
	}))
	return found
}

func (s *site) store() string { return filepath.Join(s.cell.Deployment(), "contents") }

func (s *site) testPartsOfABackup(t *testing.T) {
	const text = "a part that a backup names"
	s.want(t, "", model.Alice, to("PUT backed-up", "", nil))
	upload, parts := s.beginUpload(t, model.Alice, "backed-up/k", text)
	part := blobWith(s.store(), text)
	s.command(t, "export", s.path("backup"))
	s.want(t, "", model.Alice, to("POST "+upload, parts, nil))
	s.command(t, "collect", "--sweep")
	_, err := os.Stat(part)
	if err != nil {
		t.Error(err)
	}
}

func (s *site) testRepeatMends(t *testing.T) {
	s.want(t, "", model.Alice, to("PUT mended", "", header{"X-Amz-Bucket-Object-Lock-Enabled": "true"}))
	for name, damage := range map[string]func(string) error{
		"missing": os.Remove,
		"altered": func(path string) error { return os.WriteFile(path, []byte("rotten"), 0) },
	} {
		text := "an object whose blob is " + name
		s.want(t, "", model.Alice, to("PUT mended/"+name, text, nil))
		check(damage(blobWith(s.store(), text)))
		s.want(t, "", model.Alice, to("PUT mended/"+name, text, nil))
		if got := s.want(t, "", model.Alice, to("GET mended/"+name, "", nil)).body; got != text {
			t.Errorf("the object is %q", got)
		}
	}
}

func (s *site) testStaleMetadata(t *testing.T) {
	s.want(t, "", model.Alice, to("PUT edited", "", nil))
	s.want(t, "", model.Alice, to("PUT edited/k", "text", header{"X-Amz-Meta-Mtime": "1", "X-Amz-Tagging": "a=b"}))
	must(s.admin.Do(ctx, &meta.Request{Op: meta.OpSetAttr, Path: "/edited/k", Set: meta.SetSize}))
	got := s.want(t, "", model.Alice, to("HEAD edited/k", "", nil)).Header
	if got.Get("X-Amz-Meta-Mtime") != "" || got.Get("X-Amz-Tagging-Count") != "1" {
		t.Errorf("the headers are %v", got)
	}
}

func (s *site) testInheritedHold(t *testing.T) {
	s.command(t, "vault", "create", "/held", "--mode", "none", "--settle", "1s")
	s.command(t, "chmod", "777", "/held")
	s.want(t, "", model.Alice, to("PUT held/d/k", "text", nil))
	for _, want := range []string{"OFF", "ON"} {
		if want == "ON" {
			s.command(t, "hold", "case", "/held")
		}
		asked := s.want(t, "", model.Alice, to("GET held/d/k?legal-hold", "", nil)).body
		shown := s.want(t, "", model.Alice, to("HEAD held/d/k", "", nil)).Header.Get("X-Amz-Object-Lock-Legal-Hold")
		if !strings.Contains(asked, ">"+want+"<") || (shown == "ON") != (want == "ON") {
			t.Errorf("want %s, got %q and %s", want, shown, asked)
		}
	}
}

// pretend is a bucket in a pretend cell, with a folder store.
type pretend struct {
	store  string
	admin  *client.Client
	bucket *objects.Bucket
}

func newPretend(t *testing.T) *pretend {
	config := must(client.LoadConfig(gatewaytest.Start(t, 1).Config(gatewaytest.Admin)))
	p := &pretend{store: filepath.Join(t.TempDir(), "store"), admin: must(client.Dial(ctx, config, client.Options{}))}
	t.Cleanup(p.admin.Close)
	check(os.Mkdir(p.store, 0o700))
	check(p.assign())
	must(must(p.admin.OpenSession(ctx, time.Hour)).Do(ctx, &meta.Request{Op: meta.OpMkdir, Path: "/bucket", Mode: 0o700}))
	user := must(objects.Dial(ctx, config, "", time.Hour))
	t.Cleanup(user.Close)
	p.bucket = must(user.Bucket(ctx, "bucket"))
	return p
}

func (p *pretend) assign() error { return blob.Assign(ctx, p.admin, p.store, blob.RequireContents) }

func (p *pretend) beginUpload() *objects.Upload {
	return must(p.bucket.FindUpload(ctx, "k", must(p.bucket.BeginUpload(ctx, objects.Upload{Write: objects.Write{Key: "k"}}))))
}

func bodyOf(text string) *objects.Body {
	return &objects.Body{Reader: strings.NewReader(text), Size: int64(len(text))}
}

// loseBlob returns a context in which the store is set again without a text's blob, as soon as that has been stored.
func (p *pretend) loseBlob(text string) meddling {
	var mu sync.Mutex
	return meddling{ctx, func() {
		mu.Lock()
		defer mu.Unlock()
		if stored := blobWith(p.store, text); stored != "" && isSending() {
			check(os.Remove(stored))
			check(p.assign())
		}
	}}
}

// isSending reports whether the caller is about to send the write that saves a blob.
func isSending() bool { return strings.Contains(string(debug.Stack()), "blob.(*Store).Save(") }

func TestAWriteWhoseBlobIsLeftBehindReplacesNothing(t *testing.T) {
	p := newPretend(t)
	former := must(p.bucket.Put(ctx, objects.Write{Key: "k"}, bodyOf("former")))
	_, err := p.bucket.Put(p.loseBlob("lost"), objects.Write{Key: "k"}, bodyOf("lost"))
	if now := must(p.bucket.Find(ctx, "bucket", "k", "", 0)); err == nil || now.ETag != former.ETag {
		t.Errorf("the write gave %v, and the object has %d bytes", err, now.Size())
	}
}

func TestAPartWhoseBlobIsLeftBehindReplacesNothing(t *testing.T) {
	p := newPretend(t)
	upload := p.beginUpload()
	former := must(upload.PutPart(ctx, 1, bodyOf("former")))
	_, err := upload.PutPart(p.loseBlob("lost"), 1, bodyOf("lost"))
	if now := must(upload.Parts(ctx)); err == nil || now[0].ETag != former.ETag {
		t.Errorf("the write gave %v, and the part is %+v", err, now[0])
	}
	check(p.assign())
}

func TestAStoreMustHaveThePartsOfUploads(t *testing.T) {
	p := newPretend(t)
	upload := p.beginUpload()
	must(upload.PutPart(ctx, 1, bodyOf("part")))
	stored := blobWith(p.store, "part")
	if !strings.Contains(stored, "-18446744073709551615-") {
		t.Errorf("%s has a version that its anchor can pass, after which a collection of release 0.7.0 removes it", stored)
	}
	check(os.Remove(stored))
	if err := p.assign(); !errors.Is(err, blob.ErrIncomplete) {
		t.Errorf("a store without the part gives %v", err)
	}
}

func TestOlderRulesAreRefused(t *testing.T) {
	config := must(client.LoadConfig(gatewaytest.StartUnder(t, 1, meta.Rules8).Config(gatewaytest.User)))
	_, err := objects.Dial(ctx, config, "", time.Hour)
	if err == nil || !strings.Contains(objects.Explain(err).Error(), "switch-rules 9") {
		t.Errorf("got %v", err)
	}
}

func TestAHoldKeepsNoPartFromBeingSentAgainNorAnyOnceItIsLifted(t *testing.T) {
	p := newPretend(t)
	operate := func(request meta.Request) {
		request.Path, request.Name = "/bucket", "case"
		must(must(p.admin.OpenSession(ctx, time.Hour)).Do(ctx, &request))
	}
	operate(meta.Request{Op: meta.OpMakeVault, TTL: 1000})
	upload := p.beginUpload()
	send := func(text string) {
		sent := must(upload.PutPart(ctx, 1, bodyOf(text)))
		if parts := must(upload.Parts(ctx)); len(parts) != 1 || parts[0].ETag != sent.ETag {
			t.Errorf("after it was sent %s, the parts are %+v", text, parts)
		}
	}
	send("before the hold")
	operate(meta.Request{Op: meta.OpHold})
	send("under the hold")
	send("under it again")
	operate(meta.Request{Op: meta.OpUnhold})
	send("after it")
	operate(meta.Request{Op: meta.OpHold})
	check(upload.Abort(ctx))
	operate(meta.Request{Op: meta.OpUnhold})
	must(p.bucket.ListUploads(ctx, objects.Query{Limit: 1}, ""))
	if left := must(p.admin.Stat(ctx, "/bucket")).Size; left != 0 {
		t.Errorf("the bucket has %d entries", left)
	}
}
