package mount

import (
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// eachSealing runs a test on a mount whose directory d locks what is put in it.
func eachSealing(t *testing.T, test func(r *rig, m *Mount)) {
	for name, lock := range map[string]func(*rig){
		"default retention": func(r *rig) { must(r.session.RetainByDefault(r.Context(), "d", meta.Compliance, time.Hour)) },
		"vault":             func(r *rig) { must(r.session.MakeVault(r.Context(), "d", meta.Compliance, time.Hour, time.Hour)) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			must(r.session.Mkdir(t.Context(), "d", 0o777))
			lock(r)
			test(r, r.mount())
		})
	}
}

func TestAShellsRedirectionsSealNothingHalfWritten(t *testing.T) {
	eachSealing(t, func(r *rig, m *Mount) {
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
	})
}

func TestAReaderSealsNothing(t *testing.T) {
	eachSealing(t, func(r *rig, m *Mount) {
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
	})
}

func TestAChildsLastCloseReportsAFailureToStore(t *testing.T) {
	eachSealing(t, func(r *rig, m *Mount) {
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
	})
}

func retainingMount(r *rig) *Mount {
	must(r.session.Mkdir(r.Context(), "d", 0o777))
	must(r.session.RetainByDefault(r.Context(), "d", meta.Compliance, time.Hour))
	return r.mount()
}

func TestEveryCloseStoresBeneathADefaultRetention(t *testing.T) {
	r := newRig(t)
	here := retainingMount(r)
	r.open(here.path("d/f"))
	r.appendTo(here.path("d/f"), "text")
	r.holds(r.mount().path("d/f"), "text")
}

// TestAWriterThatProcDoesNotShowIsNotSealedOut has its descriptor in a socket.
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

// delayCloses has the cell refuse to close handles for a time, or until the result is called.
func (r *rig) delayCloses(delay time.Duration) (stop func()) {
	end := time.Now().Add(delay)
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if time.Now().Before(end) && slices.ContainsFunc(calls, func(c meta.Call) bool { return c.Op == meta.OpClose }) {
			return gatewaytest.Overloaded
		}
		return gatewaytest.Answered
	})
	return func() { r.cell.Decide(nil) }
}

func TestEveryFsyncStoresAndOnlyTheLastCloseSeals(t *testing.T) {
	r := newRig(t)
	r.needLoopDevices()
	here, there := retainingMount(r), r.mount()
	writer, reader := r.open(here.path("d/f")), r.openWith(here.path("d/f"), os.O_RDONLY)
	syncfs := func() error { return unix.Syncfs(int(reader.Fd())) }
	text := ""
	for _, save := range []func() error{writer.Sync, reader.Sync, syncfs, func() error { return closeCopy(writer) }, writer.Close} {
		r.ok(writer.Chmod(0o640))
		must(writer.WriteString("more"))
		text += "more"
		r.ok(save())
		r.holds(there.path("d/f"), text)
		r.want(os.Remove(there.path("d/f")), syscall.EPERM)
	}
	r.want(here.write("d/f", "forged"), syscall.EPERM)
}

func TestAFileIsSealedOnceItsLastCloseHasReturned(t *testing.T) {
	for name, change := range map[string]func(path string) error{
		"open":     func(path string) error { return os.WriteFile(path, []byte("forged"), 0) },
		"chmod":    func(path string) error { return os.Chmod(path, 0o600) },
		"truncate": func(path string) error { return os.Truncate(path, 1) },
		"link":     func(path string) error { return os.Link(path, path+"-link") },
		"setxattr": func(path string) error { return unix.Setxattr(path, "user.a", nil, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.needLoopDevices()
			m := retainingMount(r)
			r.delayCloses(3 * closingTime)
			for turn := range 26 {
				file := "d/" + string(rune('A'+turn))
				r.ok(m.write(file, "text"))
				r.want(change(m.path(file)), syscall.EPERM)
			}
		})
	}
}

func TestACopiedFileOfHolesIsSealed(t *testing.T) {
	r := newRig(t)
	m := retainingMount(r)
	r.shell(m, 1, "truncate -s 1M holes; cp -a holes d/holes; cmp holes d/holes", "")
	r.shell(m, 0, "rm -f d/holes", forbidden)
	r.awaitReleases(m)
	r.want(m.write("d/holes", "forged"), syscall.EPERM)
}

// There the first save seals, so a close that is not the last must not save.
func TestUnderRules4OnlyTheLastCloseSeals(t *testing.T) {
	defer func(before time.Duration) { searchTime = before }(searchTime)
	searchTime = time.Minute // the search takes as long as other processes make it
	r := newRigUnder(t, meta.Rules4)
	m := retainingMount(r)
	writer := r.open(m.path("d/f"))
	must(writer.WriteString("one "))
	r.ok(useFile(m.path("d/f"), os.O_RDONLY, (*os.File).Sync))
	must(writer.WriteString("two "))
	r.ok(closeCopy(writer))
	must(writer.WriteString("three"))
	r.ok(writer.Close())
	r.holds(r.mount().path("d/f"), "one two three")
	r.want(m.write("d/f", "forged"), syscall.EPERM)

	r.shell(m, 1, "{ /bin/echo one; /bin/echo two; } > d/child", "")
	r.awaitReleases(m)
	r.holds(m.path("d/child"), "one\ntwo\n")
}

// The cell comes back, as it were, just when the mount has given up asking for its rules.
func TestUnderRules4ACloseAfterASilenceSealsNothingHalfWritten(t *testing.T) {
	defer func(before time.Duration) { rulesTime = before }(rulesTime)
	rulesTime = 0
	r := newRigUnder(t, meta.Rules4)
	writer := r.open(retainingMount(r).path("d/f"))
	must(writer.WriteString("one "))
	r.want(closeCopy(writer), syscall.EIO)
	must(writer.WriteString("two"))
	r.ok(writer.Sync())
	r.holds(r.mount().path("d/f"), "one two")
}

// An fsync must store the file, and so seals it.
func TestUnderRules4AWriterIsToldThatItsFsyncSealedItsFile(t *testing.T) {
	r := newRigUnder(t, meta.Rules4)
	writer := r.open(retainingMount(r).path("d/f"))
	must(writer.WriteString("one"))
	r.ok(writer.Sync())
	_, err := writer.WriteString("two")
	r.want(err, syscall.EPERM)
	r.holds(r.mount().path("d/f"), "one")
}
