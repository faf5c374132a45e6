package s3

import (
	"cmp"
	"net/url"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"ledgerline/internal/front/s3/objects"
)

const (
	metadataPrefix = "x-amz-meta-"
	// defaultContentType is not recorded, which keeps most records short enough to come with a listing.
	defaultContentType = "application/octet-stream"
	storageClass       = "STANDARD"
	maxBatch           = 1000
)

// keptHeaders are stored with an object, and sent with it.
var keptHeaders = []string{"Content-Type", "Content-Encoding", "Content-Disposition", "Content-Language", "Cache-Control", "Expires"}

func (c *call) askedTags() (map[string]string, error) {
	text := c.header("X-Amz-Tagging")
	fields, _ := url.ParseQuery(text)
	for _, values := range fields {
		if len(values) > 1 {
			return nil, objects.BadRequest("InvalidTag", "A tag is given twice.")
		}
	}
	return checkedTags(backend.ParseObjectTags(text))
}

func (c *call) askedHeaders() (map[string]string, error) {
	metadata, err := utils.GetUserMetaData(&c.http.Request().Header)
	headers := map[string]string{}
	for name, value := range metadata {
		headers[metadataPrefix+name] = value
	}
	for name, value := range c.http.Request().URI().QueryArgs().All() { // the library reads only the headers as they came
		if lower := strings.ToLower(string(name)); strings.HasPrefix(lower, metadataPrefix) {
			headers[lower] = string(value)
		}
	}
	for _, name := range keptHeaders {
		value := c.header(name)
		if name == "Content-Encoding" {
			value = withoutChunking(value)
		}
		if value != "" && (name != "Content-Type" || value != defaultContentType) {
			headers[strings.ToLower(name)] = value
		}
	}
	return headers, err
}

// withoutChunking takes from a Content-Encoding the one that was only for the journey.
func withoutChunking(encodings string) string {
	kept := slices.DeleteFunc(strings.Split(encodings, ","), func(e string) bool { return strings.TrimSpace(e) == utils.AwsChunkedEncoding })
	return strings.TrimSpace(strings.Join(kept, ","))
}

func (c *call) writeConditions() (ifMatch string, ifAbsent bool, err error) {
	ifNoneMatch := c.header("If-None-Match")
	if ifNoneMatch != "" && ifNoneMatch != "*" {
		err = objects.NotImplemented("an ETag in the If-None-Match of a write")
	}
	return strings.Trim(c.header("If-Match"), `"`), ifNoneMatch != "", err
}

// askedWrite reads the headers that a PUT, a copy and a new upload share.
func (c *call) askedWrite() (w objects.Write, err error) {
	var errTags, errConditions, errLock, errHeaders, errClass error
	w.Key = c.key
	w.Tags, errTags = c.askedTags()
	w.IfMatch, w.IfAbsent, errConditions = c.writeConditions()
	w.Lock, errLock = c.askedLock()
	w.Headers, errHeaders = c.askedHeaders()
	if cmp.Or(c.header("X-Amz-Storage-Class"), storageClass) != storageClass {
		errClass = objects.BadRequest("InvalidStorageClass", "The only storage class is "+storageClass+".")
	}
	return w, cmp.Or(errTags, errConditions, errLock, errHeaders, errClass, c.checkACL())
}

func putObject(c *call) (any, error) {
	w, err := c.askedWrite()
	if err != nil {
		return nil, err
	}
	body, err := c.body()
	if err != nil {
		return nil, err
	}
	if kind := c.header("X-Amz-Checksum-Type"); kind != "" && !strings.EqualFold(kind, string(types.ChecksumTypeFullObject)) {
		return nil, objects.BadRequest("InvalidRequest", "The checksum of an object that comes whole is FULL_OBJECT.")
	}
	b, err := c.writable()
	if err != nil {
		return nil, err
	}
	o, err := b.Put(c.ctx, w, body)
	if err != nil {
		return nil, err
	}
	c.set("ETag", *quoted(o.ETag))
	c.set("x-amz-version-id", o.Version)
	c.setChecksum(o.Checksum, o)
	return nil, nil
}

// sourceName is what x-amz-copy-source says.
type sourceName struct{ bucket, key, version string }

func (c *call) sourceName() (s sourceName, err error) {
	// The library would read a plus as a space.
	s.bucket, s.key, s.version, err = backend.ParseCopySource(strings.ReplaceAll(c.header(copyMarker), "+", "%2B"))
	return s, cmp.Or(err, objects.CheckPath(s.key))
}

