//go:build known

package mount

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/front/mount/mounttest"
	"ledgerline/meta"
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

// TestAStrangersLockOnARootStopsNoHolderOfAnotherLock is explained in journal/locks.md.
func TestAStrangersLockOnARootStopsNoHolderOfAnotherLock(t *testing.T) {
	r := newRig(t)
	r.addVolume()
	m := r.mount()
	r.ok(m.write("f", "text"))
	ctx := t.Context()
	stranger := must(r.dial(gatewaytest.User).OpenSession(ctx, time.Minute))
	root := must(stranger.Do(ctx, &meta.Request{Op: meta.OpOpen, Access: meta.Read})).Handle
	must(stranger.Do(ctx, &meta.Request{Op: meta.OpAcquire, At: meta.Root, Handle: root, Space: meta.Fcntl, LeaseMode: meta.Shared, TTL: meta.MaxTTLMillis}))
	r.expectAHolderServed(m)
}
