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
