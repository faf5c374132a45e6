package blob

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"io"
	"io/fs"
	"strings"

	"github.com/minio/minio-go/v7"
)

// maxParts is how many S3 takes.
const maxParts = 10_000

// minPartBytes is the size from which an object goes in parts. Only tests change it.
var minPartBytes int64 = 16 << 20

// replaceOptions have the server check what it received by its MD5, which every S3 server knows.
func replaceOptions() minio.PutObjectOptions {
	return minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true}
}

// putOptions also ask that no object be replaced, so that a policy can refuse every write that does not.
func putOptions() minio.PutObjectOptions {
	options := replaceOptions()
	options.SetMatchETagExcept("*")
	return options
}

// replace takes effect in one step or not at all, so no failure costs the object that is there.
func (b *bucket) replace(ctx context.Context, o origin, data *io.SectionReader) error {
	err := b.upload(ctx, o.name, data, replaceOptions())
	if codeOf(err) == minio.NoSuchUpload { // an earlier try has completed it, or a collection has aborted it
		err = b.upload(ctx, o.name, data, replaceOptions())
	}
	return err
}

func (b *bucket) upload(ctx context.Context, locator string, data *io.SectionReader, options minio.PutObjectOptions) error {
	if data.Size() >= minPartBytes {
		return b.putInParts(ctx, locator, data, options)
	}
	return b.send(ctx, data, func(ctx context.Context, body io.Reader, sum string) error {
		_, err := b.s3.PutObject(ctx, b.name, b.prefix+locator, body, data.Size(), sum, "", options)
		return err
	})
}

func (b *bucket) put(ctx context.Context, locator string, data *io.SectionReader) error {
	err := b.upload(ctx, locator, data, putOptions())
	if code := codeOf(err); data.Size() >= minPartBytes && (code == minio.NoSuchUpload || code == conditionalConflict) {
		// Either an earlier try has completed the upload, or the bucket has dropped it.
		err = b.find(ctx, locator)
		if errors.Is(err, fs.ErrNotExist) || codeOf(err) == minio.AccessDenied { // so it says to keys that may not list
			err = b.putInParts(ctx, locator, data, putOptions())
		}
	}
	if codeOf(err) == minio.PreconditionFailed {
		return nil // nobody else knows a new name, so an earlier try arrived and its answer did not
	}
	return err
}

// send gives each try of a request all of its body, and the MD5 of that.
func (b *bucket) send(ctx context.Context, data *io.SectionReader, try func(ctx context.Context, body io.Reader, sum string) error) error {
	hash := md5.New()
	_, err := io.Copy(hash, io.NewSectionReader(data, 0, data.Size()))
	if err != nil {
		return err
	}
	sum := base64.StdEncoding.EncodeToString(hash.Sum(nil))
	whole := func(ctx context.Context) error { return try(ctx, io.NewSectionReader(data, 0, data.Size()), sum) }
	if data.Size() == 0 { // a marker or a trace takes nothing from the others
		return persist(ctx, whole)
	}
	return b.uplink.persist(ctx, whole)
}

func (b *bucket) putInParts(ctx context.Context, locator string, data *io.SectionReader, options minio.PutObjectOptions) error {
	partBytes := max(minPartBytes, data.Size()/maxParts+1)
	return b.makeInParts(ctx, locator, options, func(m *multipart) (err error) {
		for offset := int64(0); err == nil && offset < data.Size(); offset += partBytes {
			err = m.sendPart(ctx, int(offset/partBytes), io.NewSectionReader(data, offset, min(partBytes, data.Size()-offset)))
		}
		return err
	})
}

func (b *bucket) abort(ctx context.Context, object, upload string) error {
	err := persist(ctx, func(ctx context.Context) error { return b.s3.AbortMultipartUpload(ctx, b.name, object, upload) })
	if codeOf(err) == minio.NoSuchUpload {
		return nil
	}
	return err
}

// eachUpload asks for the whole bucket's if it is told of none in the folder, since MinIO lists them only so.
func (b *bucket) eachUpload(ctx context.Context, folder string, visit func(locator string, abort func() error) error) error {
	prefix, hasAny := b.prefix+folder+"/", false
	visitOwn := func(upload minio.ObjectMultipartInfo) error {
		if !strings.HasPrefix(upload.Key, prefix) {
			return nil
		}
		hasAny = true
		return visit(strings.TrimPrefix(upload.Key, b.prefix), func() error { return b.abort(ctx, upload.Key, upload.UploadID) })
	}
	err := b.eachUploadUnder(ctx, prefix, visitOwn)
	if err != nil || hasAny {
		return err
	}
	err = b.eachUploadUnder(ctx, "", visitOwn)
	if !hasAny && isRefusal(err) {
		return nil // a policy may allow only the folder's
	}
	return err
}

func (b *bucket) eachUploadUnder(ctx context.Context, prefix string, visit func(minio.ObjectMultipartInfo) error) error {
	page := minio.ListMultipartUploadsResult{IsTruncated: true}
	for page.IsTruncated {
		next, err := persistFor(ctx, func(ctx context.Context) (minio.ListMultipartUploadsResult, error) {
			return b.s3.ListMultipartUploads(ctx, b.name, prefix, page.NextKeyMarker, page.NextUploadIDMarker, "", 0)
		})
		if codeOf(err) == minio.NoSuchUpload {
			return nil // so some servers say that there are none
		}
		for _, upload := range next.Uploads {
			if err == nil {
				err = visit(upload)
			}
		}
		if err != nil {
			return err
		}
		page = next
	}
	return nil
}
