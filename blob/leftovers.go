package blob

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"ledgerline/meta"
)

// blobToExamine lets a companion stand for its blob if that is missing. A writer can store one just after the blob was collected.
func (k *collector) blobToExamine(ctx context.Context, name string) (origin, bool) {
	o, isBlob := parseName(strings.TrimSuffix(strings.TrimSuffix(name, hashesSuffix), writesSuffix))
	if o.name == name || !isBlob {
		return o, isBlob
	}
	return o, slices.Contains(companionsOf(o.name), name) && errors.Is(k.find(ctx, o.name), fs.ErrNotExist)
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
	return k.isAbandoned(ctx, name)
}

// stagedInfix is followed by the lease time at which a stream began.
const stagedInfix = ".staged-"

// stagedFor is how long a stream is kept even though its file has been given other contents, over which it may yet be laid.
const stagedFor = 7 * 24 * time.Hour

func stagedName(blobName string, leaseTime uint64) string {
	return fmt.Sprint(blobName, stagedInfix, leaseTime)
}

// removeStaged frees what a stream has left, if no writer can still need it.
func (k *collector) removeStaged(ctx context.Context, name string) error {
	abandoned, err := k.isAbandoned(ctx, name)
	if abandoned && !k.DryRun {
		err = k.purge(ctx, name)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if errors.Is(err, errLocked) {
		k.result.Locked++
		return nil
	}
	if abandoned && err == nil {
		k.result.Uploads++
	}
	return err
}

// isAbandoned is for a name that no file points at yet.
func (k *collector) isAbandoned(ctx context.Context, name string) (abandoned bool, err error) {
	name, began, isStaged := strings.Cut(strings.TrimSuffix(name, hashesSuffix), stagedInfix)
	o, isBlob := parseName(name)
	if !isBlob || meta.CellOf(o.inode) >= min(len(k.status.Cells), len(k.gauges)) {
		return false, nil
	}
	l := k.lineages[meta.CellOf(o.inode)]
	if l == nil && isStaged || l != nil && !l.isOwn(o.era, 0) && !k.AcceptLoss {
		return false, nil // a clone may be at work on it
	}
	if isStaged {
		abandoned, err = k.isStreamOver(ctx, o, began)
	} else {
		abandoned, err = isDead(ctx, k.admin, o)
	}
	if errors.Is(err, meta.Overloaded) {
		return false, nil
	}
	return abandoned, err
}

// isStreamOver does not go by the writer's session, since a mount keeps its drafts when it loses that.
// Nor does it go by the file's version, which a rename or a chmod raises.
func (k *collector) isStreamOver(ctx context.Context, o origin, began string) (bool, error) {
	reply, err := k.admin.Do(ctx, &meta.Request{Op: meta.OpStat, At: o.inode})
	switch {
	case errors.Is(err, meta.NotFound):
		return true, nil
	case errors.Is(err, meta.Loop):
		return false, nil
	case err != nil:
		return false, err
	}
	latest, isBlob := blobOf(&reply.Attr)
	since, err := strconv.ParseUint(began, 10, 63)
	isOld := err == nil && since+uint64(stagedFor.Milliseconds()) <= k.gauges[meta.CellOf(o.inode)].LeaseTime
	return isOld && isBlob && latest.version >= o.version, nil
}
