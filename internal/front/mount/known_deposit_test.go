//go:build known

package mount

import (
	"os/exec"
	"testing"
)

// TestAVaultLocksNoPartWhoseMountDiesJustAfterTheCloseOfACopy is explained in journal/deposits-in-the-mount.md.
func TestAVaultLocksNoPartWhoseMountDiesJustAfterTheCloseOfACopy(t *testing.T) {
	r := newRig(t)
	r.makeVault("v")
	m := r.mount()
	deferLastCloses(t)
	r.ok(closeCopy(r.depositPart(m, "v/f")))
	r.kill(m)
	r.expectUnlocked("v/f")
}

// TestAVaultLocksNoPartThatAKilledChildLeavesInAMapping is explained in journal/bugs/deposits-that-a-test-of-real-tools-broke.md.
func TestAVaultLocksNoPartThatAKilledChildLeavesInAMapping(t *testing.T) {
	const script = `pages = mmap.mmap(f, 4)
if os.fork() == 0:
    pages[:2] = b"HA"
    die()
os.wait()`
	r := newRig(t)
	r.makeVault("v")
	m := r.mount()
	r.ok(exec.Command("python3", "-c", depositor, m.path("v/f"), script).Run())
	r.awaitReleases(m)
	r.expectUnlocked("v/f")
}
