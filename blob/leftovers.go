package blob

import (
	"context"
	"errors"
	"io/fs"
	"strings"

	"ledgerline/meta"
)

// blobToExamine lets piece hashes stand for their blob if that is missing. A writer can store them just after it was collected.
func (k *collector) blobToExamine(ctx context.Context, name string) (origin, bool) {
	name, isHashes := strings.CutSuffix(name, hashesSuffix)
	o, isBlob := parseName(name)
	if !isHashes || !isBlob {
		return o, isBlob
	}
	return o, isLarge(name) && errors.Is(k.find(ctx, name), fs.ErrNotExist)
}

// abortUploads frees the parts that writers left when they crashed, or lost an answer. No listing of blobs shows those.
func (k *collector) abortUploads(ctx context.Context) error {
	err := k.eachUpload(ctx, k.cluster, func(name string, abort func() error) error {
		useless, err := k.isUseless(ctx, name)
		if useless && !k.DryRun {
			err = abort()
		}
		if useless && err == nil {
			k.result.Uploads++
		}
		return err
	})
	if isRefusal(err) {
		k.result.UploadsRefused = err.Error()
		return nil
	}
	return err
}

// isUseless reports whether nothing would come of finishing an upload.
func (k *collector) isUseless(ctx context.Context, name string) (bool, error) {
	err := k.find(ctx, name)
	if !errors.Is(err, fs.ErrNotExist) {
		return err == nil, err
	}
	if part := markPartForm.FindStringSubmatch(name); part != nil {
		err = k.find(ctx, k.markStart(0, part[2]))
		if errors.Is(err, fs.ErrNotExist) {
			return true, nil
		}
		return false, err
	}
	o, isBlob := parseName(strings.TrimSuffix(name, hashesSuffix))
	if !isBlob || meta.CellOf(o.inode) >= len(k.status.Cells) {
		return false, nil
	}
	if l := k.lineages[meta.CellOf(o.inode)]; l != nil && !l.isOwn(o.era, 0) && !k.AcceptLoss {
		return false, nil // a clone may be at work on it
	}
	dead, err := isDead(ctx, k.admin, o)
	if errors.Is(err, meta.Overloaded) {
		return false, nil
	}
	return dead, err
}
