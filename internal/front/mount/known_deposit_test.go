//go:build known

package mount

import "testing"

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
