package mount

import (
	"os"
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
	for rules, caller := range map[meta.Rules]meta.Caller{meta.Rules5: gatewaytest.User, meta.Rules6: gatewaytest.Admin} {
		r := newRigUnder(t, rules)
		r.makeVault("v")
		r.ok(r.session.SetQuota(t.Context(), "v", 100, quotaBytes))
		m := r.mountAs(caller, 0)
		r.want(m.write("v/quota", tooMuch), syscall.ENOSPC)
		r.awaitReleases(m)
		r.want(r.withoutStore(m, func() error { return m.write("v/store", "text") }), syscall.EIO)
		bystander := r.open(m.path("v/shared"))
		r.want(m.write("v/shared", tooMuch), syscall.ENOSPC)
		r.want(bystander.Close(), syscall.ENOSPC)
		r.awaitReleases(m)
		r.holds(m.path("v/quota"), "") // its maker looks at it

		// What was deposited, empty or not, must settle all the same.
		r.ok(m.write("v/empty", ""))
		kept := r.open(m.path("v/kept"))
		must(kept.WriteString("text"))
		r.ok(kept.Sync())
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
	}
}

func TestAVaultDoesNotLockTheRoomThatAFailedDepositReserved(t *testing.T) {
	r := newRig(t)
	r.makeVault("v")
	m := r.mount()
	file := r.open(m.path("v/f"))
	r.ok(syscall.Fallocate(int(file.Fd()), 0, 0, page))
	r.ok(file.Sync())
	must(file.WriteString("text"))
	r.want(r.withoutStore(m, file.Close), syscall.EIO)
	r.awaitSettlingTime("v/witness")
	r.ok(m.write("v/f", "text"))
}

func TestAVaultDoesNotLockADepositThatHadNoRoomOnItsMachine(t *testing.T) {
	r := newRig(t)
	m := vaultMount(r, 500*time.Millisecond)
	r.smallScratch()
	r.want(m.write("d/f", strings.Repeat("x", 2<<20)), syscall.ENOSPC)
	r.awaitReleases(m)
	r.awaitSettlingTime("d/witness")
	r.ok(m.write("d/f", "text"))
}
