package objects

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strconv"
	"time"

	"ledgerline/client"
	"ledgerline/internal/core/access"
	"ledgerline/meta"
)

// Object is a file or a marked directory, as it was at one moment.
type Object struct {
	Key string
	// Version is empty outside a bucket with Object Lock.
	Version string
	Sums
	Description

	file   meta.Attr
	record record
}

// Size is in bytes.
func (o *Object) Size() int64 { return sizeOf(&o.file) }

// Modified is when its contents were saved. A directory's entries do not count.
func (o *Object) Modified() time.Time {
	if o.file.Type == meta.TypeDirectory {
		return time.Unix(0, o.file.Atime).UTC()
	}
	return time.Unix(0, o.file.Mtime).UTC()
}

// Owner is its uid.
func (o *Object) Owner() uint32 { return o.file.UID }

// ownLock leaves out the holds of the directories above. Any hold counts.
func (o *Object) ownLock() Lock {
	return Lock{Retention{o.file.RetainMode, time.Unix(0, o.file.RetainUntil).UTC()}, len(o.file.Holds) > 0}
}

func (o *Object) matches(etag string) bool { return etag == "*" || etag == o.ETag }

// entry is anything that has a name, with its record.
type entry struct {
	meta.Attr
	recordText string
}

// isAt reports whether it is the object of a key, which has its path. It may be nil.
func (e *entry) isAt(key string) bool {
	if e != nil && IsDirectory(key) {
		return e.isMarked()
	}
	return e != nil && e.Type == meta.TypeFile
}

func (e *entry) isMarked() bool {
	return e.Type == meta.TypeDirectory && e.recordText != "" && e.recordText != unmarked
}

// isImplicit reports whether it is a directory that lasts only while something is in it.
func (e *entry) isImplicit() bool {
	return e.Type == meta.TypeDirectory && (e.recordText == unmarked || e.recordText == "" && e.Mode&bornSign != 0)
}

func (b *Bucket) objectOf(key string, file *meta.Attr, r record) *Object {
	o := &Object{Key: key, Sums: r.sumsFor(file), Description: r.Description, file: *file, record: r}
	if !r.describes(file) {
		o.Headers = nil // tools keep sums and times of the contents there
	}
	if b.Locks && file.Type == meta.TypeFile {
		o.Version = strconv.FormatUint(file.Inode, 10)
	}
	return o
}

// lookUp returns nil if a path has nothing. The record is read just after the attributes. Of a file's, only the tags ever change.
func (b *Bucket) lookUp(ctx context.Context, path string) (*entry, error) {
	for range maxTries {
		found, err := b.entryAt(ctx, b.dir.Inode, path)
		if found == nil {
			return nil, err
		}
		text, err := b.xattrOf(ctx, found, path, recordXattr)
		if !is(err, meta.NotFound) {
			return &entry{*found, text}, err
		}
	}
	return nil, errBusy
}

// entryAt returns nil if a path has nothing. A listing of one name would bring the record too, but weighs eight times as much in a user's pace.
func (u *User) entryAt(ctx context.Context, start uint64, path string) (*meta.Attr, error) {
	reply, err := u.read(ctx, &meta.Request{Op: meta.OpStat, At: start, Path: path})
	if leadsNowhere(err) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return &reply.Attr, nil
}

// xattrOf takes a read only if the attributes do not tell. It fails with meta.NotFound if what was found at a path has left it.
func (u *User) xattrOf(ctx context.Context, found *meta.Attr, path, name string) (string, error) {
	value, isKnown := u.listedXattr(found, name)
	if isKnown {
		return value, nil
	}
	_, entryName := split(pathOf(path))
	value, err := u.xattr(ctx, &meta.Request{At: found.Inode, HintAt: found.Parent, HintName: entryName, Name: name})
	if is(err, meta.AccessDenied) { // its mode let the user read it, but a removed file that is still open is its owner's alone
		return "", meta.NotFound
	}
	return value, err
}

// listedXattr returns an xattr as a listing gave it, and whether that is all that the user can learn of it.
func (u *User) listedXattr(found *meta.Attr, name string) (value string, isKnown bool) {
	i := slices.IndexFunc(found.SmallXattrs, func(x meta.Xattr) bool { return x.Name == name })
	if i >= 0 {
		return found.SmallXattrs[i].Value, true
	}
	return "", int(found.Xattrs) == len(found.SmallXattrs) || !access.May(u.client.User(), found, access.Read)
}

// CheckVersion refuses a version where there are none.
func (b *Bucket) CheckVersion(version string) error {
	if !b.Locks && version != "" && version != "null" {
		return BadRequest("InvalidArgument", "Only a bucket with Object Lock has version IDs.")
	}
	return nil
}

// Purpose is what a caller needs of an object, besides its attributes and description.
type Purpose int

const (
	// ForTags wants them to be of the same moment as the rest.
	ForTags Purpose = 1 << iota
	// ForContents opens the file, where the audit log records that. A refusal is then an event too.
	ForContents
)

