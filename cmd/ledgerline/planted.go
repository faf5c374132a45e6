package main

import (
	"fmt"
	"slices"
	"strings"

	"ledgerline/meta"
)

// statForLock is Stat for a path that is to be locked, or whose tree is to be changed.
// It refuses one that passes another user's symlink: a lock protects only real paths, so she could later make this one name something else.
// The caller must keep to the inode that it returns.
func (in *invocation) statForLock(path string) (*meta.Attr, error) {
	request := meta.Request{Op: meta.OpStat, At: meta.Root}
	rest := namesIn(path)
	for links := 0; links <= meta.HeavySymlinks; {
		request.Path = ""
		if len(rest) > 0 {
			request.Path, rest = rest[0], rest[1:]
		}
		reply, err := in.Do(in.ctx, &request)
		if err != nil {
			return nil, err
		}
		switch found := &reply.Attr; {
		case found.Type != meta.TypeSymlink && len(rest) == 0:
			return found, nil
		case found.Type != meta.TypeSymlink:
			request.At = found.Inode
		case found.UID != 0 && found.UID != in.User().UID:
			return nil, advised{fmt.Errorf("%w: %s is a symlink to %s, which uid %d could later point elsewhere; give the real path",
				meta.NotPermitted, printable(request.Path), printable(found.Text), found.UID)}
		default:
			links++
			rest = slices.Concat(namesIn(found.Text), rest)
			if strings.HasPrefix(found.Text, "/") {
				request.At = meta.Root
			}
		}
	}
	return nil, meta.Loop
}

func namesIn(path string) []string {
	return strings.FieldsFunc(path, func(c rune) bool { return c == '/' })
}
