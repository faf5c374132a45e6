//go:build known

package mount

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// These tests show bugs that are still open, and are expected to fail.

func retainingMount(r *rig) *Mount {
	must(r.session.Mkdir(r.Context(), "d", 0o777))
	must(r.session.RetainByDefault(r.Context(), "d", meta.Compliance, time.Hour))
	return r.mount()
}

// TestEveryCloseStoresBeneathADefaultRetention is explained in journal/bugs/M5-sealing-by-the-last-close.md.
func TestEveryCloseStoresBeneathADefaultRetention(t *testing.T) {
	r := newRig(t)
	here := retainingMount(r)
	r.open(here.path("d/f"))
	r.appendTo(here.path("d/f"), "text")
	r.holds(r.mount().path("d/f"), "text")
}

// TestAWriterThatProcDoesNotShowIsNotSealedOut is explained in the same file. Its descriptor is in a socket.
func TestAWriterThatProcDoesNotShowIsNotSealedOut(t *testing.T) {
	r := newRig(t)
	file := r.open(retainingMount(r).path("d/f"))
	must(file.WriteString("one "))
	ends := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0))
	defer unix.Close(ends[0])
	defer unix.Close(ends[1])
	r.ok(unix.Sendmsg(ends[0], []byte{0}, unix.UnixRights(int(file.Fd())), nil, 0))
	r.ok(file.Close())
	control := make([]byte, unix.CmsgSpace(4))
	_, _, _, _, err := unix.Recvmsg(ends[1], make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	r.ok(err)
	received := must(unix.ParseUnixRights(&must(unix.ParseSocketControlMessage(control))[0]))[0]
	defer unix.Close(received)
	_, err = unix.Write(received, []byte("two"))
	if err != nil {
		t.Errorf("the file was sealed half written: %v", err)
	}
}

// TestADescriptorThatMayWriteReadsOneVersion is explained in journal/bugs/M31-a-reader-of-two-versions.md.
func TestADescriptorThatMayWriteReadsOneVersion(t *testing.T) {
	const size = 8 << 20
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", strings.Repeat("o", size)))
	file := r.openWith(here.path("f"), os.O_RDWR)
	first := readAt(file, 0, 1)
	r.ok(there.write("f", strings.Repeat("n", size)))
	must(os.Stat(here.path("f")))
	if last := readAt(file, size-1, 1); last != first {
		t.Errorf("the file begins with %q and ends with %q", first, last)
	}
}

// TestALockOnADirectoryHoldsAcrossMounts is explained in journal/bugs/K37-locks-on-directories.md.
func TestALockOnADirectoryHoldsAcrossMounts(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(os.Mkdir(here.path("d"), 0o755))
	r.ok(flock(r.openWith(here.path("d"), os.O_RDONLY), unix.LOCK_EX))
	if flock(r.openWith(there.path("d"), os.O_RDONLY), unix.LOCK_EX|unix.LOCK_NB) == nil {
		t.Error("both mounts have the exclusive lock")
	}
}

// TestAParentFollowsAMoveOnAMountThatIsNotShared is explained in journal/bugs/M25-a-stale-parent.md.
func TestAParentFollowsAMoveOnAMountThatIsNotShared(t *testing.T) {
	r := newRig(t)
	here, there := r.mountAs(gatewaytest.User, 0), r.mount()
	for _, parent := range []string{"old", "new"} {
		r.ok(os.Mkdir(there.path(parent), 0o755))
		r.ok(there.write(parent+"/f", parent))
	}
	r.ok(os.MkdirAll(there.path("old/work/below"), 0o755))
	below := r.openWith(here.path("old/work/below"), os.O_RDONLY)
	r.ok(os.Rename(there.path("old/work"), there.path("new/work")))
	r.holds(fmt.Sprintf("/proc/self/fd/%d/../../f", below.Fd()), "new")
}

// TestSyncfsSavesOpenFilesWithoutALoopDevice is explained in journal/bugs/M32-syncfs.md. Only root's mount can have one.
func TestSyncfsSavesOpenFilesWithoutALoopDevice(t *testing.T) {
	r := newRig(t)
	there := r.mount()
	defer func(path string) { loopControl = path }(loopControl)
	loopControl = "/dev/absent"
	file := r.open(r.mount().path("f"))
	must(file.WriteString("text"))
	r.ok(unix.Syncfs(int(file.Fd())))
	r.holds(there.path("f"), "text")
}
