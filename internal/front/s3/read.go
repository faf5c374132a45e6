package s3

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"io"
	"log"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"ledgerline/internal/front/s3/objects"
)

func (c *call) find(purpose objects.Purpose) (*objects.Bucket, *objects.Object, error) {
	found, err := c.user.Find(c.ctx, c.bucket, c.key, c.version(), purpose)
	if err != nil {
		return nil, nil, err
	}
	c.set("x-amz-version-id", found.Version)
	return found.Bucket, found.Object, nil
}

// conditions are those of a read, or with a prefix those on a copy's source.
func (c *call) conditions(prefix string, o *objects.Object) (p backend.PreConditions, err error) {
	p.IfMatch, p.IfNoneMatch = etagAmong(c.header(prefix+"If-Match"), o), etagAmong(c.header(prefix+"If-None-Match"), o)
	var errModified, errUnmodified error
	p.IfModSince, errModified = c.date(prefix + "If-Modified-Since")
	p.IfUnmodeSince, errUnmodified = c.date(prefix + "If-Unmodified-Since")
	return p, cmp.Or(errModified, errUnmodified)
}

// date is nil if there is no such header. The library would ignore one that is malformed or in the future.
func (c *call) date(name string) (*time.Time, error) {
	if c.header(name) == "" {
		return nil, nil
	}
	date, err := http.ParseTime(c.header(name))
	if err != nil {
		return nil, objects.BadRequest("InvalidArgument", name+" is no date in the form of HTTP.")
	}
	return &date, nil
}

// etagAmong returns the object's ETag if a list has it, and otherwise the list.
func etagAmong(list string, o *objects.Object) *string {
	for etag := range strings.SplitSeq(list, ",") {
		if strings.Trim(etag, `" `) == o.ETag {
			return &o.ETag
		}
	}
	return optional(strings.Trim(list, `"`))
}

// selection is the bytes that a read asks for.
type selection struct {
	objects.Span
	isPartial bool
}

func (c *call) selection(o *objects.Object) (s selection, err error) {
	asked := c.header("Range")
	switch {
	case c.hasQuery("partNumber") && asked != "":
		return s, s3err.GetAPIError(s3err.ErrRangeAndPartNumber)
	case c.hasQuery("partNumber"):
		return c.selectedPart(o)
	case c.header("If-Range") != "" && c.header("If-Range") != *quoted(o.ETag): // a date is too coarse to show that nothing has changed
		asked = ""
	case o.Size() == 0 && backend.IsValidRange(asked):
		return s, s3err.GetInvalidRangeErr(asked, 0)
	}
	s.Offset, s.Size, s.isPartial, err = backend.ParseObjectRange(o.Size(), asked)
	if !s.isPartial && strings.EqualFold(c.header("X-Amz-Checksum-Mode"), "ENABLED") {
		s.Checksum = o.Checksum
	}
	return s, err
}

func (c *call) selectedPart(o *objects.Object) (s selection, err error) {
	number, err := c.partNumber()
	if err != nil {
		return s, err
	}
	spans, err := o.Spans()
	switch {
	case err != nil:
		return s, err
	case spans == nil:
		spans = []objects.Span{{Size: o.Size(), Checksum: o.Checksum}}
	default:
		c.set("x-amz-mp-parts-count", strconv.Itoa(len(spans)))
	}
	if number > len(spans) {
		return s, objects.BadRequest("InvalidPart", "The object has no such part.")
	}
	return selection{spans[number-1], spans[number-1].Size > 0}, nil
}

// getObject answers a HEAD too.
func getObject(c *call) (any, error) {
	var purpose objects.Purpose
	if c.http.Method() == http.MethodGet {
		purpose = objects.ForContents
	}
	b, o, err := c.find(purpose)
	var lock objects.Lock
	if err == nil {
		lock, err = b.LockOn(c.ctx, o)
	}
	if err != nil {
		return nil, err
	}
	conditions, err := c.conditions("", o)
	if err != nil {
		return nil, err
	}
	c.set("ETag", *quoted(o.ETag))
	c.set("Last-Modified", o.Modified().Format(http.TimeFormat))
	err = backend.EvaluatePreconditions(o.ETag, o.Modified(), conditions)
	if err != nil {
		return nil, err
	}
	s, err := c.selection(o)
	if err != nil {
		return nil, err
	}
	if purpose == objects.ForContents {
		contents, err := b.Contents(c.ctx, o, s.Offset, s.Size)
		if err != nil {
			return nil, err
		}
		utils.StreamResponseBody(c.http, loggedContents{contents, c.bucket + "/" + c.key}, int(s.Size))
	}
	c.http.Response().Header.SetContentLength(int(s.Size))
	c.describe(o, lock)
	if s.isPartial {
		c.status = http.StatusPartialContent
		c.set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", s.Offset, s.Offset+s.Size-1, o.Size()))
	}
	c.setChecksum(s.Checksum, o)
	return nil, nil
}

