package objects

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"ledgerline/internal/core/access"
	"ledgerline/meta"
)

const (
	// A bucket's directory has these. Its owner sets the second with `ledgerline xattr`.
	lockXattr   = "user.s3.lock"
	exemptXattr = "user.s3.exempt"
	tagsXattr   = "user.s3.tags"

	// bornSign is the setuid bit, which means nothing for a directory. Unlike an xattr it comes with the Mkdir, so no crash can part the two.
	// A directory in a bucket that has it is implicit.
	bornSign  = 0o4000
	stickyBit = 0o1000
	// bornLocking is the mode of a bucket with Object Lock until it has its xattr. An implicit directory may be moved to the top, but is not both private and sticky.
	bornLocking = bornSign | stickyBit | 0o700

	maxRemembered = 1000
	day           = 24 * time.Hour
)

// Default is a bucket's default retention, if it has a mode. One of Days and Years is then set.
type Default struct {
	Mode        meta.RetainMode
	Days, Years int32
}

const defaultForm = "mode=%d days=%d years=%d"

func (d Default) days() int64 { return int64(d.Days) + 365*int64(d.Years) }

// Bucket is a top-level directory with its settings, as one user found it during a request. It never changes.
type Bucket struct {
	*User
	Name string
	dir  meta.Attr
	// Locks says that it has Object Lock, as a vault always does.
	Locks   bool
	Default Default
	vault   meta.Vault
	// exempt begins the keys that take no default, and that are replaced and deleted freely.
	exempt string
}

var badDots = regexp.MustCompile(`\.[.-]|-\.`)

func isBucketName(name string) bool {
	return utils.IsValidBucketName(name) && !badDots.MatchString(name)
}

// Bucket finds one that the user may read. While its directory is left alone, that takes no request: the client holds a cache lease on it.
func (u *User) Bucket(ctx context.Context, name string) (*Bucket, error) {
	if !isBucketName(name) {
		return nil, errNoSuchBucket
	}
	dir, err := u.client.Cache().Lstat(ctx, "/"+name)
	switch {
	case leadsNowhere(err), err == nil && dir.Type != meta.TypeDirectory:
		return nil, errNoSuchBucket
	case err != nil:
		return nil, err
	case !access.May(u.client.User(), dir, access.Search): // as the cell would answer
		return nil, meta.AccessDenied
	case !access.May(u.client.User(), dir, access.Read):
		return nil, Denied("The mode of the bucket's directory does not let this user read it.")
	}
	u.mu.Lock()
	b := u.buckets[name]
	u.mu.Unlock()
	if b != nil && b.dir.Inode == dir.Inode && b.dir.Version == dir.Version {
		return b, nil
	}
	b = &Bucket{User: u, Name: name, dir: *dir}
	err = b.readSettings(ctx)
	if is(err, meta.NotFound) {
		return nil, errNoSuchBucket
	}
	if err != nil {
		return nil, err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.buckets) >= maxRemembered {
		clear(u.buckets)
	}
	u.buckets[name] = b
	return b, nil
}

// WritableBucket is Bucket for a request that writes.
func (u *User) WritableBucket(ctx context.Context, name string) (*Bucket, error) {
	b, err := u.Bucket(ctx, name)
	if err != nil {
		return nil, err
	}
	return b, b.checkWritable()
}

func (b *Bucket) checkWritable() error {
	if !access.May(b.client.User(), &b.dir, access.Write) {
		return Denied("The mode of the bucket's directory does not let this user write it.")
	}
	return nil
}

func (b *Bucket) checkOwner() error {
	if !access.Owns(b.client.User(), &b.dir) {
		return Denied("Only the bucket's owner or an operator may do that.")
	}
	return nil
}

