package main

import (
	"errors"
	"path"
	"strings"

	"ledgerline/client/archive"
	"ledgerline/meta"
)

// statForLock is Stat for a path that is to be locked, or whose tree is to be changed.
// It refuses one that passes another user's symlink: a lock protects only real paths, so she could later make this one name something else.
// The caller must keep to the inode that it returns.
func (in *invocation) statForLock(path string) (*meta.Attr, error) {
	attr, err := archive.StatUnplanted(in.ctx, in.Client, path)
	if errors.Is(err, archive.ErrPlanted) {
		return nil, advised{err}
	}
	return attr, err
}

// statToChange is Stat for what is to be unlocked, given away or otherwise changed. No mode stops uid 0, so for that it is statForLock.
func (in *invocation) statToChange(path string) (*meta.Attr, error) {
	if in.User().UID == 0 {
		return in.statForLock(path)
	}
	return in.Stat(in.ctx, path)
}

// changeUnplanted sends a write that follows its path. For uid 0 it keeps to the inode that statForLock has found, and looks again if another has come.
func (in *invocation) changeUnplanted(request meta.Request) (*meta.Reply, error) {
	if in.User().UID != 0 || request.IfInode != 0 {
		return in.session.Do(in.ctx, &request)
	}
	for pass := 0; ; pass++ {
		found, err := in.statForLock(request.Path)
		if err != nil {
			return nil, err
		}
		request.IfInode = found.Inode
		reply, err := in.session.Do(in.ctx, &request)
		if !errors.Is(err, meta.VersionMismatch) || pass == maxPasses {
			return reply, err
		}
	}
}

// placeToRemove returns where a request finds a name that is to be removed or replaced. No mode stops uid 0, so a user's symlink
// could lead it to anybody's files. It is given the directory's number, which she cannot change meanwhile.
func (in *invocation) placeToRemove(whole string) (at uint64, name string, err error) {
	dir, name := path.Split(strings.TrimRight(whole, "/"))
	if in.User().UID != 0 || strings.Trim(dir, "/") == "" {
		return meta.Root, whole, nil
	}
	found, err := in.statForLock(dir)
	if err != nil {
		return 0, "", err
	}
	return found.Inode, name, nil
}
