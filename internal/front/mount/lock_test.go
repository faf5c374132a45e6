package mount

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/front/mount/mounttest"
	"ledgerline/meta"
)

func (r *rig) open(path string) *os.File {
	file := must(os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644))
	r.Cleanup(func() { file.Close() })
	return file
}

// lockRange takes a lock that belongs to the open file, so that one process can play many.
func lockRange(file *os.File, kind int16, start, length int64) error {
	return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: start, Len: length})
}

func rivalOf(file *os.File, kind int16, start, length int64) unix.Flock_t {
	found := unix.Flock_t{Type: kind, Start: start, Len: length}
	must(0, unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &found))
	return found
}

func flock(file *os.File, how int) error { return unix.Flock(int(file.Fd()), how) }

func (m *Mount) leases(file *os.File) []*lease {
	return m.fs.nodes.get(must(file.Stat()).Sys().(*syscall.Stat_t).Ino).heldLocks().leases()
}

// TestLocksAgainstTheKernels makes the same random calls through four
// descriptors of a local file, and through two on each of two mounts.
func TestLocksAgainstTheKernels(t *testing.T) {
	r := newRig(t)
	mounts := []*Mount{r.mount(), r.mount()}
	local := filepath.Join(t.TempDir(), "f")
	var ours, kernels []*os.File
	for i := range 4 {
		ours = append(ours, r.open(mounts[i%2].path("f")))
		kernels = append(kernels, r.open(local))
	}
	random := rand.New(rand.NewPCG(3, 4))
	for step := range 1500 {
		i, start, length := random.IntN(4), random.Int64N(16), random.Int64N(6)
		kind := []int16{unix.F_RDLCK, unix.F_WRLCK, unix.F_UNLCK, unix.F_UNLCK}[random.IntN(4)]
		var got, want any
		switch {
		case step%20 == 0:
			how := []int{unix.LOCK_SH, unix.LOCK_EX, unix.LOCK_UN}[random.IntN(3)] | unix.LOCK_NB
			got = flock(ours[i], how)
			want = flock(kernels[i], how)
		case step%3 == 0:
			// Several locks may be in the way, but of one byte only one that is exclusive.
			found, wanted := rivalOf(ours[i], unix.F_RDLCK, start, 1), rivalOf(kernels[i], unix.F_RDLCK, start, 1)
			got = [3]int64{int64(found.Type), found.Start, found.Len}
			want = [3]int64{int64(wanted.Type), wanted.Start, wanted.Len}
		default:
			got = lockRange(ours[i], kind, start, length)
			want = lockRange(kernels[i], kind, start, length)
		}
		if got != want {
			t.Fatalf("step %d, descriptor %d, kind %d, %d bytes from %d: got %v, want %v", step, i, kind, length, start, got, want)
		}
	}
	for _, file := range ours {
		r.ok(file.Close())
	}
	last := r.open(r.mount().path("f"))
	gatewaytest.Eventually(t, "closing has ended every lock", func() bool {
		return lockRange(last, unix.F_WRLCK, 0, 0) == nil && flock(last, unix.LOCK_EX|unix.LOCK_NB) == nil
	})
}

func TestLockingRefreshesAndUnlockingSaves(t *testing.T) {
	for _, cache := range []time.Duration{0, time.Hour} {
		t.Run(fmt.Sprint("cache=", cache), func(t *testing.T) {
			r := newRig(t)
			files := []*os.File{r.open(r.mountAs(gatewaytest.Admin, cache).path("f")), r.open(r.mountAs(gatewaytest.Admin, cache).path("f"))}
			// One that only reads keeps its pages from one lock to the next.
			reader := r.open(r.mountAs(gatewaytest.Admin, cache).path("f"))
			want := ""
			for turn := range 12 {
				file := files[turn%2]
				r.ok(lockRange(file, unix.F_WRLCK, 0, 0))
				got := string(must(io.ReadAll(io.NewSectionReader(file, 0, 100))))
				if got != want {
					t.Fatalf("turn %d read %q, want %q", turn, got, want)
				}
				want = fmt.Sprintf("%0*d", 2+turn/3, turn)
				must(file.WriteAt([]byte(want), 0))
				r.ok(lockRange(file, unix.F_UNLCK, 0, 0))

				r.ok(lockRange(reader, unix.F_RDLCK, 0, 0))
				got = string(must(io.ReadAll(io.NewSectionReader(reader, 0, 100))))
				if got != want {
					t.Fatalf("after turn %d the reader read %q, want %q", turn, got, want)
				}
				r.ok(lockRange(reader, unix.F_UNLCK, 0, 0))
			}
		})
	}
}

