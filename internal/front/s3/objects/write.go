package objects

import (
	"context"
	"errors"
	"fmt"
	"path"

	"ledgerline/client"
	"ledgerline/meta"
)

// Write is what a PUT, a copy or a completed upload asks for, besides the bytes.
type Write struct {
	Key string
	Description
	Lock Lock
	// IfMatch is an ETag or a star, and IfAbsent is If-None-Match with a star.
	IfMatch  string
	IfAbsent bool
	// Foresee may be nil. In a bucket with Object Lock it hears, before a large body is read, the version that the object
	// will have unless another writer comes between.
	Foresee func(version string)
}

// errSwept is for a write whose partial file was removed or changed by somebody else.
var errSwept = errors.New("the partial file was taken away")

// Put stores an object. It gets its name only when it is whole, durable and locked as asked.
func (b *Bucket) Put(ctx context.Context, w Write, body *Body) (*Object, error) {
	err := b.CheckLock(w.Key, w.Lock)
	if err != nil {
		return nil, err
	}
	return b.put(ctx, w, body)
}

func (b *Bucket) put(ctx context.Context, w Write, body *Body) (*Object, error) {
	err := body.load()
	if err != nil {
		return nil, err
	}
	var o *Object
	dir, _ := split(w.Key)
	if IsDirectory(w.Key) {
		o, err = b.mark(ctx, w, body)
	} else {
		d := draft{Bucket: b, Write: w, body: body, dir: dir, partial: path.Join(dir, newPartialName())}
		o, err = d.publish(ctx)
	}
	if err == nil {
		return o, nil
	}
	pruning := b.prune(ctx, dir)
	if pruning != nil {
		return nil, pruning
	}
	if err == errSwept {
		return nil, b.whyGone(ctx, errBusy)
	}
	return nil, err
}

// whyGone is NoSuchBucket if the bucket has been deleted, and otherwise the given error.
func (b *Bucket) whyGone(ctx context.Context, otherwise error) error {
	if b.checkStillThere(ctx, b.dir.Inode) == errNoSuchBucket {
		return errNoSuchBucket
	}
	return otherwise
}

func (u *User) checkStillThere(ctx context.Context, bucket uint64) error {
	_, err := u.read(ctx, &meta.Request{Op: meta.OpStat, At: bucket})
	if is(err, meta.NotFound) {
		return errNoSuchBucket
	}
	return err
}

// draft is an object under its partial name. A small one takes three turns of voted writes: one makes it with its
// record, one points it at its blob, and the last names it once the store has confirmed that blob.
type draft struct {
	*Bucket
	Write
	body         *Body
	dir, partial string

	file    *meta.Attr
	content client.Content
	record  record
}

func (d *draft) publish(ctx context.Context) (o *Object, err error) {
	var recordWrites []*meta.Request
	if d.body.isSmall() {
		recordWrites = d.describe(d.body.loadedFingerprint())
	}
	// In a vault, Abandon keeps the partial file from being locked.
	create := &meta.Request{Op: meta.OpCreate, Flags: meta.Abandon, At: d.Bucket.dir.Inode, Path: d.partial, Mode: d.fileMode(), As: d.maker()}
	err = d.within(ctx, d.dir, func() error {
		d.file, err = d.writeInOrder(ctx, append([]*meta.Request{create}, recordWrites...)...)
		return err
	})
	if err == nil && d.Locks && d.Foresee != nil {
		err = d.foresee(ctx)
	}
	if err == nil {
		o, err = d.fill(ctx)
	}
	if err != nil || o.file.Inode != d.file.Inode {
		// If that fails, a sweep takes it. If a rename is still on its way, only one of the two succeeds.
		d.write(ctx, &meta.Request{Op: meta.OpUnlink, At: d.Bucket.dir.Inode, Path: d.partial})
	}
	return o, err
}

// foresee gives the partial file's version, unless the write can succeed only by repeating an object.
func (d *draft) foresee(ctx context.Context) error {
	file := d.file
	if d.guards(d.Key) {
		old, err := d.entryAt(ctx, d.Bucket.dir.Inode, d.Key)
		if err != nil {
			return err
		}
		if old != nil && old.Type == meta.TypeFile {
			file = old
		}
	}
	d.Foresee(d.objectOf(d.Key, file, record{}).Version)
	return nil
}

// describe makes the record, and returns the writes that store it.
func (d *draft) describe(fingerprint string) (writes []*meta.Request) {
	d.record = record{fingerprint, d.body.sums, d.Description}
	for _, x := range d.record.xattrs() {
		writes = append(writes, &meta.Request{Op: meta.OpSetXattr, At: d.Bucket.dir.Inode, Path: d.partial, Name: x.Name, Value: x.Value})
	}
	return writes
}

