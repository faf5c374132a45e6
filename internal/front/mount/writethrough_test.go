package mount

import (
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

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

func TestTheCloseOfADepositThatWasSavedAtEachWriteChangesNoTime(t *testing.T) {
	for _, setsMtime := range []bool{false, true} {
		r := newRig(t)
		r.makeVault("v")
		path := r.mountDeaf().path("v/f")
		file := r.open(path)
		must(file.WriteString("text"))
		var before, after unix.Stat_t
		if setsMtime {
			r.ok(os.Chtimes(path, time.Time{}, time.Unix(1e9, 0)))
		}
		r.ok(unix.Stat(path, &before))
		r.ok(closeCopy(file))
		r.ok(unix.Stat(path, &after))
		r.ok(file.Close())
		r.awaitLock("v/f")
		saved := must(r.client.Stat(t.Context(), "v/f")).Mtime
		if before != after || saved != before.Mtim.Nano() || setsMtime && saved != 1e18 {
			t.Errorf("it was %+v, became %+v, and is saved with the mtime %d", before, after, saved)
		}
	}
}

func TestAChangeWhoseSaveIsRefusedIsNotSavedLater(t *testing.T) {
	for _, access := range []int{os.O_WRONLY, os.O_RDWR} {
		r := newRig(t)
		must(r.session.Mkdir(t.Context(), "d", 0o777))
		r.ok(r.session.SetQuota(t.Context(), "d", 100, quotaBytes))
		here := r.mountDeaf()
		file := r.openWith(here.path("d/f"), access|os.O_CREATE|os.O_APPEND)
		must(file.WriteString("one"))
		_, err := file.WriteString(tooMuch)
		r.want(err, unix.ENOSPC)
		r.want(file.Truncate(2*quotaBytes), unix.ENOSPC)
		r.want(unix.Fallocate(int(file.Fd()), 0, 0, 3*quotaBytes), unix.ENOSPC)
		r.holds(here.path("d/f"), "one")
		r.ok(r.session.SetQuota(t.Context(), "d", 100, mebibyte))
		must(file.WriteString("two"))
		r.ok(file.Close())
		r.holds(r.mount().path("d/f"), "onetwo")
	}
}

func TestALongWriteWhoseSaveIsRefusedFailsItsDescriptor(t *testing.T) {
	r, text := newRig(t), largeText(1)[:2*mebibyte]
	must(r.session.Mkdir(t.Context(), "d", 0o777))
	r.ok(r.session.SetQuota(t.Context(), "d", 100, quotaBytes))
	file := r.openWith(r.mountDeaf().path("d/f"), os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	count, err := file.Write(text)
	r.want(err, unix.ENOSPC)
	r.ok(r.session.SetQuota(t.Context(), "d", 100, 8*mebibyte))
	_, err = file.Write(text[count:])
	r.want(err, unix.ENOSPC)
	r.want(file.Close(), unix.ENOSPC)
	r.holds(r.mount().path("d/f"), "")
}

func TestADepositWhoseWriteWasNotSavedStaysUnlocked(t *testing.T) {
	r := newRig(t)
	r.makeVault("v")
	r.ok(r.session.SetQuota(t.Context(), "v", 100, quotaBytes))
	here := r.mountDeaf()
	file := r.open(here.path("v/part"))
	must(file.WriteString("one"))
	_, err := file.WriteString(tooMuch)
	r.want(err, unix.ENOSPC)
	r.ok(r.session.SetQuota(t.Context(), "v", 100, mebibyte))
	r.want(file.Close(), unix.ENOSPC)
	r.awaitReleases(here)
	r.awaitSettlingTime("v/witness")
	r.holds(here.path("v/part"), "one")
	r.ok(r.session.Unlink(t.Context(), "v/part"))
}

func TestAWriteOfManyPiecesIsSavedWhole(t *testing.T) {
	r := newRig(t)
	here, there := r.mountDeaf(), r.mount()
	must(unix.Writev(int(r.open(here.path("pieces")).Fd()), slices.Repeat([][]byte{[]byte("8 bytes.")}, 512)))
	r.holds(there.path("pieces"), strings.Repeat("8 bytes.", 512))
}