func TestAnyCloseEndsAProcesssLocks(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	file, other := r.open(here.path("f")), r.open(there.path("f"))
	r.ok(unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
	must(file.WriteString("text"))
	if found := rivalOf(r.open(here.path("f")), unix.F_RDLCK, 0, 0); found.Type != unix.F_WRLCK {
		t.Errorf("on the same machine the lock shows as %+v", found)
	}
	r.want(lockRange(other, unix.F_RDLCK, 7, 1), syscall.EAGAIN)
	r.ok(must(os.Open(here.path("f"))).Close())
	r.ok(lockRange(other, unix.F_RDLCK, 7, 1))
	r.holds(there.path("f"), "text")
}

func TestTwoThatShareAnFlockCanBothAskForMore(t *testing.T) {
	r := newRig(t)
	files := []*os.File{r.open(r.mount().path("f")), r.open(r.mount().path("f"))}
	r.ok(errors.Join(flock(files[0], unix.LOCK_SH), flock(files[1], unix.LOCK_SH)))
	done := make(chan error)
	for _, file := range files {
		go func() { done <- errors.Join(flock(file, unix.LOCK_EX), flock(file, unix.LOCK_UN)) }()
	}
	r.ok(errors.Join(<-done, <-done))
}

// TestNothingIsSavedUnderALostLock ends the session of three locks behind the mount's
// back, as an expiry does, and has the mount find out in each way that it can.
func TestNothingIsSavedUnderALostLock(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	for name, save := range map[string]func(*os.File) error{
		"fsync":  (*os.File).Sync,
		"close":  (*os.File).Close,
		"unlock": func(file *os.File) error { return lockRange(file, unix.F_UNLCK, 0, 0) },
		"widen": func(file *os.File) error {
			r.want(lockRange(file, unix.F_WRLCK, 0, 0), syscall.EIO)
			return file.Sync()
		},
	} {
		r.ok(here.write(name, "old"))
		file := r.open(here.path(name))
		for start := range int64(3) {
			r.ok(lockRange(file, unix.F_WRLCK, 2*start, 1))
		}
		must(file.WriteString("new"))
		r.endSession(here)
		r.want(save(file), syscall.EIO)
		file.Close()
		r.holds(there.path(name), "old")
		gatewaytest.Eventually(t, "the file can be written again", func() bool { return here.write(name, "later") == nil })
	}
}

func TestALostLockStopsTheHoldersChildrenToo(t *testing.T) {
	mounttest.NeedRoot(t, "to act as another user")
	r := newRig(t)
	m := r.mount()
	file := r.open(m.path("f"))
	r.ok(flock(file, unix.LOCK_EX))
	l := m.leases(file)[0]
	must(r.client.Do(t.Context(), &meta.Request{Op: meta.OpCloseSession, Session: l.session.ID()}))
	gatewaytest.Eventually(t, "a keepalive finds the lock lost", l.isLost)
	r.shell(m, 0, "echo text >> f", "Input/output error")
	r.want(flock(file, unix.LOCK_UN), syscall.EIO)
	r.ok(flock(file, unix.LOCK_EX))
	r.shell(m, 0, "echo text >> f; cat f", "text")
}

func TestAFileWithAllTheLocksThatItMayHave(t *testing.T) {
	r := newRig(t)
	file, other := r.open(r.mount().path("f")), r.open(r.mount().path("f"))
	r.ok(lockRange(file, unix.F_WRLCK, 0, 3))
	for i := range int64(meta.MaxLocks - 1) {
		r.ok(lockRange(file, unix.F_WRLCK, 10+2*i, 1))
	}
	r.want(lockRange(file, unix.F_WRLCK, 5, 1), syscall.ENOLCK)
	r.ok(lockRange(file, unix.F_UNLCK, 1, 1))
	r.ok(lockRange(file, unix.F_UNLCK, 10, 0))
	r.want(lockRange(other, unix.F_WRLCK, 0, 1), syscall.EAGAIN)
	r.want(lockRange(other, unix.F_WRLCK, 2, 1), syscall.EAGAIN)
	r.ok(lockRange(file, unix.F_UNLCK, 0, 0))
	r.ok(lockRange(other, unix.F_WRLCK, 0, 0))
}

// TestMappings runs in another process, since one that serves a mount must not fault on it.
func TestMappings(t *testing.T) {
	_, err := exec.LookPath("python3")
	if err != nil {
		t.Skip("this test needs python3")
	}
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", "...."))
	printed, err := exec.Command("python3", "-c", `
import fcntl, mmap, os, sys
files = [os.open(path, os.O_RDWR) for path in sys.argv[1:]]
maps = [mmap.mmap(file, 4) for file in files]
for turn in range(3):
    fcntl.flock(files[turn % 2], fcntl.LOCK_EX)
    maps[turn % 2][turn] = ord("a") + turn
    fcntl.flock(files[turn % 2], fcntl.LOCK_UN)

# Without a lock, the page would put back the byte that the other mount replaces.
maps[0][3] = ord("d")
fcntl.flock(files[1], fcntl.LOCK_EX)
os.pwrite(files[1], b"A", 0)
os.fsync(files[1])
os.fstat(files[0])
try:
    maps[0].flush()
    print("an outdated page was saved")
except OSError:
    pass
`, here.path("f"), there.path("f")).CombinedOutput()
	if err != nil || len(printed) > 0 {
		t.Errorf("%v: %s", err, printed)
	}
	r.holds(there.path("f"), "Abc.")
}

func TestAnUnlockReportsChangesThatWereDroppedUnderIt(t *testing.T) {
	for name, flags := range map[string]int{"a writer's lock": os.O_RDWR, "a lock as flock(1) takes it": os.O_RDONLY} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			here, there := r.mount(), r.mount()
			r.ok(here.write("f", "...."))
			holder, writer := r.openWith(here.path("f"), flags), r.open(here.path("f"))
			r.ok(flock(holder, unix.LOCK_EX))
			must(writer.WriteString("mine"))
			r.ok(there.write("f", "ours"))
			r.holds(here.path("f"), "ours") // this open finds the conflict
			r.want(flock(holder, unix.LOCK_UN), syscall.ESTALE)
			r.ok(flock(holder, unix.LOCK_EX))
			r.ok(flock(holder, unix.LOCK_UN))
		})
	}
}

