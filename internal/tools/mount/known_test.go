//go:build known

package mount

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/tools/mount/mounttest"
)

// These tests show bugs that are still open, and are expected to fail.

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

// TestAParentFollowsAMoveThroughAnotherProcess is explained in journal/bugs/M25-a-stale-parent.md.
func TestAParentFollowsAMoveThroughAnotherProcess(t *testing.T) {
	r := newRig(t)
	here, there := r.mountAs(gatewaytest.User, 0), r.mount()
	for _, parent := range []string{"old", "new"} {
		r.ok(os.Mkdir(there.path(parent), 0o755))
		r.ok(there.write(parent+"/f", parent))
	}
	r.ok(os.MkdirAll(there.path("old/work/below"), 0o755))
	below := r.openWith(here.path("old/work/below"), os.O_RDONLY)
	r.ok(os.Rename(there.path("old/work"), there.path("new/work")))
	text := must(exec.Command("cat", fmt.Sprintf("/proc/%d/fd/%d/../../f", os.Getpid(), below.Fd())).Output())
	if string(text) != "new" {
		t.Errorf("the file holds %q", text)
	}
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

// TestSyncfsDoesNotWaitForAPausedMount is explained in journal/bugs/M32-syncfs.md.
// The pause is short, since it holds up any sync of the whole machine too.
func TestSyncfsDoesNotWaitForAPausedMount(t *testing.T) {
	const variable = "LEDGERLINE_TEST_SERVER"
	r := newRig(t)
	if os.Getenv(variable) != "" {
		fmt.Println(r.mount().dir)
		must(io.ReadAll(os.Stdin))
		return
	}
	r.needLoopDevices()
	server := exec.Command(must(os.Executable()), "-test.run=^"+t.Name()+"$")
	server.Env = append(os.Environ(), variable+"=1", "TMPDIR="+mounttest.Dir(t))
	stay, printed := must(server.StdinPipe()), must(server.StdoutPipe())
	r.ok(server.Start())
	defer server.Wait()
	defer stay.Close()
	var dir string
	must(fmt.Fscanln(printed, &dir))
	root := must(os.Open(dir))
	defer root.Close()

	r.ok(server.Process.Signal(unix.SIGSTOP))
	must(unix.Wait4(server.Process.Pid, nil, unix.WUNTRACED, nil))
	resumption := time.AfterFunc(2*time.Second, func() { _ = server.Process.Signal(unix.SIGCONT) })
	_ = unix.Syncfs(int(root.Fd())) // an error would do
	if !resumption.Stop() {
		t.Error("syncfs waited until the mount went on")
	}
	r.ok(server.Process.Signal(unix.SIGCONT))
}

// TestAHiddenAppendBesideALockOverwritesNothing is explained in journal/an-inode-for-each-version.md. It plays the kernel, which
// chose the offset of an RWF_APPEND before another thread locked the same descriptor, for a caller that /proc does not show.
func TestAHiddenAppendBesideALockOverwritesNothing(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", "old "))
	file := r.open(here.path("f"))
	r.appendTo(there.path("f"), "theirs ")
	r.ok(flock(file, unix.LOCK_EX))
	here.fs.Write(nil, &fuse.WriteIn{Fh: here.lastHandle(), Offset: 4}, []byte("mine"))
	_ = file.Close() // a refusal would do
	if text := readAt(r.open(there.path("f")), 0, 11); text != "old theirs " {
		t.Errorf("the other mount's record was overwritten: %q", text)
	}
}

// TestAHiddenReaderGetsNoZerosAfterAFileHasShrunk is explained in the same file.
func TestAHiddenReaderGetsNoZerosAfterAFileHasShrunk(t *testing.T) {
	r := newRig(t)
	file, here, v := shrunkFile(r)
	defer here.fs.device.Store(here.fs.device.Swap(0)) // the mount then finds none of its files in /proc
	var got string
	r.overtake(here, v, func() { got = readAt(file, 0, 100) })
	if got != "new" {
		t.Errorf("it reads past the end: %.10q", got)
	}
}

// TestNoChangeArrivesInAnotherCellAfterItsLockHasEnded is explained in journal/locks.md.
func TestNoChangeArrivesInAnotherCellAfterItsLockHasEnded(t *testing.T) {
	r := newRig(t)
	other := r.cell.Grow(1)[1].Gateways[0]
	r.client = r.dial(gatewaytest.Admin)
	must(must(r.client.OpenSession(t.Context(), time.Minute)).MakeVolume(t.Context(), "/v", 0o755, "cell-1"))
	here, there := r.mount(), r.mount()
	r.ok(flock(r.open(here.path("lock")), unix.LOCK_EX))
	r.ok(unix.Mknod(here.path("v/journal"), unix.S_IFREG|0o644, 0))
	volume := here.fs.inodeAt(here.path("v"))

	other.Kill()
	removed := make(chan fuse.Status)
	go func() { removed <- here.fs.Unlink(nil, &fuse.InHeader{NodeId: volume}, "journal") }()
	r.awaitCall("client.(*Session).Do")
	r.endSession(here)
	r.ok(flock(r.open(there.path("lock")), unix.LOCK_EX))
	other.Start()
	<-removed
	if _, err := os.Stat(there.path("v/journal")); os.IsNotExist(err) {
		t.Error("the file was removed under another mount's lock")
	}
}
