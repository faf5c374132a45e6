package s3_test

import (
	"context"
	"encoding/xml"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/front/s3"
	"ledgerline/internal/front/s3/objects"
	model "ledgerline/internal/lab/s3model"
	"ledgerline/meta"
)

// These parts of TestWhatTheModelLeavesOut are about S3 beside the other programs that use the tree.

// command runs one that must succeed.
func (s *site) command(t *testing.T, args ...string) string {
	t.Helper()
	printed, err := s.ledgerline(args...)
	if err != nil {
		t.Fatalf("%q: %v\n%s", args, err, printed)
	}
	return printed
}

// beginUpload makes one with a part. It returns the target of its requests, and the document that completes it.
func (s *site) beginUpload(t *testing.T, user model.User, name, part string) (target, parts string) {
	var begun document
	check(xml.Unmarshal([]byte(s.want(t, "", user, to("POST "+name+"?uploads", "", nil)).body), &begun))
	target = name + "?uploadId=" + begun.UploadId
	etag := s.want(t, "", user, to("PUT "+target+"&partNumber=1", part, nil)).Header.Get("ETag")
	return target, documentOf(model.Op{Kind: model.Complete, Parts: []model.Part{{Number: 1, ETag: etag}}})
}

func (s *site) testPartsOutlastChanges(t *testing.T) {
	s.want(t, "", model.Alice, to("PUT shared", "", nil))
	upload, parts := s.beginUpload(t, model.Alice, "shared/k", "part")
	for path := range strings.FieldsSeq(s.command(t, "find", "/shared")) {
		must(s.admin.Do(ctx, &meta.Request{Op: meta.OpSetAttr, Path: path, Set: meta.SetGID, GID: 77}))
	}
	s.command(t, "collect", "--sweep")
	s.want(t, "", model.Alice, to("POST "+upload, parts, nil))
	if got := s.want(t, "", model.Alice, to("GET shared/k", "", nil)).body; got != "part" {
		t.Errorf("the object is %q", got)
	}
}

func (s *site) testMovedDirectory(t *testing.T) {
	s.want(t, "", model.Alice, to("PUT plain", "", nil))
	s.want(t, "", model.Alice, to("PUT plain/dir/k", "first", nil))
	s.command(t, "mv", "/plain/dir", "/moved")
	s.want(t, "ObjectLockConfigurationNotFoundError", model.Alice, to("GET moved?object-lock", "", nil))
	s.want(t, "", model.Alice, to("PUT moved/k", "second", nil))
}

func (s *site) testChangedDirectories(t *testing.T) {
	s.want(t, "", model.Alice, to("PUT pruned", "", nil))
	must(s.admin.Chmod(ctx, "/pruned", 0o777))
	for dir, change := range map[string]meta.Request{
		"mode": {Set: meta.SetMode, Mode: 0o4700}, "owner": {Set: meta.SetUID, UID: 77}, "group": {Set: meta.SetGID, GID: 77}, "same": {Set: meta.SetMode, Mode: 0o4777},
	} {
		s.want(t, "", model.Alice, to("PUT pruned/"+dir+"/below/k", "", nil))
		change.Op, change.Path = meta.OpSetAttr, "/pruned/"+dir
		must(s.admin.Do(ctx, &change))
		s.want(t, "", model.Alice, to("DELETE pruned/"+dir+"/below/k", "", nil))
	}
	s.want(t, "", model.Alice, to("PUT pruned/mode/", "", nil))
	s.want(t, "", model.Alice, to("DELETE pruned/mode/", "", nil))
	s.want(t, "InvalidBucketState", model.Alice, to("PUT pruned/mode", "", nil))
	if left := strings.Join(s.listAll(t, "pruned", "delimiter=/", 10), " "); left != "group/ mode/ owner/" {
		t.Errorf("the directories are %q", left)
	}
	s.want(t, "", model.Alice, to("PUT pruned/mode/k", "secret", nil))
	s.want(t, "AccessDenied", model.Bob, to("GET pruned/mode/k", "", nil))
	s.want(t, "", model.Alice, to("DELETE pruned/mode/k", "", nil))
	s.want(t, "", model.Alice, to("DELETE pruned", "", nil))
}