func TestAReadersUnlockDropsNothing(t *testing.T) {
	for _, how := range []int{unix.LOCK_SH, unix.LOCK_EX} {
		r := newRig(t)
		here, there := r.mount(), r.mount()
		r.ok(here.write("f", "...."))
		reader, writer := r.openWith(here.path("f"), os.O_RDONLY), r.open(here.path("f"))
		r.ok(flock(reader, how))
		r.ok(lockRange(writer, unix.F_WRLCK, 0, 0))
		must(writer.WriteString("mine"))
		r.ok(os.Rename(r.storeDir, r.storeDir+".away"))
		err := flock(reader, unix.LOCK_UN)
		if (err != nil) != (how == unix.LOCK_EX) {
			t.Errorf("with the store away, giving up a lock of kind %d gave %v", how, err)
		}
		r.ok(os.Rename(r.storeDir+".away", r.storeDir))
		r.ok(lockRange(writer, unix.F_UNLCK, 0, 0))
		r.holds(there.path("f"), "mine")
	}
}

func TestAnUnlockReportsChangesThatAReleaseDropped(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	r.ok(m.write("f", "...."))
	r.awaitReleases(m)
	holder, writer := r.openWith(m.path("f"), os.O_RDONLY), r.open(m.path("f"))
	r.ok(flock(holder, unix.LOCK_EX))
	must(writer.WriteString("mine"))
	r.ok(os.Rename(r.storeDir, r.storeDir+".away"))
	r.want(writer.Close(), syscall.EIO)
	gatewaytest.Eventually(t, "the writer is released", func() bool { return len(m.fs.handles.all()) == 1 && len(m.fs.releases.all()) == 0 })
	r.ok(os.Rename(r.storeDir+".away", r.storeDir))
	r.want(flock(holder, unix.LOCK_UN), syscall.EIO)
}

func TestALockThatMovesToAnotherDescriptorStillReportsWhatWasDropped(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", "...."))
	first, second := r.open(here.path("f")), r.open(here.path("f"))
	set := func(file *os.File, kind int16) error {
		return unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: kind})
	}
	r.ok(set(first, unix.F_WRLCK))
	must(first.WriteString("mine"))
	r.ok(there.write("f", "ours"))
	r.ok(set(second, unix.F_WRLCK)) // this finds the conflict
	r.want(set(second, unix.F_UNLCK), syscall.ESTALE)
}
