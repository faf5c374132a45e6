package mount

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// vaultMount returns a mount whose directory d is a vault.
func vaultMount(r *rig, settle time.Duration) *Mount {
	must(r.session.Mkdir(r.Context(), "d", 0o777))
	must(r.session.MakeVault(r.Context(), "d", meta.Compliance, time.Hour, settle))
	return r.mount()
}

func (r *rig) awaitLock(name string) {
	gatewaytest.Eventually(r.T, name+" settles", func() bool { return r.isLocked(name) })
}

func TestAShellsRedirectionsLockNothingHalfWritten(t *testing.T) {
	r := newRig(t)
	m := vaultMount(r, time.Hour)
	for name, script := range map[string]string{
		"inner":   "{ echo one; echo -n >&2; echo two; } > d/inner",
		"third":   "{ echo one >&3; echo two >&3; } 3> d/third",
		"child":   "{ /bin/echo one; /bin/echo two; } > d/child",
		"another": "exec 3>> d/another; echo one >> d/another; sleep 0.1; echo two >&3; exec 3>&-",
	} {
		r.shell(m, 1, script, "")
		r.awaitReleases(m)
		r.holds(r.mount().path("d/"+name), "one\ntwo\n")
	}
}

func TestAReaderLocksNothing(t *testing.T) {
	r := newRig(t)
	m := vaultMount(r, time.Hour)
	writer := r.open(m.path("d/f"))
	must(writer.WriteString("one "))
	reader := r.openWith(m.path("d/f"), os.O_RDONLY)
	r.ok(reader.Sync())
	r.ok(flock(reader, unix.LOCK_EX))
	r.ok(flock(reader, unix.LOCK_UN))
	r.ok(exec.Command("true").Run()) // it closes its copies as it starts
	must(writer.WriteString("two"))
	r.ok(writer.Close())
	r.ok(reader.Close())
	r.awaitReleases(m)
	r.holds(r.mount().path("d/f"), "one two")
}

func TestAChildsLastCloseReportsAFailureToStore(t *testing.T) {
	r := newRig(t)
	m := vaultMount(r, time.Hour)
	file := must(os.Create(m.path("d/f")))
	child := exec.Command("cat")
	child.Stdout = file
	input := must(child.StdinPipe())
	r.ok(child.Start())
	r.ok(file.Close())
	r.ok(os.RemoveAll(r.storeDir))
	must(input.Write([]byte("text")))
	r.ok(input.Close())
	if child.Wait() == nil {
		r.Error("the child's close succeeded with no store")
	}
	r.awaitReleases(m)
}

func TestEveryCloseStoresInAVault(t *testing.T) {
	r := newRig(t)
	here := vaultMount(r, time.Hour)
	r.open(here.path("d/f"))
	r.appendTo(here.path("d/f"), "text")
	r.holds(r.mount().path("d/f"), "text")
}

// TestAWriterThatProcDoesNotShowIsNotLockedOut has its descriptor in a socket.
func TestAWriterThatProcDoesNotShowIsNotLockedOut(t *testing.T) {
	r := newRig(t)
	file := r.open(vaultMount(r, time.Hour).path("d/f"))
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
		t.Errorf("the file was locked half written: %v", err)
	}
}

func TestEverySaveStoresAndADepositSettlesOnlyAfterItsLastClose(t *testing.T) {
	r := newRig(t)
	r.needLoopDevices()
	here, there := vaultMount(r, settlingTime), r.mount()
	writer, reader := r.open(here.path("d/f")), r.openWith(here.path("d/f"), os.O_RDONLY)
	syncfs := func() error { return unix.Syncfs(int(reader.Fd())) }
	text := ""
	for _, save := range []func() error{writer.Sync, reader.Sync, syncfs, func() error { return closeCopy(writer) }, writer.Close} {
		r.ok(writer.Chmod(0o640))
		must(writer.WriteString("more"))
		text += "more"
		r.ok(save())
		r.holds(there.path("d/f"), text)
	}
	r.ok(reader.Close())
	r.shell(here, 1, "truncate -s 1M holes; cp -a holes d/holes; cmp holes d/holes", "")
	for _, name := range []string{"d/f", "d/holes"} {
		r.awaitLock(name)
		path := here.path(name)
		r.want(here.write(name, "forged"), syscall.EPERM)
		r.want(os.Chmod(path, 0o600), syscall.EPERM)
		r.want(os.Truncate(path, 1), syscall.EPERM)
		r.want(os.Link(path, path+"-link"), syscall.EPERM)
		r.want(unix.Setxattr(path, "user.a", nil, 0), syscall.EPERM)
		r.want(os.Remove(there.path(name)), syscall.EPERM)
	}
}
