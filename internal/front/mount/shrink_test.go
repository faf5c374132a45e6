package mount

import (
	"os"
	"os/exec"
	"runtime/pprof"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/front/mount/mounttest"
)

// shrunkFile returns a descriptor whose file holds "new", and which the kernel takes for three pages long.
// Another descriptor's lock has moved it on.
func shrunkFile(r *rig) (file *os.File, here *Mount, v *view) {
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", strings.Repeat("o", 3*page)))
	file = r.openWith(here.path("f"), os.O_RDONLY)
	v = here.fs.handles.get(here.lastHandle()).view
	r.ok(there.write("f", "new"))
	r.ok(flock(r.openWith(file.Name(), os.O_RDONLY), unix.LOCK_SH))
	return file, here, v
}

// awaitCall waits until some goroutine is in a function.
func (r *rig) awaitCall(function string) {
	gatewaytest.Eventually(r.T, function+" is called", func() bool {
		var stacks strings.Builder
		r.ok(pprof.Lookup("goroutine").WriteTo(&stacks, 1))
		return strings.Contains(stacks.String(), function+"+")
	})
}

// overtake sends a notification between a read's request and its reply.
func (r *rig) overtake(m *Mount, v *view, read func()) {
	var reader sync.WaitGroup
	defer reader.Wait()
	v.node.work.Lock()
	defer v.node.work.Unlock()
	reader.Go(read)
	r.awaitCall("mount.(*filesystem).Read")
	m.fs.server.InodeNotify(v.id, -1, 0)
}

func TestAnOvertakenReadShowsNoZerosAfterAFileHasShrunk(t *testing.T) {
	r := newRig(t)
	file, here, v := shrunkFile(r)
	r.openWith(file.Name(), os.O_RDONLY)
	if here.fs.handles.get(here.lastHandle()).view == v {
		t.Error("a new descriptor has the former size")
	}
	var got string
	r.overtake(here, v, func() { got = readAt(file, 0, 100) })
	if got != "new" {
		t.Errorf("it reads %.10q", got)
	}
}

func TestNothingIsReadBeyondTheEndOfAFileThatHasShrunk(t *testing.T) {
	file, _, _ := shrunkFile(newRig(t))
	if beyond, all := readAt(file, 2*page, 1), readAt(file, 0, 3*page); beyond != "" || all != "new" {
		t.Errorf("it reads %.10q, and %q beyond its end", all, beyond)
	}
}

func TestAMountCanBeKilledWhileItAsksItselfForASize(t *testing.T) {
	const variable = "LEDGERLINE_TEST_MOUNT_ON"
	if dir := os.Getenv(variable); dir != "" {
		r := newRig(t)
		m, _ := r.mountOn(dir, 0)
		r.ok(unix.Mknod(m.path("f"), unix.S_IFREG|0o644, 0))
		k := kernelInode{r.openWith(m.path("f"), unix.O_PATH)}
		m.fs.nodes.view(nodeIDOf(int(k.Fd()))).node.mu.Lock()
		go m.fs.askForSize(&view{node: new(node)}, k)
		r.awaitCall("mount.(*view).show")
		r.ok(unix.Kill(os.Getpid(), unix.SIGKILL))
	}
	mounttest.NeedRoot(t, "to abort a mount")
	server := exec.Command(must(os.Executable()), "-test.run=^"+t.Name()+"$")
	server.Env = append(os.Environ(), variable+"="+mounttest.Dir(t), "TMPDIR="+t.TempDir())
	printed, err := server.CombinedOutput()
	if server.ProcessState.String() != "signal: killed" {
		t.Errorf("the mount ended with %v: %s", err, printed)
	}
}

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

func TestAHiddenReaderOfAShrunkFileIsRefusedIfTheMountIsCovered(t *testing.T) {
	mounttest.NeedRoot(t, "to cover a mount")
	r := newRig(t)
	file, here, _ := shrunkFile(r)
	defer here.fs.device.Store(here.fs.device.Swap(0))
	r.ok(unix.Mount("cover", here.dir, "tmpfs", 0, ""))
	_, err := file.ReadAt(make([]byte, 100), 0)
	r.ok(unix.Unmount(here.dir, 0))
	r.want(err, unix.ESTALE)
	if got := readAt(file, 0, 100); got != "new" {
		t.Errorf("it then reads %.10q", got)
	}
}
