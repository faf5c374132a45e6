package s3

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"ledgerline/internal/front/s3/objects"
)

func createUpload(c *call) (any, error) {
	if objects.IsDirectory(c.key) {
		return nil, objects.ErrDirectoryBody
	}
	w, errWrite := c.askedWrite()
	algorithm, kind, errChecksum := utils.ParseCreateMpChecksumHeaders(c.http)
	err := cmp.Or(errWrite, errChecksum)
	if err != nil {
		return nil, err
	}
	b, err := c.writable()
	if err != nil {
		return nil, err
	}
	id, err := b.BeginUpload(c.ctx, objects.Upload{Write: w, Algorithm: string(algorithm), ChecksumType: string(kind)})
	c.set("x-amz-checksum-algorithm", string(algorithm))
	c.set("x-amz-checksum-type", string(kind))
	return s3response.InitiateMultipartUploadResult{Bucket: c.bucket, Key: c.key, UploadId: id}, err
}

// upload takes the outcome of finding the bucket.
func (c *call) upload(b *objects.Bucket, err error) (*objects.Upload, error) {
	if err != nil {
		return nil, err
	}
	return b.FindUpload(c.ctx, c.key, c.query("uploadId"))
}

func (c *call) partNumber() (int, error) {
	number, err := strconv.Atoi(c.query("partNumber"))
	if err != nil || number < 1 || number > objects.MaxParts {
		return 0, s3err.GetInvalidArgumentErr(s3err.InvalidArgPartNumber, c.query("partNumber"))
	}
	return number, nil
}

func putPart(c *call) (any, error) {
	number, errNumber := c.partNumber()
	body, errBody := c.body()
	err := cmp.Or(errNumber, errBody)
	if err != nil {
		return nil, err
	}
	u, err := c.upload(c.writable())
	if err != nil {
		return nil, err
	}
	part, err := u.PutPart(c.ctx, number, body)
	if err != nil {
		return nil, err
	}
	c.set("ETag", *quoted(part.ETag))
	c.set("x-amz-checksum-"+strings.ToLower(part.Checksum.Algorithm), part.Checksum.Value)
	return nil, nil
}

func copyPart(c *call) (any, error) {
	number, errNumber := c.partNumber()
	name, errName := c.sourceName()
	err := cmp.Or(errNumber, errName)
	if err != nil {
		return nil, err
	}
	u, err := c.upload(c.writable())
	if err != nil {
		return nil, err
	}
	from, err := c.source(name)
	if err != nil {
		return nil, err
	}
	offset, length, err := backend.ParseCopySourceRange(from.Size(), c.header("X-Amz-Copy-Source-Range"))
	if err != nil {
		return nil, err
	}
	return c.patiently(false, func(func(string)) (any, string, error) {
		part, err := u.CopyPart(c.ctx, number, from, offset, min(length, from.Size()-offset)) // the library gives an open range a byte too many
		if err != nil {
			return nil, "", err
		}
		return addChecksum(s3response.CopyPartResult{ETag: quoted(part.ETag), LastModified: part.Modified}, part.Checksum), "", nil
	})
}

func (c *call) namedParts() (parts []objects.Part, err error) {
	var asked s3response.CompleteMultipartUploadRequestBody
	err = c.decode(&asked)
	if err != nil || len(asked.Parts) == 0 {
		return nil, errMalformedXML
	}
	for i, named := range asked.Parts {
		if named.PartNumber == nil || named.ETag == nil {
			return nil, errMalformedXML
		}
		part := objects.Part{Number: int(*named.PartNumber), ETag: strings.Trim(*named.ETag, `"`)}
		if i > 0 && part.Number <= parts[i-1].Number {
			return nil, s3err.GetAPIError(s3err.ErrInvalidPartOrder)
		}
		for _, algorithm := range types.ChecksumAlgorithm("").Values() {
			value, _ := checksumField(&named, string(algorithm)).Interface().(*string)
			if value == nil || *value == "" {
				continue
			}
			if part.Checksum.Value != "" {
				return nil, s3err.GetAPIError(s3err.ErrMultipleChecksumHeaders)
			}
			part.Checksum = objects.Checksum{Algorithm: string(algorithm), Value: *value}
		}
		parts = append(parts, part)
	}
	return parts, nil
}

func (c *call) completion() (asked objects.Completion, err error) {
	var errConditions, errParts error
	asked.IfMatch, asked.IfAbsent, errConditions = c.writeConditions()
	asked.Parts, errParts = c.namedParts()
	asked.ChecksumType = strings.ToUpper(c.header("X-Amz-Checksum-Type"))
	checksums, errChecksum := utils.ParseCompleteMpChecksumHeaders(c.http)
	for algorithm, value := range checksums {
		asked.Checksum = objects.Checksum{Algorithm: strings.Clone(string(algorithm)), Value: strings.Clone(value)}
	}
	if text := c.header("X-Amz-Mp-Object-Size"); text != "" {
		size, err := strconv.ParseInt(text, 10, 64)
		if err != nil {
			return asked, s3err.GetInvalidMpObjectSizeErr(text)
		}
		asked.Size = &size
	}
	return asked, cmp.Or(errConditions, errParts, errChecksum)
}

