package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"ledgerline/meta"
)

// The methods in this file cover the common cases, with paths from the root.
// Do reaches the rest: starting inodes, conditions, fences and overrides.

// Entry is a name in a directory.
type Entry = meta.Entry

// Content is what the service knows of a file's contents, which it does not store.
type Content struct {
	Size    uint64
	Digest  meta.Digest
	Locator string
}

var errHiddenDigest = fmt.Errorf("%w: that digest only stands for one that the caller may not see", meta.Invalid)

func attrOf(reply *meta.Reply, err error) (*meta.Attr, error) {
	if err != nil {
		return nil, err
	}
	return &reply.Attr, nil
}

func valueOf(reply *meta.Reply, err error) (string, error) {
	if err != nil {
		return "", err
	}
	return reply.Value, nil
}

func errorOf(_ *meta.Reply, err error) error { return err }

// Stat returns the attributes of a path, following a final symlink.
func (c *Client) Stat(ctx context.Context, path string) (*meta.Attr, error) {
	return attrOf(c.Do(ctx, &meta.Request{Op: meta.OpStat, Path: path, Flags: meta.Follow}))
}

// Lstat is Stat, but of a final symlink itself.
func (c *Client) Lstat(ctx context.Context, path string) (*meta.Attr, error) {
	return attrOf(c.Do(ctx, &meta.Request{Op: meta.OpStat, Path: path}))
}

// Readlink returns a symlink's target.
func (c *Client) Readlink(ctx context.Context, path string) (string, error) {
	return valueOf(c.Do(ctx, &meta.Request{Op: meta.OpReadlink, Path: path}))
}

// List yields a directory's entries in order, a page at a time, and ends after
// an error. An entry that exists throughout appears exactly once, even if the
// directory is renamed meanwhile.
func (c *Client) List(ctx context.Context, path string) iter.Seq2[Entry, error] {
	return c.list(ctx, path, 0)
}

// ListWithXattrs is List, and fills in the SmallXattrs of each entry that the caller may read.
func (c *Client) ListWithXattrs(ctx context.Context, path string) iter.Seq2[Entry, error] {
	return c.list(ctx, path, meta.WithXattrs)
}

func (c *Client) list(ctx context.Context, path string, flags meta.Flags) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		dir, err := c.Stat(ctx, path)
		for after := ""; err == nil; {
			var reply *meta.Reply
			reply, err = c.Do(ctx, &meta.Request{Op: meta.OpList, Flags: flags, At: dir.Inode, Name: after})
			// A refusal by number says nothing of the path, if another directory has taken that.
			if after == "" && (errors.Is(err, meta.NotFound) || errors.Is(err, meta.AccessDenied)) {
				present, failure := c.Stat(ctx, path)
				if failure != nil || present.Inode != dir.Inode {
					dir, err = present, failure
					continue
				}
			}
			if err != nil {
				break
			}
			if !yieldPage(reply, yield) {
				return
			}
			after = reply.Page.Last
		}
		yield(Entry{}, err)
	}
}

// yieldPage reports whether there is a next page, and it is wanted.
func yieldPage(reply *meta.Reply, yield func(Entry, error) bool) bool {
	for name, attr := range reply.Page.All() {
		if !yield(Entry{Name: name, Attr: *attr}, nil) {
			return false
		}
	}
	return reply.More
}

// GetXattr returns the value of an extended attribute.
func (c *Client) GetXattr(ctx context.Context, path, name string) (string, error) {
	return valueOf(c.Do(ctx, &meta.Request{Op: meta.OpGetXattr, Path: path, Flags: meta.Follow, Name: name}))
}

// ListXattr returns the names of a path's extended attributes, in order.
func (c *Client) ListXattr(ctx context.Context, path string) ([]string, error) {
	reply, err := c.Do(ctx, &meta.Request{Op: meta.OpListXattr, Path: path, Flags: meta.Follow})
	if err != nil {
		return nil, err
	}
	return reply.Names, nil
}

// Create makes a file, which must not exist.
func (s *Session) Create(ctx context.Context, path string, mode uint32, content Content) (*meta.Attr, error) {
	return attrOf(s.Do(ctx, &meta.Request{
		Op: meta.OpCreate, Path: path, Mode: mode, Size: content.Size, Digest: content.Digest, Value: content.Locator,
	}))
}

// Mkdir makes a directory, which must not exist.
func (s *Session) Mkdir(ctx context.Context, path string, mode uint32) (*meta.Attr, error) {
	return attrOf(s.Do(ctx, &meta.Request{Op: meta.OpMkdir, Path: path, Mode: mode}))
}

// MkdirAll makes a directory and its parents, unless they exist.
func (s *Session) MkdirAll(ctx context.Context, path string, mode uint32) (*meta.Attr, error) {
	stat := &meta.Request{Op: meta.OpStat, Path: path, Flags: meta.Follow}
	attr, err := attrOf(s.Do(ctx, stat))
	if errors.Is(err, meta.NotFound) {
		parent := path[:max(strings.LastIndexByte(strings.TrimRight(path, "/"), '/'), 0)]
		if _, err := s.MkdirAll(ctx, parent, mode|0o300); err != nil {
			return nil, err
		}
		// Another client may have made it since, and a final "." or ".." exists by now.
		if attr, err = s.Mkdir(ctx, path, mode); errors.Is(err, meta.Exists) || errors.Is(err, meta.Invalid) {
			if found, _ := attrOf(s.Do(ctx, stat)); found != nil {
				attr, err = found, nil
			}
		}
	}
	if err == nil && attr.Type != meta.TypeDirectory {
		return nil, meta.NotDirectory
	}
	return attr, err
}