func (b *Bucket) readSettings(ctx context.Context) error {
	err := b.checkRules(ctx, b.dir.Inode)
	if err != nil {
		return err
	}
	usage, err := b.read(ctx, &meta.Request{Op: meta.OpUsage, At: b.dir.Inode})
	if err != nil {
		return err
	}
	b.vault, b.Locks = usage.Vault, b.dir.Mode == bornLocking
	if b.vault.Inode != 0 {
		days := (time.Duration(b.vault.PeriodSeconds)*time.Second + day - 1) / day
		b.Locks, b.Default = true, Default{Mode: b.vault.Mode, Days: int32(days)}
		return nil
	}
	if b.dir.Xattrs == 0 {
		return nil
	}
	lock, err := b.xattr(ctx, &meta.Request{At: b.dir.Inode, Name: lockXattr})
	if err != nil {
		return err
	}
	if lock != "" {
		b.Locks = true
		d := &b.Default
		_, err = fmt.Sscanf(lock, defaultForm, &d.Mode, &d.Days, &d.Years)
		if err != nil || d.Mode > meta.Compliance {
			return badState("The attribute " + lockXattr + " of the bucket's directory is damaged.")
		}
	}
	if b.Locks {
		b.exempt, err = b.xattr(ctx, &meta.Request{At: b.dir.Inode, Name: exemptXattr})
	}
	return err
}

// xattr is empty if the request's subject has none of that name.
func (u *User) xattr(ctx context.Context, request *meta.Request) (string, error) {
	request.Op = meta.OpGetXattr
	reply, err := u.read(ctx, request)
	if is(err, meta.NoAttribute) {
		return "", nil
	}
	if err != nil {
		return "", err
	}
	return reply.Value, nil
}

// guards reports whether a key is written once, and deleted only by its version.
func (b *Bucket) guards(key string) bool {
	return b.Locks && !IsDirectory(key) && (b.exempt == "" || !strings.HasPrefix(key, b.exempt))
}

// maker is the As of whatever is made in the bucket. Its owner could not read what an operator owned.
func (b *Bucket) maker() *meta.User {
	if b.client.IsOperator() {
		return &meta.User{UID: b.dir.UID, GID: b.dir.GID}
	}
	return nil
}

func (b *Bucket) directoryMode() uint32 { return b.dir.Mode & (0o777 | stickyBit) }

func (b *Bucket) fileMode() uint32 {
	if b.dir.Mode&stickyBit != 0 { // whoever may not replace another's object must not change it either
		return b.dir.Mode&0o044 | 0o600
	}
	return b.dir.Mode&0o066 | 0o600
}

// MakeBucket makes a private one. It succeeds if the user has it already, as she asks for it.
func (u *User) MakeBucket(ctx context.Context, name string, locks bool) error {
	if !isBucketName(name) {
		return s3err.GetAPIError(s3err.ErrInvalidBucketName)
	}
	for range maxTries {
		err := u.makeTopDirectory(ctx, name, locks)
		if !is(err, meta.Exists) {
			return err
		}
		b, err := u.Bucket(ctx, name)
		switch {
		case err == errNoSuchBucket:
			continue
		case err == nil && b.dir.UID == u.UID() && locks && b.dir.Mode == bornLocking: // the first try was cut short
			return u.settleLocking(ctx, b.dir.Inode)
		case err == nil && b.dir.UID == u.UID() && b.Locks == locks:
			return nil
		case err == nil && b.dir.UID == u.UID():
			return s3err.GetAPIError(s3err.ErrBucketAlreadyOwnedByYou)
		case err != nil && Explain(err).StatusCode() != http.StatusForbidden:
			return err
		}
		break
	}
	return s3err.GetAPIError(s3err.ErrBucketAlreadyExists)
}

func (u *User) makeTopDirectory(ctx context.Context, name string, locks bool) error {
	mkdir := &meta.Request{Op: meta.OpMkdir, Path: "/" + name, Mode: 0o700}
	if locks {
		mkdir.Mode = bornLocking
	}
	made, err := u.write(ctx, mkdir)
	if err != nil || !locks {
		return err
	}
	return u.settleLocking(ctx, made.Attr.Inode)
}

