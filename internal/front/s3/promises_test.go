package s3_test

import (
	"crypto/md5"
	"crypto/x509"
	"encoding/pem"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	model "ledgerline/internal/lab/s3model"
	"ledgerline/meta"
)

type header = map[string]string

// to makes a request from a line such as "PUT bucket/key?tagging".
func to(line, body string, h header) request {
	method, target, _ := strings.Cut(line, " ")
	path, query, _ := strings.Cut(target, "?")
	return request{method: method, path: path, query: must(url.ParseQuery(query)), header: h, body: body}
}

// want repeats a request that got no verdict, as every client of S3 does, and fails unless it then gets a code. Success has none.
func (s *site) want(t *testing.T, code string, user model.User, r request) response {
	t.Helper()
	got := must(s.send(user, s.fronts[0], r))
	for tries := 0; got.StatusCode == http.StatusServiceUnavailable && tries < 10; tries++ {
		got = must(s.send(user, s.fronts[0], r))
	}
	if got.code != code || code == "" && got.StatusCode >= 300 {
		t.Fatalf("%s %s %v %v: got %s, want %q\n%.500s", r.method, r.path, r.query, r.header, got.Status, code, got.body)
	}
	return got
}

func randomText(size int) string {
	text := make([]byte, size)
	must(rand.NewChaCha8([32]byte{}).Read(text))
	return string(text)
}

// TestWhatTheModelLeavesOut shares one cell among its parts.
func TestWhatTheModelLeavesOut(t *testing.T) {
	s := newSite(t)
	t.Run("a compliance lock holds through every way in", s.testComplianceLock)
	t.Run("a directory's key is deleted by the version that a listing gives it", s.testNullVersion)
	t.Run("what is not supported is refused", s.testRefusals)
	t.Run("no symlink is followed", s.testSymlinks)
	t.Run("a presigned URL allows one request", s.testPresigned)
	t.Run("a body that is cut short or is not the signed one names nothing", s.testBadBodies)
	t.Run("large objects and parts", s.testLarge)
	t.Run("pages of any size list a tree in order", s.testPages)
	t.Run("parts outlast a chmod and a chown of the tree", s.testPartsOutlastChanges)
	t.Run("parts outlast their upload while a backup names them", s.testPartsOfABackup)
	t.Run("a repeated write mends a damaged object", s.testRepeatMends)
	t.Run("metadata goes when another program changes the contents", s.testStaleMetadata)
	t.Run("an object shows the hold of a directory above it", s.testInheritedHold)
	t.Run("a directory that is moved to the top has no Object Lock", s.testMovedDirectory)
	t.Run("a directory with another mode, owner or group is not pruned", s.testChangedDirectories)
	t.Run("a long copy gives its version", s.testLongCopy)
	t.Run("a listing gives no key under another name", s.testControlCharacters)
	t.Run("a path that is longer than a key can be read and deleted", s.testLongPath)
	t.Run("a new object puts nothing in the trash", s.testNoTrash)
	t.Run("a read that breaks off is logged", s.testDamagedPiece)
	t.Run("a deletion of a bucket that is refused has ended no upload", s.testRefusedDeletion)
	t.Run("another user's upload keeps a bucket, and any keeps a vault", s.testUploadsThatKeepABucket)
	t.Run("uploads are listed while another cell is down", s.testUploadsBesideADeadCell)
	t.Run("TLS", s.testTLS)
	t.Run("the users' front end holds no administrator's key", s.testNoAdministrator)
	t.Run("the audit log has reads and refusals", s.testAuditLog)
	t.Run("revoking the user ends the key for good", s.testRevocation)
}