func completeUpload(c *call) (any, error) {
	asked, err := c.completion()
	if err != nil {
		return nil, err
	}
	b, err := c.writable()
	u, err := c.upload(b, err)
	if err != nil {
		return nil, err
	}
	result := s3response.CompleteMultipartUploadResult{Bucket: &c.bucket, Key: &c.key, Location: new(utils.GenerateObjectLocation(c.http, "", c.bucket, c.key))}
	return c.patiently(b.Locks, func(foresee func(string)) (any, string, error) {
		asked.Foresee = foresee
		o, err := u.Complete(c.ctx, asked)
		if err != nil {
			return nil, "", err
		}
		result.ETag = quoted(o.ETag)
		if o.Checksum.Value != "" {
			result.ChecksumType = new(types.ChecksumType(o.Checksum.Type()))
		}
		return addChecksum(result, o.Checksum), o.Version, nil
	})
}

func abortUpload(c *call) (any, error) {
	u, err := c.upload(c.writable())
	if err != nil {
		return nil, err
	}
	return c.noContent(u.Abort(c.ctx))
}

func uploaderOf(u *objects.Upload) s3response.Owner {
	return s3response.Owner{ID: ownerID(u.Owner), DisplayName: ownerID(u.Owner)}
}

func partMarker(text string) (int, error) {
	after, err := strconv.ParseUint(cmp.Or(text, "0"), 10, 31)
	if err != nil {
		return 0, objects.BadRequest("InvalidArgument", "The marker is no part's number.")
	}
	return int(after), nil
}

func listParts(c *call) (any, error) {
	limit, err := utils.ParseMaxLimiter(c.query("max-parts"), utils.LimiterTypeMaxParts)
	if err != nil {
		return nil, err
	}
	after, err := partMarker(c.query("part-number-marker"))
	if err != nil {
		return nil, err
	}
	u, err := c.upload(c.readable())
	if err != nil {
		return nil, err
	}
	parts, err := u.Parts(c.ctx)
	result := s3response.ListPartsResult{
		Bucket: c.bucket, Key: c.key, UploadID: u.ID, Owner: uploaderOf(u), Initiator: s3response.Initiator(uploaderOf(u)), StorageClass: storageClass,
		ChecksumAlgorithm: types.ChecksumAlgorithm(u.Algorithm), ChecksumType: types.ChecksumType(u.ChecksumType), PartNumberMarker: after, MaxParts: int(limit),
	}
	for _, part := range parts {
		switch {
		case part.Number <= after:
		case len(result.Parts) == result.MaxParts:
			result.IsTruncated = true
		default:
			shown := s3response.Part{PartNumber: part.Number, ETag: *quoted(part.ETag), Size: int64(part.Content.Size), LastModified: part.Modified}
			result.Parts, result.NextPartNumberMarker = append(result.Parts, addChecksum(shown, part.Checksum)), part.Number
		}
	}
	return result, err
}

func listUploads(c *call) (any, error) {
	l, err := c.listing(c.query("key-marker"), "max-uploads")
	if err != nil {
		return nil, err
	}
	b, err := c.readable()
	if err != nil {
		return nil, err
	}
	afterID := c.query("upload-id-marker")
	page, err := b.ListUploads(c.ctx, l.Query, afterID)
	if err != nil {
		return nil, err
	}
	result := s3response.ListMultipartUploadsResult{
		Bucket: c.bucket, Prefix: l.show(l.Prefix), Delimiter: l.show(l.Delimiter), KeyMarker: l.show(l.After), UploadIDMarker: afterID, MaxUploads: l.Limit,
		EncodingType: string(l.encoding), IsTruncated: page.Truncated, NextKeyMarker: l.show(page.LastKey), NextUploadIDMarker: page.LastID,
	}
	for _, u := range page.Uploads {
		result.Uploads = append(result.Uploads, s3response.Upload{
			Key: l.show(u.Key), UploadID: u.ID, Owner: uploaderOf(u), Initiator: s3response.Initiator(uploaderOf(u)), Initiated: u.Began, StorageClass: storageClass,
			ChecksumAlgorithm: types.ChecksumAlgorithm(u.Algorithm), ChecksumType: types.ChecksumType(u.ChecksumType),
		})
	}
	for _, prefix := range page.Prefixes {
		result.CommonPrefixes = append(result.CommonPrefixes, s3response.CommonPrefix{Prefix: l.show(prefix)})
	}
	return result, nil
}
