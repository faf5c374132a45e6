package archive

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/sys/unix"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// refusals are how a file system says that it keeps no such attribute, or lets this user set none: FAT, NFS with
// root_squash, SMB, or a user namespace that lacks the owner. No failure to write contents is among them.
var refusals = []error{unix.EPERM, unix.EACCES, unix.EINVAL, errors.ErrUnsupported}

func isRefusal(err error) bool {
	return slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) })
}

// omissions are the attributes that a copy's file system has refused.
type omissions struct {
	what  []string
	first error
}

// note returns an error only if it is no refusal.
func (o *omissions) note(what string, err error) error {
	if !isRefusal(err) {
		return err
	}
	o.what, o.first = append(o.what, what), cmp.Or(o.first, err)
	return nil
}

// setAttributes is for a file that has a name in a directory. The owner comes first, since a change of it clears setuid and capabilities.
// The contents are worth having without what the file system refuses, so that is only named as a failure.
func (g *getter) setAttributes(e *walk.Entry, file *os.File, in *target, name string) error {
	a := &e.Attr
	var omitted omissions
	made, err := statOpen(file)
	if err == nil {
		err = omitted.note("owner", g.setOwner(a, file, &made))
	}
	if err == nil && a.Xattrs > 0 {
		err = g.setXattrs(e, file, &made)
	}
	if err == nil && e.IsDir() {
		err = omitted.note("times", setTimes(file, ".", a))
	} else if err == nil {
		err = omitted.note("times", setTimes(in.file, name, a))
	}
	if err == nil && a.Type != meta.TypeSymlink {
		err = omitted.note("mode", chmod(file, in.modeFor(a, &made)))
	}
	if err != nil || omitted.first == nil {
		return err
	}
	// The copy is there, so this is no failure that casts doubt on whose the top directory is.
	return g.o.Observer.Fail(e.About(fmt.Errorf("it is copied without its %s: %w", english.WordSeries(omitted.what, "and"), omitted.first)))
}

// modeFor returns the mode of a copy in this directory.
func (t *target) modeFor(original, made *meta.Attr) uint32 {
	mode := modeFor(original, made.UID, made.GID)
	if t.unclosed != nil {
		return mode &^ 0o77
	}
	return mode
}

// setOwner keeps made up to date. A user can give only the group, and only one that she is in.
func (g *getter) setOwner(original *meta.Attr, file *os.File, made *meta.Attr) (err error) {
	uid := made.UID
	if g.isRoot {
		uid = original.UID
	}
	if uid == made.UID && original.GID == made.GID {
		return nil
	}
	// The new group must not have, even for a moment, what the old one had.
	if surplus := made.Mode &^ original.Mode & 0o77; surplus != 0 {
		err = chmod(file, made.Mode&^surplus)
	}
	if err == nil {
		err = chown(file, uid, original.GID)
	}
	if !g.isRoot {
		err = nil // the mode then makes up for the group
	}
	// Some file systems ignore a change in silence, and setuid must not go by an owner that the copy lacks.
	now, failure := statOpen(file)
	*made = now
	return cmp.Or(failure, err)
}

// setAccess changes nothing but a directory's mode and owner, and those only if they differ.
func setAccess(dir *os.File, found *meta.Attr, mode, uid uint32) (err error) {
	if found.UID != uid {
		err = chown(dir, uid, found.GID)
	}
	if err != nil && !isRefusal(err) || found.Mode == mode {
		return err
	}
	return cmp.Or(chmod(dir, mode), err)
}

func chown(file *os.File, uid, gid uint32) error {
	return inDir(file, "chown", func(fd int) error { return unix.Fchownat(fd, "", int(uid), int(gid), unix.AT_EMPTY_PATH) })
}

func chmod(file *os.File, mode uint32) error {
	return onInode(file, "chmod", func(fd int) error { return unix.Fchmod(fd, mode) }, func(path string) error { return unix.Chmod(path, mode) })
}

func setTimes(dir *os.File, name string, a *meta.Attr) error {
	times := []unix.Timespec{unix.NsecToTimespec(a.Atime), unix.NsecToTimespec(a.Mtime)}
	return inDir(dir, "utimes", func(at int) error { return unix.UtimesNanoAt(at, name, times, unix.AT_SYMLINK_NOFOLLOW) })
}

// xattrNames returns those of an entry that are copied.
func (g *getter) xattrNames(e *walk.Entry) ([]string, error) {
	var names []string
	for _, xattr := range e.Attr.SmallXattrs {
		names = append(names, xattr.Name)
	}
	if len(names) < int(e.Attr.Xattrs) {
		reply, err := g.bulk.Do(g.ctx, e.Request(meta.OpListXattr))
		if err != nil {
			return nil, err
		}
		names = reply.Names
	}
	return slices.DeleteFunc(names, func(name string) bool { return !copiesXattr(name, g.isRoot) }), nil
}

// hasXattrs reports whether setXattrs would change nothing.
func (g *getter) hasXattrs(e *walk.Entry, file *os.File) (bool, error) {
	names, err := g.xattrNames(e)
	if err != nil {
		return false, err
	}
	for _, name := range names {
		value, has, err := xattrOf(g.ctx, g.bulk, e, name)
		local, unread := readXattr(file, name)
		if err != nil || has && (unread != nil || local != value) {
			return false, err
		}
	}
	return true, nil
}

func (g *getter) setXattrs(e *walk.Entry, file *os.File, made *meta.Attr) error {
	names, err := g.xattrNames(e)
	if err != nil {
		return err
	}
	if made.Mode&0o200 == 0 {
		_ = chmod(file, made.Mode|0o200) // or else setting them fails, and says why
	}
	for _, name := range names {
		value, has, err := xattrOf(g.ctx, g.bulk, e, name)
		if has {
			err = writeXattr(file, name, value)
		}
		if client.IsOutage(err) {
			return err
		}
		// The contents are worth having where the file system has no room for an attribute.
		if err != nil {
			err = g.o.Fail(e.About(fmt.Errorf("it is copied without its attribute %s: %w", walk.Printable(name), err)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
