package blob

import (
	"bytes"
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
	// partsOfOneSize is how many parts of a stream go before they grow. Its size is not known in advance, and so 1 TiB fits in maxParts.
	partsOfOneSize = 1800
)

// multipart is an object that is being made of parts. It is also a staging in a bucket.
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
	return send(ctx, data, func(ctx context.Context, body io.Reader, sum string) error {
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
	partBytes := max(copiedParts*minPartBytes, size/maxParts+1)
	err := b.makeInParts(ctx, to, putOptions(), func(m *multipart) error {
		copies, ctx := errgroup.WithContext(ctx)
		copies.SetLimit(copiesAtOnce)
		for offset := int64(0); offset < size; offset += partBytes {
			copies.Go(func() error { return m.copyPart(ctx, int(offset/partBytes), from, offset, min(partBytes, size-offset)) })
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

func (b *bucket) stage(ctx context.Context, name string) (staging, error) {
	return b.beginParts(ctx, name)
}

func (m *multipart) partBytes(index int) int {
	return int(minPartBytes) << min(index/partsOfOneSize, 5)
}

func (m *multipart) putPart(ctx context.Context, index int, _ int64, data []byte) error {
	return m.sendPart(ctx, index, io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))))
}

func (m *multipart) publish(ctx context.Context, _ int64) error {
	err := m.complete(ctx, putOptions())
	switch codeOf(err) {
	case minio.NoSuchUpload, minio.PreconditionFailed, conditionalConflict:
		return m.bucket.find(ctx, m.name) // an earlier try may have arrived, and its answer not
	}
	return err
}

func (m *multipart) growsOncePublished() bool { return false }

func (m *multipart) saveAs(ctx context.Context, name string, size int64) error {
	return m.bucket.duplicate(ctx, m.name, name, size)
}

func (m *multipart) discard(ctx context.Context) error {
	return errors.Join(m.abort(ctx), m.bucket.purge(ctx, m.name))
}
