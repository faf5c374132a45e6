package objects

import (
	"context"
	"time"

	"github.com/versity/versitygw/backend"
	"golang.org/x/sync/errgroup"

	"ledgerline/meta"
)

// change finds an object, and sends the write that decide returns for it, if any. It begins again if that write's guard fails.
func (b *Bucket) change(ctx context.Context, key, version string, decide func(*Object) (*meta.Request, error)) error {
	for range maxTries {
		e, err := b.lookUp(ctx, pathOf(key))
		if err != nil {
			return err
		}
		o, err := b.objectIn(e, key, version)
		if err != nil {
			return err
		}
		request, err := decide(o)
		if request == nil {
			return err
		}
		request.At, request.Path, request.IfInode = b.dir.Inode, pathOf(key), o.file.Inode
		_, err = b.write(ctx, request)
		if !leadsNowhere(err) && !is(err, meta.VersionMismatch, meta.Exists) {
			return err
		}
	}
	return errBusy
}

// SetTags replaces an object's. A lock freezes them with the rest of it.
func (b *Bucket) SetTags(ctx context.Context, key, version string, tags map[string]string) error {
	err := b.CheckVersion(version)
	if err != nil {
		return err
	}
	return b.change(ctx, key, version, func(o *Object) (*meta.Request, error) {
		o.record.Tags = tags
		return &meta.Request{Op: meta.OpSetXattr, IfVersion: o.file.Version, Name: recordXattr, Value: o.record.encode()}, nil
	})
}

// Deletion names an object to delete, and the conditions on it.
type Deletion struct {
	Key, Version string
	IfMatch      *string
	IfSize       *int64
	IfModifiedAt *time.Time
	// Bypass lifts a governance retention, for an operator.
	Bypass bool
}

func (d Deletion) hasConditions() bool {
	return d.IfMatch != nil || d.IfSize != nil || d.IfModifiedAt != nil
}

// Delete succeeds if there is no such object.
func (b *Bucket) Delete(ctx context.Context, d Deletion) error {
	err := b.CheckKey(ctx, b.Name, d.Key)
	if err == nil {
		err = b.checkWritable()
	}
	if err == nil {
		err = b.CheckVersion(d.Version)
	}
	if err != nil {
		return err
	}
	err = b.change(ctx, d.Key, d.Version, func(o *Object) (*meta.Request, error) { return b.removalOf(o, d) })
	if err == errNoSuchKey && IsDirectory(d.Key) && !d.hasConditions() {
		return b.deleteUnmarked(ctx, d)
	}
	if err != nil && err != errNoSuchKey && err != errNoSuchVersion {
		return err
	}
	dir, _ := split(d.Key)
	return b.prune(ctx, dir)
}

func (b *Bucket) removalOf(o *Object, d Deletion) (*meta.Request, error) {
	err := backend.EvaluateObjectDeletePreconditions(o.ETag, o.Modified(), o.Size(),
		backend.ObjectDeletePreconditions{IfMatch: d.IfMatch, IfMatchSize: d.IfSize, IfMatchLastModTime: d.IfModifiedAt})
	if err != nil {
		return nil, err
	}
	if b.guards(d.Key) && d.Version == "" {
		return nil, Denied("In a bucket with Object Lock a delete must name the object's version.")
	}
	removal := &meta.Request{Op: meta.OpUnlink, Flags: overrideIf(d.Bypass)}
	if IsDirectory(d.Key) {
		removal = &meta.Request{Op: meta.OpSetXattr, Name: recordXattr, Value: unmarked}
	}
	if d.hasConditions() {
		removal.IfVersion = o.file.Version
	}
	return removal, nil
}

// deleteUnmarked removes an empty directory that another program made. It shows as a common prefix, and S3 has no other way to be rid of it.
func (b *Bucket) deleteUnmarked(ctx context.Context, d Deletion) error {
	dir := pathOf(d.Key)
	e, err := b.lookUp(ctx, dir)
	if err == nil && e != nil && e.Type == meta.TypeDirectory && !e.isMarked() && e.Size == 0 {
		_, err = b.removeDirectory(ctx, dir, e)
	}
	if err != nil {
		return err
	}
	return b.prune(ctx, dir)
}

// DeleteAll returns an outcome for each.
func (b *Bucket) DeleteAll(ctx context.Context, batch []Deletion) []error {
	outcomes := make([]error, len(batch))
	var running errgroup.Group
	running.SetLimit(atOnce)
	for i, d := range batch {
		running.Go(func() error {
			outcomes[i] = b.Delete(ctx, d)
			return nil
		})
	}
	running.Wait()
	return outcomes
}
