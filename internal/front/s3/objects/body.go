package objects

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"strings"

	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/meta"
)

const (
	// inMemoryBytes is the most that is read whole before anything is written.
	inMemoryBytes = 1 << 20
	// spooledBytes is the most that waits in a temporary file. More goes straight to the store, in a stream that takes 40 MiB of memory.
	spooledBytes = 64 << 20
	copyBytes    = 256 << 10
)

// Body is bytes to be stored. Its reader may refuse them at its end, which is always read.
type Body struct {
	io.Reader
	Size int64
	// Checksum has the algorithm to use, if any. A value is the writer's claim.
	Checksum Checksum

	// sums are complete once the bytes have been read. An ETag that is there before is kept.
	sums Sums
	// data holds a small body once it has been loaded.
	data []byte
}

// copyTo reads the body, and works out its sums.
func (b *Body) copyTo(to io.Writer) error {
	var etag, sum hash.Hash
	writers := []io.Writer{to}
	if b.sums.ETag == "" {
		etag = md5.New()
		writers = append(writers, etag)
	}
	if b.Checksum.Algorithm != "" {
		var err error
		sum, err = newHash(b.Checksum.Algorithm)
		if err != nil {
			return err
		}
		writers = append(writers, sum)
	}
	count, err := io.CopyBuffer(io.MultiWriter(writers...), io.LimitReader(b.Reader, b.Size+1), make([]byte, min(b.Size+1, copyBytes)))
	if errors.Is(err, io.ErrUnexpectedEOF) || err == nil && count != b.Size {
		return s3err.GetAPIError(s3err.ErrIncompleteBody)
	}
	if err != nil {
		return err
	}
	if etag != nil {
		b.sums.ETag = hex.EncodeToString(etag.Sum(nil))
	}
	if sum != nil {
		b.sums.Checksum = Checksum{b.Checksum.Algorithm, utils.Base64SumString(sum.Sum(nil))}
		return b.Checksum.confirm(b.sums.Checksum)
	}
	return nil
}

// confirm compares a writer's claim, if she made one. She may leave out the number of parts.
func (c Checksum) confirm(actual Checksum) error {
	if c.Value != "" && c != actual && !(c.Algorithm == actual.Algorithm && strings.HasPrefix(actual.Value, c.Value+"-")) {
		return BadRequest("BadDigest", "The "+c.Algorithm+" you specified did not match the calculated checksum.")
	}
	return nil
}

func newHash(algorithm string) (hash.Hash, error) {
	return utils.NewHash(utils.HashType(strings.ToLower(algorithm)))
}

func (b *Body) isSmall() bool { return b.Size <= inMemoryBytes }

// load reads a small body, and leaves any other.
func (b *Body) load() error {
	if !b.isSmall() {
		return nil
	}
	data := bytes.NewBuffer(make([]byte, 0, b.Size))
	err := b.copyTo(data)
	b.data = data.Bytes()
	return err
}

func (b *Body) loadedFingerprint() string {
	return fingerprintOf(uint64(b.Size), sha256.Sum256(b.data))
}

// storeBody makes a body durable as contents for a file's present version. A small one has been loaded.
func (u *User) storeBody(ctx context.Context, file *meta.Attr, body *Body) (client.Content, error) {
	switch {
	case body.Size == 0:
		return client.Content{}, nil
	case body.isSmall():
		return u.store.Put(ctx, file, bytes.NewReader(body.data), body.Size)
	case body.Size <= spooledBytes:
		return u.spool(ctx, file, body)
	}
	stream, err := u.store.Stream(ctx, file)
	if errors.Is(err, blob.ErrNoStreams) || errors.Is(err, blob.ErrTooManyStreams) {
		return u.spool(ctx, file, body)
	}
	if err != nil {
		return client.Content{}, err
	}
	defer stream.Close()
	err = body.copyTo(stream)
	if err != nil {
		return client.Content{}, err
	}
	return stream.Put(file)
}

func (u *User) spool(ctx context.Context, file *meta.Attr, body *Body) (client.Content, error) {
	scratch, err := blob.NewScratch()
	if err != nil {
		return client.Content{}, err
	}
	defer scratch.Close()
	err = body.copyTo(scratch)
	if err != nil {
		return client.Content{}, err
	}
	return u.store.Put(ctx, file, scratch, body.Size)
}
