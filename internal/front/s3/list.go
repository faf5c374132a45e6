package s3

import (
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3response"

	"ledgerline/internal/front/s3/objects"
)

// listing is a query, with the form in which its answer gives keys.
type listing struct {
	objects.Query
	encoding types.EncodingType
}

func (c *call) listing(after, limitName string) (l listing, err error) {
	limit, err := utils.ParseMaxLimiter(c.query(limitName), utils.LimiterType(limitName))
	l.Query = objects.Query{Prefix: c.query("prefix"), Delimiter: c.query("delimiter"), After: after, Limit: int(limit)}
	l.encoding = types.EncodingType(c.query("encoding-type"))
	if l.encoding != "" && l.encoding != types.EncodingTypeUrl {
		return l, objects.BadRequest("InvalidArgument", "The only encoding is url.")
	}
	return l, err
}

var keyEscapes = strings.NewReplacer("+", "%20", "%2F", "/")

func (l listing) show(key string) string {
	switch {
	case l.encoding != "":
		return keyEscapes.Replace(url.QueryEscape(key))
	case !strings.ContainsFunc(key, isNotInXML):
		return key
	}
	var shown strings.Builder
	for _, r := range key {
		if isNotInXML(r) {
			fmt.Fprintf(&shown, "%s%x;", referenceMark, r)
		} else {
			shown.WriteRune(r)
		}
	}
	return shown.String()
}

// isNotInXML finds what package xml would replace, and so name another key. S3 writes such a character
// as a reference. A strict parser refuses that, and rclone then asks again with the encoding.
func isNotInXML(r rune) bool {
	return r > 0 && r < ' ' && !strings.ContainsRune("\t\n\r", r) || r == 0xfffe || r == 0xffff
}

// referenceMark stands for "&#x" until a document has been encoded.
var referenceMark = rand.Text()

func (l listing) prefixes(page *objects.Page) (shown []types.CommonPrefix) {
	for _, prefix := range page.Prefixes {
		shown = append(shown, types.CommonPrefix{Prefix: new(l.show(prefix))})
	}
	return shown
}

func ownerOf(o *objects.Object) *types.Owner {
	id := ownerID(o.Owner())
	return &types.Owner{ID: &id, DisplayName: &id}
}

func (l listing) contents(page *objects.Page, withOwners bool) []s3response.Object {
	shown := make([]s3response.Object, len(page.Objects))
	for i, o := range page.Objects {
		shown[i] = s3response.Object{Key: new(l.show(o.Key)), ETag: quoted(o.ETag), Size: new(o.Size()), LastModified: new(o.Modified()), StorageClass: storageClass}
		if withOwners {
			shown[i].Owner = ownerOf(o)
		}
	}
	return shown
}

// next is the marker of the following page, if there is one.
func (l listing) next(page *objects.Page) *string {
	if !page.Truncated {
		return nil
	}
	return new(l.show(page.Last))
}

func (c *call) list(after string) (listing, *objects.Page, error) {
	l, err := c.listing(after, "max-keys")
	if err != nil {
		return l, nil, err
	}
	b, err := c.readable()
	if err != nil {
		return l, nil, err
	}
	page, err := b.List(c.ctx, l.Query)
	return l, page, err
}

func listV1(c *call) (any, error) {
	l, page, err := c.list(c.query("marker"))
	if err != nil {
		return nil, err
	}
	return s3response.ListObjectsResult{
		Name: &c.bucket, Prefix: &l.Prefix, Delimiter: optional(l.show(l.Delimiter)), Marker: new(l.show(l.After)), MaxKeys: new(int32(l.Limit)), EncodingType: l.encoding,
		Contents: l.contents(page, true), CommonPrefixes: l.prefixes(page), IsTruncated: &page.Truncated, NextMarker: l.next(page),
	}, nil
}

func listV2(c *call) (any, error) {
	token, start := c.query("continuation-token"), c.query("start-after")
	resumed, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil || c.query("list-type") != "2" {
		return nil, objects.BadRequest("InvalidArgument", "The continuation token or the list's type is not valid.")
	}
	l, page, err := c.list(cmp.Or(string(resumed), start))
	if err != nil {
		return nil, err
	}
	result := s3response.ListObjectsV2Result{
		Name: &c.bucket, Prefix: new(l.show(l.Prefix)), Delimiter: optional(l.show(l.Delimiter)), StartAfter: optional(l.show(start)), MaxKeys: new(int32(l.Limit)),
		Contents: l.contents(page, c.query("fetch-owner") == "true"), CommonPrefixes: l.prefixes(page), EncodingType: l.encoding,
		KeyCount: new(int32(len(page.Objects) + len(page.Prefixes))), IsTruncated: &page.Truncated,
	}
	if c.hasQuery("continuation-token") {
		result.ContinuationToken = &token
	}
	if page.Truncated {
		result.NextContinuationToken = new(base64.RawURLEncoding.EncodeToString([]byte(page.Last)))
	}
	return result, nil
}

// listVersions needs no marker for versions, since a key has one.
func listVersions(c *call) (any, error) {
	l, page, err := c.list(c.query("key-marker"))
	if err != nil {
		return nil, err
	}
	result := s3response.ListVersionsResult{
		Name: &c.bucket, Prefix: new(l.show(l.Prefix)), Delimiter: optional(l.show(l.Delimiter)), KeyMarker: new(l.show(l.After)), MaxKeys: new(int32(l.Limit)),
		VersionIdMarker: new(c.query("version-id-marker")), EncodingType: l.encoding, CommonPrefixes: l.prefixes(page), IsTruncated: &page.Truncated, NextKeyMarker: l.next(page),
	}
	for _, o := range page.Objects {
		version := new(cmp.Or(o.Version, "null"))
		result.Versions = append(result.Versions, s3response.ObjectVersion{
			Key: new(l.show(o.Key)), VersionId: version, IsLatest: new(true),
			ETag: quoted(o.ETag), Size: new(o.Size()), LastModified: new(o.Modified()), StorageClass: storageClass, Owner: ownerOf(o),
		})
		if page.Truncated && o.Key == page.Last {
			result.NextVersionIdMarker = version
		}
	}
	return result, nil
}