// testLongCopy has a front end of its own, whose answers begin before their work is done (quiet_test.go).
func (s *site) testLongCopy(t *testing.T) {
	s.want(t, "", model.Alice, to("PUT slow", "", header{"X-Amz-Bucket-Object-Lock-Enabled": "true"}))
	text := randomText(2 << 20)
	s.want(t, "", model.Alice, to("PUT slow/source", text, nil))
	listening := make(chan string, 1)
	server := must(s3.New(s3.Options{Keys: s.path("keys"), Listening: func(address net.Addr) { listening <- "http://" + address.String() }}))
	var serving sync.WaitGroup
	defer serving.Wait()
	served, stop := context.WithCancel(ctx)
	defer stop()
	serving.Go(func() { check(server.Serve(served, "127.0.0.1:0")) })
	endpoint := <-listening
	copying := func(name string) request { return to("PUT "+name, "", header{"X-Amz-Copy-Source": "slow/source"}) }
	for what, requestFor := range map[string]func(name string) request{
		"copy": copying,
		"repeat": func(name string) request {
			s.want(t, "", model.Alice, copying(name))
			return copying(name)
		},
		"completion": func(name string) request {
			upload, parts := s.beginUpload(t, model.Alice, name, text)
			return to("POST "+upload, parts, nil)
		},
	} {
		for try, beganEarly := 0, false; !beganEarly; try++ { // on a busy machine the work can outrun the answer
			name := fmt.Sprint("slow/", what, try)
			got := must(send(requestFor(name).sign(endpoint, s.keys[model.Alice])))
			if isUnknown(got.code) && try < 10 { // the cell may stall
				continue
			}
			version := s.want(t, "", model.Alice, to("HEAD "+name, "", nil)).Header.Get("X-Amz-Version-Id")
			if got.code != "" || got.Header.Get("X-Amz-Version-Id") != version || try == 100 {
				t.Fatalf("the version of %s is %s, but the answer had %v: %s", name, version, got.Header, got.body)
			}
			beganEarly = got.ContentLength < 0
		}
	}
}

func (s *site) testControlCharacters(t *testing.T) {
	for _, line := range []string{"PUT control", "PUT control/a\x01", "PUT control/ab"} {
		s.want(t, "", model.Alice, to(line, "", nil))
	}
	page := s.want(t, "", model.Alice, to("GET control?max-keys=1", "", nil)).body
	if !strings.Contains(page, "<Key>a&#x1;</Key>") || !strings.Contains(page, "<NextMarker>a&#x1;</NextMarker>") {
		t.Errorf("the page is %s", page)
	}
}

func (s *site) testLongPath(t *testing.T) {
	dir, name := strings.Repeat(strings.Repeat("d", 250)+"/", 4), strings.Repeat("n", 250)
	s.want(t, "", model.Alice, to("PUT long", "", nil))
	for _, short := range []string{"1", "2"} {
		s.want(t, "", model.Alice, to("PUT long/"+dir+short, "text", nil))
		s.command(t, "mv", "/long/"+dir+short, "/long/"+dir+name+short)
	}
	keys := s.listAll(t, "long", "", 1)
	if len(keys) != 2 || s.want(t, "", model.Alice, to("GET long/"+keys[0], "", nil)).body != "text" {
		t.Fatalf("the first of %q has other bytes", keys)
	}
	s.want(t, "KeyTooLongError", model.Alice, to("PUT long/"+dir+name, "", nil))
	s.want(t, "KeyTooLongError", model.Alice, to("POST long/"+keys[0]+"?uploads", "", nil))
	s.want(t, "NoSuchKey", model.Alice, to("GET long/"+strings.Repeat("d/", 255), "", nil))
	s.want(t, "KeyTooLongError", model.Alice, to("PUT long/"+strings.Repeat("d/", 255)+"k", "", nil))
	s.want(t, "", model.Alice, to("DELETE long/"+keys[0], "", nil))
	s.want(t, "", model.Alice, to("POST long?delete", documentOf(model.Op{Kind: model.DeleteBatch, Batch: []model.Ref{{Key: keys[1]}}}), nil))
	s.want(t, "", model.Alice, to("DELETE long", "", nil))
}

func (s *site) testNoTrash(t *testing.T) {
	s.want(t, "", model.Alice, to("PUT fresh", "", nil))
	for _, user := range []model.User{model.Alice, model.Operator} {
		s.want(t, "", user, to("PUT fresh/small-"+string(user), "text", nil))
		s.want(t, "", user, to("PUT fresh/large-"+string(user), randomText(2<<20), nil))
	}
	if printed := s.command(t, "trash", "/fresh"); strings.Contains(printed, "overwritten") {
		t.Errorf("the trash has:\n%s", printed)
	}
}

func (s *site) testDamagedPiece(t *testing.T) {
	const size = 20 << 20
	s.want(t, "", model.Alice, to("PUT damaged", "", nil))
	s.want(t, "", model.Alice, to("PUT damaged/k", randomText(size), nil))
	name, _, _ := strings.Cut(must(s.admin.Do(ctx, &meta.Request{Op: meta.OpStat, Path: "/damaged/k"})).Attr.Locator, "+")
	blob := must(os.OpenFile(filepath.Join(s.cell.Deployment(), "contents", name), os.O_WRONLY, 0))
	defer blob.Close()
	must(blob.WriteAt([]byte("rotten"), size-10))
	got, err := s.send(model.Alice, s.fronts[0], to("GET damaged/k", "", nil))
	var logs string
	for _, path := range must(filepath.Glob(s.path("logs", "s3-*"))) {
		logs += string(must(os.ReadFile(path)))
	}
	if err == nil || !strings.Contains(logs, fmt.Sprintf("%q broke off", "damaged/k")) {
		t.Errorf("%d bytes came, and then %v. The logs are:\n%s", len(got.body), err, logs)
	}
}