// Mknod makes a FIFO, a socket or a device.
func (s *Session) Mknod(ctx context.Context, path string, kind meta.Type, mode uint32, device uint64) (*meta.Attr, error) {
	return attrOf(s.Do(ctx, &meta.Request{Op: meta.OpMknod, Path: path, Type: kind, Mode: mode, Device: device}))
}

// Symlink makes a symbolic link at path.
func (s *Session) Symlink(ctx context.Context, target, path string) (*meta.Attr, error) {
	return attrOf(s.Do(ctx, &meta.Request{Op: meta.OpSymlink, Path: path, Value: target}))
}

// Link gives a file a further name.
func (s *Session) Link(ctx context.Context, from, to string) (*meta.Attr, error) {
	return attrOf(s.Do(ctx, &meta.Request{Op: meta.OpLink, Path: from, ToPath: to}))
}

// Unlink removes a name of anything but a directory.
func (s *Session) Unlink(ctx context.Context, path string) error {
	return errorOf(s.Do(ctx, &meta.Request{Op: meta.OpUnlink, Path: path}))
}

// Rmdir removes an empty directory.
func (s *Session) Rmdir(ctx context.Context, path string) error {
	return errorOf(s.Do(ctx, &meta.Request{Op: meta.OpRmdir, Path: path}))
}

// Rename moves a name atomically. The flags may be meta.NoReplace or meta.Exchange.
func (s *Session) Rename(ctx context.Context, from, to string, flags meta.Flags) error {
	return errorOf(s.Do(ctx, &meta.Request{Op: meta.OpRename, Path: from, ToPath: to, Flags: flags}))
}

// change runs a write to an inode, following a final symlink.
func (s *Session) change(ctx context.Context, op meta.Op, path string, request meta.Request) (*meta.Attr, error) {
	request.Op, request.Path, request.Flags = op, path, request.Flags|meta.Follow
	return attrOf(s.Do(ctx, &request))
}

// Chmod sets the permissions.
func (s *Session) Chmod(ctx context.Context, path string, mode uint32) (*meta.Attr, error) {
	return s.change(ctx, meta.OpSetAttr, path, meta.Request{Set: meta.SetMode, Mode: mode})
}

// Chown sets the owner and the group.
func (s *Session) Chown(ctx context.Context, path string, uid, gid uint32) (*meta.Attr, error) {
	return s.change(ctx, meta.OpSetAttr, path, meta.Request{Set: meta.SetUID | meta.SetGID, UID: uid, GID: gid})
}

// SetContent points a file at new contents.
func (s *Session) SetContent(ctx context.Context, path string, content Content) (*meta.Attr, error) {
	return s.change(ctx, meta.OpSetAttr, path, meta.Request{
		Set: meta.SetContent, Size: content.Size, Digest: content.Digest, Value: content.Locator,
	})
}

// SetXattr sets an extended attribute.
func (s *Session) SetXattr(ctx context.Context, path, name, value string) (*meta.Attr, error) {
	return s.change(ctx, meta.OpSetXattr, path, meta.Request{Name: name, Value: value})
}

// RemoveXattr removes an extended attribute.
func (s *Session) RemoveXattr(ctx context.Context, path, name string) (*meta.Attr, error) {
	return s.change(ctx, meta.OpRemoveXattr, path, meta.Request{Name: name})
}

// Retain locks a file against change until the given time.
func (s *Session) Retain(ctx context.Context, path string, mode meta.RetainMode, until time.Time) (*meta.Attr, error) {
	nanos, err := WallTime(until)
	if err != nil {
		return nil, err
	}
	return s.change(ctx, meta.OpRetain, path, meta.Request{RetainMode: mode, Until: nanos})
}

// seconds rounds a period up, so that nothing is kept for less than was asked.
func seconds(period time.Duration) uint64 { return uint64((period + time.Second - 1) / time.Second) }

// MakeVault makes an empty directory a vault, for good. Each file beneath it is locked
// for the period once it has been closed and unchanged for the settling time. It is for operators.
// If it returns both the vault and an error, the vault still needs ReserveTop.
func (s *Session) MakeVault(ctx context.Context, dir string, mode meta.RetainMode, period, settle time.Duration) (*meta.Attr, error) {
	vault, err := s.change(ctx, meta.OpMakeVault, dir, meta.Request{RetainMode: mode, Period: seconds(period), TTL: millis(settle)})
	if err != nil {
		return nil, err
	}
	return vault, partlyDone(s.client.ReserveTop(ctx, vault.Inode))
}

// Hold locks a file under a named legal hold. It is for administrators with uid 0.
func (s *Session) Hold(ctx context.Context, path, name string) (*meta.Attr, error) {
	return s.change(ctx, meta.OpHold, path, meta.Request{Name: name})
}

// Unhold lifts a legal hold.
func (s *Session) Unhold(ctx context.Context, path, name string) (*meta.Attr, error) {
	return s.change(ctx, meta.OpUnhold, path, meta.Request{Name: name})
}

// Nonce returns 32 random bytes that no single executor chose.
func (s *Session) Nonce(ctx context.Context) ([]byte, error) {
	value, err := valueOf(s.Do(ctx, &meta.Request{Op: meta.OpNonce}))
	return []byte(value), err
}

// WallTime converts a time for a request, if it is one that the service can hold.
func WallTime(t time.Time) (int64, error) {
	if nanos := t.UnixNano(); time.Unix(0, nanos).Equal(t) {
		return nanos, nil
	}
	return 0, fmt.Errorf("%w: a time must lie between the years 1678 and 2261", meta.Invalid)
}
