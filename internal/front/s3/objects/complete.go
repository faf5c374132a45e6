package objects

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"io"

	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"ledgerline/meta"
)

const minPartBytes = 5 << 20

// Completion is what ends an upload well.
type Completion struct {
	// Parts have a number and an ETag, and perhaps a checksum. They ascend.
	Parts    []Part
	IfMatch  string
	IfAbsent bool
	// Foresee is as in Write.
	Foresee func(version string)
	// These are the writer's claims about the whole, if she makes any.
	Checksum     Checksum
	ChecksumType string
	Size         *int64
}

// Complete copies the parts into one blob, and names that as Put does. A refusal keeps the upload.
func (u *Upload) Complete(ctx context.Context, c Completion) (*Object, error) {
	b := u.bucket
	if u.Lock.Hold && !b.client.IsOperator() {
		return nil, Denied("Only an operator completes an upload that asks for a legal hold.")
	}
	parts, err := u.choose(ctx, c.Parts)
	if err != nil {
		return nil, err
	}
	joined := &joinedParts{ctx: ctx, user: b.User, parts: parts}
	defer joined.close()
	body, err := u.bodyOf(parts, c)
	if err != nil {
		return nil, err
	}
	body.Reader = joined
	w := u.Write
	w.IfMatch, w.IfAbsent, w.Foresee = c.IfMatch, c.IfAbsent, c.Foresee
	o, err := b.put(ctx, w, body)
	if joined.hasFailed {
		return nil, u.endedOr(ctx, err)
	}
	if err != nil {
		return nil, err
	}
	err = u.Abort(ctx)
	if err != nil && err != errNoSuchUpload && err != errNoSuchBucket {
		return nil, fmt.Errorf("%w: ending the upload: %v", meta.OutcomeUnknown, err)
	}
	return o, nil
}

// choose finds the parts that a writer has named.
func (u *Upload) choose(ctx context.Context, named []Part) (chosen []*Part, err error) {
	parts, err := u.Parts(ctx)
	if err != nil {
		return nil, err
	}
	for _, wanted := range named {
		for len(parts) > 0 && parts[0].Number < wanted.Number {
			parts = parts[1:]
		}
		if len(parts) == 0 || parts[0].Number != wanted.Number || parts[0].ETag != wanted.ETag || wanted.Checksum.confirm(parts[0].Checksum) != nil {
			return nil, s3err.GetAPIError(s3err.ErrInvalidPart)
		}
		chosen = append(chosen, parts[0])
	}
	for _, part := range chosen[:len(chosen)-1] {
		if part.Content.Size < minPartBytes {
			return nil, s3err.GetAPIError(s3err.ErrEntityTooSmall)
		}
	}
	return chosen, nil
}

// bodyOf has the sums that come from the parts' own. A checksum of the whole is worked out as the bytes pass.
func (u *Upload) bodyOf(parts []*Part, c Completion) (*Body, error) {
	body := new(Body)
	etag := md5.New()
	for _, part := range parts {
		body.Size += int64(part.Content.Size)
		sum, _ := hex.DecodeString(part.ETag)
		etag.Write(sum)
	}
	body.sums = Sums{ETag: fmt.Sprintf("%x-%d", etag.Sum(nil), len(parts))}
	body.sums.noteParts(parts, u.Algorithm != "")
	algorithm, kind := cmp.Or(u.Algorithm, c.Checksum.Algorithm), cmp.Or(u.ChecksumType, fullObject)
	switch {
	case c.Size != nil && *c.Size != body.Size:
		return nil, BadRequest("InvalidRequest", "The parts do not add up to x-amz-mp-object-size.")
	case cmp.Or(c.ChecksumType, kind) != kind, cmp.Or(c.Checksum.Algorithm, algorithm) != algorithm:
		return nil, BadRequest("InvalidRequest", "The upload was begun with another kind of checksum.")
	case kind == fullObject:
		body.Checksum = Checksum{algorithm, c.Checksum.Value}
		return body, nil
	}
	whole, err := newHash(algorithm)
	if err != nil {
		return nil, err
	}
	whole.Write(joinedSums(parts))
	body.sums.Checksum = Checksum{algorithm, fmt.Sprint(utils.Base64SumString(whole.Sum(nil)), "-", len(parts))}
	return body, c.Checksum.confirm(body.sums.Checksum)
}

// joinedParts reads parts one after the other, and checks each against the digest that it had on arrival.
type joinedParts struct {
	ctx       context.Context
	user      *User
	parts     []*Part
	open      io.ReadCloser
	hasFailed bool
}

func (j *joinedParts) Read(buffer []byte) (count int, err error) {
	for count == 0 && err == nil {
		switch {
		case j.open != nil:
			count, err = j.open.Read(buffer)
		case len(j.parts) == 0:
			return 0, io.EOF
		default:
			j.open, err = j.user.store.Section(j.ctx, j.parts[0].File(), 0, int64(j.parts[0].Content.Size))
			j.parts = j.parts[1:]
		}
		if err == io.EOF {
			j.close()
			err = nil
		}
	}
	j.hasFailed = j.hasFailed || err != nil
	return count, err
}

func (j *joinedParts) close() {
	if j.open != nil {
		j.open.Close()
		j.open = nil
	}
}
