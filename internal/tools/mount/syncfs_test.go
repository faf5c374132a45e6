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
	"ledgerline/internal/tools/mount/mounttest"
)

func (r *rig) needLoopDevices() {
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
