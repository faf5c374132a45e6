package s3_test

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"html"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	model "ledgerline/internal/lab/s3model"
)

var modeNames = []string{"", "GOVERNANCE", "COMPLIANCE"}

// driver carries the calls of one history to a site.
type driver struct {
	*site
	mounts map[model.User]string
	prefix string
	world  model.World
	// tokens has each continuation token, by the last name of its page.
	tokens sync.Map
	// unsaved has a *sync.RWMutex for each mount, which keeps its reads from between a write and its close. As on
	// any file system, a reader there could get the former bytes from one read, and the added ones from the next.
	unsaved sync.Map
}

// clockDoubt covers a round's time, which the monitor took a little before or after the call.
const clockDoubt = model.Second / 2

func (d *driver) Now() model.Span {
	now := model.Time(time.Now().UnixMilli())
	return model.Span{Min: now - clockDoubt, Max: now + clockDoubt}
}

func (d *driver) Do(_ context.Context, client int, op model.Op) model.Answer {
	if strings.HasPrefix(string(op.Kind), "Mount") {
		body, err := d.callMount(op)
		errno, _ := errors.AsType[syscall.Errno](err)
		switch {
		case err == nil:
			return model.Answer{Body: body}
		// docs/using/MOUNT.md: another client replaced or wrote the file while it was open.
		case errno == syscall.EIO, errno == syscall.ESTALE && (op.Kind == model.MountWrite || op.Kind == model.MountRead):
			return model.Answer{Code: model.Unknown}
		}
		return model.Answer{Code: model.Code(unix.ErrnoName(errno))}
	}
	r, err := d.send(op.User, d.fronts[client%len(d.fronts)], d.requestOf(op))
	byStatus := map[int]model.Code{
		304: model.NotModified, 400: model.InvalidArgument, 403: model.AccessDenied, 404: model.NoSuchKey, 412: model.PreconditionFailed, 416: model.InvalidRange,
	}
	switch {
	case err != nil, r.StatusCode >= 500 && r.StatusCode != http.StatusNotImplemented, isUnknown(r.code):
		return model.Answer{Code: model.Unknown}
	case r.StatusCode >= 300 || r.code != "":
		return model.Answer{Code: cmp.Or(model.Code(r.code), byStatus[r.StatusCode], model.Code(r.Status))}
	}
	return d.answerOf(op, r)
}

func isUnknown(code string) bool {
	return code == "InternalError" || code == "SlowDown" || code == "ServiceUnavailable"
}

func (d *driver) callMount(op model.Op) (body string, err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	check(errors.Join(unix.Setfsgid(int(uids[op.User])), unix.Setfsuid(int(uids[op.User]))))
	defer unix.Setfsgid(0)
	defer unix.Setfsuid(0)
	top := filepath.Join(d.mounts[op.User], op.Bucket)
	path := filepath.Join(top, op.Key)
	mode := modeOf(d.world.Buckets[op.Bucket].Access)
	stored, _ := d.unsaved.LoadOrStore(op.User, new(sync.RWMutex))
	unsaved := stored.(*sync.RWMutex)
	switch op.Kind {
	case model.MountRead:
		unsaved.RLock()
		defer unsaved.RUnlock()
		read, err := os.ReadFile(path)
		return string(read), err
	case model.MountWrite:
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, os.FileMode(mode&0o666))
		if err != nil {
			return "", err
		}
		unsaved.Lock()
		defer unsaved.Unlock()
		_, err = file.WriteString(op.Body)
		return "", cmp.Or(err, file.Close())
	case model.MountUnlink:
		return "", syscall.Unlink(path)
	case model.MountRename:
		return "", syscall.Rename(filepath.Join(top, op.From.Key), path)
	case model.MountMkdir:
		return "", syscall.Mkdir(path, mode)
	}
	return "", syscall.Rmdir(path)
}

func modeOf(access model.Access) uint32 { return []uint32{0o700, 0o755, 0o777}[access] }

func base64Of(hexadecimal string) string {
	return base64.StdEncoding.EncodeToString(must(hex.DecodeString(hexadecimal)))
}

func element(name, value string) string {
	if value == "" {
		return ""
	}
	return "<" + name + ">" + value + "</" + name + ">"
}

func dateOf(t model.Time) string {
	if t == 0 {
		return ""
	}
	return time.UnixMilli(int64(t)).UTC().Format(time.RFC3339Nano)
}

func when(condition bool, text string) string {
	if condition {
		return text
	}
	return ""
}

func quoted(etag string) string {
	if etag == "" || etag == "*" {
		return etag
	}
	return `"` + etag + `"`
}

