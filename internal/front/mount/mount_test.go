package mount

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/front/mount/mounttest"
)

// mountOn returns a mount, and a function that stops it as a signal does.
func (r *rig) mountOn(dir string, cache time.Duration) (*Mount, func() error) {
	m := must(Start(r.Context(), dir, r.dial(gatewaytest.Admin), r.store, Options{Cache: cache, intercept: r.intercept, Log: slog.New(slog.DiscardHandler)}))
	ctx, stop := context.WithCancel(r.Context())
	ended := make(chan error, 1)
	go func() { ended <- m.Run(ctx) }()
	return m, func() error {
		stop()
		select {
		case err := <-ended:
			return err
		case <-time.After(10 * lingerTime):
			r.Fatal("the mount did not end")
			return nil
		}
	}
}

func TestAMountEndsThoughAnotherNamespaceHasACopy(t *testing.T) {
	mounttest.NeedRoot(t, "to copy a mount")
	r := newRig(t)
	m, stop := r.mountOn(mounttest.Dir(t), 0)
	// This namespace has a copy of the one mount. That of a container would hold other tests' mounts too.
	tree := must(unix.OpenTree(unix.AT_FDCWD, m.dir, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC))
	defer unix.Close(tree)
	r.ok(stop())
}

func TestADetachedMountLeavesItsSuccessorAlone(t *testing.T) {
	mounttest.NeedRoot(t, "to detach a mount")
	r := newRig(t)
	old, stopOld := r.mountOn(mounttest.Dir(t), 0)
	busy := must(os.Create(old.path("f")))
	defer busy.Close()
	r.ok(syscall.Unmount(old.dir, syscall.MNT_DETACH))
	successor, stop := r.mountOn(old.dir, 0)
	if stopOld() == nil {
		t.Error("a mount that was in use ended without an error")
	}
	r.ok(successor.write("g", "text"))
	r.holds(r.mount().path("g"), "text")
	r.ok(stop())
}

func TestMountingClearsAKilledMountThatHadACache(t *testing.T) {
	mounttest.NeedRoot(t, "to abort a mount")
	r := newRig(t)
	killed, stopKilled := r.mountOn(mounttest.Dir(t), time.Hour)
	var stat syscall.Stat_t
	r.ok(syscall.Stat(killed.dir, &stat))
	// Forcing a busy mount ends its connection and leaves it in place, as killing its server does.
	busy := must(os.Open(killed.dir))
	r.want(syscall.Unmount(killed.dir, syscall.MNT_FORCE), syscall.EBUSY)
	busy.Close()
	killed.fs.server.Wait()

	m, stop := r.mountOn(killed.dir, 0)
	r.ok(stopKilled())
	r.shell(m, 0, fmt.Sprintf("grep -c ' %s ' /proc/self/mountinfo", m.dir), "1")
	r.ok(stop())
}

func TestAForcedUnmountSavesAndLocksNoOpenFile(t *testing.T) {
	mounttest.NeedRoot(t, "to force an unmount")
	for _, flags := range []int{unix.MNT_FORCE, unix.MNT_FORCE | unix.MNT_DETACH} {
		r := newRig(t)
		r.makeVault("v")
		r.needLoopDevices()
		m, stop := r.mountOn(mounttest.Dir(t), 0)
		r.ok(m.write("f", "whole"))
		must(r.openWith(m.path("f"), os.O_WRONLY|os.O_TRUNC).WriteString("half"))
		must(r.open(m.path("v/half")).WriteString("half"))
		empty := r.open(m.path("v/empty"))
		if flags == unix.MNT_FORCE {
			r.ok(closeCopy(empty))
		}
		_ = unix.Unmount(m.dir, flags) // it ends the connection even if the mount is busy
		gatewaytest.Eventually(t, "the mount ends", m.fs.cell.closed.Load)
		if stop() == nil {
			t.Error("the mount reports no loss")
		}
		_ = unix.Unmount(m.dir, unix.MNT_DETACH) // it may be gone
		r.holds(r.mount().path("f"), "whole")
		r.expectUnlocked("v/half", "v/empty")
	}
}

func TestTheLibrarysOwnFileIsNotShown(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	r.want(os.Link(m.path(pollName), m.path("link")), syscall.EINVAL)
	r.want(m.write(pollName, "text"), syscall.EINVAL)
	r.ok(os.Mkdir(m.path("d"), 0o755))
	r.ok(m.write("d/"+pollName, "text"))
}
