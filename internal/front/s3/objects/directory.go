package objects

import (
	"context"
	"fmt"
	"strings"
	"time"

	"ledgerline/meta"
)

// ErrDirectoryBody refuses contents for a key that ends in a slash.
var ErrDirectoryBody = BadRequest("InvalidArgument", "A key that ends in a slash is a directory, which has no contents.")

// deadAfter is how long a partial file must have lain unchanged before a listing sweeps it. That would only fail its write.
const deadAfter = day

// within runs a write in a directory, which it makes if that is missing. Others may prune it again at any time.
func (b *Bucket) within(ctx context.Context, dir string, write func() error) error {
	for range maxTries {
		err := write()
		switch {
		case is(err, meta.NotDirectory, meta.Loop):
			return errClash
		case !is(err, meta.NotFound):
			return err
		case dir == "":
			return b.whyGone(ctx, errBusy)
		}
		above, _ := split(dir)
		err = b.within(ctx, above, func() error { return b.makeImplicit(ctx, dir) })
		if err != nil && !is(err, meta.Exists) {
			return err
		}
	}
	return errBusy
}

func (b *Bucket) makeImplicit(ctx context.Context, dir string) error {
	made, err := b.write(ctx, &meta.Request{Op: meta.OpMkdir, At: b.dir.Inode, Path: dir, Mode: b.directoryMode() | bornSign, As: b.maker()})
	if err == nil { // isDisposable can do without it
		b.write(ctx, &meta.Request{Op: meta.OpSetXattr, At: b.dir.Inode, Path: dir, IfInode: made.Attr.Inode, Name: bornXattr, Value: accessOf(&made.Attr)})
	}
	return err
}

func accessOf(dir *meta.Attr) string {
	return fmt.Sprintf("mode=%o uid=%d gid=%d", dir.Mode, dir.UID, dir.GID)
}

// isDisposable reports whether an entry is an empty implicit directory that nobody has given another mode, owner or group.
// The next write would make it afresh without those. Where its birth was not noted, it must be as open as its bucket.
func (b *Bucket) isDisposable(ctx context.Context, dir string, e *entry) (bool, error) {
	if !e.isImplicit() || e.Size > 0 {
		return false, nil
	}
	born, err := b.xattrOf(ctx, &e.Attr, dir, bornXattr)
	switch {
	case is(err, meta.NotFound): // it is gone, as its removal will find
		return true, nil
	case err != nil:
		return false, err
	case born == "":
		return b.dir.Mode&0o777&^e.Mode == 0, nil
	}
	return born == accessOf(&e.Attr), nil
}

// mark makes a directory an object.
func (b *Bucket) mark(ctx context.Context, w Write, body *Body) (o *Object, err error) {
	dir := pathOf(w.Key)
	r := record{body.loadedFingerprint(), body.sums, w.Description}
	err = b.within(ctx, dir, func() error {
		e, err := b.lookUp(ctx, dir)
		switch {
		case err != nil:
			return err
		case e == nil:
			return meta.NotFound
		case e.Type != meta.TypeDirectory:
			return errClash
		}
		old, _ := b.objectIn(e, w.Key, "")
		err = w.checkConditions(old)
		if err != nil {
			return err
		}
		set := &meta.Request{Op: meta.OpSetXattr, At: b.dir.Inode, Path: dir, IfInode: e.Inode, Name: recordXattr, Value: r.encode()}
		if w.IfMatch != "" || w.IfAbsent {
			set.IfVersion = e.Version
		}
		o = b.objectOf(w.Key, &e.Attr, r)
		_, err = b.write(ctx, set)
		if is(err, meta.VersionMismatch) {
			return meta.NotFound // that too makes it look again
		}
		return err
	})
	return o, err
}

// prune removes a directory and those above it, for as long as they are disposable.
func (b *Bucket) prune(ctx context.Context, dir string) error {
	for tries := 0; dir != "" && tries < maxTries; {
		e, err := b.lookUp(ctx, dir)
		isGone := e == nil
		if err == nil && !isGone {
			var goes bool
			goes, err = b.isDisposable(ctx, dir, e)
			if err == nil && !goes {
				return nil
			}
		}
		if err == nil && !isGone {
			isGone, err = b.removeDirectory(ctx, dir, e)
		}
		switch {
		case is(err, meta.AccessDenied, meta.NotPermitted, meta.Retained):
			return nil
		case err != nil:
			return fmt.Errorf("%w: pruning: %v", meta.OutcomeUnknown, err) // its code must not pass for that of the write before
		case isGone:
			dir, _ = split(dir)
		default:
			tries++
		}
	}
	return nil
}

// removeDirectory leaves one that has changed since it was seen. It may have been marked.
func (b *Bucket) removeDirectory(ctx context.Context, dir string, seen *entry) (isGone bool, err error) {
	_, err = b.write(ctx, &meta.Request{Op: meta.OpRmdir, At: b.dir.Inode, Path: dir, IfInode: seen.Inode, IfVersion: seen.Version})
	if leadsNowhere(err) || is(err, meta.VersionMismatch, meta.NotEmpty) {
		return false, nil
	}
	return err == nil, err
}

func isLeftover(name string, file *meta.Attr, prefix string, age time.Duration) bool {
	return strings.HasPrefix(name, prefix) && file.Type == meta.TypeFile && time.Since(time.Unix(0, file.Ctime)) > age
}

// sweep removes a partial file that a dead writer left, and then the directories that only it kept.
func (b *Bucket) sweep(ctx context.Context, path string, partial *meta.Attr) error {
	_, err := b.write(ctx, &meta.Request{Op: meta.OpUnlink, Flags: meta.IfClosed, At: b.dir.Inode, Path: path, IfInode: partial.Inode, IfVersion: partial.Version})
	if err != nil {
		return err
	}
	dir, _ := split(path)
	return b.prune(ctx, dir)
}