// forms have each kind's method, and the parameter that names its action.
var forms = map[model.Kind]string{
	model.CreateBucket: "PUT", model.DeleteBucket: "DELETE", model.ListBuckets: "GET", model.GetLockConfig: "GET object-lock", model.PutLockConfig: "PUT object-lock",
	model.Put: "PUT", model.Get: "GET", model.Head: "HEAD", model.Copy: "PUT", model.Delete: "DELETE", model.DeleteBatch: "POST delete", model.ListV1: "GET", model.ListV2: "GET",
	model.CreateUpload: "POST uploads", model.PutPart: "PUT", model.ListParts: "GET", model.Complete: "POST", model.Abort: "DELETE",
	model.GetTags: "GET tagging", model.PutTags: "PUT tagging", model.GetRetention: "GET retention", model.PutRetention: "PUT retention",
	model.GetHold: "GET legal-hold", model.PutHold: "PUT legal-hold",
}

func (d *driver) requestOf(op model.Op) request {
	method, marker, _ := strings.Cut(forms[op.Kind], " ")
	r := request{method: method, path: op.Bucket + when(op.Key != "", "/"+op.Key), query: url.Values{}, body: op.Body, header: map[string]string{
		"If-Match": quoted(op.IfMatch), "If-None-Match": quoted(op.IfNoneMatch), "Range": when(op.Range != "", "bytes="+op.Range),
		"Content-MD5": base64Of(op.MD5), "X-Amz-Checksum-Sha256": base64Of(op.SHA256), "X-Amz-Checksum-Mode": when(op.Kind == model.Get || op.Kind == model.Head, "ENABLED"),
		"X-Amz-Bypass-Governance-Retention": when(op.Bypass, "true"), "X-Amz-Bucket-Object-Lock-Enabled": when(op.Lock, "true"),
	}}
	parameters := map[string]string{"versionId": op.Version, "uploadId": op.Upload, "prefix": op.Prefix, "delimiter": op.Delimiter}
	switch op.Kind {
	case model.ListBuckets:
		r.path, parameters["prefix"] = "", d.prefix
	case model.Copy:
		r.header["X-Amz-Copy-Source"] = url.PathEscape(op.From.Bucket+"/"+op.From.Key) + when(op.From.Version != "", "?versionId="+op.From.Version)
		r.header["X-Amz-Copy-Source-If-Match"] = quoted(op.FromIfMatch)
		r.header["X-Amz-Metadata-Directive"], r.header["X-Amz-Tagging-Directive"] = when(op.Replace, "REPLACE"), when(op.Replace, "REPLACE")
		fallthrough
	case model.Put, model.CreateUpload:
		r.header["X-Amz-Meta-M"], r.header["X-Amz-Tagging"], r.header["X-Amz-Object-Lock-Legal-Hold"] = op.Meta, op.Tags, when(op.Hold, "ON")
		r.header["X-Amz-Object-Lock-Mode"], r.header["X-Amz-Object-Lock-Retain-Until-Date"] = modeNames[op.Mode], dateOf(op.Until)
	case model.PutPart:
		parameters["partNumber"] = strconv.Itoa(op.Number)
	case model.ListV1:
		parameters["max-keys"], parameters["marker"] = strconv.Itoa(op.Max), op.After
	case model.ListV2:
		token, _ := d.tokens.Load(op.After)
		parameters["continuation-token"], _ = token.(string)
		parameters["max-keys"], parameters["list-type"], parameters["start-after"] = strconv.Itoa(op.Max), "2", when(token == nil, op.After)
	default:
		r.body = documentOf(op)
	}
	if op.Kind == model.PutTags && op.Tags == "" {
		r.method, r.body = "DELETE", ""
	}
	for name, value := range parameters {
		if value != "" {
			r.query.Set(name, value)
		}
	}
	if marker != "" {
		r.query.Set(marker, "")
	}
	return r
}

func documentOf(op model.Op) (text string) {
	switch op.Kind {
	case model.PutLockConfig:
		rule := element("Mode", modeNames[op.Mode]) + when(op.Mode != 0 || op.Days != 0, element("Days", strconv.Itoa(op.Days)))
		return element("ObjectLockConfiguration", element("ObjectLockEnabled", "Enabled")+element("Rule", element("DefaultRetention", rule)))
	case model.PutRetention:
		return "<Retention>" + element("Mode", modeNames[op.Mode]) + element("RetainUntilDate", dateOf(op.Until)) + "</Retention>"
	case model.PutHold:
		return element("LegalHold", element("Status", cmp.Or(when(op.Hold, "ON"), "OFF")))
	case model.PutTags:
		for tag := range strings.SplitSeq(op.Tags, "&") {
			name, value, _ := strings.Cut(tag, "=")
			text += "<Tag><Key>" + name + "</Key><Value>" + value + "</Value></Tag>"
		}
		return element("Tagging", element("TagSet", text))
	case model.DeleteBatch:
		for _, r := range op.Batch {
			text += element("Object", element("Key", html.EscapeString(r.Key))+element("VersionId", r.Version))
		}
		return "<Delete>" + text + "</Delete>"
	case model.Complete:
		for _, part := range op.Parts {
			text += element("Part", element("PartNumber", strconv.Itoa(part.Number))+element("ETag", part.ETag))
		}
		return "<CompleteMultipartUpload>" + text + "</CompleteMultipartUpload>"
	}
	return ""
}

