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

// TestAVaultLocksNoPartWhoseWorkerIsKilledBeforeAnyPageComes is explained in journal/bugs/SD14-a-worker-that-nothing-shows.md.
func TestAVaultLocksNoPartWhoseWorkerIsKilledBeforeAnyPageComes(t *testing.T) {
	r := newRig(t)
	m, program := r.depositBy("pages = link(); libc.msync(pages, 4, 4); in_child(die); ctypes.memmove(pages, b'ha', 2)")
	r.ok(program.Run())
	r.awaitReleases(m)
	r.expectUnlocked("v/f")
}
