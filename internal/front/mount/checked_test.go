package mount

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/front/mount/mounttest"
	"ledgerline/meta"
)

// These tests are about what follows from the kernel's check of rights.

// mountForGuest mounts for the user whom shell plays as 1000, with her own certificate.
func (r *rig) mountForGuest() *Mount {
	mounttest.NeedRoot(r.T, "to mount for another user")
	r.guest = &meta.User{UID: 1000, GID: 1000, Groups: []uint32{500}}
	defer func() { r.guest = nil }()
	return r.mountAs(meta.Caller{Name: "guest", User: *r.guest}, 0)
}

func onCheckedMounts(t *testing.T, test func(r *rig, here, there *Mount, work int)) {
	for name, mount := range map[string]func(*rig) *Mount{
		"shared":    (*rig).mount,
		"a guest's": (*rig).mountForGuest,
		"another's": func(r *rig) *Mount { return r.mountAs(gatewaytest.User, 0) },
		"one's own": func(r *rig) *Mount { return r.mountAs(meta.Caller{Name: "self", User: must(localUser())}, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			here, there := mount(r), r.mount()
			r.shell(there, 0, "mkdir -m 777 old old/work new; echo old > old/f; echo new > new/f", "")
			test(r, here, there, int(r.openWith(here.path("old/work"), unix.O_PATH).Fd()))
		})
	}
}

// leadsTo causes no request beyond those of the path's steps.
func (r *rig) leadsTo(from int, path, want string) {
	r.Helper()
	fd, err := unix.Openat(from, path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		r.Errorf("%s: %v", path, err)
		return
	}
	defer unix.Close(fd)
	got := must(os.Readlink(fmt.Sprint("/proc/self/fd/", fd)))
	if got != want {
		r.Errorf("%s led to %s, want %s", path, got, want)
	}
}

func TestAParentThatIsOpenedAsAPathFollowsAMoveWhereLinuxAsks(t *testing.T) {
	onCheckedMounts(t, func(r *rig, here, there *Mount, work int) {
		r.shell(there, 0, "mv old/work new", "")
		r.leadsTo(work, "..", here.path("new"))
		r.shell(there, 0, "mv new/work .", "")
		r.leadsTo(work, "../..", here.path(".."))
	})
}

func TestAMovedAndRemovedDirectoryHasNoParentWhereLinuxAsks(t *testing.T) {
	onCheckedMounts(t, func(r *rig, _, there *Mount, work int) {
		r.shell(there, 0, "mv old/work new; rmdir new/work", "")
		r.want(unix.Fstatat(work, "../f", new(unix.Stat_t), 0), unix.ESTALE)
	})
}

func TestARemovedDirectoryKeepsItsParentWhereLinuxAsks(t *testing.T) {
	onCheckedMounts(t, func(r *rig, here, there *Mount, work int) {
		r.shell(there, 0, "rmdir old/work", "")
		r.leadsTo(work, "..", here.path("old"))
		r.shell(here, 0, "top=$PWD; mkdir old/own; cd old/own; mv $PWD $top/new; rmdir $top/new/own; cat ../f", "new")
	})
}

func TestAMoveThatACoveredMountCannotShowGivesNoParent(t *testing.T) {
	onCheckedMounts(t, func(r *rig, here, there *Mount, work int) {
		r.shell(there, 0, "mv old/work new", "")
		r.ok(unix.Mount("cover", here.dir, "tmpfs", 0, ""))
		err := unix.Fstatat(work, "../f", new(unix.Stat_t), 0)
		r.ok(unix.Unmount(here.dir, unix.MNT_DETACH))
		r.want(err, unix.ESTALE)
		r.leadsTo(work, "..", here.path("new"))
	})
}

func TestAParentFollowsAMoveWhileTheOldOneIsLocked(t *testing.T) {
	r := newRig(t)
	r.shell(r.mount(), 0, "mkdir old old/work new", "")
	here, held := r.mountHolding(gatewaytest.Admin, "locker")
	work := r.openWith(here.path("old/work"), unix.O_PATH)
	old, inode := here.fs.inodeAt(here.path("old")), here.fs.inodeAt(here.path("old/work"))
	r.ok(r.session.Rename(t.Context(), "/old/work", "/new/work", 0))

	var calls sync.WaitGroup
	defer calls.Wait()
	defer close(held.released)
	calls.Go(func() { _ = unix.Mkdir(here.path("old/locker"), 0o755) }) // only its lock matters
	gatewaytest.Eventually(t, "the old parent is locked", held.arrived.Load)
	calls.Go(func() { r.leadsTo(int(work.Fd()), "..", here.path("new")) })
	gatewaytest.Eventually(t, "a walk has failed", func() bool { return here.fs.tree.mayDiffer(inode, old) && here.fs.walker.Load() == 0 })
}