func (s *site) testComplianceLock(t *testing.T) {
	s.want(t, "", model.Alice, to("PUT locked", "", header{"X-Amz-Bucket-Object-Lock-Enabled": "true"}))
	lock := header{"X-Amz-Object-Lock-Mode": "COMPLIANCE", "X-Amz-Object-Lock-Retain-Until-Date": time.Now().Add(time.Hour).UTC().Format(time.RFC3339)}
	version := s.want(t, "", model.Alice, to("PUT locked/a/b", "kept", lock)).Header.Get("X-Amz-Version-Id")
	bypass := header{"X-Amz-Bypass-Governance-Retention": "true"}
	for _, user := range []model.User{model.Alice, model.Operator} {
		s.want(t, "AccessDenied", user, to("DELETE locked/a/b?versionId="+version, "", bypass))
		s.want(t, "AccessDenied", user, to("PUT locked/a/b", "other", nil))
		s.want(t, "AccessDenied", user, to("PUT locked/a/b?retention", "<Retention></Retention>", bypass))
	}
	dir := filepath.Join(s.mount("mount"), "locked")
	for what, err := range map[string]error{
		"remove": os.Remove(dir + "/a/b"), "write": os.WriteFile(dir+"/a/b", nil, 0), "move its directory": os.Rename(dir+"/a", dir+"/c"),
	} {
		if !errors.Is(err, syscall.EPERM) {
			t.Errorf("the mount answered %q with %v", what, err)
		}
	}
	printed, err := s.ledgerline("rm", "/locked/a/b")
	if err == nil || !strings.Contains(printed, "RETAINED") {
		t.Errorf("rm: %v\n%s", err, printed)
	}
	_, err = s.admin.Do(ctx, &meta.Request{Op: meta.OpUnlink, Flags: meta.Override, Path: "/locked/a/b"})
	if !errors.Is(err, meta.Retained) {
		t.Errorf("the API answered %v", err)
	}
	must(s.ledgerline("get", "/locked/a/b", s.path("fetched")))
	read := []string{string(must(os.ReadFile(dir + "/a/b"))), string(must(os.ReadFile(s.path("fetched")))), s.want(t, "", model.Alice, to("GET locked/a/b", "", nil)).body}
	if !slices.Equal(read, []string{"kept", "kept", "kept"}) {
		t.Errorf("the mount, get and S3 read %q", read)
	}
}

func (s *site) testNullVersion(t *testing.T) {
	s.want(t, "", model.Alice, to("PUT versioned", "", header{"X-Amz-Bucket-Object-Lock-Enabled": "true"}))
	s.want(t, "", model.Alice, to("PUT versioned/a/", "", nil))
	s.want(t, "", model.Alice, to("DELETE versioned/a/?versionId=null", "", nil))
	s.want(t, "", model.Alice, to("DELETE versioned", "", nil))
}

func (s *site) testRefusals(t *testing.T) {
	s.want(t, "", model.Alice, to("PUT refusals", "", nil))
	s.want(t, "", model.Alice, to("PUT refusals/k", "first", nil))
	for code, requests := range map[string][]request{
		"NotImplemented": {
			to("PUT refusals/k", "second", header{"X-Amz-Server-Side-Encryption": "AES256"}),
			to("PUT refusals/k", "second", header{"X-Amz-Acl": "public-read"}),
			to("PUT refusals/k", "second", header{"If-Unmodified-Since": "Mon, 01 Jan 2001 00:00:00 GMT"}),
			to("PUT refusals/k", "second", header{"X-Amz-Write-Offset-Bytes": "5"}),
			to("PUT refusals/k", "second", header{"Content-Range": "bytes 5-10/11"}),
			to("PUT refusals/k?acl", "<AccessControlPolicy/>", nil),
			to("PUT refusals/k?partNumber=1", "second", nil),
			to("PUT refusals/k?Tagging", "<Tagging/>", nil),
			to("DELETE refusals/k?versionid=1", "", nil),
			to("DELETE refusals/k?uploadid=1", "", nil),
			to("DELETE refusals/k", "", header{"If-None-Match": "*"}),
			to("DELETE refusals?policy", "", nil),
			to("PUT refusals?lifecycle", "<LifecycleConfiguration/>", nil),
			to("POST refusals/k?restore", "", nil),
		},
		"InvalidArgument": {
			to("PUT refusals/k", "second", header{"If-Match": `""`}),
			to("GET refusals/k", "", header{"If-Unmodified-Since": "yesterday"}),
			to("PUT refusals/k", "second", header{"X-Amz-Object-Lock-Legal-Hold": "on"}),
		},
		"InvalidStorageClass": {to("PUT refusals/k", "second", header{"X-Amz-Storage-Class": "GLACIER"})},
		"InvalidRequest": {
			to("PUT refusals/k", "second", header{"X-Amz-Trailer": "x-amz-checksum-crc32"}),
			to("PUT refusals/k", "second", header{"X-Amz-Checksum-Type": "COMPOSITE"}),
			to("PUT refusals/k", "text", header{"X-Amz-Checksum-Algorithm": "SHA256", "X-Amz-Checksum-Crc32": "O4unxw=="}),
		},
		"BadDigest": {
			to("PUT refusals/k", "second", header{"X-Amz-Checksum-Crc32": "AAAAAA=="}),
			to("POST refusals?delete", "<Delete><Object><Key>k</Key></Object></Delete>", header{"X-Amz-Checksum-Crc32": "AAAAAA=="}),
		},
	} {
		for _, r := range requests {
			s.want(t, code, model.Alice, r)
		}
	}
	if got := s.want(t, "", model.Alice, to("PUT refusals/sum", "text", header{"X-Amz-Checksum-Algorithm": "CRC32"})); got.Header.Get("X-Amz-Checksum-Crc32") != "O4unxw==" {
		t.Errorf("the checksum that was asked for is not in %v", got.Header)
	}
	anonymous := must(send(to("DELETE refusals/k", "", nil).build(*s.fronts[0].endpoint.Load())))
	if got := s.want(t, "", model.Alice, to("GET refusals/k", "", nil)).body; got != "first" || anonymous.code != "AccessDenied" {
		t.Errorf("the object is now %q, and a request without a signature got %s", got, anonymous.Status)
	}
}

