package blob

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
	"sync"

	"github.com/minio/minio-go/v7"
)

// segmentParts is how many parts one staged object has. It is a multiple of copiedParts. Only tests change it.
var segmentParts = maxParts

// stagedObjects is a staging in a bucket. Some providers want all parts of an upload to have one size, and a
// stream's size is not known in advance. So when an upload has no parts left, the stream goes on in another object.
type stagedObjects struct {
	bucket *bucket
	name   string

	// mu guards segments while parts are being sent.
	mu       sync.Mutex
	segments []*multipart
}

func (b *bucket) stage(ctx context.Context, name string) (staging, error) {
	s := &stagedObjects{bucket: b, name: name}
	_, err := s.segment(ctx, 0)
	return s, err
}

// segmentName puts zeros before the time in the name, so that a collector of any release takes all segments for the same stream.
func (s *stagedObjects) segmentName(index int) string {
	return strings.Replace(s.name, stagedInfix, stagedInfix+strings.Repeat("0", index), 1)
}

func (s *stagedObjects) segment(ctx context.Context, index int) (*multipart, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.segments) <= index {
		m, err := s.bucket.beginParts(ctx, s.segmentName(len(s.segments)))
		if err != nil {
			return nil, err
		}
		s.segments = append(s.segments, m)
	}
	return s.segments[index], nil
}

func (s *stagedObjects) partBytes() int { return int(minPartBytes) }

func (s *stagedObjects) putPart(ctx context.Context, index int, _ int64, data []byte) error {
	m, err := s.segment(ctx, index/segmentParts)
	if err != nil {
		return err
	}
	return m.sendPart(ctx, index%segmentParts, io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))))
}

func (s *stagedObjects) publish(ctx context.Context, _ int64) error {
	for _, m := range s.segments {
		err := m.complete(ctx, putOptions())
		switch codeOf(err) {
		case minio.NoSuchUpload, minio.PreconditionFailed, conditionalConflict:
			err = s.bucket.find(ctx, m.name) // an earlier try may have arrived, and its answer not
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *stagedObjects) growsOncePublished() bool { return false }

func (s *stagedObjects) locate(offset int64) (name string, within, room int64) {
	segmentBytes := int64(segmentParts) * minPartBytes
	within = offset % segmentBytes
	return s.segmentName(int(offset / segmentBytes)), within, segmentBytes - within
}

func (s *stagedObjects) saveAs(ctx context.Context, name string, size int64) error {
	if len(s.segments) == 1 {
		return s.bucket.duplicate(ctx, s.name, name, size)
	}
	return s.bucket.assemble(ctx, name, size, copiedParts*minPartBytes, func(offset int64) (string, int64) {
		segment, within, _ := s.locate(offset)
		return segment, within
	})
}

func (s *stagedObjects) discard(ctx context.Context) (err error) {
	for _, m := range s.segments {
		err = errors.Join(err, m.abort(ctx), s.bucket.purge(ctx, m.name))
	}
	return err
}