func TestAUserWithHerOwnCertificateHasItsRights(t *testing.T) {
	r := newRig(t)
	here := r.mountForGuest()
	r.shell(r.mount(), 0, "echo text > ours; chown :500 ours; chmod 640 ours; mkdir -m 700 shut", "")
	r.shell(here, 1000, "test -r ours && ! test -w ours && ! test -x shut && cat ours", "text")
	r.shell(here, 1000, "echo text > mine; chgrp 500 mine; chmod 4755 mine; echo more >> mine; stat -c '%u %g %a' mine", "1000 500 755")
	r.shell(here, 1000, "chown 0 mine", "Operation not permitted")
	r.shell(here, 1000, "cd shut", "Permission denied")
}

func TestWhichUsersHaveTheirCertificatesRights(t *testing.T) {
	user := func(uid, gid uint32, groups ...uint32) meta.User {
		return meta.User{UID: uid, GID: gid, Groups: groups}
	}
	for _, c := range []struct {
		local, certified meta.User
		want             bool
	}{
		{user(1, 1, 1, 3, 2), user(1, 1, 2, 3), true},
		{user(1, 2, 1), user(1, 1, 2), true},
		{user(0, 0, 4), user(0, 0), true},
		{user(1, 1, 2), user(1, 1), false},
		{user(1, 1), user(1, 1, 2), false},
		{user(1, 1), user(2, 1), false},
		{user(0, 0), user(1, 0), false},
		{user(1, 0), user(0, 0), false},
	} {
		if haveSameRights(c.local, c.certified) != c.want {
			t.Errorf("%v with a certificate for %v: want %v", c.local, c.certified, c.want)
		}
	}
}

func TestACellThatIsDownStopsNoCallInAnotherWithOnesOwnCertificate(t *testing.T) {
	r := newRig(t)
	other := r.addVolume()
	r.ok(r.mount().write("f", "text"))
	m := r.mountAs(meta.Caller{Name: "self", User: must(localUser())}, 0)
	r.openWith(m.path("v"), unix.O_PATH)
	other.Decide(func(int, []meta.Call) gatewaytest.Fate { return gatewaytest.NoMajority })
	defer other.Decide(func(int, []meta.Call) gatewaytest.Fate { return gatewaytest.Answered })
	r.holds(m.path("f"), "text")
}

func TestACellThatIsDownStopsNoCallInAnotherOnAMountThatIsNotShared(t *testing.T) {
	r := newRig(t)
	other := r.addVolume()
	r.ok(r.mount().write("f", "text"))
	c := must(client.Dial(t.Context(), must(client.LoadConfig(r.cell.Config(gatewaytest.User))), client.Options{Patience: 2 * time.Second}))
	t.Cleanup(c.Close)
	m := r.mountWith(c, 0)
	r.openWith(m.path("v"), unix.O_PATH)
	haste.Store(int64(Patience))
	defer haste.Store(0)
	other.Decide(func(int, []meta.Call) gatewaytest.Fate { return gatewaytest.NoMajority })
	defer other.Decide(func(int, []meta.Call) gatewaytest.Fate { return gatewaytest.Answered })
	_, err := os.ReadFile(m.path("f"))
	if err != nil {
		t.Errorf("the healthy cell was out of reach: %v", err)
	}
}

func TestAParentThatIsOpenedAsAPathFollowsAMove(t *testing.T) {
	r := newRig(t)
	_, work := r.movedFromOld("755")
	parent := must(unix.Openat(work, "..", unix.O_PATH|unix.O_CLOEXEC, 0))
	defer unix.Close(parent)
	r.ok(unix.Fstatat(work, "..", new(unix.Stat_t), 0))
	if unix.Fstatat(parent, "f", new(unix.Stat_t), 0) == nil {
		t.Error("the call reached the old parent")
	}
}

// heldLookup keeps the first lookup of a name from the mount until it is released.
type heldLookup struct {
	fuse.RawFileSystem
	name    string
	arrived atomic.Bool
	// missed says that some lookup has found nothing.
	missed   atomic.Bool
	released chan struct{}
}

func (h *heldLookup) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if name == h.name && !h.arrived.Swap(true) {
		<-h.released
	}
	status := h.RawFileSystem.Lookup(cancel, header, name, out)
	h.missed.CompareAndSwap(false, status == fuse.ENOENT)
	return status
}

