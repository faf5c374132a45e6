package s3

import (
	"net/http"
	"slices"
	"strings"

	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"

	"ledgerline/internal/front/s3/objects"
)

type subject int

const (
	service subject = iota
	bucket
	object
)

type bodyKind int

const (
	noBody bodyKind = iota
	document
	contents
)

// route is one of S3's actions. It lists every parameter and every header of S3's that it honours, and any other is refused.
type route struct {
	action  string
	method  string
	subject subject
	// marker is the parameter, or else the header, that tells it from the routes that follow.
	marker string
	body   bodyKind
	// takes has names in lower case, with spaces between. One that ends in a star is a prefix.
	takes  string
	handle func(*call) (document any, err error)
}

const (
	copyMarker = "x-amz-copy-source"

	always       = "x-id x-amz-date x-amz-content-sha256 x-amz-user-agent x-amz-te x-amz-api-version x-amz-request-payer x-amz-checksum-mode"
	presigning   = "x-amz-algorithm x-amz-credential x-amz-date x-amz-expires x-amz-signedheaders x-amz-signature x-amz-content-sha256"
	sums         = " x-amz-checksum-* x-amz-sdk-checksum-algorithm x-amz-trailer x-amz-decoded-content-length"
	describing   = " x-amz-meta-* x-amz-tagging x-amz-acl x-amz-storage-class x-amz-object-lock-mode x-amz-object-lock-retain-until-date x-amz-object-lock-legal-hold"
	matching     = " if-match if-none-match"
	reading      = " versionid partnumber response-* if-modified-since if-unmodified-since if-range" + matching
	fromSource   = " x-amz-copy-source-if-match x-amz-copy-source-if-none-match x-amz-copy-source-if-modified-since x-amz-copy-source-if-unmodified-since"
	paging       = " prefix delimiter encoding-type"
	bypassHeader = "x-amz-bypass-governance-retention"
)

var routes = []route{
	{"ListBuckets", "GET", service, "", noBody, "prefix max-buckets continuation-token", listBuckets},

	{"GetBucketLocation", "GET", bucket, "location", noBody, "", getLocation},
	{"GetBucketVersioning", "GET", bucket, "versioning", noBody, "", getVersioning},
	{"GetObjectLockConfiguration", "GET", bucket, "object-lock", noBody, "", getLockConfiguration},
	{"GetBucketTagging", "GET", bucket, "tagging", noBody, "", getBucketTags},
	{"ListMultipartUploads", "GET", bucket, "uploads", noBody, "key-marker upload-id-marker max-uploads" + paging, listUploads},
	{"ListObjectVersions", "GET", bucket, "versions", noBody, "key-marker version-id-marker max-keys" + paging, listVersions},
	{"ListObjectsV2", "GET", bucket, "list-type", noBody, "continuation-token start-after fetch-owner max-keys" + paging, listV2},
	{"ListObjects", "GET", bucket, "", noBody, "marker max-keys" + paging, listV1},
	{"HeadBucket", "HEAD", bucket, "", noBody, "", headBucket},
	{"PutBucketVersioning", "PUT", bucket, "versioning", document, sums, putVersioning},
	{"PutObjectLockConfiguration", "PUT", bucket, "object-lock", document, sums, putLockConfiguration},
	{"PutBucketTagging", "PUT", bucket, "tagging", document, sums, putBucketTags},
	{"CreateBucket", "PUT", bucket, "", document, "x-amz-acl x-amz-bucket-object-lock-enabled" + sums, createBucket},
	{"DeleteObjects", "POST", bucket, "delete", document, bypassHeader + sums, deleteObjects},
	{"DeleteBucketTagging", "DELETE", bucket, "tagging", noBody, "", putBucketTags},
	{"DeleteBucket", "DELETE", bucket, "", noBody, "", deleteBucket},

	{"GetObjectTagging", "GET", object, "tagging", noBody, "versionid", getTags},
	{"GetObjectRetention", "GET", object, "retention", noBody, "versionid", getRetention},
	{"GetObjectLegalHold", "GET", object, "legal-hold", noBody, "versionid", getHold},
	{"GetObjectAttributes", "GET", object, "attributes", noBody, "versionid x-amz-object-attributes x-amz-max-parts x-amz-part-number-marker", getAttributes},
	{"ListParts", "GET", object, "uploadId", noBody, "max-parts part-number-marker", listParts},
	{"GetObject", "GET", object, "", noBody, reading, getObject},
	{"HeadObject", "HEAD", object, "", noBody, reading, getObject},
	{"PutObjectTagging", "PUT", object, "tagging", document, "versionid" + sums, putTags},
	{"PutObjectRetention", "PUT", object, "retention", document, "versionid " + bypassHeader + sums, putRetention},
	{"PutObjectLegalHold", "PUT", object, "legal-hold", document, "versionid" + sums, putHold},
	{"UploadPartCopy", "PUT", object, "uploadId " + copyMarker, noBody, "partnumber x-amz-copy-source-range" + fromSource, copyPart},
	{"UploadPart", "PUT", object, "uploadId", contents, "partnumber" + sums, putPart},
	{"CopyObject", "PUT", object, copyMarker, noBody, "x-amz-metadata-directive x-amz-tagging-directive x-amz-checksum-algorithm" + describing + matching + fromSource, copyObject},
	{"PutObject", "PUT", object, "", contents, describing + matching + sums, putObject},
	{"CreateMultipartUpload", "POST", object, "uploads", noBody, "x-amz-checksum-algorithm x-amz-checksum-type" + describing, createUpload},
	{"CompleteMultipartUpload", "POST", object, "uploadId", document, "x-amz-checksum-* x-amz-mp-object-size" + matching, completeUpload},
	{"DeleteObjectTagging", "DELETE", object, "tagging", noBody, "versionid", putTags},
	{"AbortMultipartUpload", "DELETE", object, "uploadId", noBody, "", abortUpload},
	{"DeleteObject", "DELETE", object, "", noBody, "versionid if-match x-amz-if-match-size x-amz-if-match-last-modified-time " + bypassHeader, deleteObject},
}

