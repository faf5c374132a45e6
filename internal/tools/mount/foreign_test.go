package mount

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"ledgerline/internal/tools/mount/mounttest"
	"ledgerline/meta"
)

// These tests run the proof in journal/asking-before-dotdot.md, that the kernel cannot check rights for a foreign certificate.
// If one fails on a newer Linux, M25d may be a limit no longer.

// requestLog has the requests by which the kernel could ask about a file's rights.
type requestLog struct {
	fuse.RawFileSystem
	mu       sync.Mutex
	requests []string
}

func (l *requestLog) add(header fuse.InHeader, request string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if header.NodeId != meta.Root {
		l.requests = append(l.requests, request)
	}
}

// take leaves out repeats.
func (l *requestLog) take() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer func() { l.requests = nil }()
	return slices.Compact(l.requests)
}

func (l *requestLog) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	l.add(in.InHeader, fmt.Sprint("GETATTR with flags ", in.Flags()))
	return l.RawFileSystem.GetAttr(cancel, in, out)
}

func (l *requestLog) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	l.add(in.InHeader, "SETATTR")
	return l.RawFileSystem.SetAttr(cancel, in, out)
}

func (l *requestLog) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	l.add(in.InHeader, "OPEN")
	return l.RawFileSystem.Open(cancel, in, out)
}

func (l *requestLog) Access(cancel <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	l.add(in.InHeader, "ACCESS")
	return l.RawFileSystem.Access(cancel, in)
}

func TestLinuxWouldOverruleAForeignCertificateWithoutAsking(t *testing.T) {
	for name, c := range map[string]struct {
		local             uint32
		certified         meta.User
		owner, mode, call string
		byCell, byLinux   string
	}{
		"another uid":     {1000, meta.User{UID: 2000, GID: 1000, Groups: []uint32{500}}, "2000:0", "600", "cat f", "yes", "no"},
		"root's uid":      {1000, meta.User{}, "2000:0", "600", "cat f", "yes", "no"},
		"a further group": {1000, meta.User{UID: 1000, GID: 1000}, "0:500", "604", "cat f", "yes", "no"},
		"a missing group": {1000, meta.User{UID: 1000, GID: 1000, Groups: []uint32{500, 600}}, "1000:1000", "600", "chgrp 600 f", "yes", "no"},
		"root":            {0, meta.User{UID: 1000, GID: 1000}, "0:0", "604", "test -r f || exit; test -w f", "no", "yes"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			there, reset := r.mount(), fmt.Sprintf(": > f; chown %s f; chmod %s f", c.owner, c.mode)
			r.shell(there, 0, reset, "")
			caller, script := meta.Caller{Name: "foreign", User: c.certified}, c.call+" && echo yes || echo no"
			r.shell(r.mountAs(caller, 0), 0, script, c.byCell)
			r.shell(there, 0, reset, "")
			forced, log := r.mountLogged(caller, &c.certified)
			r.shell(forced, c.local, script, c.byLinux)
			if got := log.take(); !slices.Equal(got, []string{"GETATTR with flags 0"}) {
				t.Errorf("Linux sent %q", got)
			}
		})
	}
}

func TestLinuxShowsTheOwnerAndModeThatItJudgesByWithoutAsking(t *testing.T) {
	r := newRig(t)
	m, log := r.mountLogged(meta.Caller{Name: "foreign"}, superuser)
	r.shell(m, 0, ": > f; chown 1:2 f; chmod 604 f", "")
	file := r.openWith(m.path("f"), unix.O_PATH)
	log.take()
	var stat unix.Statx_t
	r.ok(unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &stat))
	if got := log.take(); len(got) > 0 || stat.Uid != 1 || stat.Gid != 2 || stat.Mode&permissionBits != 0o604 {
		t.Errorf("Linux sent %q, and showed %+v", got, stat)
	}
}

// mountLogged mounts as if a guest were the local user.
func (r *rig) mountLogged(caller meta.Caller, guest *meta.User) (*Mount, *requestLog) {
	mounttest.NeedRoot(r.T, "to mount for another user")
	log := new(requestLog)
	r.guest = guest
	r.intercept = func(served fuse.RawFileSystem) fuse.RawFileSystem {
		log.RawFileSystem = served
		return log
	}
	return r.mountAs(caller, 0), log
}