func TestAUserWorksWithACertificateForAnother(t *testing.T) {
	mounttest.NeedRoot(t, "to mount for another user")
	for stored, caller := range map[string]meta.Caller{
		"0:0 1000:1000":       gatewaytest.Admin,
		"2000:2001 2000:2001": {Name: "another", User: meta.User{UID: 2000, GID: 2001}},
	} {
		r := newRig(t)
		there := r.mount()
		r.guest = &meta.User{UID: 1000, GID: 1000, Groups: []uint32{500}}
		here := r.mountAs(caller, 0)
		r.shell(here, 1000, "mkdir -m 700 d && echo one > d/f && echo two >> d/f && touch d/g && chown 1000:1000 d/g && echo $(cat d/f; stat -c %u:%g d/*)", "one two 1000:1000 1000:1000")
		r.shell(there, 0, "echo $(stat -c %u:%g d/*)", stored)
	}
}

func TestAccessAndChdirGoByTheCertificateOnRootsMount(t *testing.T) {
	r := newRig(t)
	r.shell(r.mount(), 0, "mkdir -m 711 way; mkdir -m 777 way/open; mkdir -m 700 shut; ln -s way link", "")
	here := r.mountAs(gatewaytest.User, 0)
	r.shell(here, 0, `for p in way way/open link link/open way/open/.. $PWD/way shut; do for right in r w x; do
		test -$right $p && printf $right; done; printf ,; done`, "x,rwx,x,rwx,x,x,,")
	r.shell(here, 0, "cd shut", denied)
}

func TestARemovedDirectoryKeepsItsParentInALaterCell(t *testing.T) {
	r := newRig(t)
	other := r.addVolume()
	there := r.mount()
	r.shell(there, 0, "cd v; mkdir a b work; mv a b", "")
	here := r.mount()
	work := int(r.openWith(here.path("v/work"), unix.O_PATH).Fd())
	r.ok(os.Remove(there.path("v/work")))
	r.leadsTo(work, "..", here.path("v"))
	other.Recover(other.Copy())
	r.leadsTo(work, "..", here.path("v"))
}

func TestAMovedDirectoryIsFoundWhileItsOldParentIsLocked(t *testing.T) {
	for _, inUse := range []bool{false, true} {
		r := newRig(t)
		r.shell(r.mount(), 0, "mkdir old old/job new; echo text > old/job/f", "")
		here, held := r.mountHolding(gatewaytest.Admin, "locker")
		must(os.Stat(here.path("old/job")))
		if inUse {
			r.openWith(here.path("old/job"), unix.O_PATH)
		}
		r.ok(r.session.Rename(t.Context(), "/old/job", "/new/job", 0))

		var calls sync.WaitGroup
		calls.Go(func() { _ = unix.Mkdir(here.path("old/locker"), 0o755) }) // only its lock matters
		gatewaytest.Eventually(t, "the old parent is locked", held.arrived.Load)
		read := make(chan error, 1)
		calls.Go(func() { read <- unix.Stat(here.path("new/job/f"), new(unix.Stat_t)) })
		gatewaytest.Eventually(t, "the call has ended, or the old name is known to be gone", func() bool { return len(read) > 0 || held.missed.Load() })
		close(held.released)
		calls.Wait()
		r.ok(<-read)
	}
}

func (r *rig) mountHolding(caller meta.Caller, name string) (*Mount, *heldLookup) {
	held := &heldLookup{name: name, released: make(chan struct{})}
	r.intercept = func(served fuse.RawFileSystem) fuse.RawFileSystem {
		held.RawFileSystem = served
		return held
	}
	defer func() { r.intercept = nil }()
	return r.mountAs(caller, 0), held
}

func TestSecurityAttributesNeedNoRightToTheFile(t *testing.T) {
	r := newRig(t)
	shared, hers := r.mount(), r.mountAs(gatewaytest.User, 0)
	r.shell(shared, 0, "touch f; chmod 600 f", "")
	r.ok(unix.Setxattr(shared.path("f"), "security.label", []byte("text"), 0))
	header := &fuse.InHeader{NodeId: shared.fs.inodeAt(shared.path("f")), Caller: fuse.Caller{Owner: fuse.Owner{Uid: 1000, Gid: 1000}}}
	for name, want := range map[string]fuse.Status{"security.label": fuse.OK, "security.absent": fuse.ENODATA, "user.absent": fuse.EACCES} {
		if _, got := shared.fs.GetXAttr(nil, header, name, make([]byte, 4)); got != want {
			t.Errorf("%s gave %v", name, got)
		}
	}
	_, err := unix.Getxattr(hers.path("f"), "security.absent", nil)
	r.want(err, unix.ENODATA)
}

func TestAccessAndChdirGoByTheCertificateWithACache(t *testing.T) {
	r := newRig(t)
	r.shell(r.mount(), 0, "mkdir -m 700 shut; touch f; chmod 604 f", "")
	here := r.mountAs(gatewaytest.User, time.Hour)
	r.shell(here, 0, "ls -l > /dev/null; for right in w r; do test -$right f && printf $right; done", "r")
	r.shell(here, 0, "cd shut", denied)
}
