package mount

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

const quotaBytes = 1000

var tooMuch = strings.Repeat("x", 2*quotaBytes)

// withoutStore makes a call while the store is away.
func (r *rig) withoutStore(m *Mount, call func() error) error {
	r.ok(os.Rename(r.storeDir, r.storeDir+".away"))
	err := call()
	r.awaitReleases(m)
	r.ok(os.Rename(r.storeDir+".away", r.storeDir))
	return err
}

// Each case does what "cp -p" does, and then loses the draft in its own way.
func TestTheTimesOfADraftDoNotOutliveIt(t *testing.T) {
	r := newRig(t)
	must(r.session.Mkdir(t.Context(), "d", 0o777))
	r.ok(r.session.SetQuota(t.Context(), "d", 100, quotaBytes))
	here, there := r.mount(), r.mount()
	hasOldTimes := func(m *Mount, name string) {
		t.Helper()
		if info := must(os.Stat(m.path(name))); !info.ModTime().Equal(firstTime) || !atimeOf(info).Equal(firstTime) {
			t.Errorf("%s is dated %v, and was read %v", name, info.ModTime(), atimeOf(info))
		}
		r.holds(m.path(name), "old")
	}
	for name, lose := range map[string]func(name string, file *os.File){
		"d/quota": func(_ string, file *os.File) {
			must(file.WriteString(tooMuch))
			r.ok(giveTime(file))
			r.want(file.Close(), syscall.ENOSPC)
		},
		"d/store": func(name string, file *os.File) {
			r.ok(giveTime(file))
			hasOldTimes(there, name) // as a mount that was killed now would leave it
			r.want(r.withoutStore(here, file.Close), syscall.EIO)
		},
		"d/by name": func(_ string, file *os.File) {
			r.ok(os.Chtimes(file.Name(), givenTime, givenTime))
			r.want(r.withoutStore(here, file.Close), syscall.EIO)
		},
		"d/dropped first": func(name string, file *os.File) {
			must(r.session.Hold(t.Context(), name, "inquiry"))
			r.want(file.Sync(), syscall.EPERM)
			must(r.session.Unhold(t.Context(), name, "inquiry"))
			r.want(giveTime(file), syscall.EPERM)
			r.want(file.Close(), syscall.EPERM)
		},
	} {
		r.ok(here.write(name, "old"))
		r.ok(os.Chtimes(here.path(name), firstTime, firstTime))
		file := r.openWith(here.path(name), os.O_WRONLY|os.O_TRUNC)
		must(file.WriteString("new"))
		lose(name, file)
		r.awaitReleases(here)
		hasOldTimes(here, name)
		hasOldTimes(there, name)
	}
}

func TestAVaultDoesNotLockWhatAFailedDepositLeaves(t *testing.T) {
	for _, caller := range bothCallers {
		underEachRules(t, func(t *testing.T, r *rig) {
			r.makeVault("v")
			r.ok(r.session.SetQuota(t.Context(), "v", 100, quotaBytes))
			m := r.mountAs(caller, 0)
			r.want(m.write("v/quota", tooMuch), syscall.ENOSPC)
			r.awaitReleases(m)
			r.want(r.withoutStore(m, func() error { return m.write("v/store", "text") }), syscall.EIO)
			bystander := r.open(m.path("v/shared"))
			r.want(m.write("v/shared", tooMuch), syscall.ENOSPC)
			gatewaytest.Eventually(t, "the failed writer's release drops its draft", func() bool { return !m.nodeOf(bystander).hasDraft() })
			r.ok(bystander.Close())
			r.awaitReleases(m)
			r.holds(m.path("v/quota"), "") // its maker looks at it

			// What was deposited, empty or not, must settle all the same.
			r.ok(m.write("v/empty", ""))
			kept := r.open(m.path("v/kept"))
			must(kept.WriteString("text"))
			r.ok(kept.Close())
			kept = r.openWith(m.path("v/kept"), os.O_WRONLY|os.O_APPEND)
			must(kept.WriteString(tooMuch))
			r.want(kept.Close(), syscall.ENOSPC)
			r.awaitReleases(m)
			r.awaitSettlingTime("v/witness")

			failed := []string{"v/quota", "v/store", "v/shared"}
			for _, name := range failed {
				r.ok(m.write(name, "text"))
			}
			for _, name := range append(failed, "v/empty", "v/kept") {
				r.awaitLock(name)
			}
		})
	}
}

func TestAVaultDoesNotLockTheRoomThatAFailedDepositReserved(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		m := r.mount()
		file := r.open(m.path("v/f"))
		r.ok(syscall.Fallocate(int(file.Fd()), 0, 0, page))
		r.ok(file.Sync())
		must(file.WriteString("text"))
		r.want(r.withoutStore(m, file.Close), syscall.EIO)
		r.awaitSettlingTime("v/witness")
		r.ok(m.write("v/f", "text"))
	})
}

func TestAVaultDoesNotLockADepositThatHadNoRoomOnItsMachine(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		m := vaultMount(r, 500*time.Millisecond)
		r.smallScratch()
		r.want(m.write("d/f", strings.Repeat("x", 2<<20)), syscall.ENOSPC)
		r.awaitReleases(m)
		r.awaitSettlingTime("d/witness")
		r.ok(m.write("d/f", "text"))
	})
}