// Find returns the object of a key, with its bucket. The version may be empty.
func (u *User) Find(ctx context.Context, bucket, key, version string, purpose Purpose) (found Source, err error) {
	found.Bucket, err = u.Bucket(ctx, bucket)
	if err == nil {
		found.Object, err = found.Bucket.find(ctx, key, version, purpose)
	}
	if purpose&ForContents != 0 && is(err, meta.AccessDenied) {
		u.client.RecordDenial(ctx, "/"+bucket+"/"+key)
	}
	return found, err
}

func (b *Bucket) find(ctx context.Context, key, version string, purpose Purpose) (*Object, error) {
	err := b.CheckVersion(version)
	if err != nil {
		return nil, err
	}
	for range maxTries {
		e, err := b.lookUp(ctx, pathOf(key))
		if err != nil {
			return nil, err
		}
		o, err := b.objectIn(e, key, version)
		if err == nil {
			err = b.prepare(ctx, o, purpose)
		}
		if err == errOpenedLate {
			o, err = b.openFirst(ctx, key, version, purpose)
		}
		if !errors.Is(err, client.ErrReplaced) {
			return o, err
		}
	}
	return nil, errBusy
}

// errOpenedLate is for a file that was replaced between its lookup and its open.
var errOpenedLate = errors.New("the file was replaced before it was opened")

// openFirst opens whatever has the key, and reads its record by the handle. An open waits for a round, as an overwrite does,
// so one that follows a lookup can lose to a steady writer every time. This cannot.
func (b *Bucket) openFirst(ctx context.Context, key, version string, purpose Purpose) (*Object, error) {
	session, err := b.liveSession(ctx)
	if err != nil {
		return nil, err
	}
	opened, err := session.Do(ctx, &meta.Request{Op: meta.OpOpen, Flags: meta.NoSymlinks, At: b.dir.Inode, Path: key, Access: meta.Read})
	if leadsNowhere(err) || is(err, meta.AccessDenied) { // a lookup will say why
		return nil, client.ErrReplaced
	}
	if err != nil {
		return nil, err
	}
	defer session.Go(&meta.Request{Op: meta.OpClose, Handle: opened.Handle}, func(*meta.Reply, error) {}) // or else it ends with the session
	e := &entry{Attr: opened.Attr}
	reply, err := session.Do(ctx, &meta.Request{Op: meta.OpGetXattr, Handle: opened.Handle, Name: recordXattr})
	switch {
	case err == nil:
		e.recordText = reply.Value
	case !is(err, meta.NoAttribute):
		return nil, err
	}
	if purpose&ForTags != 0 {
		reply, err = session.Do(ctx, &meta.Request{Op: meta.OpStat, Handle: opened.Handle})
		if err != nil || reply.Attr.Digest != e.Digest || reply.Attr.Size != e.Size {
			return nil, cmp.Or(err, client.ErrReplaced)
		}
	}
	return b.objectIn(e, key, version)
}

// prepare fails with client.ErrReplaced if the key must be looked up again, or with errOpenedLate.
func (b *Bucket) prepare(ctx context.Context, o *Object, purpose Purpose) error {
	mayRead := access.May(b.client.User(), &o.file, access.Read)
	if IsDirectory(o.Key) { // a mark stands by itself
		purpose = 0
	}
	if purpose&ForTags != 0 {
		again, err := b.entryAt(ctx, b.dir.Inode, o.Key)
		if err != nil || again == nil || again.Inode != o.file.Inode || again.Version != o.file.Version {
			return cmp.Or(err, client.ErrReplaced)
		}
	}
	if purpose&ForContents != 0 {
		_, name := split(o.Key)
		opened, err := b.client.OpenToRead(ctx, &o.file, name)
		switch {
		case err == nil:
			o.file = *opened
		case errors.Is(err, client.ErrReplaced), is(err, meta.NotFound), is(err, meta.AccessDenied) && mayRead: // a removed file that is still open is its owner's alone
			return errOpenedLate
		case !is(err, meta.AccessDenied):
			return err
		}
	}
	if !mayRead {
		return Denied("The object's mode does not let this user read it.")
	}
	return nil
}

func (b *Bucket) objectIn(e *entry, key, version string) (*Object, error) {
	var o *Object
	if e.isAt(key) {
		o = b.objectOf(key, &e.Attr, parseRecord(e.recordText))
	}
	switch {
	case b.Locks && version != "" && (o == nil || cmp.Or(o.Version, "null") != version):
		return nil, errNoSuchVersion
	case o == nil:
		return nil, errNoSuchKey
	}
	return o, nil
}

// Contents is the only way to the bytes of an object, which was found ForContents. None is given before it has been checked against what the cell voted for.
func (b *Bucket) Contents(ctx context.Context, o *Object, offset, length int64) (io.ReadCloser, error) {
	return b.store.Section(ctx, &o.file, offset, length)
}
