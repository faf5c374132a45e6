package objects

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"ledgerline/client/archive"
	"ledgerline/meta"
)

// staleAfter is how long a partial file must have lain unchanged before the deletion of its bucket sweeps it.
const staleAfter = time.Minute

var errKeptByUpload = refusal(http.StatusConflict, "BucketNotEmpty", "The bucket has an upload that cannot end with it. Abort that first.")

// Remove deletes the bucket if it has no objects, and its owner's uploads end with it. An object may arrive until the Rmdir, so
// the uploads are only set aside before that: they go to the top of the tree, where they last as long as the bucket does.
func (b *Bucket) Remove(ctx context.Context) error {
	if b.vault.Inode != 0 && !b.client.IsOperator() {
		return Denied("Only an operator deletes a vault.")
	}
	err := b.checkOwner()
	if err != nil {
		return err
	}
	for range maxTries {
		_, err = b.write(ctx, &meta.Request{Op: meta.OpRmdir, Path: "/" + b.Name, IfInode: b.dir.Inode})
		switch {
		case err == nil:
			b.eachUploadIn(ctx, b.aside(), func(at place, id string, dir *meta.Attr) error {
				return b.clearUpload(ctx, at.dir, at.prefix+id, dir.Inode) // or else a listing of buckets does
			})
			return nil
		case is(err, meta.NotFound, meta.VersionMismatch):
			return errNoSuchBucket
		case !is(err, meta.NotEmpty):
			return err
		}
		err = b.clearLeftovers(ctx)
		if err != nil && !is(err, meta.NotFound, meta.VersionMismatch, meta.NotEmpty) { // with those, somebody is at work there
			return err
		}
	}
	return errBusy
}

// asideForm begins the name of an upload that was set aside. It has its bucket's inode.
const asideForm = uploadPrefix + "of-%d-"

func (b *Bucket) aside() place { return place{meta.Root, fmt.Sprintf(asideForm, b.dir.Inode)} }

// clearLeftovers empties a bucket that holds only uploads, stale partial files and implicit directories. It leaves any other as it is.
func (b *Bucket) clearLeftovers(ctx context.Context) error {
	var uploads, removals []func() error
	var survey func(inode uint64, dir string) error
	survey = func(inode uint64, dir string) error {
		return b.eachEntry(ctx, inode, "", 0, func(name string, found *meta.Attr) (bool, error) {
			seen := *found
			text, isKnown := b.listedXattr(found, recordXattr)
			switch {
			case dir == "" && strings.HasPrefix(name, uploadPrefix) && seen.Type == meta.TypeDirectory:
				uploads = append(uploads, func() error { return b.setAside(ctx, name, &seen) })
			case isLeftover(name, found, archive.PartialPrefix, staleAfter):
				removals = append(removals, func() error { return b.sweep(ctx, dir+name, &seen) })
			case isKnown && (&entry{seen, text}).isImplicit():
				err := survey(seen.Inode, dir+name+"/")
				removals = append(removals, func() error { return b.clearImplicit(ctx, dir+name) })
				return true, err
			default:
				return false, errNotEmpty
			}
			return true, nil
		})
	}
	err := survey(b.dir.Inode, "")
	for _, remove := range append(uploads, removals...) {
		if err == nil {
			err = remove()
		}
	}
	if is(err, meta.Conflict) { // a partial file is open
		return errNotEmpty
	}
	return err
}

// setAside takes an upload's directory out of the bucket. None can cross the edge of a vault or a quota.
func (b *Bucket) setAside(ctx context.Context, name string, seen *meta.Attr) error {
	id := strings.TrimPrefix(name, uploadPrefix)
	u, err := b.uploadIn(ctx, b.home(), id, seen)
	switch {
	case err != nil:
		return err
	case u == nil && seen.Size == 0: // it may be about to get its record
		_, err = b.removeDirectory(ctx, name, &entry{Attr: *seen})
	case u == nil:
		err = b.clearUpload(ctx, b.dir.Inode, name, seen.Inode)
	case u.Owner != b.dir.UID:
		return errKeptByUpload
	default:
		_, err = b.write(ctx, &meta.Request{
			Op: meta.OpRename, Flags: meta.NoReplace, At: b.dir.Inode, Path: name, IfInode: seen.Inode, ToPath: "/" + b.aside().prefix + id,
		})
	}
	if is(err, meta.CrossVolume, meta.Exists, meta.AccessDenied, meta.NotPermitted, meta.Retained) {
		return errKeptByUpload
	}
	return err
}

// sweepAside removes an entry at the top of the tree if it is an upload whose bucket is gone.
func (u *User) sweepAside(ctx context.Context, name string, dir *meta.Attr) {
	var bucket uint64
	_, err := fmt.Sscanf(name, asideForm, &bucket)
	if err == nil && u.checkStillThere(ctx, bucket) == errNoSuchBucket {
		u.clearUpload(ctx, meta.Root, name, dir.Inode) // or else the next listing does
	}
}

// clearImplicit removes an implicit directory whatever its mode, owner and group, since its bucket goes too.
func (b *Bucket) clearImplicit(ctx context.Context, dir string) error {
	e, err := b.lookUp(ctx, dir)
	if e != nil && err == nil && e.isImplicit() {
		_, err = b.removeDirectory(ctx, dir, e)
	}
	if is(err, meta.AccessDenied, meta.NotPermitted, meta.Retained) {
		return errNotEmpty
	}
	if err != nil {
		return err
	}
	return b.prune(ctx, dir)
}
