package s3

import (
	"errors"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"ledgerline/internal/front/s3/objects"
	"ledgerline/internal/input/s3key"
)

func ownerID(uid uint32) string { return strconv.FormatUint(uint64(uid), 10) }

func listBuckets(c *call) (any, error) {
	limit, err := utils.ParseMaxLimiter(c.query("max-buckets"), utils.LimiterTypeMaxBuckets)
	if err != nil {
		return nil, err
	}
	id := ownerID(c.user.UID())
	result := s3response.ListAllMyBucketsResult{Owner: s3response.CanonicalUser{ID: id, DisplayName: id}, Prefix: c.query("prefix")}
	found, err := c.user.OwnBuckets(c.ctx, result.Prefix, c.query("continuation-token"), int(limit))
	if len(found) > int(limit) {
		found, result.ContinuationToken = found[:limit], found[limit-1].Name
	}
	for _, b := range found {
		entry := s3response.ListAllMyBucketsEntry{Name: b.Name, BucketRegion: s3key.Region, CreationDate: time.Unix(0, b.Attr.Atime).UTC()}
		result.Buckets.Bucket = append(result.Buckets.Bucket, entry)
	}
	return result, err
}

// checkACL takes only those that ask for nothing. Modes decide who may read.
func (c *call) checkACL() error {
	if !slices.Contains([]string{"", "private", "bucket-owner-full-control"}, c.header("X-Amz-Acl")) {
		return objects.NotImplemented("ACLs")
	}
	return nil
}

func createBucket(c *call) (any, error) {
	locks, err := c.flag("X-Amz-Bucket-Object-Lock-Enabled")
	if err == nil {
		err = c.checkACL()
	}
	var configuration s3response.CreateBucketConfiguration
	if err == nil && len(c.http.BodyRaw()) > 0 {
		err = c.decode(&configuration)
	}
	place := configuration.LocationConstraint
	switch {
	case err != nil:
		return nil, err
	case len(configuration.TagSet) > 0:
		return nil, objects.NotImplemented("tags in CreateBucket, but only in PutBucketTagging")
	case place != nil && *place != "" && *place != s3key.Region:
		return nil, objects.BadRequest("InvalidLocationConstraint", "The only region is "+s3key.Region+".")
	}
	c.set("Location", "/"+c.bucket)
	return nil, c.user.MakeBucket(c.ctx, c.bucket, locks)
}

func headBucket(c *call) (any, error) {
	_, err := c.readable()
	c.set("x-amz-bucket-region", s3key.Region)
	return nil, err
}

func getLocation(c *call) (any, error) {
	_, err := c.readable()
	return s3response.LocationConstraint{}, err
}

func deleteBucket(c *call) (any, error) {
	b, err := c.writable()
	if err != nil {
		return nil, err
	}
	return c.noContent(b.Remove(c.ctx))
}

func getVersioning(c *call) (any, error) {
	b, err := c.readable()
	if err != nil || !b.Locks {
		return s3response.GetBucketVersioningOutput{}, err
	}
	return s3response.GetBucketVersioningOutput{Status: new(types.BucketVersioningStatusEnabled)}, nil
}

// putVersioning succeeds only where it changes nothing.
func putVersioning(c *call) (any, error) {
	var asked struct{ Status, MfaDelete string }
	err := c.decode(&asked)
	if err != nil {
		return nil, err
	}
	b, err := c.writable()
	switch {
	case err != nil:
		return nil, err
	case !b.Locks || asked.MfaDelete == "Enabled":
		return nil, objects.NotImplemented("versioning, but keeps what is replaced or deleted in its trash")
	case asked.Status != string(types.BucketVersioningStatusEnabled):
		return nil, s3err.GetAPIError(s3err.ErrSuspendedVersioningNotAllowed)
	}
	return nil, nil
}

func tagging(tags map[string]string) (document s3response.Tagging) {
	for _, name := range slices.Sorted(maps.Keys(tags)) {
		document.TagSet.Tags = append(document.TagSet.Tags, s3response.Tag{Key: name, Value: tags[name]})
	}
	return document
}

// tagsToSet are none for a DELETE.
func (c *call) tagsToSet(limit utils.TagLimit) (map[string]string, error) {
	if c.http.Method() == http.MethodDelete {
		c.status = http.StatusNoContent
		return nil, nil
	}
	return checkedTags(utils.ParseTagging(c.http.BodyRaw(), limit))
}

// checkedTags takes the outcome of parsing some, and gives too many the code of any other fault in them.
func checkedTags(tags map[string]string, err error) (map[string]string, error) {
	if errors.Is(err, s3err.GetAPIError(s3err.ErrObjectTaggingLimited)) {
		return nil, objects.BadRequest("InvalidTag", "An object has at most 10 tags.")
	}
	return tags, err
}

func getBucketTags(c *call) (any, error) {
	b, err := c.readable()
	if err != nil {
		return nil, err
	}
	tags, err := b.OwnTags(c.ctx)
	if err == nil && len(tags) == 0 {
		err = s3err.GetAPIError(s3err.ErrBucketTaggingNotFound)
	}
	return tagging(tags), err
}

func putBucketTags(c *call) (any, error) {
	tags, err := c.tagsToSet(utils.TagLimitBucket)
	if err != nil {
		return nil, err
	}
	b, err := c.writable()
	if err != nil {
		return nil, err
	}
	return c.noContent(b.SetOwnTags(c.ctx, tags))
}
