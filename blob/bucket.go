package blob

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/url"
	"os"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// bucketBytes stands for the size of a bucket, which has none.
	bucketBytes = 1 << 50
	// A large object goes in parts, of which S3 takes only so many.
	minPartBytes = 16 << 20
	maxParts     = 10_000
)

// bucket keeps each blob in an S3 object.
type bucket struct {
	s3   *minio.Client
	name string
	// prefix is empty or ends with a slash.
	prefix string
}

func openBucket(ctx context.Context, where string) (*bucket, error) {
	address, err := url.Parse(where)
	if err != nil || address.Scheme != "https" && address.Scheme != "http" {
		return nil, errors.New("a bucket is named as https://HOST/BUCKET[/PREFIX]")
	}
	b := new(bucket)
	b.name, b.prefix, _ = strings.Cut(strings.Trim(address.Path, "/")+"/", "/")
	transport, err := watchfulTransport(address.Scheme == "https")
	if err != nil {
		return nil, err
	}
	b.s3, err = minio.New(address.Host, &minio.Options{
		Transport: transport,
		Secure:    address.Scheme == "https",
		Region:    os.Getenv("AWS_REGION"),
		Creds:     credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
	})
	if err != nil {
		return nil, err
	}
	exists, err := b.s3.BucketExists(ctx, b.name)
	if minio.ToErrorResponse(err).Code == minio.AccessDenied {
		return b, nil // a user's keys need not list the bucket, and the marker is looked for next
	}
	if err == nil && !exists {
		err = fmt.Errorf("%s has no bucket %q", address.Host, b.name)
	}
	return b, err
}

func (b *bucket) prepare(context.Context, string) error { return nil }

// hidesNames cannot know what the bucket's policy lets a user's keys do.
func (b *bucket) hidesNames() bool { return false }

func (b *bucket) find(ctx context.Context, locator string) error {
	_, err := b.s3.StatObject(ctx, b.name, b.prefix+locator, minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return fs.ErrNotExist
	}
	return err
}

// put asks that no object be replaced, so that a policy can refuse every write that does not.
func (b *bucket) put(ctx context.Context, locator string, data *io.SectionReader) (err error) {
	// The MD5 has the server check what it received, and every S3 server knows it.
	options := minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true}
	options.SetMatchETagExcept("*")
	if data.Size() < minPartBytes {
		_, err = b.s3.PutObject(ctx, b.name, b.prefix+locator, data, data.Size(), options)
	} else {
		err = b.putInParts(ctx, b.prefix+locator, data, options)
	}
	if minio.ToErrorResponse(err).Code == minio.PreconditionFailed {
		return nil // nobody else knows a new name, so an earlier try arrived and its answer did not
	}
	return err
}

// putInParts does what PutObject would, except that it keeps the options for the step that makes the object.
func (b *bucket) putInParts(ctx context.Context, object string, data *io.SectionReader, options minio.PutObjectOptions) error {
	core := minio.Core{Client: b.s3}
	upload, err := core.NewMultipartUpload(ctx, b.name, object, minio.PutObjectOptions{})
	if err != nil {
		return err
	}
	var parts []minio.CompletePart
	partBytes := max(minPartBytes, data.Size()/maxParts+1)
	for offset := int64(0); err == nil && offset < data.Size(); offset += partBytes {
		var part minio.ObjectPart
		part, err = b.putPart(ctx, object, upload, len(parts)+1, io.NewSectionReader(data, offset, min(partBytes, data.Size()-offset)))
		parts = append(parts, minio.CompletePart{PartNumber: len(parts) + 1, ETag: part.ETag})
	}
	if err == nil {
		_, err = core.CompleteMultipartUpload(ctx, b.name, object, upload, parts, options)
	}
	if err != nil {
		_ = core.AbortMultipartUpload(ctx, b.name, object, upload) // the first failure says more
	}
	return err
}

func (b *bucket) putPart(ctx context.Context, object, upload string, number int, data *io.SectionReader) (minio.ObjectPart, error) {
	hash := md5.New()
	_, err := io.Copy(hash, io.NewSectionReader(data, 0, data.Size()))
	if err != nil {
		return minio.ObjectPart{}, err
	}
	options := minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(hash.Sum(nil)), DisableContentSha256: true}
	return minio.Core{Client: b.s3}.PutObjectPart(ctx, b.name, object, upload, number, data, data.Size(), options)
}

func (b *bucket) get(ctx context.Context, locator string) (io.ReadCloser, error) {
	body, _, _, err := minio.Core{Client: b.s3}.GetObject(ctx, b.name, b.prefix+locator, minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, fs.ErrNotExist
	}
	return body, err
}

func (b *bucket) remove(ctx context.Context, locator string) error {
	return b.s3.RemoveObject(ctx, b.name, b.prefix+locator, minio.RemoveObjectOptions{})
}

func (b *bucket) list(ctx context.Context, folder string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for object := range b.s3.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + folder + "/", Recursive: true}) {
			if !yield(strings.TrimPrefix(object.Key, b.prefix), object.Err) || object.Err != nil {
				return
			}
		}
	}
}

func (b *bucket) sync() error { return nil }

func (b *bucket) space() (totalBytes, freeBytes uint64, err error) {
	return bucketBytes, bucketBytes, nil
}
