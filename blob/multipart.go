package blob

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
)

const (
	// copiedParts is how many times minPartBytes one request copies inside a bucket, and copiesAtOnce how many such requests run.
	copiedParts  = 8
	copiesAtOnce = 8
)

// multipart is an object that is being made of parts.
type multipart struct {
	bucket   *bucket
	name, id string

	mu    sync.Mutex
	parts map[int]minio.CompletePart
}

func (b *bucket) beginParts(ctx context.Context, name string) (*multipart, error) {
	id, err := persistFor(ctx, func(ctx context.Context) (string, error) {
		return b.s3.NewMultipartUpload(ctx, b.name, b.prefix+name, minio.PutObjectOptions{})
	})
	return &multipart{bucket: b, name: name, id: id, parts: map[int]minio.CompletePart{}}, err
}

// makeInParts does what the library would, except that it can ask that no object be replaced.
func (b *bucket) makeInParts(ctx context.Context, name string, options minio.PutObjectOptions, addParts func(*multipart) error) error {
	m, err := b.beginParts(ctx, name)
	if err != nil {
		return err
	}
	err = addParts(m)
	if err == nil {
		err = m.complete(ctx, options)
	}
	if err != nil {
		tidy(ctx, m.abort)
	}
	return err
}

func (m *multipart) object() string { return m.bucket.prefix + m.name }

func (m *multipart) add(index int, etag string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.parts[index] = minio.CompletePart{PartNumber: index + 1, ETag: etag}
}

func (m *multipart) sendPart(ctx context.Context, index int, data *io.SectionReader) error {
	return m.bucket.send(ctx, data, func(ctx context.Context, body io.Reader, sum string) error {
		options := minio.PutObjectPartOptions{Md5Base64: sum, DisableContentSha256: true}
		sent, err := m.bucket.s3.PutObjectPart(ctx, m.bucket.name, m.object(), m.id, index+1, body, data.Size(), options)
		if err == nil {
			m.add(index, sent.ETag)
		}
		return err
	})
}

func (m *multipart) copyPart(ctx context.Context, index int, from string, offset, length int64) error {
	b := m.bucket
	return persist(ctx, func(ctx context.Context) error {
		copied, err := b.s3.CopyObjectPart(ctx, b.name, b.prefix+from, b.name, m.object(), m.id, index+1, offset, length, nil)
		if err == nil {
			m.add(index, copied.ETag)
		}
		return err
	})
}

func (m *multipart) complete(ctx context.Context, options minio.PutObjectOptions) error {
	parts := slices.SortedFunc(maps.Values(m.parts), func(a, b minio.CompletePart) int { return a.PartNumber - b.PartNumber })
	return persist(ctx, func(ctx context.Context) error {
		_, err := m.bucket.s3.CompleteMultipartUpload(ctx, m.bucket.name, m.object(), m.id, parts, options)
		return err
	})
}

func (m *multipart) abort(ctx context.Context) error { return m.bucket.abort(ctx, m.object(), m.id) }

// duplicateInParts is for an object that one request could not copy, or not in time.
func (b *bucket) duplicateInParts(ctx context.Context, from, to string, size int64) error {
	return b.assemble(ctx, to, size, max(copiedParts*minPartBytes, size/maxParts+1), func(offset int64) (string, int64) { return from, offset })
}

// assemble makes an object inside the bucket. Source says where the part that begins at an offset is to be copied from.
func (b *bucket) assemble(ctx context.Context, to string, size, partBytes int64, source func(offset int64) (name string, within int64)) error {
	err := b.makeInParts(ctx, to, putOptions(), func(m *multipart) error {
		copies, ctx := errgroup.WithContext(ctx)
		copies.SetLimit(copiesAtOnce)
		for offset := int64(0); offset < size; offset += partBytes {
			from, within := source(offset)
			copies.Go(func() error { return m.copyPart(ctx, int(offset/partBytes), from, within, min(partBytes, size-offset)) })
		}
		return copies.Wait()
	})
	if err != nil {
		return err
	}
	made, err := b.stat(ctx, to)
	if err == nil && made.Size != size {
		return errors.New("the server has made parts without copying them")
	}
	return err
}