// loggedContents tells the operator of a failure that comes after the status. The client only sees its answer break off.
type loggedContents struct {
	io.ReadCloser
	name string
}

func (l loggedContents) Read(buffer []byte) (int, error) {
	count, err := l.ReadCloser.Read(buffer)
	if err != nil && err != io.EOF {
		log.Printf("GetObject of %q broke off: %v", l.name, err)
	}
	return count, err
}

// describe sends only headers that a PUT could have given, since any writer of the file can set its record.
func (c *call) describe(o *objects.Object, lock objects.Lock) {
	c.set("Content-Type", defaultContentType)
	for _, name := range keptHeaders {
		lower := strings.ToLower(name)
		c.set(name, cmp.Or(c.query("response-"+lower), o.Headers[lower]))
	}
	for name, value := range o.Headers {
		if strings.HasPrefix(name, metadataPrefix) && !strings.ContainsAny(name, ": \r\n") {
			c.http.Response().Header.Set(name, value)
		}
	}
	if len(o.Tags) > 0 {
		c.set("x-amz-tagging-count", strconv.Itoa(len(o.Tags)))
	}
	c.set("Accept-Ranges", "bytes")
	c.setLock(lock)
}

func getTags(c *call) (any, error) {
	_, o, err := c.find(objects.ForTags)
	if err != nil {
		return nil, err
	}
	return tagging(o.Tags), nil
}

type attributes struct {
	XMLName      xml.Name `xml:"GetObjectAttributesResponse"`
	ETag         *string
	Checksum     *types.Checksum
	ObjectParts  *objectParts
	StorageClass *string
	ObjectSize   *int64
}

type objectParts struct {
	PartsCount, PartNumberMarker, NextPartNumberMarker, MaxParts int
	IsTruncated                                                  bool
	Part                                                         []types.ObjectPart
}

func (c *call) objectParts(o *objects.Object) (*objectParts, error) {
	limit, errLimit := utils.ParseMaxLimiter(c.header("X-Amz-Max-Parts"), utils.LimiterTypeMaxParts)
	after, errMarker := partMarker(c.header("X-Amz-Part-Number-Marker"))
	spans, errSpans := o.Spans()
	err := cmp.Or(errLimit, errMarker, errSpans)
	if err != nil || spans == nil {
		return nil, err
	}
	end := min(after+int(limit), len(spans))
	parts := &objectParts{PartsCount: len(spans), PartNumberMarker: after, NextPartNumberMarker: end, MaxParts: int(limit), IsTruncated: end < len(spans)}
	for i := after; i < end; i++ {
		parts.Part = append(parts.Part, addChecksum(types.ObjectPart{PartNumber: new(int32(i + 1)), Size: &spans[i].Size}, spans[i].Checksum))
	}
	return parts, nil
}

func getAttributes(c *call) (any, error) {
	_, o, err := c.find(0)
	if err != nil {
		return nil, err
	}
	c.set("Last-Modified", o.Modified().Format(http.TimeFormat))
	var result attributes
	for _, list := range c.http.Request().Header.PeekAll("X-Amz-Object-Attributes") {
		for name := range strings.SplitSeq(string(list), ",") {
			switch strings.TrimSpace(name) {
			case "ETag":
				result.ETag = &o.ETag
			case "ObjectSize":
				result.ObjectSize = new(o.Size())
			case "StorageClass":
				result.StorageClass = new(storageClass)
			case "Checksum":
				if o.Checksum.Value != "" {
					result.Checksum = new(addChecksum(types.Checksum{ChecksumType: types.ChecksumType(o.Checksum.Type())}, o.Checksum))
				}
			case "ObjectParts":
				result.ObjectParts, err = c.objectParts(o)
				if err != nil {
					return nil, err
				}
			default:
				return nil, objects.BadRequest("InvalidArgument", "An object has no attribute "+name+".")
			}
		}
	}
	return result, nil
}
