package mount

import (
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// mountDeaf makes a mount that Linux does not tell of syncfs.
func (r *rig) mountDeaf() *Mount {
	defer func(path string) { loopControl, r.heedsSyncfs = path, false }(loopControl)
	loopControl, r.heedsSyncfs = "/dev/absent", true
	return r.mount()
}

func TestSyncfsSavesOpenFilesWithoutALoopDevice(t *testing.T) {
	r := newRig(t)
	here, there := r.mountDeaf(), r.mount()
	file := r.open(here.path("f"))
	synced := func(want string) {
		t.Helper()
		r.ok(unix.Syncfs(int(file.Fd())))
		r.holds(there.path("f"), want)
	}
	must(file.WriteString("text"))
	synced("text")
	must(r.openWith(here.path("f"), os.O_WRONLY|os.O_APPEND).WriteString("s"))
	synced("texts")
	r.ok(file.Truncate(2))
	synced("te")
	r.ok(unix.Fallocate(int(file.Fd()), 0, 0, 3))
	synced("te\x00")
	r.openWith(here.path("f"), os.O_WRONLY|os.O_TRUNC)
	synced("")
}

func TestAMountThatHearsNoSyncfsMapsOnlyForReading(t *testing.T) {
	r := newRig(t)
	here := r.mountDeaf()
	r.ok(here.write("f", "old"))
	file := r.open(here.path("f"))
	_, err := unix.Mmap(int(file.Fd()), 0, 3, unix.PROT_WRITE, unix.MAP_SHARED)
	r.want(err, unix.ENODEV)
	r.ok(unix.Munmap(must(unix.Mmap(int(r.openWith(here.path("f"), os.O_RDONLY).Fd()), 0, 3, unix.PROT_READ, unix.MAP_SHARED))))
}

func TestReadersSeeWritesAndAppendsOnAMountThatHearsNoSyncfs(t *testing.T) {
	r := newRig(t)
	here, there := r.mountDeaf(), r.mount()
	r.ok(here.write("f", "old"))
	writer, reader := r.open(here.path("f")), r.openWith(here.path("f"), os.O_RDONLY)
	readAt(reader, 0, 3)
	must(writer.WriteString("new"))
	seen := readAt(reader, 0, 3)
	appender := r.openWith(there.path("f"), os.O_WRONLY|os.O_APPEND)
	must(appender.WriteString("er"))
	r.ok(appender.Sync())
	if whole := readAt(writer, 0, 5); seen != "new" || whole != "newer" {
		t.Errorf("they read %q and %q", seen, whole)
	}
}

func TestALongWriteIsOneSaveOnAMountThatHearsNoSyncfs(t *testing.T) {
	r, text := newRig(t), largeText(1)
	file := r.openWith(r.mountDeaf().path("f"), os.O_WRONLY|os.O_CREATE)
	var saves atomic.Int32
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		for _, call := range calls {
			if call.Set&meta.SetContent != 0 {
				saves.Add(1)
			}
		}
		return gatewaytest.Answered
	})
	must(file.Write(text[:3*mebibyte]))
	must(unix.Writev(int(file.Fd()), [][]byte{text[3*mebibyte : 5*mebibyte], text[5*mebibyte:]}))
	r.holdsLarge(r.mount().path("f"), text)
	if saves.Load() != 2 {
		t.Errorf("two calls made %d saves", saves.Load())
	}
}

func TestSavesAtEachWriteDoNotFillTheStore(t *testing.T) {
	r := newRig(t)
	defer func(bytes uint64) { maxRestoredBytes = bytes }(maxRestoredBytes)
	maxRestoredBytes = 3
	file := r.open(r.mountDeaf().path("f"))
	must(file.WriteString("text"))
	must(file.WriteString("s"))
	_, err := file.WriteString("!")
	r.want(err, unix.EFBIG)
	r.ok(file.Sync())
	must(file.WriteString("."))
	r.holds(r.mount().path("f"), "texts.")
}

func TestASaveAtAWriteLocksNothingHalfWritten(t *testing.T) {
	r := newRig(t)
	r.makeVault("v")
	here := r.mountDeaf()
	r.ok(here.write("v/whole", "text"))
	r.awaitReleases(here)
	file := r.open(here.path("v/part"))
	requests := r.record()
	must(file.WriteString("one"))
	if !slices.ContainsFunc(requests(), func(sent meta.Request) bool { return sent.Set&meta.SetContent != 0 && sent.Flags&meta.Abandon != 0 }) {
		t.Error("the save did not say that it is of a part")
	}
	here.fs.cell.close() // as when the mount dies
	r.awaitSettlingTime("v/witness")
	r.want(r.session.Unlink(t.Context(), "v/whole"), meta.Retained)
	r.ok(r.session.Rename(t.Context(), "v/part", "v/unlocked", 0))
}

func TestAVaultUnderRules5TakesASaveAtAWrite(t *testing.T) {
	r := newRigUnder(t, meta.Rules5)
	r.makeVault("v")
	r.ok(r.mountDeaf().write("v/f", "text"))
	r.holds(r.mount().path("v/f"), "text")
}