// settleLocking moves a new bucket's Object Lock from its mode to its xattr, so that a chmod does not turn it off.
func (u *User) settleLocking(ctx context.Context, dir uint64) error {
	_, err := u.write(ctx, &meta.Request{Op: meta.OpSetXattr, Flags: meta.NoReplace, At: dir, Name: lockXattr, Value: fmt.Sprintf(defaultForm, 0, 0, 0)})
	if err == nil || is(err, meta.Exists) {
		_, err = u.write(ctx, &meta.Request{Op: meta.OpSetAttr, At: dir, Set: meta.SetMode, Mode: 0o700})
	}
	if is(err, meta.NotFound) {
		return nil
	}
	return err
}

// OwnBuckets lists the user's, from the first above a name. It returns one more than the limit if there are more.
func (u *User) OwnBuckets(ctx context.Context, prefix, after string, limit int) (buckets []meta.Entry, err error) {
	err = u.eachEntry(ctx, meta.Root, max(justBefore(asName(prefix)), asName(after)), 0, func(name string, dir *meta.Attr) (bool, error) {
		switch {
		case dir.Type != meta.TypeDirectory || dir.UID != u.UID():
		case strings.HasPrefix(name, prefix) && isBucketName(name):
			buckets = append(buckets, meta.Entry{Name: name, Attr: *dir})
		case strings.HasPrefix(name, uploadPrefix):
			u.sweepAside(ctx, name, dir)
		}
		return len(buckets) <= limit && strings.HasPrefix(name, prefix), nil
	})
	return buckets, err
}

// CheckDefault refuses one that the cell would not grant to the user's objects.
func (u *User) CheckDefault(d Default) error {
	if d.Mode != 0 && (d.Days < 0 || d.Years < 0 || d.days() < 1 || d.days() > int64(u.longestTerm/day)) {
		return BadRequest("InvalidRetentionPeriod", fmt.Sprintf("A default retention lasts 1 to %d days.", u.longestTerm/day))
	}
	return nil
}

// SetDefault binds the objects that S3 writes from now on.
func (b *Bucket) SetDefault(ctx context.Context, d Default) error {
	err := b.checkOwner()
	switch {
	case err != nil:
		return err
	case !b.Locks:
		return badState("Object Lock is chosen when a bucket is made.")
	case b.vault.Inode != 0 && (d.Mode != b.Default.Mode || d.days() != b.Default.days()):
		return badState("The bucket is a vault, whose retention never changes.")
	case b.vault.Inode != 0:
		return nil
	}
	return b.setXattr(ctx, lockXattr, fmt.Sprintf(defaultForm, d.Mode, d.Days, d.Years))
}

func (b *Bucket) setXattr(ctx context.Context, name, value string) error {
	_, err := b.write(ctx, &meta.Request{Op: meta.OpSetXattr, At: b.dir.Inode, Name: name, Value: value})
	if is(err, meta.NotFound) {
		return errNoSuchBucket
	}
	return err
}

// OwnTags are the bucket's, and not an object's.
func (b *Bucket) OwnTags(ctx context.Context) (map[string]string, error) {
	text, err := b.xattr(ctx, &meta.Request{At: b.dir.Inode, Name: tagsXattr})
	if is(err, meta.NotFound) {
		return nil, errNoSuchBucket
	}
	fields, _ := url.ParseQuery(text)
	return descriptionOf(fields).Tags, err
}

// SetOwnTags replaces them.
func (b *Bucket) SetOwnTags(ctx context.Context, tags map[string]string) error {
	err := b.checkOwner()
	if err != nil {
		return err
	}
	fields := url.Values{}
	Description{Tags: tags}.addTo(fields)
	return b.setXattr(ctx, tagsXattr, fields.Encode())
}

// Owner is the uid of the bucket's directory.
func (b *Bucket) Owner() uint32 { return b.dir.UID }

// defaultPeriod is exact for a vault, whose default shows in whole days.
func (b *Bucket) defaultPeriod() time.Duration {
	return cmp.Or(time.Duration(b.vault.PeriodSeconds)*time.Second, time.Duration(b.Default.days())*day)
}
