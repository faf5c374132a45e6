package blob

import (
	"context"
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

// bucketBytes stands for the size of a bucket, which has none.
const bucketBytes = 1 << 50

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
	if err == nil && !exists {
		err = fmt.Errorf("%s has no bucket %q", address.Host, b.name)
	}
	return b, err
}

func (b *bucket) prepare(context.Context, string) error { return nil }

func (b *bucket) find(ctx context.Context, locator string) error {
	_, err := b.s3.StatObject(ctx, b.name, b.prefix+locator, minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return fs.ErrNotExist
	}
	return err
}

func (b *bucket) put(ctx context.Context, locator string, data *io.SectionReader) error {
	// The MD5 has the server check what it received, and every S3 server knows it.
	options := minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true}
	_, err := b.s3.PutObject(ctx, b.name, b.prefix+locator, data, data.Size(), options)
	return err
}

func (b *bucket) get(ctx context.Context, locator string) (io.ReadCloser, error) {
	return b.s3.GetObject(ctx, b.name, b.prefix+locator, minio.GetObjectOptions{})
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
