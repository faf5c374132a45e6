package blob

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// bucketBytes stands for the size of a bucket, which has none.
const bucketBytes = 1 << 50

var errNoBucket = errors.New("has no bucket")

// bucket keeps each blob in an S3 object.
type bucket struct {
	s3   *minio.Core
	name string
	// prefix is empty or ends with a slash.
	prefix string
	// versioned is what the bucket told the last listAll, if any.
	versioned atomic.Pointer[bool]
	uplink    *uplink
}

func openBucket(ctx context.Context, where string) (*bucket, error) {
	address, err := parseBucketAddress(where)
	if err != nil {
		return nil, err
	}
	keys, err := findCredentials()
	if err != nil {
		return nil, err
	}
	b := &bucket{uplink: newUplink()}
	b.name, b.prefix, _ = strings.Cut(strings.Trim(address.Path, "/")+"/", "/")
	b.s3, err = connect(address, os.Getenv("AWS_REGION"), keys)
	if err != nil {
		return nil, err
	}
	exists, err := persistFor(ctx, func(ctx context.Context) (bool, error) { return b.s3.BucketExists(ctx, b.name) })
	if codeOf(err) == minio.AccessDenied {
		return b, nil // a user's keys need not list the bucket, and the marker is looked for next
	}
	if err == nil && !exists {
		err = fmt.Errorf("%s %w %q", address.Host, errNoBucket, b.name)
	}
	return b, err
}

func connect(address *url.URL, region string, keys *credentials.Credentials) (*minio.Core, error) {
	transport, err := minio.DefaultTransport(address.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.DialContext = pacedDialer.DialContext
	return minio.NewCore(address.Host, &minio.Options{
		Transport:  &renewingTransport{RoundTripper: watchedTransport{transport}, keys: keys},
		Secure:     address.Scheme == "https",
		Region:     region,
		Creds:      keys,
		MaxRetries: 1, // that is one try, and persist makes the others
	})
}

func codeOf(err error) string { return minio.ToErrorResponse(err).Code }

// orNotExist gives fs.ErrNotExist for an object that is missing.
func orNotExist(err error) error {
	if codeOf(err) == minio.NoSuchKey {
		return fs.ErrNotExist
	}
	return err
}

func (b *bucket) prepare(context.Context, string) error { return nil }

// hidesNames cannot know what the bucket's policy lets a user's keys do.
func (b *bucket) hidesNames() bool { return false }

func (b *bucket) find(ctx context.Context, locator string) error {
	_, err := b.stat(ctx, locator)
	return orNotExist(err)
}

func (b *bucket) ping(ctx context.Context, locator string) error {
	return newWatchdog().watch(ctx, func(ctx context.Context) error {
		_, err := b.s3.StatObject(ctx, b.name, b.prefix+locator, minio.StatObjectOptions{})
		return err
	})
}

func (b *bucket) stat(ctx context.Context, locator string) (minio.ObjectInfo, error) {
	return persistFor(ctx, func(ctx context.Context) (minio.ObjectInfo, error) {
		return b.s3.StatObject(ctx, b.name, b.prefix+locator, minio.StatObjectOptions{})
	})
}

func (b *bucket) duplicate(ctx context.Context, from, to string, size int64) error {
	if size >= LargeBytes {
		return b.duplicateInParts(ctx, from, to, size)
	}
	return persist(ctx, func(ctx context.Context) error {
		_, err := b.s3.Client.CopyObject(ctx, minio.CopyDestOptions{Bucket: b.name, Object: b.prefix + to}, minio.CopySrcOptions{Bucket: b.name, Object: b.prefix + from})
		return err
	})
}

// get returns once the object has begun to arrive.
func (b *bucket) get(ctx context.Context, locator string) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancel(ctx)
	from, to := io.Pipe()
	go func() { to.CloseWithError(orNotExist(b.download(ctx, locator, to))) }()
	object := arrival{bufio.NewReader(from), from, cancel}
	_, err := object.Peek(1)
	if err != nil && err != io.EOF {
		object.Close()
		return nil, err
	}
	return object, nil
}

func (b *bucket) getRange(ctx context.Context, locator string, buffer []byte, offset int64) error {
	isShort, err := persistFor(ctx, func(ctx context.Context) (bool, error) {
		var options minio.GetObjectOptions
		_ = options.SetRange(offset, offset+int64(len(buffer))-1) // that is a valid one
		body, sent, header, err := b.s3.GetObject(ctx, b.name, b.prefix+locator, options)
		if err != nil {
			return false, err
		}
		defer body.Close()
		unwanted := offset // a server may ignore a range
		if header.Get("Content-Range") != "" {
			unwanted = 0
		}
		if 0 <= sent.Size && sent.Size < unwanted+int64(len(buffer)) {
			return true, nil
		}
		_, err = io.CopyN(io.Discard, body, unwanted)
		if err == nil {
			_, err = io.ReadFull(body, buffer)
		}
		return false, err
	})
	if isShort || codeOf(err) == minio.InvalidRange {
		return ErrCorrupt
	}
	return orNotExist(err)
}