func TestAVaultDoesNotLockADepositWhoseLastSaveFailed(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		r.ok(r.session.SetQuota(t.Context(), "v", 100, quotaBytes))
		m := r.mount()
		file := r.open(m.path("v/f"))
		must(file.WriteString("the first half"))
		r.ok(closeCopy(file))
		must(file.WriteString(tooMuch))
		r.want(file.Close(), syscall.ENOSPC)
		r.awaitReleases(m)
		r.awaitSettlingTime("v/witness")
		if r.isLocked("v/f") {
			t.Error("half a deposit is locked")
		}
	})
}

// depositPart saves the beginning of a file in the vault v, and leaves it open.
func (r *rig) depositPart(m *Mount, name string) *os.File {
	file := r.open(m.path(name))
	must(file.WriteString("part"))
	r.ok(file.Sync())
	return file
}

func TestAPartOfADepositIsKeptButNotLocked(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		r.ok(r.session.SetQuota(t.Context(), "v", 100, quotaBytes))
		m, other := r.mountAs(gatewaytest.User, 0), r.mount()

		file := r.depositPart(m, "v/store")
		must(file.WriteString("rest"))
		r.want(r.withoutStore(m, file.Close), syscall.EIO)

		file = r.depositPart(m, "v/write")
		_, err := file.WriteAt([]byte("rest"), maxFileBytes)
		r.want(err, syscall.EFBIG)
		r.want(file.Close(), syscall.EFBIG)

		// Its maker may not read this one, and so is shown no digest.
		file = must(os.OpenFile(m.path("v/hidden"), os.O_WRONLY|os.O_CREATE, 0o200))
		must(file.WriteString("part"))
		r.ok(file.Sync())
		must(file.WriteString(tooMuch))
		r.want(file.Close(), syscall.ENOSPC)

		r.awaitReleases(m)
		r.awaitSettlingTime("v/witness")
		for _, name := range []string{"v/store", "v/write", "v/hidden"} {
			r.holds(other.path(name), "part")
			r.ok(m.write(name, "the whole"))
		}
		for _, name := range []string{"v/store", "v/write", "v/hidden"} {
			r.awaitLock(name)
		}
	})
}

func TestAWholeDepositIsLockedWhateverFailsAfterIt(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		r.ok(r.session.SetQuota(t.Context(), "v", 100, quotaBytes))
		m := r.mount()

		r.ok(m.write("v/reopened", "text"))
		file := r.openWith(m.path("v/reopened"), os.O_WRONLY|os.O_APPEND)
		must(file.WriteString(tooMuch))
		r.want(file.Close(), syscall.ENOSPC)

		file = r.depositPart(m, "v/replaced")
		must(file.WriteString(tooMuch))
		r.replaceByAPI("v/replaced", "another's")
		if file.Close() == nil {
			t.Error("too much was saved")
		}

		r.awaitReleases(m)
		r.awaitLock("v/reopened")
		r.awaitLock("v/replaced")
	})
}

// The files stay open, so the cell hears no more of them than it would from a mount that was killed.
func TestADeadMountsDepositIsLockedUnlessItHadMoreToSave(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		r.hideWriters()
		m := r.mount()
		deferLastCloses(t)
		whole, part := r.depositPart(m, "v/whole"), r.depositPart(m, "v/part")
		must(whole.WriteString("rest"))
		r.ok(closeCopy(whole))
		r.ok(closeCopy(part))
		must(part.WriteString("rest"))
		r.kill(m)
		r.awaitLock("v/whole")
		r.awaitSettlingTime("v/witness")
		if r.isLocked("v/part") {
			t.Error("half a deposit is locked")
		}
	})
}

func TestAVaultDoesNotLockWhatFollowsAFailedClose(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		m := r.mount()
		for name, goesOn := range map[string]bool{"v/given up": false, "v/finished": true} {
			file := r.open(m.path(name))
			must(file.WriteString("half"))
			r.ok(os.Rename(r.storeDir, r.storeDir+".away"))
			r.want(closeCopy(file), syscall.EIO)
			r.ok(os.Rename(r.storeDir+".away", r.storeDir))
			if goesOn {
				must(file.WriteString("rest"))
			}
			if err := file.Close(); (err == nil) != goesOn {
				t.Errorf("the last close of %s gave %v", name, err)
			}
		}
		r.awaitReleases(m)
		r.expectUnlocked("v/given up")
		r.awaitLock("v/finished")
	})
}

func TestAFailedCloseInAnOutageDropsNoOtherWritersChanges(t *testing.T) {
	r := newRig(t)
	there := r.mount()
	r.ok(there.write("log", ""))
	m := r.mountWith(r.dialImpatiently(), 0)
	lasting, brief := r.openWith(m.path("log"), os.O_WRONLY|os.O_APPEND), r.openWith(m.path("log"), os.O_WRONLY|os.O_APPEND)
	must(lasting.WriteString("one "))
	must(brief.WriteString("two"))
	r.awaitAsking(m, brief)
	n := m.nodeOf(lasting)
	haste.Store(int64(Patience))
	defer haste.Store(0)
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(call meta.Call) bool { return call.Op == meta.OpSetAttr || call.Op == meta.OpUsage }) {
			return gatewaytest.NoMajority
		}
		return gatewaytest.Answered
	})
	r.want(brief.Close(), syscall.EIO)
	gatewaytest.Eventually(t, "it is released", func() bool { return len(n.openHandles()) == 1 })
	n.work.Lock() // the release has it until it has tried to save
	r.cell.Decide(func(int, []meta.Call) gatewaytest.Fate { return gatewaytest.Answered })
	haste.Store(0)
	n.work.Unlock()
	r.ok(lasting.Close())
	r.holds(there.path("log"), "one two")
}