var unknown = route{action: "Unknown", handle: func(*call) (any, error) { return nil, objects.NotImplemented("this action") }}

func routeOf(c *call) *route {
	about := service
	switch {
	case c.key != "":
		about = object
	case c.bucket != "":
		about = bucket
	}
	for i := range routes {
		r := &routes[i]
		if r.method == c.http.Method() && r.subject == about && r.isMarked(c) {
			return r
		}
	}
	return &unknown
}

func (r *route) isMarked(c *call) bool {
	for marker := range strings.FieldsSeq(r.marker) {
		if !c.hasQuery(marker) && (marker != copyMarker || c.header(marker) == "") {
			return false
		}
	}
	return true
}

func isListed(list, name string) bool {
	for listed := range strings.FieldsSeq(list) {
		prefix, isPrefix := strings.CutSuffix(listed, "*")
		if strings.EqualFold(listed, name) || isPrefix && strings.HasPrefix(name, prefix) {
			return true
		}
	}
	return false
}

func (r *route) honours(name string) bool {
	return isListed(always, name) || isListed(r.takes, name) || isListed(r.marker, name)
}

// camelCased are the parameters that are not in lower case. A misspelt one must not pass for absent.
var camelCased = []string{"versionId", "partNumber", "uploadId"}

// check refuses what the route would ignore, and reads and checks a document.
func (r *route) check(c *call) error {
	request := c.http.Request()
	for given, value := range request.URI().QueryArgs().All() {
		name := strings.ToLower(string(given))
		isHeader := strings.HasPrefix(name, "x-amz-") || strings.HasPrefix(name, "if-")
		switch {
		case isListed(presigning, name):
		case !r.honours(name), !isHeader && !slices.Contains(camelCased, string(given)) && (name != string(given) || isListed(strings.Join(camelCased, " "), name)):
			return objects.NotImplemented("the parameter " + string(given) + " in " + r.action)
		case isHeader: // a presigned URL carries its headers so
			request.Header.SetBytesV(name, value)
		}
	}
	for given, value := range request.Header.All() {
		name := strings.ToLower(string(given))
		isCondition := strings.HasPrefix(name, "if-") || strings.Contains(name, "-if-")
		switch {
		case !isCondition && !strings.HasPrefix(name, "x-amz-") && name != "content-range":
		case !r.honours(name):
			return objects.NotImplemented("the header " + name + " in " + r.action)
		case isCondition && len(request.Header.PeekAll(name)) > 1:
			return objects.BadRequest("InvalidArgument", "The condition "+name+" is given twice.")
		case isCondition && strings.Trim(string(value), `"`) == "":
			return objects.BadRequest("InvalidArgument", "The condition "+name+" is empty.")
		}
	}
	err := utils.ValidateVersionId(c.http)
	if err == nil && r.subject == object {
		err = c.user.CheckKey(c.ctx, c.bucket, c.key)
	}
	if err != nil {
		return err
	}
	return r.checkBody(c)
}

func (r *route) checkBody(c *call) error {
	switch {
	case r.body == noBody && r.method != http.MethodPut && r.method != http.MethodPost:
		return nil
	case r.body == noBody:
		return middlewares.ReadRequestBody(middlewares.NoRequestBody)(c.http)
	case r.body == contents && objects.IsDirectory(c.key) && c.contentLength() != 0:
		return objects.ErrDirectoryBody
	case r.body == contents:
		return middlewares.VerifyChecksums(true, false, false)(c.http)
	}
	err := middlewares.ReadRequestBody(middlewares.CompleteMultipartUploadBodyLimit)(c.http) // the longest of all documents
	if err != nil {
		return err
	}
	return c.checkDocument(r.marker != "uploadId") // the checksum of a completion is the object's
}