// arrival is the reader's end of a download.
type arrival struct {
	*bufio.Reader
	pipe   *io.PipeReader
	cancel func()
}

func (a arrival) Close() error {
	a.cancel()
	return a.pipe.Close()
}

// download goes on where a try broke off.
func (b *bucket) download(ctx context.Context, locator string, to io.Writer) error {
	sink := &advancingWriter{to: to, watchdog: newWatchdog()}
	return sink.watchdog.persist(ctx, func(ctx context.Context) error {
		// It asks for one byte again, since a range that begins at the end is refused.
		var options minio.GetObjectOptions
		if sink.written > 1 {
			_ = options.SetRange(sink.written-1, 0) // that is a valid one
		}
		body, _, header, err := b.s3.GetObject(ctx, b.name, b.prefix+locator, options)
		if err != nil {
			return err
		}
		defer body.Close()
		repeated := sink.written // a server may ignore a range
		if header.Get("Content-Range") != "" {
			repeated = min(repeated, 1)
		}
		_, err = io.CopyN(io.Discard, body, repeated)
		if err == io.EOF {
			return io.ErrUnexpectedEOF
		}
		if err == nil {
			_, err = io.Copy(sink, body)
		}
		return err
	})
}

type advancingWriter struct {
	to       io.Writer
	watchdog *watchdog
	written  int64
}

func (w *advancingWriter) Write(data []byte) (n int, err error) {
	w.watchdog.advance(func() { n, err = w.to.Write(data) })
	w.written += int64(n)
	return n, err
}

func (b *bucket) remove(ctx context.Context, locator string) error {
	return b.removeVersion(ctx, locator, "")
}

func (b *bucket) removeVersion(ctx context.Context, locator, version string) error {
	err := persist(ctx, func(ctx context.Context) error {
		return b.s3.RemoveObject(ctx, b.name, b.prefix+locator, minio.RemoveObjectOptions{VersionID: version})
	})
	if code := codeOf(err); code == minio.NoSuchKey || code == minio.NoSuchVersion {
		return nil // so some servers answer a second try
	}
	return err
}

func (b *bucket) removeMany(ctx context.Context, locators []string) error {
	var objects []minio.ObjectInfo
	for _, locator := range locators {
		objects = append(objects, minio.ObjectInfo{Key: b.prefix + locator})
	}
	return persist(ctx, func(ctx context.Context) error {
		results, err := b.s3.RemoveObjectsWithIter(ctx, b.name, slices.Values(objects), minio.RemoveObjectsOptions{})
		if err != nil {
			return err
		}
		for result := range results {
			err = cmp.Or(err, result.Err)
		}
		return err
	})
}

func (b *bucket) list(ctx context.Context, folder string) iter.Seq2[string, error] {
	return b.listKeys(ctx, folder, minio.ListObjectsOptions{Recursive: true})
}

func (b *bucket) listTop(ctx context.Context, folder string) iter.Seq2[string, error] {
	return b.listKeys(ctx, folder, minio.ListObjectsOptions{})
}

// listKeys goes on where a try broke off, which it can since S3 lists in order.
func (b *bucket) listKeys(ctx context.Context, folder string, options minio.ListObjectsOptions) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		w, last, wanted := newWatchdog(), "", true
		err := w.persist(ctx, func(ctx context.Context) error {
			options.Prefix, options.StartAfter = b.prefix+folder+"/", last
			for object := range b.s3.ListObjectsIter(ctx, b.name, options) {
				if object.Err != nil {
					return object.Err
				}
				isSubfolder := !options.Recursive && strings.HasSuffix(object.Key, "/")
				if isSubfolder || object.Key == last || object.Key <= options.StartAfter {
					continue
				}
				last = object.Key
				w.advance(func() { wanted = yield(strings.TrimPrefix(last, b.prefix), nil) })
				if !wanted {
					return nil
				}
			}
			return ctx.Err() // the library ends a cancelled listing as if it were whole
		})
		if err != nil {
			yield("", err)
		}
	}
}

func (b *bucket) sync() error { return nil }

func (b *bucket) space() (totalBytes, freeBytes uint64, err error) {
	return bucketBytes, bucketBytes, nil
}