// wantOf is want for a call of package objects.
func wantOf(t *testing.T, code string, call func() error) {
	t.Helper()
	err := call()
	for tries := 0; err != nil && objects.Explain(err).StatusCode() == http.StatusServiceUnavailable && tries < 3; tries++ {
		err = call()
	}
	if err == nil && code != "" || err != nil && objects.Explain(err).BaseError().Code != code {
		t.Fatalf("got %v, want %q", err, code)
	}
}

// testRefusedDeletion has a file arrive as soon as the deletion has taken an upload out of the bucket.
func (s *site) testRefusedDeletion(t *testing.T) {
	alice := must(objects.Dial(ctx, must(client.LoadConfig(s.path("keys", string(model.Alice), "client.toml"))), "", time.Hour))
	defer alice.Close()
	s.want(t, "", model.Alice, to("PUT doomed", "", nil))
	upload, parts := s.beginUpload(t, model.Alice, "doomed/k", "part")
	other, _ := s.beginUpload(t, model.Alice, "doomed/other", "part")
	var once sync.Once
	arrive := func() {
		found, err := s.admin.Do(ctx, &meta.Request{Op: meta.OpStat, Path: "/doomed"})
		if err == nil && found.Attr.Size == 0 {
			once.Do(func() { s.admin.Do(ctx, &meta.Request{Op: meta.OpCreate, Path: "/doomed/late", Mode: 0o644}) })
		}
	}
	var doomed *objects.Bucket
	wantOf(t, "", func() (err error) {
		doomed, err = alice.Bucket(ctx, "doomed")
		return err
	})
	wantOf(t, "BucketNotEmpty", func() error { return doomed.Remove(meddling{ctx, arrive}) })
	s.want(t, "", model.Alice, to("GET ", "", nil))
	s.command(t, "collect", "--sweep")
	if listed := s.want(t, "", model.Alice, to("GET doomed?uploads", "", nil)).body; strings.Count(listed, "<Upload>") != 2 {
		t.Errorf("the uploads are %s", listed)
	}
	s.want(t, "", model.Alice, to("POST "+upload, parts, nil))
	if got := s.want(t, "", model.Alice, to("GET doomed/k", "", nil)).body; got != "part" {
		t.Errorf("the object is %q", got)
	}

	var requests atomic.Int64
	vanish := func() {
		if requests.Add(1) == 2 { // a listing of uploads has read the bucket, and not yet the top
			s.command(t, "rm", "-r", "/doomed") // as if a front end had died after its Rmdir
		}
	}
	wantOf(t, "NoSuchBucket", func() error {
		_, err := doomed.ListUploads(meddling{ctx, vanish}, objects.Query{Limit: 1}, "")
		return err
	})
	s.want(t, "", model.Alice, to("PUT doomed", "", nil))
	s.want(t, "NoSuchUpload", model.Alice, to("GET "+other, "", nil))
	s.want(t, "", model.Alice, to("GET ", "", nil))
	s.beginUpload(t, model.Alice, "doomed/k", "part")
	s.want(t, "", model.Alice, to("DELETE doomed", "", nil))
	if left := s.command(t, "find", "/"); strings.Contains(left, "upload-of-") {
		t.Errorf("the tree has:\n%s", left)
	}
}

// testUploadsBesideADeadCell tells a client of a second cell, whose gateway never answers.
func (s *site) testUploadsBesideADeadCell(t *testing.T) {
	s.want(t, "", model.Alice, to("PUT near", "", nil))
	s.want(t, "", model.Alice, to("POST near/k?uploads", "", nil))
	silent := must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	config := must(client.LoadConfig(s.path("keys", string(model.Alice), "client.toml")))
	config.Cells = append(config.Cells, client.CellConfig{Name: "cell-1", Gateways: []string{silent.Addr().String()}})
	alice := must(objects.Dial(ctx, config, "", time.Hour))
	defer alice.Close()
	var page *objects.UploadPage
	wantOf(t, "", func() error {
		near, err := alice.Bucket(ctx, "near")
		if err == nil {
			page, err = near.ListUploads(ctx, objects.Query{Limit: 1}, "")
		}
		return err
	})
	if len(page.Uploads) == 0 {
		t.Error("the listing has no upload")
	}
}

func (s *site) testUploadsThatKeepABucket(t *testing.T) {
	for bucket, c := range map[string]struct {
		user    model.User
		command string
	}{"kept-shared": {model.Bob, "chmod 777"}, "kept-vault": {model.Alice, "vault create --mode governance --period 1d"}} {
		s.want(t, "", model.Alice, to("PUT "+bucket, "", nil))
		s.command(t, append(strings.Fields(c.command), "/"+bucket)...)
		upload, _ := s.beginUpload(t, c.user, bucket+"/k", "part")
		s.want(t, "BucketNotEmpty", model.Operator, to("DELETE "+bucket, "", nil))
		s.want(t, "", c.user, to("DELETE "+upload, "", nil))
		s.want(t, "", model.Operator, to("DELETE "+bucket, "", nil))
	}
}