func (s *site) testAuditLog(t *testing.T) {
	must(s.ledgerline("audit", "start"))
	s.want(t, "", model.Alice, to("PUT audited", "", nil))
	s.want(t, "", model.Alice, to("PUT audited/deed", "text", nil))
	s.want(t, "", model.Alice, to("PUT audited/copy", "", header{"X-Amz-Copy-Source": "audited/deed"}))
	if got := s.want(t, "", model.Alice, to("GET audited/copy", "", nil)).body; got != "text" {
		t.Errorf("the copy has %q", got)
	}
	must(s.admin.Chown(ctx, "audited/copy", 0, 0))
	must(s.admin.Chmod(ctx, "audited/copy", 0o600))
	var history string
	// The front end may go by what the cell said of its log up to a second ago.
	for deadline := time.Now().Add(time.Minute); !strings.Contains(history, "REFUSED") && time.Now().Before(deadline); {
		s.want(t, "AccessDenied", model.Alice, to("GET audited/copy", "", nil))
		history = must(s.ledgerline("history", "/audited/copy", "--user", string(model.Alice)))
	}
	if !strings.Contains(history, "REFUSED") || !strings.Contains(history, "/audited/copy  (read)") {
		t.Errorf("the history is\n%s", history)
	}
}

func (s *site) testSymlinks(t *testing.T) {
	for _, line := range []string{"PUT links", "PUT linked", "PUT linked/secret"} {
		s.want(t, "", model.Alice, to(line, "", nil))
	}
	for path, target := range map[string]string{"/links/dir": "/linked", "/links/file": "/linked/secret", "/alias": "/linked"} {
		must(s.admin.Symlink(ctx, target, path))
	}
	s.want(t, "NoSuchKey", model.Alice, to("GET links/dir/secret", "", nil))
	s.want(t, "NoSuchKey", model.Alice, to("GET links/file", "", nil))
	s.want(t, "NoSuchBucket", model.Alice, to("GET alias/secret", "", nil))
	s.want(t, "InvalidBucketState", model.Alice, to("PUT links/dir/new", "text", nil))
	s.want(t, "", model.Alice, to("DELETE links/dir/secret", "", nil))
	s.want(t, "", model.Alice, to("GET linked/secret", "", nil))
	if keys := s.listAll(t, "links", "", 10); keys != nil {
		t.Errorf("the listing has %q", keys)
	}
}

func (s *site) testPresigned(t *testing.T) {
	s.want(t, "", model.Alice, to("PUT presigned", "", nil))
	presign := func(line string, at time.Time) string {
		signer, credentials := signerOf(s.keys[model.Alice])
		address, _, err := signer.PresignHTTP(ctx, credentials, to(line, "", nil).build(*s.fronts[0].endpoint.Load()), "UNSIGNED-PAYLOAD", "s3", "us-east-1", at)
		check(err)
		return address
	}
	put := presign("PUT presigned/k?X-Amz-Expires=3600&x-amz-meta-kind=note", time.Now())
	for _, c := range []struct{ method, address, code string }{
		{"PUT", put, ""},
		{"PUT", presign("PUT presigned/k?X-Amz-Expires=3600&x-amz-checksum-crc32=AAAAAA==", time.Now()), "BadDigest"},
		{"DELETE", put, "SignatureDoesNotMatch"},
		{"PUT", strings.Replace(put, "/k?", "/j?", 1), "SignatureDoesNotMatch"},
		{"PUT", presign("PUT presigned/k?X-Amz-Expires=60", time.Now().Add(-2*time.Minute)), "AccessDenied"},
		{"PUT", presign("PUT presigned/k?X-Amz-Expires=3600&x-amz-object-lock-legal-hold=ON", time.Now()), "InvalidRequest"},
	} {
		got := must(send(must(http.NewRequest(c.method, c.address, strings.NewReader("text")))))
		if got.code != c.code {
			t.Errorf("%s %s: got %s, want %q\n%s", c.method, c.address, got.Status, c.code, got.body)
		}
	}
	got := s.want(t, "", model.Alice, to("GET presigned/k", "", nil))
	if got.body != "text" || got.Header.Get("X-Amz-Meta-Kind") != "note" {
		t.Errorf("the object is %q, with %v", got.body, got.Header)
	}
}

