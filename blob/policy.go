package blob

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// ErrOpenBucket says that a bucket lets a request with no keys remove or replace an object.
var ErrOpenBucket = errors.New("lets anybody destroy contents")

// checkPolicy tries on an empty object of its own what a stranger must not do. It cannot know what users' keys allow.
func (in *inspection) checkPolicy(ctx context.Context) error {
	b, isBucket := in.next.backend.(*bucket)
	if !isBucket {
		return nil
	}
	keys, err := b.s3.GetCreds()
	if err != nil {
		return err
	}
	if !isWhole(keys) { // the command would then refuse every bucket that it can use
		in.Warn("no keys are set up for " + in.next.where + ", so whoever reaches it can destroy contents")
		return nil
	}
	right, err := b.strangersRight(ctx, in.next.cluster+"/00/probe-"+rand.Text())
	if err != nil {
		return fmt.Errorf("trying the policy of %s: %w", in.next.where, err)
	}
	if right != "" {
		return fmt.Errorf("%s %w: a request with no keys could %s an object; deny that in its policy", in.next.where, ErrOpenBucket, right)
	}
	return nil
}

// strangersRight returns the harm that an unsigned request has done to a new object, if any. A refusal may take any form, even a broken connection.
func (b *bucket) strangersRight(ctx context.Context, probe string) (string, error) {
	region, _ := persistFor(ctx, func(ctx context.Context) (string, error) { return b.s3.GetBucketLocation(ctx, b.name) }) // most servers need none
	s3, err := connect(b.s3.EndpointURL(), region, credentials.NewStatic("", "", "", credentials.SignatureAnonymous))
	if err != nil {
		return "", err
	}
	stranger := &bucket{s3: s3, name: b.name, prefix: b.prefix, uplink: b.uplink}
	empty := io.NewSectionReader(strings.NewReader(""), 0, 0)
	err = b.put(ctx, probe, empty)
	if err != nil {
		return "", err
	}
	defer tidy(ctx, func(ctx context.Context) error { return b.purge(ctx, probe) })
	err = stranger.upload(ctx, probe, empty, replaceOptions())
	if err == nil {
		return "replace", nil
	}
	stored, err := b.stat(ctx, probe)
	if err != nil {
		return "", err
	}
	for _, version := range slices.Compact([]string{stored.VersionID, ""}) { // to remove a version is a right of its own
		_ = stranger.removeVersion(ctx, probe, version) // only its effect counts
	}
	err = b.find(ctx, probe)
	if errors.Is(err, fs.ErrNotExist) {
		return "remove", nil
	}
	return "", err
}
