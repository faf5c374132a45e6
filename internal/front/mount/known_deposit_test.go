//go:build known

package mount

import "testing"

// TestAVaultLocksNoPartOfAnUnseenWriterWhoseMountDiesJustAfterTheCloseOfACopy is explained in journal/deposits-in-the-mount.md.
func TestAVaultLocksNoPartOfAnUnseenWriterWhoseMountDiesJustAfterTheCloseOfACopy(t *testing.T) {
	r := newRig(t)
	r.makeVault("v")
	r.hideWriters()
	m := r.mount()
	deferLastCloses(t)
	r.ok(closeCopy(r.depositPart(m, "v/f")))
	r.kill(m)
	r.expectUnlocked("v/f")
}