func (s *site) testBadBodies(t *testing.T) {
	s.want(t, "", model.Alice, to("PUT bodies", "", nil))
	chunked := func(text, framedText, crc32 string) request {
		return to("PUT bodies/a/k", fmt.Sprintf("%x\r\n%s\r\n0\r\nx-amz-checksum-crc32:%s\r\n\r\n", len(framedText), framedText, crc32), header{
			"X-Amz-Content-Sha256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "Content-Encoding": "aws-chunked",
			"X-Amz-Trailer": "x-amz-checksum-crc32", "X-Amz-Decoded-Content-Length": fmt.Sprint(len(text)),
		})
	}
	for _, text := range []string{"", "text", randomText(2 << 20)} {
		s.want(t, "XAmzContentSHA256Mismatch", model.Alice, to("PUT bodies/a/k", text, header{"X-Amz-Content-Sha256": strings.Repeat("0", 64)}))
	}
	s.want(t, "BadDigest", model.Alice, chunked("text", "text", "AAAAAA=="))
	s.want(t, "IncompleteBody", model.Alice, chunked("text and more", "text", "O4unxw=="))
	if bucket := must(s.admin.Do(ctx, &meta.Request{Op: meta.OpStat, Path: "/bodies"})); bucket.Attr.Size != 0 {
		t.Errorf("the bucket has %d entries", bucket.Attr.Size)
	}
	s.want(t, "", model.Alice, chunked("text", "text", "O4unxw=="))
	got := s.want(t, "", model.Alice, to("GET bodies/a/k", "", header{"X-Amz-Checksum-Mode": "ENABLED"}))
	if got.body != "text" || got.Header.Get("X-Amz-Checksum-Crc32") != "O4unxw==" || got.Header.Get("Content-Encoding") != "" {
		t.Errorf("the object is %q, with %v", got.body, got.Header)
	}
}

// storedBytes counts the blobs of at least a mebibyte.
func (s *site) storedBytes() (total int) {
	check(filepath.Walk(filepath.Join(s.cell.Deployment(), "contents"), func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Size() >= 1<<20 {
			total += int(info.Size())
		}
		return nil // a trace has been replaced meanwhile
	}))
	return total
}

func (s *site) testLarge(t *testing.T) {
	s.command(t, "collect", "--sweep")
	text, before := randomText(65<<20), s.storedBytes()
	s.want(t, "", model.Alice, to("PUT large", "", nil))
	whole := s.want(t, "", model.Alice, to("PUT large/whole", text, nil))
	if whole.Header.Get("ETag") != fmt.Sprintf(`"%x"`, md5.Sum([]byte(text))) {
		t.Errorf("the ETag %s is not the MD5", whole.Header.Get("ETag"))
	}
	var begun, copied document
	check(xml.Unmarshal([]byte(s.want(t, "", model.Alice, to("POST large/parts?uploads", "", nil)).body), &begun))
	line := "PUT large/parts?uploadId=" + begun.UploadId + "&partNumber="
	first := s.want(t, "", model.Alice, to(line+"1", text[:6<<20], nil)).Header.Get("ETag")
	source := header{"X-Amz-Copy-Source": "large/whole", "X-Amz-Copy-Source-Range": fmt.Sprintf("bytes=%d-%d", 6<<20, 9<<20-1)}
	check(xml.Unmarshal([]byte(s.want(t, "", model.Alice, to(line+"2", "", source)).body), &copied))
	must(s.ledgerline("collect"))
	parts := documentOf(model.Op{Kind: model.Complete, Parts: []model.Part{{Number: 1, ETag: first}, {Number: 2, ETag: copied.ETag}}})
	s.want(t, "", model.Alice, to("POST large/parts?uploadId="+begun.UploadId, parts, nil))
	for _, c := range []struct{ target, byteRange, want string }{
		{"whole", "", text}, {"whole", "bytes=1048570-3145730", text[1048570:3145731]}, {"parts", "", text[:9<<20]}, {"parts?partNumber=2", "", text[6<<20 : 9<<20]},
	} {
		if s.want(t, "", model.Alice, to("GET large/"+c.target, "", header{"Range": c.byteRange})).body != c.want {
			t.Errorf("%s %s has other bytes", c.target, c.byteRange)
		}
	}
	s.command(t, "collect", "--sweep")
	if added := s.storedBytes() - before; added != len(text)+9<<20 {
		t.Errorf("the store has grown by %d bytes, which is not the two objects", added)
	}
}

