package mount

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/meta"
)

var superuser = &meta.User{}

// as returns the user to act for, which is nil for the certificate's own. The kernel has checked her rights to some inodes.
// If /proc does not show her groups, its verdict stands: she is given the group of each where that can have let her pass.
func (fs *filesystem) as(caller fuse.Caller, checked ...uint64) *meta.User {
	if !fs.shared {
		return nil
	}
	user := &meta.User{UID: caller.Uid, GID: caller.Gid}
	if user.UID == 0 {
		return user
	}
	groups := threadStatus(caller.Pid, "Groups")
	user.Groups = groups[:min(len(groups), meta.MaxGroups)]
	if isSeen(caller.Pid) {
		return user
	}
	for _, inode := range checked {
		if n := fs.nodes.get(inode); n != nil {
			if attr := n.stored(); (attr.Mode>>3)&^attr.Mode&0o7 != 0 {
				user.Groups = append(user.Groups, attr.GID)
			}
		}
	}
	return user
}

// asSetter is as for a change of attributes. The kernel has refused a group that is not the caller's, and cleared a setgid bit that she may not set.
func (fs *filesystem) asSetter(caller fuse.Caller, n *node, request *meta.Request) *meta.User {
	user := fs.as(caller, n.inode)
	switch {
	case !fs.guessesGroups(caller):
	case request.Set&meta.SetGID != 0:
		user.Groups = append(user.Groups, request.GID)
	case request.Set&meta.SetMode != 0:
		user.Groups = append(user.Groups, n.stored().GID)
	}
	return user
}

// guessesGroups reports whether as relies on the kernel's check for a caller.
func (fs *filesystem) guessesGroups(caller fuse.Caller) bool {
	return fs.shared && caller.Uid != 0 && !isSeen(caller.Pid)
}

// isSeen reports whether /proc shows a thread. Those outside the mount's PID namespace have the number 0.
func isSeen(thread uint32) bool { return thread != 0 && hasOwnProc() }

// hasOwnProc is false if /proc is that of another PID namespace, where a caller's number means some other thread.
var hasOwnProc = sync.OnceValue(func() bool {
	self, _ := os.Readlink("/proc/self")
	return self == strconv.Itoa(os.Getpid())
})

// vetted returns the user for a request that the kernel has permitted by a rule
// which the cell cannot apply, such as the mode that a directory had when opened.
func (fs *filesystem) vetted() *meta.User {
	if !fs.shared {
		return nil
	}
	return superuser
}

// localUser returns the user who runs the mount.
func localUser() (meta.User, error) {
	user := meta.User{UID: uint32(os.Geteuid()), GID: uint32(os.Getegid())}
	groups, err := os.Getgroups()
	for _, group := range groups {
		user.Groups = append(user.Groups, uint32(group))
	}
	return user, err
}

// haveSameRights reports whether no owner and mode can tell two users apart.
func haveSameRights(a, b meta.User) bool {
	groupsOf := func(user meta.User) []uint32 {
		groups := append([]uint32{user.GID}, user.Groups...)
		slices.Sort(groups)
		return slices.Compact(groups)
	}
	return a.UID == b.UID && (a.UID == 0 || slices.Equal(groupsOf(a), groupsOf(b)))
}

// processOf returns the process that a caller's thread belongs to, or 0.
func processOf(caller fuse.Caller) uint32 {
	if ids := threadStatus(caller.Pid, "Tgid"); len(ids) == 1 {
		return ids[0]
	}
	return 0
}

// threadStatus returns the numbers in one field of a thread's status, which FUSE
// does not carry. It finds none for a thread outside the mount's PID namespace.
func threadStatus(thread uint32, field string) (numbers []uint32) {
	if !isSeen(thread) {
		return nil
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", thread))
	_, rest, _ := strings.Cut(string(status), "\n"+field+":")
	line, _, _ := strings.Cut(rest, "\n")
	for word := range strings.FieldsSeq(line) {
		if number, err := strconv.ParseUint(word, 10, 32); err == nil {
			numbers = append(numbers, uint32(number))
		}
	}
	return numbers
}