// document has the fields of every answer's XML.
type document struct {
	ETag, UploadId, Mode, Status, NextContinuationToken string
	RetainUntilDate                                     time.Time
	IsTruncated                                         bool
	DefaultMode                                         string                        `xml:"Rule>DefaultRetention>Mode"`
	Days                                                int                           `xml:"Rule>DefaultRetention>Days"`
	Buckets                                             []string                      `xml:"Buckets>Bucket>Name"`
	Prefixes                                            []string                      `xml:"CommonPrefixes>Prefix"`
	Tags                                                []struct{ Key, Value string } `xml:"TagSet>Tag"`
	Error, Deleted                                      []struct{ Key, Code string }
	Contents, Part                                      []struct {
		Key, ETag        string
		Size, PartNumber int
	}
}

func (d *driver) answerOf(op model.Op, r response) (a model.Answer) {
	var doc document
	if op.Kind != model.Get && r.body != "" {
		check(xml.Unmarshal([]byte(r.body), &doc))
	}
	etag := strings.Trim(cmp.Or(r.Header.Get("ETag"), doc.ETag), `"`)
	switch op.Kind {
	case model.Get, model.Head:
		a.Body, a.Meta, a.Size = r.body, r.Header.Get("X-Amz-Meta-M"), int(r.ContentLength)
		a.SHA256 = hex.EncodeToString(must(base64.StdEncoding.DecodeString(r.Header.Get("X-Amz-Checksum-Sha256"))))
		if r.StatusCode == http.StatusPartialContent {
			must(fmt.Sscanf(r.Header.Get("Content-Range"), "bytes %d-%d/%d", &a.Offset, new(int), &a.Size))
		}
		fallthrough
	case model.Put, model.Copy, model.Complete, model.PutPart:
		a.ETag, a.Version = etag, r.Header.Get("X-Amz-Version-Id")
	case model.CreateUpload:
		a.Upload = doc.UploadId
	case model.GetLockConfig:
		a.Mode, a.Days = model.Mode(slices.Index(modeNames, doc.DefaultMode)), doc.Days
	case model.GetRetention:
		a.Mode, a.Until = model.Mode(slices.Index(modeNames, doc.Mode)), model.At(model.Time(doc.RetainUntilDate.UnixMilli()))
	case model.GetHold:
		a.Hold = doc.Status == "ON"
	case model.GetTags:
		for _, tag := range doc.Tags {
			a.Tags += when(a.Tags != "", "&") + tag.Key + "=" + tag.Value
		}
	case model.ListParts:
		for _, part := range doc.Part {
			a.Parts = append(a.Parts, model.Part{Number: part.PartNumber, ETag: strings.Trim(part.ETag, `"`)})
		}
	case model.DeleteBatch:
		codes := map[string]string{}
		for _, outcome := range slices.Concat(doc.Deleted, doc.Error) {
			codes[outcome.Key] = outcome.Code
		}
		for _, asked := range op.Batch {
			code, isThere := codes[asked.Key]
			if isUnknown(code) {
				return model.Answer{Code: model.Unknown}
			}
			a.Codes = append(a.Codes, model.Code(code+when(!isThere, "left out")))
		}
	case model.ListBuckets, model.ListV1, model.ListV2:
		a.Entries, a.Truncated = entriesOf(doc), doc.IsTruncated
		if doc.NextContinuationToken != "" {
			d.tokens.Store(a.Entries[len(a.Entries)-1].Name, doc.NextContinuationToken)
		}
	}
	return a
}

// entriesOf merges objects and prefixes, and keeps each kind in the order in which it came.
func entriesOf(doc document) (entries []model.Entry) {
	names := append(doc.Prefixes, doc.Buckets...)
	for _, o := range doc.Contents {
		for ; len(names) > 0 && names[0] < o.Key; names = names[1:] {
			entries = append(entries, model.Entry{Name: names[0]})
		}
		entries = append(entries, model.Entry{Name: o.Key, ETag: strings.Trim(o.ETag, `"`), Size: o.Size})
	}
	for _, name := range names {
		entries = append(entries, model.Entry{Name: name})
	}
	return entries
}
