package blob

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/minio/minio-go/v7"
)

// errLocked says that a bucket keeps a version of an object, by Object Lock or by its policy.
var errLocked = errors.New("the bucket refuses to remove its versions")

// listAll includes the objects that a bucket with versions has only hidden.
func (b *bucket) listAll(ctx context.Context, folder string) iter.Seq2[string, error] {
	versioning, err := persistFor(ctx, func(ctx context.Context) (minio.BucketVersioningConfiguration, error) {
		return b.s3.GetBucketVersioning(ctx, b.name)
	})
	if err != nil && !isRefusal(err) {
		return func(yield func(string, error) bool) { yield("", err) }
	}
	versioned := versioning.Status != "" // a bucket that has suspended them keeps the old ones
	if err == nil {
		b.versioned.Store(&versioned)
	}
	return b.listKeys(ctx, folder, minio.ListObjectsOptions{Recursive: true, WithVersions: versioned})
}

// purge removes each version by its ID, since in a bucket with versions a plain removal frees nothing.
func (b *bucket) purge(ctx context.Context, locator string) error {
	versioned, err := b.hasVersions(ctx, locator)
	if err != nil {
		return err
	}
	if !versioned {
		return b.remove(ctx, locator)
	}
	versions, err := b.versionsOf(ctx, b.prefix+locator)
	// The oldest go first, so that no failure uncovers what was hidden.
	for _, version := range slices.Backward(versions) {
		if err == nil {
			err = b.removeVersion(ctx, locator, version)
		}
	}
	if isRefusal(err) {
		return fmt.Errorf("%w: %w", errLocked, err)
	}
	return err
}

// hasVersions asks the object if the bucket has not told.
func (b *bucket) hasVersions(ctx context.Context, locator string) (bool, error) {
	if told := b.versioned.Load(); told != nil {
		return *told, nil
	}
	object, err := b.stat(ctx, locator)
	if codeOf(err) == minio.NoSuchKey {
		err = nil
	}
	return object.VersionID != "", err
}

// versionsOf returns their IDs, newest first.
func (b *bucket) versionsOf(ctx context.Context, key string) ([]string, error) {
	return persistFor(ctx, func(ctx context.Context) (versions []string, err error) {
		for object := range b.s3.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: key, Recursive: true, WithVersions: true}) {
			if object.Err != nil {
				return nil, object.Err
			}
			if object.Key == key {
				versions = append(versions, object.VersionID)
			}
		}
		return versions, ctx.Err()
	})
}
