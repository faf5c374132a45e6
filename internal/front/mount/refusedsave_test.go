package mount

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"ledgerline/blob"
)

func (r *rig) bytesInStore() (total int64) {
	r.ok(filepath.Walk(r.storeDir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			total += info.Size()
		}
		return err
	}))
	return total
}

func TestWhatAQuotaRefusesTakesNoRoomInTheStore(t *testing.T) {
	for _, size := range []int{1 << 20, 3 * blob.LargeBytes} {
		r := newRig(t)
		must(r.session.Mkdir(t.Context(), "d", 0o777))
		r.ok(r.session.SetQuota(t.Context(), "d", 100, quotaBytes))
		file := r.open(r.mount().path("d/f"))
		data := make([]byte, size)
		data[0] = 1
		must(file.Write(data))
		for range 2 {
			r.want(file.Sync(), syscall.ENOSPC)
		}
		if stored := r.bytesInStore(); stored >= 1<<20 {
			t.Errorf("refused saves of %d bytes have left %d in the store", size, stored)
		}
		r.ok(r.session.SetQuota(t.Context(), "d", 100, 1<<30))
		r.ok(file.Close())
		r.holdsLarge(r.mount().path("d/f"), data)
	}
}

func TestADepositThatIsClosedAfterARefusedChangeSettles(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		m := r.mount()
		for name, change := range map[string]func(*os.File) error{
			"v/truncated": func(file *os.File) error { return file.Truncate(2 * maxFileBytes) },
			"v/allocated": func(file *os.File) error { return syscall.Fallocate(int(file.Fd()), 0, 0, 2*maxFileBytes) },
		} {
			file := r.depositPart(m, name)
			r.want(change(file), syscall.EFBIG)
			r.ok(file.Close())
			r.awaitLock(name)
			r.holds(m.path(name), "part")
		}
	})
}

func TestAnEmptyDepositSettlesThoughALaterWriterFails(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		m := vaultMount(r, 2*time.Second)
		r.ok(m.write("d/f", ""))
		r.awaitReleases(m)
		if useFile(m.path("d/f"), os.O_WRONLY, writingAt("text", maxFileBytes)) == nil { // it may have settled already
			t.Fatal("the write succeeded")
		}
		r.awaitLock("d/f")
	})
}

func TestADepositThatFindsNoRoomForItsRestStaysUnlocked(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		m := r.mount()
		r.smallScratch()
		file := r.depositPart(m, "v/f")
		r.want(syscall.Fallocate(int(file.Fd()), 0, 0, 4<<20), syscall.ENOSPC)
		r.ok(file.Sync())
		r.want(file.Close(), syscall.ENOSPC)
		r.awaitReleases(m)
		r.awaitSettlingTime("v/witness")
		if r.isLocked("v/f") {
			t.Error("half a deposit is locked")
		}
	})
}

func TestALargeFileNeedsNoScratchIfItsQuotaHasRoomByItsClose(t *testing.T) {
	r := newRig(t)
	must(r.session.Mkdir(t.Context(), "d", 0o777))
	data := bytes.Repeat([]byte("x"), 3*blob.LargeBytes)
	r.ok(r.session.SetQuota(t.Context(), "d", 100, uint64(len(data))+quotaBytes))
	here, there := r.mount(), r.mount()
	r.ok(here.write("d/old", ""))
	r.ok(os.Truncate(here.path("d/old"), int64(len(data))))
	r.scratchOf("12m")
	file := r.open(here.path("d/new"))
	must(file.Write(data))
	r.ok(os.Truncate(here.path("d/old"), 0))
	r.ok(file.Close())
	r.holdsLarge(there.path("d/new"), data)

	// What could never be saved may not fill the store.
	_, err := r.open(here.path("d/endless")).Write(bytes.Repeat(data, 2))
	r.want(err, syscall.ENOSPC)
}