// source finds the object that a copy reads, and tests the conditions on it.
func (c *call) source(name sourceName) (from objects.Source, err error) {
	from, err = c.user.Find(c.ctx, name.bucket, name.key, name.version, objects.ForTags|objects.ForContents)
	if err != nil {
		return from, err
	}
	c.set("x-amz-copy-source-version-id", from.Version)
	conditions, err := c.conditions("X-Amz-Copy-Source-", from.Object)
	return from, cmp.Or(err, backend.EvaluateCopySourcePreconditions(from.ETag, from.Modified(), conditions))
}

// replaces reads a copy's directive for its metadata or its tags.
func (c *call) replaces(directive string) (bool, error) {
	value := c.header(directive)
	if value != "" && value != "COPY" && value != "REPLACE" {
		return false, objects.BadRequest("InvalidArgument", directive+" is neither COPY nor REPLACE.")
	}
	return value == "REPLACE", nil
}

func copyObject(c *call) (any, error) {
	name, errName := c.sourceName()
	w, errWrite := c.askedWrite()
	newHeaders, errHeaders := c.replaces("X-Amz-Metadata-Directive")
	newTags, errTags := c.replaces("X-Amz-Tagging-Directive")
	algorithm := strings.ToUpper(c.header("X-Amz-Checksum-Algorithm"))
	err := cmp.Or(errName, errWrite, errHeaders, errTags, utils.IsChecksumAlgorithmValid(types.ChecksumAlgorithm(algorithm)))
	if err != nil {
		return nil, err
	}
	b, err := c.writable()
	if err == nil {
		err = b.CheckLock(w.Key, w.Lock)
	}
	if err != nil {
		return nil, err
	}
	from, err := c.source(name)
	switch {
	case err != nil:
		return nil, err
	case name.bucket == c.bucket && name.key == c.key && !newHeaders && !newTags && algorithm == "":
		return nil, s3err.GetAPIError(s3err.ErrInvalidCopyDest)
	}
	if !newHeaders {
		w.Headers = from.Headers
	}
	if !newTags {
		w.Tags = from.Tags
	}
	return c.patiently(b.Locks, func(foresee func(string)) (any, string, error) {
		w.Foresee = foresee
		o, err := b.Copy(c.ctx, w, from, algorithm)
		if err != nil {
			return nil, "", err
		}
		return addChecksum(s3response.CopyObjectResult{ETag: quoted(o.ETag), LastModified: new(o.Modified())}, o.Checksum), o.Version, nil
	})
}

func putTags(c *call) (any, error) {
	tags, err := c.tagsToSet(utils.TagLimitObject)
	if err != nil {
		return nil, err
	}
	b, err := c.writable()
	if err != nil {
		return nil, err
	}
	return nil, b.SetTags(c.ctx, c.key, c.version(), tags)
}

func deleteObject(c *call) (any, error) {
	d := objects.Deletion{Key: c.key, Version: c.version(), IfMatch: optional(c.header("If-Match"))}
	var errSize, errTime, errBypass error
	d.IfSize, errSize = utils.ParseIfMatchSize(c.http)
	d.IfModifiedAt, errTime = utils.ParseIfMatchTimeHeader(c.http, "X-Amz-If-Match-Last-Modified-Time")
	d.Bypass, errBypass = c.flag(bypassHeader)
	err := cmp.Or(errSize, errTime, errBypass)
	if err != nil {
		return nil, err
	}
	b, err := c.readable()
	if err != nil {
		return nil, err
	}
	if b.Locks {
		c.set("x-amz-version-id", d.Version)
	}
	return c.noContent(b.Delete(c.ctx, d))
}

func deleteObjects(c *call) (any, error) {
	var asked s3response.DeleteObjects
	err := c.decode(&asked)
	if err != nil || len(asked.Objects) == 0 || len(asked.Objects) > maxBatch {
		return nil, errMalformedXML
	}
	bypass, err := c.flag(bypassHeader)
	if err != nil {
		return nil, err
	}
	b, err := c.readable()
	if err != nil {
		return nil, err
	}
	var batch []objects.Deletion
	for _, o := range asked.Objects {
		batch = append(batch, objects.Deletion{
			Key: backend.GetStringFromPtr(o.Key), Version: backend.GetStringFromPtr(o.VersionId),
			IfMatch: o.ETag, IfSize: o.Size, IfModifiedAt: o.LastModifiedTime, Bypass: bypass,
		})
	}
	var result s3response.DeleteResult
	for i, err := range b.DeleteAll(c.ctx, batch) {
		o := asked.Objects[i]
		if err != nil {
			refusal := objects.Explain(err).BaseError()
			result.Error = append(result.Error, types.Error{Key: o.Key, VersionId: o.VersionId, Code: &refusal.Code, Message: &refusal.Description})
		} else if !asked.Quiet {
			result.Deleted = append(result.Deleted, types.DeletedObject{Key: o.Key, VersionId: o.VersionId})
		}
	}
	return result, nil
}
