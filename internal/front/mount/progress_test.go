package mount

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func (r *rig) expectUnlocked(names ...string) {
	r.Helper()
	r.awaitSettlingTime("v/witness")
	for _, name := range names {
		if r.isLocked(name) {
			r.Errorf("%s broke off, and is locked", name)
		}
	}
}

func TestARepeatedDepositWhoseWriteFailsStaysUnlocked(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		m := r.mount()
		r.smallScratch()
		text := strings.Repeat("x", 2<<20)
		file := r.depositPart(m, "v/f")
		_, err := file.WriteString(text)
		r.want(err, syscall.ENOSPC)
		r.want(file.Close(), syscall.ENOSPC)
		r.awaitReleases(m)
		r.want(m.write("v/f", text), syscall.ENOSPC)
		r.awaitReleases(m)
		r.expectUnlocked("v/f")
		r.holds(m.path("v/f"), "part")
	})
}

func TestADepositThatIsGivenUpAfterAFailureStaysUnlocked(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		m := r.mount()
		r.smallScratch()
		allocate := func(file *os.File) { r.want(syscall.Fallocate(int(file.Fd()), 0, 0, 4<<20), syscall.ENOSPC) }
		failures := map[string]func(*os.File){
			"v/allocated": allocate,
			"v/allocated and synced": func(file *os.File) {
				allocate(file)
				r.ok(file.Sync())
			},
			"v/synced": func(file *os.File) {
				r.ok(os.Rename(r.storeDir, r.storeDir+".away"))
				r.want(file.Sync(), syscall.EIO)
				r.ok(os.Rename(r.storeDir+".away", r.storeDir))
			},
		}
		var givenUp []string
		for name, fail := range failures {
			file := r.open(m.path(name))
			must(file.WriteString("head"))
			fail(file)
			if file.Close() == nil {
				t.Errorf("the close of %s succeeded", name)
			}
			givenUp = append(givenUp, name)

			file = r.open(m.path(name + " and finished"))
			must(file.WriteString("head"))
			fail(file)
			must(file.WriteString(" and body"))
			r.ok(file.Close())
			r.awaitReleases(m)
		}
		r.expectUnlocked(givenUp...)
		for _, name := range givenUp {
			r.awaitLock(name + " and finished")
			r.holds(m.path(name+" and finished"), "head and body")
		}
	})
}

func TestADepositWhoseAllocationWasNotSavedStaysUnlocked(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		r.ok(r.session.SetQuota(t.Context(), "v", 100, quotaBytes))
		m := r.mountSynchronous()
		file := r.depositPart(m, "v/f")
		r.want(syscall.Fallocate(int(file.Fd()), 0, 0, 2*quotaBytes), syscall.ENOSPC)
		r.want(file.Close(), syscall.ENOSPC)
		r.awaitReleases(m)
		r.expectUnlocked("v/f")
	})
}

func TestADepositWhoseWriteWasNotSavedStaysUnlocked(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		r.ok(r.session.SetQuota(t.Context(), "v", 100, quotaBytes))
		m := r.mountSynchronous()
		file := r.open(m.path("v/f"))
		must(file.WriteString("one"))
		_, err := file.WriteString(tooMuch)
		r.want(err, syscall.ENOSPC)
		r.ok(r.session.SetQuota(t.Context(), "v", 100, mebibyte))
		r.want(file.Close(), syscall.ENOSPC)
		r.awaitReleases(m)
		r.expectUnlocked("v/f")
		r.holds(m.path("v/f"), "one")
	})
}

func TestABlankDepositThatOutlivesASessionSettles(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		m := r.mount()
		empty, holes := r.open(m.path("v/empty")), r.open(m.path("v/holes"))
		standIn := must(os.OpenFile(m.path("v/stand-in"), os.O_WRONLY|os.O_CREATE, 0))
		r.ok(holes.Truncate(page))
		r.ok(holes.Sync())
		r.endSession(m)
		r.awaitSettlingTime("v/purged")
		for _, file := range []*os.File{empty, holes, standIn} {
			r.ok(file.Close())
		}
		r.awaitReleases(m)
		r.awaitLock("v/empty")
		r.awaitLock("v/holes")
		r.expectUnlocked("v/stand-in")
	})
}

func TestADepositThatGoesOnThroughAnOutageStaysUnlockedIfItsMountDies(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		m := r.mountWith(r.dialImpatiently(), 0)
		file := r.depositPart(m, "v/f")
		endOutage := r.decideFor(meta.OpSetAttr, gatewaytest.NoMajority)
		_, err := file.WriteString("rest")
		endOutage()
		r.ok(err)
		gatewaytest.Eventually(t, "the cell is told", func() bool { return r.isPart("v/f") })
		r.kill(m)
		r.expectUnlocked("v/f")
	})
}

func (r *rig) dialImpatiently() *client.Client {
	c := must(client.Dial(r.Context(), must(client.LoadConfig(r.cell.Config(gatewaytest.Admin))), client.Options{Patience: 2 * time.Second}))
	r.Cleanup(c.Close)
	return c
}

func TestADepositOfTwoWritersStaysUnlockedIfOneBreaksOff(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		m := r.mount()
		r.smallScratch()
		first, second := r.depositPart(m, "v/f"), r.open(m.path("v/f"))
		must(second.WriteAt([]byte("more"), 4))
		r.ok(second.Sync())
		_, err := first.WriteAt(make([]byte, 2<<20), 8)
		r.want(err, syscall.ENOSPC)
		r.want(first.Close(), syscall.ENOSPC)
		r.ok(second.Close())
		r.awaitReleases(m)
		r.expectUnlocked("v/f")
	})
}