// fill gives the partial file its contents, and then its name.
func (d *draft) fill(ctx context.Context) (_ *Object, err error) {
	d.content, err = d.storeBody(ctx, d.file, d.body)
	if err != nil {
		return nil, err
	}
	if d.content.Size == 0 {
		return d.name(ctx)
	}
	saved, err := d.store.Save(ctx, d.content, func() (*meta.Attr, error) {
		reply, err := d.write(ctx, &meta.Request{
			Op: meta.OpSetAttr, Flags: meta.Abandon | meta.Created, At: d.Bucket.dir.Inode, Path: d.partial, IfInode: d.file.Inode, IfVersion: d.file.Version,
			Set: meta.SetContent, Size: d.content.Size, Digest: d.content.Digest, Value: d.content.Locator, As: d.maker(),
		})
		if err != nil {
			return nil, err
		}
		return &reply.Attr, nil
	})
	if err != nil {
		return nil, sweptOr(err)
	}
	d.file = saved
	if !d.body.isSmall() {
		_, err = d.writeInOrder(ctx, d.describe(fingerprintOf(d.content.Size, d.content.Digest))...)
	}
	if err != nil {
		return nil, sweptOr(err)
	}
	if d.IfMatch == "" { // most writes need no look at what has the key
		_, err = d.write(ctx, d.rename(nil, d.IfAbsent || d.guards(d.Key)))
		if err == nil {
			return d.objectOf(d.Key, d.file, d.record), nil
		}
		if errors.Is(err, meta.OutcomeUnknown) {
			return nil, err
		}
	}
	return d.name(ctx)
}

func sweptOr(err error) error {
	if leadsNowhere(err) || is(err, meta.VersionMismatch) {
		return errSwept
	}
	return err
}

// rename replaces only the given object, if there is one.
func (d *draft) rename(old *Object, ifAbsent bool) *meta.Request {
	top := d.Bucket.dir.Inode
	r := &meta.Request{
		Op: meta.OpRename, Flags: meta.Whole, At: top, Path: d.partial, ToAt: top, ToPath: d.Key,
		IfInode: d.file.Inode, Size: d.content.Size, Digest: d.content.Digest,
	}
	switch {
	case old != nil:
		r.IfTarget, r.IfTargetVersion = old.file.Inode, old.file.Version
	case ifAbsent:
		r.Flags |= meta.NoReplace
	}
	d.addLock(r, d.Key, d.Lock)
	return r
}

// name looks at what has the key, decides, and renames under a guard that fails if that has changed.
func (d *draft) name(ctx context.Context) (*Object, error) {
	dependsOnOld := d.IfMatch != "" || d.IfAbsent || d.guards(d.Key)
	for range maxTries {
		e, err := d.lookUp(ctx, d.Key)
		var givesWay bool
		if err == nil && e != nil {
			givesWay, err = d.isDisposable(ctx, d.Key, e)
		}
		if givesWay {
			_, err = d.removeDirectory(ctx, d.Key, e)
			if err == nil {
				continue
			}
		}
		if err != nil {
			return nil, err
		}
		if e != nil && e.Type != meta.TypeFile && (e.Type == meta.TypeDirectory || dependsOnOld) {
			return nil, errClash
		}
		old, _ := d.objectIn(e, d.Key, "")
		err = d.checkConditions(old)
		switch {
		case err != nil:
			return nil, err
		case old != nil && d.guards(d.Key) && d.repeats(old):
			return old, d.mend(ctx, old)
		case old != nil && d.guards(d.Key):
			return nil, Denied("In a bucket with Object Lock a key is written once.")
		case !dependsOnOld:
			old = nil
		}
		_, err = d.write(ctx, d.rename(old, dependsOnOld))
		switch {
		case err == nil:
			return d.objectOf(d.Key, d.file, d.record), nil
		case is(err, meta.Invalid) && d.Lock.Mode != 0:
			return nil, errPastDate
		case !is(err, meta.Exists, meta.VersionMismatch, meta.IsDirectory, meta.NotEmpty):
			return nil, sweptOr(err)
		}
	}
	return nil, errBusy
}

// checkConditions takes nil if the key has no object.
func (w Write) checkConditions(old *Object) error {
	switch {
	case w.IfMatch != "" && old == nil:
		return errNoSuchKey
	case w.IfMatch != "" && !old.matches(w.IfMatch), w.IfAbsent && old != nil:
		return errCondition
	}
	return nil
}

// repeats reports whether an object is already all that the write asks for, as after a try whose answer was lost.
func (d *draft) repeats(old *Object) bool {
	sameBytes := fingerprintOf(old.file.Size, old.file.Digest) == d.record.fingerprint && old.ETag == d.record.ETag
	return sameBytes && old.Description.equal(d.Description) && d.isLockedAsAsked(old, d.Lock)
}

// mend comes before a repeated write is confirmed, since its writer may then give up her copy.
func (d *draft) mend(ctx context.Context, old *Object) error {
	sound := *d.file
	sound.Locator = d.content.Locator // the reply may have withheld it
	err := d.store.Mend(ctx, &old.file, &sound)
	if err != nil {
		return fmt.Errorf("the object that this write repeats cannot be read or mended; see `ledgerline verify`: %v", err) // no code of it is about this write
	}
	return nil
}

// Source is an object that is read, with its bucket.
type Source struct {
	Bucket *Bucket
	*Object
}

// Copy is Put for another object's bytes. With no algorithm it keeps the source's.
func (b *Bucket) Copy(ctx context.Context, w Write, from Source, algorithm string) (*Object, error) {
	if IsDirectory(w.Key) && from.Size() > 0 {
		return nil, ErrDirectoryBody
	}
	contents, err := from.Bucket.Contents(ctx, from.Object, 0, from.Size())
	if err != nil {
		return nil, fmt.Errorf("reading the source: %w", err)
	}
	defer contents.Close()
	if algorithm == "" {
		algorithm = from.Checksum.Algorithm
	}
	return b.Put(ctx, w, &Body{Reader: contents, Size: from.Size(), Checksum: Checksum{Algorithm: algorithm}})
}
