package archive

import (
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// setAttributes is for a file that has a name in a directory. The owner comes first, since a change of it clears setuid and capabilities.
func (g *getter) setAttributes(e *walk.Entry, file *os.File, in *target, name string) error {
	a := &e.Attr
	made, err := statOpen(file)
	if err == nil {
		err = g.setOwner(a, file, &made)
	}
	if err == nil && a.Xattrs > 0 {
		err = g.setXattrs(e, file, &made)
	}
	if err == nil {
		err = setTimes(in.file, name, a)
	}
	if err != nil || a.Type == meta.TypeSymlink {
		return err
	}
	return chmod(file, modeFor(a, made.UID, made.GID))
}

// setOwner keeps made up to date. A user can give only the group, and only one that she is in.
func (g *getter) setOwner(original *meta.Attr, file *os.File, made *meta.Attr) error {
	uid := made.UID
	if g.isRoot {
		uid = original.UID
	}
	if uid == made.UID && original.GID == made.GID {
		return nil
	}
	// The new group must not have, even for a moment, what the old one had.
	if surplus := made.Mode &^ original.Mode & 0o77; surplus != 0 {
		made.Mode &^= surplus
		err := chmod(file, made.Mode)
		if err != nil {
			return err
		}
	}
	err := chown(file, uid, original.GID)
	if err == nil {
		made.UID, made.GID = uid, original.GID
	}
	if !g.isRoot {
		return nil // the mode then makes up for the group
	}
	return err
}

// setAccess changes nothing but a directory's mode and owner, and those only if they differ.
func setAccess(dir *os.File, found *meta.Attr, mode, uid uint32) (err error) {
	if found.UID != uid {
		err = chown(dir, uid, found.GID)
	}
	if err == nil && found.Mode != mode {
		err = chmod(dir, mode)
	}
	return err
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
