package mount

import (
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/front/mount/mounttest"
	"ledgerline/meta"
)

func (r *rig) needLoopDevices() {
	mounttest.NeedRoot(r.T, "for a mount with a loop device")
	if !passesOnSyncfs(kernelRelease) {
		r.Skip("this test needs Linux 6.18")
	}
	disk, err := emptyDisk()
	if err != nil {
		r.Skipf("this test needs the right to use a loop device: %v", err)
	}
	disk.Close()
}

func TestSyncfsSavesOpenFiles(t *testing.T) {
	r := newRig(t)
	r.needLoopDevices()
	here, there := r.mount(), r.mount()
	file := r.open(here.path("f"))
	must(file.WriteString("text"))
	r.ok(unix.Syncfs(int(file.Fd())))
	r.holds(there.path("f"), "text")
}

func TestAMountTakesALoopDeviceOnlyIfItWillHearOfSyncfs(t *testing.T) {
	r := newRig(t)
	r.needLoopDevices()
	defer func(release string) { kernelRelease = release }(kernelRelease)
	for release, want := range map[string]string{"5.19.0-46-generic": "fuse", "6.17.13": "fuse", "6.18.0-rc1": "fuseblk", "7.0": "fuseblk"} {
		kernelRelease = release
		line := " " + r.mount().dir + " " + want + ".ledgerline "
		if !strings.Contains(string(must(os.ReadFile("/proc/self/mounts"))), line) {
			t.Errorf("on Linux %s the mount's type is not %s", release, want)
		}
	}
}

func TestSyncfsSavesMappingsAndReportsWhatIsLost(t *testing.T) {
	r := newRig(t)
	r.needLoopDevices()
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", "old"))
	file := r.open(here.path("f"))
	mapping := r.mapper(file)
	r.ok(mapping.mmap(page))
	r.ok(mapping.write(0, "new"))
	r.ok(unix.Syncfs(int(file.Fd())))
	r.holds(there.path("f"), "new")

	must(file.WriteAt([]byte("mine"), 0))
	r.ok(there.write("f", "theirs"))
	r.want(unix.Syncfs(int(file.Fd())), syscall.ESTALE)
}

// The namespace ends with the process, and its last unmount asks that process for an answer.
func TestAMountThatIsAloneInItsNamespaceCanBeKilled(t *testing.T) {
	mounttest.NeedRoot(t, "to make a mount namespace")
	const variable = "LEDGERLINE_TEST_VICTIM"
	r := newRig(t)
	if os.Getenv(variable) != "" {
		r.mount()
		r.ok(syscall.Kill(os.Getpid(), syscall.SIGKILL))
		select {}
	}
	r.needLoopDevices()
	victim := exec.Command(must(os.Executable()), "-test.run=^"+t.Name()+"$")
	victim.Env = append(os.Environ(), variable+"=1", "TMPDIR="+mounttest.Dir(t))
	victim.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	r.ok(victim.Start())
	var ended atomic.Pointer[error]
	go func() { ended.Store(new(victim.Wait())) }()
	gatewaytest.Eventually(t, "the process has ended", func() bool { return ended.Load() != nil })
	if err := *ended.Load(); err == nil || !strings.Contains(err.Error(), "killed") {
		t.Errorf("it ended with %v", err)
	}
}

// One after another, each file would keep anybody's sync waiting for the whole patience while the cell is down.
func TestSyncfsWaitsForItsFilesSideBySide(t *testing.T) {
	r := newRig(t)
	r.needLoopDevices()
	here := r.mount()
	var file *os.File
	unasked := map[uint64]bool{}
	for _, name := range []string{"a", "b", "c"} {
		file = r.open(here.path(name))
		must(file.WriteString("text"))
		unasked[must(r.client.Stat(t.Context(), name)).Inode] = true
	}
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		for _, call := range calls {
			delete(unasked, call.At)
		}
		if len(unasked) > 0 {
			return gatewaytest.Overloaded
		}
		return gatewaytest.Answered
	})
	r.ok(unix.Syncfs(int(file.Fd())))
}

func TestSyncfsLocksNothingHalfWritten(t *testing.T) {
	r := newRig(t)
	r.needLoopDevices()
	r.makeVault("v")
	file := r.open(r.mount().path("v/f"))
	must(file.WriteString("one"))
	r.ok(unix.Syncfs(int(file.Fd())))
	r.awaitSettlingTime("v/witness")
	must(file.WriteString("two"))
	r.ok(file.Close())
	r.holds(file.Name(), "onetwo")
}
