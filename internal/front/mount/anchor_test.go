package mount

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/front/mount/mounttest"
	"ledgerline/meta"
)

// expireSession does what a pause of 15 s would.
func (r *rig) expireSession(m *Mount) { r.endSessionIn(m, &m.fs.cell.sessionSlot) }

func TestANamelessFileOutlivesAPauseAndEndsWithItsClose(t *testing.T) {
	mounttest.NeedRoot(t, "for a shared mount")
	large := string(largeText(1))
	for name, c := range map[string]struct {
		caller meta.Caller
		text   string
		flags  int
	}{
		"unread":           {gatewaytest.Admin, "text", os.O_RDONLY},
		"large":            {gatewaytest.Admin, large, os.O_RDWR},
		"a user's, large":  {gatewaytest.User, large, os.O_RDONLY},
		"synced":           {gatewaytest.User, "", os.O_RDWR},
		"a user's, unread": {gatewaytest.User, "text", os.O_RDONLY},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m, maker := r.mountAs(c.caller, 0), r.mount()
			if c.text == "" {
				maker = m
			}
			r.ok(maker.write("f", c.text))
			r.awaitReleases(maker)
			inode := must(r.client.Stat(t.Context(), "f")).Inode
			file := r.openWith(m.path("f"), c.flags)
			r.ok(os.Remove(maker.path("f")))
			if c.text == "" {
				c.text = "text"
				r.ok(errors.Join(writing(c.text)(file), file.Sync()))
			}
			r.expireSession(m)
			r.collect()
			if readAt(file, 0, int64(len(c.text))+1) != c.text {
				t.Error("it reads other contents")
			}
			r.ok(errors.Join(file.Sync(), file.Close()))
			gatewaytest.Eventually(t, "the file is destroyed", func() bool {
				_, err := r.client.Do(t.Context(), &meta.Request{Op: meta.OpStat, At: inode})
				return errors.Is(err, meta.NotFound)
			})
		})
	}
}

func TestACloseSavesAFileThatHasNoName(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	writer := r.open(here.path("f"))
	reader := r.openWith(there.path("f"), os.O_RDONLY)
	r.ok(os.Remove(reader.Name()))
	must(writer.WriteString("result"))
	r.ok(writer.Close())
	if got := readAt(reader, 0, 10); got != "result" {
		t.Errorf("the other holder reads %q", got)
	}
}

// openAs opens a file as another user.
func (r *rig) openAs(uid int, path string, flags int) (file *os.File) {
	r.underFsuid(uid, func() { file = r.openWith(path, flags) })
	return file
}

func (r *rig) underFsuid(uid int, call func()) {
	mounttest.NeedRoot(r.T, "to act as another user")
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	r.ok(syscall.Setfsuid(uid))
	defer func() { r.ok(syscall.Setfsuid(0)) }()
	call()
}

func TestAFileThatChangedItsOwnerIsSavedAfterAPause(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(errors.Join(here.write("log", ""), os.Chown(here.path("log"), 1000, 1000)))
	log := r.openAs(1000, here.path("log"), os.O_WRONLY)
	must(log.WriteString("line"))
	r.ok(os.Chown(there.path("log"), 0, 0))
	r.expireSession(here)
	r.ok(log.Close())
	r.holds(there.path("log"), "line")
}

func TestAReadUnderALostLockDoesNotCallTheFileDamaged(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	r.ok(m.write("f", "text"))
	file := r.open(m.path("f"))
	r.ok(lockRange(file, unix.F_RDLCK, 0, 0))
	r.expireSession(m)
	r.want(os.Mkdir(m.path("d"), 0o755), syscall.EIO)
	r.want(failureOfReadAt(file, 0), syscall.ESTALE)
}

func TestASaveWithoutANameKeepsTheFileForEveryDescriptor(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	first, second := r.open(m.path("f")), r.open(m.path("f"))
	r.ok(errors.Join(os.Remove(m.path("f")), writing("text")(first), first.Close()))
	gatewaytest.Eventually(t, "the first is released", func() bool { return len(m.fs.handles.all()) == 1 })
	m.fs.finishReleases()
	r.expireSession(m)
	r.ok(errors.Join(writing("more")(second), second.Sync()))
}

func TestAFileIsAnchoredAgainAfterBothSessionsHaveEnded(t *testing.T) {
	mounttest.NeedRoot(t, "for a shared mount")
	r := newRig(t)
	m := r.mount()
	r.ok(r.mount().write("f", "text"))
	reader := r.openWith(m.path("f"), os.O_RDONLY)
	h := m.fs.handles.all()[0]
	m.fs.cell.lasting.adopt(nil).EndIn(0)
	r.ok(m.fs.reopen(h)) // as reopenAll is about to
	r.ok(r.session.Unlink(t.Context(), "f"))
	r.expireSession(m)
	r.ok(flock(reader, unix.LOCK_SH)) // only a file that still exists can be locked
}