func (s *site) listAll(t *testing.T, bucket, query string, pageSize int) (names []string) {
	for token := ""; ; {
		var page document
		got := s.want(t, "", model.Alice, to(fmt.Sprintf("GET %s?list-type=2&max-keys=%d&continuation-token=%s&%s", bucket, pageSize, token, query), "", nil))
		check(xml.Unmarshal([]byte(got.body), &page))
		for _, entry := range entriesOf(page) {
			names = append(names, entry.Name)
		}
		if token = page.NextContinuationToken; token == "" {
			return names
		}
	}
}

func (s *site) testPages(t *testing.T) {
	s.want(t, "", model.Alice, to("PUT pages", "", nil))
	var keys []string
	for _, top := range []string{"a", "a-", "a--", "a-b", "a0"} {
		for _, rest := range []string{"/", "/f", "/a/f", "/a-/f", "/a.f", ".f"} {
			keys = append(keys, top+rest)
			// Long metadata keeps the record out of listings.
			s.want(t, "", model.Alice, to("PUT pages/"+top+rest, "", header{"X-Amz-Meta-Long": when(top == "a-", strings.Repeat("m", 300))}))
		}
	}
	slices.Sort(keys)
	for _, prefix := range []string{"", "a-", "a/a", "a-/"} {
		want := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !strings.HasPrefix(key, prefix) })
		for _, size := range []int{1, 4, 1000} {
			if got := s.listAll(t, "pages", "prefix="+prefix, size); !slices.Equal(got, want) {
				t.Errorf("%q in pages of %d: got %q, want %q", prefix, size, got, want)
			}
		}
	}
}

func (s *site) testTLS(t *testing.T) {
	lender := httptest.NewTLSServer(nil) // of a certificate for loopback, and a client that trusts it
	defer lender.Close()
	certificate := lender.TLS.Certificates[0]
	check(os.WriteFile(s.path("tls.pem"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}), 0o600))
	check(os.WriteFile(s.path("tls.key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(certificate.PrivateKey))}), 0o600))
	endpoint := *s.startFront("--keys", s.path("keys"), "--tls-certificate", s.path("tls.pem"), "--tls-key", s.path("tls.key")).endpoint.Load()
	for _, r := range []*http.Request{to("GET ", "", nil).sign(endpoint, s.keys[model.Alice]), to("GET _health", "", nil).build(endpoint)} {
		answer := must(lender.Client().Do(r))
		body := must(io.ReadAll(answer.Body))
		answer.Body.Close()
		if answer.StatusCode != http.StatusOK || answer.TLS == nil {
			t.Errorf("%s: %s\n%s", r.URL, answer.Status, body)
		}
	}
}

func (s *site) testNoAdministrator(t *testing.T) {
	printed, err := program("ledgerline-s3", "--keys", s.path("operators"), "--listen", "127.0.0.1:0").CombinedOutput()
	if err == nil || !strings.Contains(string(printed), "--operators") {
		t.Errorf("it ended with %v:\n%s", err, printed)
	}
	s.issue("late", "keys", meta.Caller{Admin: true})
	defer os.RemoveAll(s.path("keys", "late"))
	s.want(t, "InvalidAccessKeyId", "late", to("GET ", "", nil))
}

func (s *site) testRevocation(t *testing.T) {
	bob := meta.Caller{User: meta.User{UID: uids[model.Bob], GID: uids[model.Bob]}}
	s.keys["leaked"] = s.keys[model.Bob]
	s.issue(model.Bob, "keys", bob)
	s.want(t, "", "leaked", to("PUT revoked", "", nil))
	must(s.ledgerline("cert", "revoke", string(model.Bob)))
	for began := time.Now(); must(s.send("leaked", s.fronts[0], to("GET revoked", "", nil))).code != "AccessDenied"; {
		if time.Since(began) > 2*time.Minute { // each gateway hears of it by itself
			t.Fatal("the key is still not refused")
		}
	}
	s.issue(model.Bob, "keys", bob)
	s.fronts[0].replace() // or else it would read the folder again within a second
	s.want(t, "NoSuchKey", model.Bob, to("GET revoked/k", "", nil))
	s.want(t, "InvalidAccessKeyId", "leaked", to("GET revoked/k", "", nil))
}
